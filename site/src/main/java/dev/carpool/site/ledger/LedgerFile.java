package dev.carpool.site.ledger;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.carpool.core.Checksums;
import dev.carpool.core.DurableFiles;
import dev.carpool.transport.protocol.WireReader;
import dev.carpool.transport.protocol.WireWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's append-only file: a format version, then checksummed updates. A damaged update is skipped, and each later
 * one still has the totals.
 */
final class LedgerFile {
    private static final Logger LOG = LoggerFactory.getLogger(LedgerFile.class);
    private static final byte FORMAT_VERSION = 1;
    private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
    private static final long MIN_REWRITE_BYTES = 64 << 10;
    /** Bounds the checksums that the search for the next update after a damaged one computes. */
    private static final int MAX_SEARCHED_FRAME_BYTES = 64 << 10;

    private final Path path;
    private long rewrittenBytes;
    private long appendedBytes;
    private volatile @Nullable String damage;

    /** The state of one transfer. It replaces any earlier state with the same id. */
    record Entry(
            long id, long updatedAtMs, long snapshotVersion, String destination, List<Long> queryIds, long bytesSent) {}

    /** The current totals, and the entries that changed. */
    record Update(ByteLedger.Totals totals, long nextId, List<Entry> entries) {}

    LedgerFile(Path path) {
        this.path = path;
    }

    List<Update> readUpdates() throws IOException {
        List<Update> updates = new ArrayList<>();
        if (!Files.exists(path)) {
            return updates;
        }
        ByteBuffer input = ByteBuffer.wrap(Files.readAllBytes(path));
        boolean hasSkipped = false;
        int expectedOffset = 1;
        for (int offset = 1; offset <= input.limit() - FRAME_HEADER_BYTES; ) {
            int length = input.getInt(offset);
            int maxLength = Math.min(
                    input.limit() - offset - FRAME_HEADER_BYTES,
                    offset == expectedOffset ? Integer.MAX_VALUE : MAX_SEARCHED_FRAME_BYTES);
            if (length > 0
                    && length <= maxLength
                    && Checksums.computeCrc32c(input.slice(offset + FRAME_HEADER_BYTES, length))
                            == input.getInt(offset + Integer.BYTES)) {
                hasSkipped |= offset != expectedOffset;
                expectedOffset = offset + FRAME_HEADER_BYTES + length;
                updates.add(
                        decodeUpdate(Arrays.copyOfRange(input.array(), offset + FRAME_HEADER_BYTES, expectedOffset)));
                offset = expectedOffset;
            } else {
                offset++;
            }
        }
        // A crash tears only the last update, and never the first.
        if (updates.isEmpty() || hasSkipped) {
            damage = updates.isEmpty()
                    ? "The byte ledger was damaged, and its totals start again at 0"
                    : "The byte ledger was damaged. It has its totals, but lists some transfers under a null id";
            LOG.warn("{}: {}", damage, path);
        }
        return updates;
    }

    Optional<String> findDamage() {
        return Optional.ofNullable(damage);
    }

    boolean isRewriteDue() {
        return appendedBytes > Math.max(MIN_REWRITE_BYTES, rewrittenBytes);
    }

    void append(Update update) throws IOException {
        byte[] frame = encodeFrame(update);
        long totalBytes = appendedBytes + frame.length;
        // A failed write can leave a torn frame, which would hide all later frames, so it makes a rewrite due.
        appendedBytes = Long.MAX_VALUE;
        Files.write(path, frame, APPEND, SYNC);
        appendedBytes = totalBytes;
    }

    /** Atomically replaces the file with an update that holds the whole state. */
    void rewrite(Update state) throws IOException {
        WireWriter content = new WireWriter();
        content.writeUnsigned(FORMAT_VERSION);
        content.writeRawBytes(encodeFrame(state));
        // The totals survive damage to either frame.
        content.writeRawBytes(encodeFrame(new Update(state.totals(), state.nextId(), List.of())));
        DurableFiles.replaceFile(path, content.toByteArray());
        rewrittenBytes = content.getSize();
        appendedBytes = 0;
    }

    private static byte[] encodeFrame(Update update) {
        WireWriter output = new WireWriter();
        output.writeUnsigned(update.totals().transferBytesSent());
        output.writeUnsigned(update.totals().controlBytesSent());
        output.writeUnsigned(update.totals().bytesReceived());
        output.writeUnsigned(update.nextId());
        for (Entry entry : update.entries()) {
            output.writeUnsigned(entry.id());
            output.writeUnsigned(entry.updatedAtMs());
            output.writeUnsigned(entry.snapshotVersion());
            output.writeString(entry.destination());
            output.writeDifferences(entry.queryIds(), 0);
            output.writeUnsigned(entry.bytesSent());
        }
        byte[] body = output.toByteArray();
        return ByteBuffer.allocate(FRAME_HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(Checksums.computeCrc32c(body))
                .put(body)
                .array();
    }

    private static Update decodeUpdate(byte[] body) {
        WireReader input = new WireReader(body);
        return new Update(
                new ByteLedger.Totals(input.readUnsigned(), input.readUnsigned(), input.readUnsigned()),
                input.readUnsigned(),
                input.readRemaining(in -> new Entry(
                        in.readUnsigned(),
                        in.readUnsigned(),
                        in.readUnsigned(),
                        in.readString().intern(),
                        in.readDifferences(0),
                        in.readUnsigned())));
    }
}
