package dev.carpool.storage.transfer;

import dev.carpool.core.Checksums;
import dev.carpool.transport.codec.multiset.MultisetCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import org.jspecify.annotations.Nullable;

/**
 * What one end has learned from successive column transfers of a table, such as its products and their prices. Both ends
 * derive the same id from the chunks. It serves one transfer at a time, and is useless after a failed one.
 */
public final class TransferModels {
    private @Nullable MultisetCodec codec;
    private long id;
    private long rowCount;

    /** Returns 0 before the first chunk. */
    public long getId() {
        return id;
    }

    long getRowCount() {
        return rowCount;
    }

    MultisetCodec startEncoding(MultisetCodec.Schema schema, TablePlan plan) {
        codec = codec == null ? MultisetCodec.createEncoder(schema, plan) : codec.continueWith(schema, plan);
        return codec;
    }

    MultisetCodec startDecoding(MultisetCodec.Schema schema, boolean isContinued) {
        if (codec == null || !isContinued) {
            id = 0;
            rowCount = 0;
            codec = MultisetCodec.createDecoder(schema);
            return codec;
        }
        return codec.continueWith(schema, TablePlan.EMPTY);
    }

    void addChunk(TransferChunk chunk) {
        id = (Long.rotateLeft(id, Integer.SIZE) * 0x9E3779B97F4A7C15L + 2L * Checksums.computeCrc32c(chunk.body())) | 1;
        rowCount += chunk.rowCount();
    }

    /** Frees the buffers of the last transfer, and returns the size of what remains. */
    long trimHeap() {
        return codec == null ? 0 : codec.trimHeap();
    }
}
