package dev.carpool.coordinator.audit;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.transport.rpc.MethodId;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Keeps the submissions of succeeded queries on disk, so that lost rows can be computed again. The query log drops them. */
public final class SubmissionArchive implements AutoCloseable {
    /** About 128 KiB of text. It bounds the memory of the records that wait for the disk. */
    private static final int MAX_SLOT_COUNT = 16;

    private final RecordLog records;

    record Entry(long timeMs, String resultId, Submission submission) {}

    SubmissionArchive(NodeConfig config, CoordinatorPeers peers) {
        records = new RecordLog(
                "submissions",
                Math.ceilDiv(config.settings().get(QueryLogSettings.HISTORY_MAX_MIB), 4),
                MethodId.SEARCH_SUBMISSIONS,
                false,
                config,
                peers);
    }

    /** Returns the submission of an outcome, if a reachable coordinator still has it. */
    public Optional<Submission> findSubmission(Outcome.Succeeded outcome) {
        long timeMs = outcome.completedAtMs();
        Map<String, String> fields =
                Map.of("result_id", outcome.answer().result().resultId());
        try {
            return records.findRecords(new RecordFilter(timeMs, timeMs, 0, 0, fields, 1)).records().stream()
                    .findFirst()
                    .map(record -> Json.MAPPER.convertValue(record, Entry.class).submission());
        } catch (IOException | InterruptedException e) {
            throw CarpoolException.from(e);
        }
    }

    void recordSubmission(QueryRecord.Active query, Outcome.Succeeded outcome) {
        if (query.submission().getSlotCount() <= MAX_SLOT_COUNT) {
            records.addRecord(
                    new Entry(outcome.completedAtMs(), outcome.answer().result().resultId(), query.submission()));
        }
    }

    @Override
    public void close() {
        records.close();
    }
}
