package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The matching records of a period, by file, without the copies that a crash or a repair has left. It holds a few bits for
 * each record, and the files that are not compressed yet, since compression moves them.
 */
public final class RecordScan {
    private static final int ID_BLOCK_BITS = 12;

    private final RecordFilter filter;
    private final Map<Long, BitSet> seenIdsByBlock = new HashMap<>();
    private final List<Part> parts = new ArrayList<>();

    /** The records of one file. Their times are in the hour from {@code hourMs}. */
    public final class Part {
        private final long hourMs;
        private final Consumer<Consumer<String>> lines;

        /** The lines that the first read has returned. */
        private @Nullable BitSet selectedLines;

        private int lineIndex;

        private Part(long hourMs, Consumer<Consumer<String>> lines) {
            this.hourMs = hourMs;
            this.lines = lines;
        }

        public long getHourMs() {
            return hourMs;
        }

        /** Passes the same records at every call. */
        public void readRecords(Consumer<JsonNode> consumer) {
            synchronized (RecordScan.this) {
                BitSet earlier = selectedLines;
                BitSet selected = new BitSet();
                Predicate<String> lineFilter = filter.createLineFilter();
                lineIndex = 0;
                lines.accept(line -> {
                    int index = lineIndex++;
                    if (earlier == null ? lineFilter.test(line) : earlier.get(index)) {
                        JsonNode record = RecordFiles.parseLine(line);
                        if (earlier != null || (record.isObject() && filter.matches(record) && addId(record))) {
                            selected.set(index);
                            consumer.accept(record);
                        }
                    }
                });
                selectedLines = selected;
            }
        }
    }

    /** The limit of {@code filter} does not apply. */
    RecordScan(RecordFilter filter) {
        this.filter = filter;
    }

    public List<Part> getParts() {
        return parts;
    }

    /** {@code lines} passes each line of a file to its argument. */
    void addPart(long hourMs, Consumer<Consumer<String>> lines) {
        parts.add(new Part(hourMs, lines));
    }

    /** Returns whether no earlier record had this query id. */
    boolean addId(JsonNode record) {
        long queryId = record.path("query_id").asLong();
        BitSet seenIds = seenIdsByBlock.computeIfAbsent(queryId >> ID_BLOCK_BITS, _ -> new BitSet());
        int index = (int) (queryId & ((1 << ID_BLOCK_BITS) - 1));
        boolean isNew = !seenIds.get(index);
        seenIds.set(index);
        return isNew;
    }
}
