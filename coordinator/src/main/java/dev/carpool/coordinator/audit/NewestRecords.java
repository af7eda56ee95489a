package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Collects the newest distinct records of a search, within a count and an estimate of their heap. */
final class NewestRecords {
    /** A coordinator holds several such sets at once: its own searches, its peers' replies and the encoded responses. */
    private static final long DEFAULT_MAX_BYTES =
            Math.max(24 << 20, Runtime.getRuntime().maxMemory() / 32);

    private static final int FIELD_OVERHEAD_BYTES = 64;

    private final NavigableSet<JsonNode> records = new TreeSet<>(RecordFilter.NEWEST_FIRST);
    private final long maxCount;
    private final long maxBytes;
    private long byteCount;
    /** The newest record that was dropped for its bytes. */
    private @Nullable JsonNode newestDropped;

    NewestRecords(long maxCount) {
        this(maxCount, DEFAULT_MAX_BYTES);
    }

    NewestRecords(long maxCount, long maxBytes) {
        this.maxCount = maxCount;
        this.maxBytes = maxBytes;
    }

    void addRecord(JsonNode record) {
        if (records.add(record)) {
            byteCount += estimateBytes(record);
        }
        while (records.size() > maxCount || (byteCount > maxBytes && records.size() > 1)) {
            if (records.size() <= maxCount) {
                newestDropped =
                        newestDropped == null || RecordFilter.NEWEST_FIRST.compare(records.getLast(), newestDropped) < 0
                                ? records.getLast()
                                : newestDropped;
            }
            byteCount -= estimateBytes(records.removeLast());
        }
    }

    /** Returns whether older records can no longer change the outcome. */
    boolean isFull() {
        return newestDropped != null || records.size() >= maxCount;
    }

    /** Returns a time before which no record can change the outcome. */
    long getMinRelevantTimeMs() {
        return isFull() ? RecordFiles.getTimeMs(newestDropped == null ? records.getLast() : newestDropped) : 0;
    }

    /** Returns the records, newest first, or throws PROGRAM_LIMIT_EXCEEDED if one of them did not fit. */
    List<JsonNode> toList() {
        if (newestDropped != null && records.headSet(newestDropped).size() < maxCount) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "limit=%d selects more than %d MiB of records. Use limit=%d, and to_ms for the earlier ones"
                            .formatted(maxCount, maxBytes >> 20, Math.max(1, records.size() / 2)));
        }
        return List.copyOf(records);
    }

    /** Returns the records that are newer than each one that did not fit, newest first. The newest record always fits. */
    List<JsonNode> listFittingRecords() {
        return List.copyOf(newestDropped == null ? records : records.headSet(newestDropped));
    }

    private static long estimateBytes(JsonNode node) {
        return FIELD_OVERHEAD_BYTES
                + (node.isTextual() ? 2L * node.textValue().length() : 0)
                + node.valueStream().mapToLong(NewestRecords::estimateBytes).sum();
    }
}
