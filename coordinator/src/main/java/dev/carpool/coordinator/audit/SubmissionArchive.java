package dev.carpool.coordinator.audit;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.transport.rpc.MethodId;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/** Keeps the submissions of succeeded queries on disk, so that lost rows can be computed again. The query log drops them. */
public final class SubmissionArchive implements AutoCloseable {
    private final RecordLog records;
    private final HistoryRepair repair;

    record Entry(long timeMs, String resultId, Submission submission) {}

    SubmissionArchive(NodeConfig config, CoordinatorPeers peers) {
        records = new RecordLog(
                "submissions",
                Math.ceilDiv(config.settings().get(QueryLogSettings.HISTORY_MAX_MIB), 4),
                MethodId.SEARCH_SUBMISSIONS,
                false,
                config,
                peers);
        repair = new HistoryRepair(
                records, MethodId.COPY_SUBMISSIONS, config.dataDirectory().resolve("submissions-gap.json"), peers);
    }

    /** Returns the submission of an outcome. Throws CANNOT_CONNECT_NOW if only an unreachable coordinator may have it. */
    public Optional<Submission> findSubmission(Outcome.Succeeded outcome) {
        long timeMs = outcome.completedAtMs();
        Map<String, String> fields =
                Map.of("result_id", outcome.answer().result().resultId());
        try {
            RecordLog.Page page = records.findRecords(new RecordFilter(timeMs, timeMs, 0, 0, fields, 1));
            if (page.records().isEmpty() && !page.unreachableCoordinators().isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW,
                        "No hub holds the rows, and no reachable coordinator has the query that computes them: unreachable="
                                + page.unreachableCoordinators());
            }
            return page.records().stream()
                    .findFirst()
                    .map(record -> Json.MAPPER.convertValue(record, Entry.class).submission());
        } catch (IOException | InterruptedException e) {
            throw CarpoolException.from(e);
        }
    }

    void recordSubmission(QueryRecord.Active query, Outcome.Succeeded outcome) {
        records.addRecord(
                new Entry(outcome.completedAtMs(), outcome.answer().result().resultId(), query.submission()),
                outcome.completedAtMs(),
                query.submission().getSlotCount());
    }

    void synchronizeFiles() {
        records.synchronizeFiles();
    }

    HistoryRepair getRepair() {
        return repair;
    }

    @Override
    public void close() {
        repair.close();
        records.close();
    }
}
