package dev.carpool.coordinator.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLabel;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.log.Submission;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.Waits;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ChecksummedJson;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.fairness.Cost;
import dev.carpool.protocol.CommitMark;
import dev.carpool.transport.rpc.MethodId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Every acknowledged query. Each coordinator records an outcome when it applies it from the query log. */
public final class QueryHistory implements QueryLog.OutcomeListener, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
    private static final int MAX_TEXT_LENGTH = 8192;

    private final RecordLog records;
    private final HistoryRepair repair;
    private final SubmissionArchive submissions;

    private final Path markFile;

    /**
     * One query.
     *
     * @param timeMs the time of the outcome; for a running query, the current time
     * @param bytes the query's share of the transfers over site links
     * @param hubCpuMs its share of the CPU time of the hubs' workers
     * @param siteCpuMs its share of the CPU time of the sites' scans
     * @param role that of SET ROLE, if any
     */
    record Entry(
            long timeMs,
            String queryId,
            String user,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String role,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String applicationName,

            String sql,
            @Nullable String parameters,
            String state,
            long waitMs,
            @Nullable Long rowCount,
            @Nullable Long bytes,
            @Nullable Double hubCpuMs,
            @Nullable Double siteCpuMs,
            @Nullable Waits waits,
            @Nullable Long snapshotVersion,
            @Nullable Long stalenessMs,
            @Nullable String errorCode,
            @Nullable String errorMessage) {}

    /** The finished queries in this coordinator's files, and the records of the running ones. */
    public record Scan(RecordScan finished, List<JsonNode> running) {}

    public QueryHistory(NodeConfig config, CoordinatorPeers peers) {
        records = new RecordLog(
                "history",
                config.settings().get(QueryLogSettings.HISTORY_MAX_MIB),
                MethodId.SEARCH_HISTORY,
                false,
                config,
                peers);
        repair = new HistoryRepair(
                records, MethodId.COPY_HISTORY, config.dataDirectory().resolve("history-gap.json"), peers);
        submissions = new SubmissionArchive(config, peers);
        markFile = config.dataDirectory().resolve("history-mark.json");
    }

    @Override
    public void recordOutcome(QueryRecord.Active query, Outcome outcome) {
        records.addRecord(createEntry(query, outcome, outcome.completedAtMs()), outcome.completedAtMs(), 1);
        if (outcome instanceof Outcome.Succeeded success) {
            submissions.recordSubmission(query, success);
        }
    }

    @Override
    public CommitMark readRecordedMark() {
        try {
            return ChecksummedJson.decode(Files.readAllBytes(markFile), CommitMark.class);
        } catch (IOException e) {
            LOG.debug("Cannot read {}, so every outcome of the log is recorded again", markFile, e);
            return CommitMark.NONE;
        }
    }

    @Override
    public synchronized void saveRecordedMark(CommitMark mark) {
        try {
            synchronizeOutcomes();
            DurableFiles.replaceFile(markFile, ChecksummedJson.encode(mark));
        } catch (IOException | CarpoolException e) {
            LOG.debug("Cannot write {}, so a restart records more outcomes again", markFile, e);
        }
    }

    @Override
    public void synchronizeOutcomes() {
        records.synchronizeFiles();
        submissions.synchronizeFiles();
    }

    @Override
    public void recordGap() {
        long fromMs = records.findLatestHourMs(System.currentTimeMillis()).orElse(0);
        repair.addGapSince(fromMs);
        submissions.getRepair().addGapSince(fromMs);
    }

    /** Returns whether a connected coordinator may have outcomes or submissions that this one lacks. */
    public boolean isCopying() {
        return repair.isCopying() || submissions.getRepair().isCopying();
    }

    public Optional<String> findWriteFailure() {
        return repair.findWriteFailure().or(submissions.getRepair()::findWriteFailure);
    }

    /** Returns the matching queries. Those of {@code activeQueries} that still have no outcome count as running at nowMs. */
    public RecordLog.Page findQueries(RecordFilter filter, List<QueryRecord.Active> activeQueries, long nowMs)
            throws IOException, InterruptedException {
        RecordLog.Page finished = records.findRecords(filter);
        Set<Long> finishedIds = finished.records().stream()
                .map(record -> record.path("query_id").asLong())
                .collect(Collectors.toSet());
        Stream<JsonNode> running = activeQueries.stream()
                .filter(query -> !finishedIds.contains(query.queryId()))
                .map(query -> Json.MAPPER.valueToTree(createEntry(query, null, nowMs)));
        return new RecordLog.Page(
                filter.selectNewest(Stream.concat(running, finished.records().stream())),
                finished.unreachableCoordinators());
    }

    /** Like {@link #findQueries}, but without a limit, and only from this coordinator. Throws CANNOT_CONNECT_NOW while it lacks records of the period. */
    public Scan scanQueries(RecordFilter filter, List<QueryRecord.Active> activeQueries, long nowMs)
            throws IOException {
        if (repair.isIncomplete(new HistoryRepair.Period(filter.fromMs(), filter.toMs()))) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "This coordinator has not yet copied the query history of that period. Retry, or use another coordinator");
        }
        List<JsonNode> running = activeQueries.stream()
                .<JsonNode>map(query -> Json.MAPPER.valueToTree(createEntry(query, null, nowMs)))
                .filter(filter::matches)
                .toList();
        RecordScan finished = records.openScan(filter);
        // A query that has finished meanwhile appears once.
        running.forEach(finished::addId);
        return new Scan(finished, running);
    }

    public SubmissionArchive getSubmissions() {
        return submissions;
    }

    /** Cuts a text at the length that the logs keep. */
    static String abbreviate(String text) {
        return text.length() <= MAX_TEXT_LENGTH
                ? text
                : text.substring(0, text.offsetByCodePoints(MAX_TEXT_LENGTH + 1, -1)) + "...";
    }

    @Override
    public void close() {
        repair.close();
        submissions.close();
        records.close();
    }

    private static Entry createEntry(QueryRecord.Active query, @Nullable Outcome outcome, long timeMs) {
        Submission submission = query.submission();
        QueryScheduler.QueryOutcome answer = outcome instanceof Outcome.Succeeded success ? success.answer() : null;
        Outcome.Failed failure = outcome instanceof Outcome.Failed failed ? failed : null;
        String prefix = switch (submission.explainMode()) {
            case NONE -> "";
            case PLAN -> "EXPLAIN ";
            case ANALYZE -> "EXPLAIN ANALYZE ";
        };
        String state = switch (outcome) {
            case null -> "running";
            case Outcome.Succeeded _ -> "succeeded";
            case Outcome.Failed _ -> "failed";
            case Outcome.Cancelled _ -> "cancelled";
        };
        String parameters = submission.context().parameters().stream()
                .map(parameter -> parameter.text() == null ? "NULL" : SqlText.quoteLiteral(parameter.text()))
                .collect(Collectors.joining(", "));
        QueryLabel label = Objects.requireNonNullElse(submission.label(), QueryLabel.EMPTY);
        String roleName = Optional.ofNullable(query.getScope())
                .map(ResultScope::roleName)
                .filter(name -> !name.isEmpty())
                .orElse(null);
        Cost cost = outcome == null ? null : outcome.cost();
        Long linkBytes = cost == null ? null : cost.linkBytes();
        return new Entry(
                timeMs,
                Long.toString(query.queryId()),
                submission.userName(),
                roleName,
                label.applicationName().isEmpty() ? null : label.applicationName(),
                label.leadingComments() + abbreviate(prefix + submission.sql()) + label.trailingComments(),
                parameters.isEmpty() ? null : abbreviate(parameters),
                state,
                Math.max(0, timeMs - submission.submittedAtMs()),
                answer == null ? null : answer.result().rowCount(),
                answer == null ? linkBytes : Long.valueOf(answer.siteLinkBytes()),
                cost == null ? null : cost.hubCpuMicros() / 1000.0,
                cost == null ? null : cost.siteCpuMicros() / 1000.0,
                outcome == null ? null : outcome.waits(),
                answer == null ? null : answer.snapshotVersion(),
                answer == null ? null : answer.stalenessMs(),
                failure == null ? null : failure.code().getSqlState(),
                failure == null ? null : failure.message());
    }
}
