package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.audit.HistoryRepair.Period;
import java.util.List;
import java.util.Map;

/**
 * The records of a period that a copy has yet to read, newest first.
 *
 * @param lastRecords empty, or the last record that was read. Any number of records may share its millisecond.
 */
record RecordCursor(Period period, List<JsonNode> lastRecords) {
    private static final int BATCH_SIZE = 4000;
    private static final long BATCH_BYTES = 24 << 20;

    /** The next records, and those that follow them. */
    record Batch(List<JsonNode> records, RecordCursor remaining) {}

    RecordCursor(Period period) {
        this(period, List.of());
    }

    /** Reads from the latest hour of the period that has a file. Each batch is as large as fits. */
    Batch readBatch(RecordFiles files) {
        long hourMs = files.findLatestHourMs(period.toMs()).orElse(-RecordFiles.HOUR_MS);
        Period hour = new Period(
                Math.max(period.fromMs(), hourMs), Math.min(period.toMs(), hourMs + RecordFiles.HOUR_MS - 1));
        if (hour.isEmpty()) {
            return new Batch(List.of(), new RecordCursor(hour));
        }
        NewestRecords newest = new NewestRecords(BATCH_SIZE, BATCH_BYTES);
        files.collectRecords(
                new RecordFilter(hour.fromMs(), hour.toMs(), 0, Long.MAX_VALUE, Map.of(), BATCH_SIZE),
                record -> lastRecords.stream().allMatch(last -> RecordFilter.NEWEST_FIRST.compare(last, record) < 0),
                newest);
        List<JsonNode> found = newest.listFittingRecords();
        return new Batch(
                found,
                newest.isFull()
                        ? new RecordCursor(
                                new Period(period.fromMs(), RecordFiles.getTimeMs(found.getLast())),
                                List.of(found.getLast()))
                        : new RecordCursor(new Period(period.fromMs(), hour.fromMs() - 1)));
    }
}
