package dev.carpool.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.bench.check.Violation.Kind;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryEvent.Acknowledgement;
import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.Commit;
import dev.carpool.bench.history.HistoryEvent.QueryError;
import dev.carpool.bench.history.HistoryEvent.RunStart;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.history.HistoryEvent.Write;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.TracePhase;
import dev.carpool.bench.workload.TraceQuery;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants defects in a small history. Its sums can be read off the commits: each sale is a power of ten. */
class HistoryCheckerTest {
    private static final ChainSpec CHAIN = new ChainSpec(2, 1, 2, 10, 10, ChainSpec.DEFAULT_END_DATE, 1);
    private static final String SUM_SQL =
            "SELECT count(*), sum(net_amount) FROM sales WHERE sale_date = DATE '2026-12-31'";
    private static final long NOW_MS = 100_000;

    @TempDir
    static Path directory;

    private final List<HistoryEvent> events = new ArrayList<>();

    @BeforeEach
    void addCommits() {
        events.add(new RunStart(CHAIN, 0, 1));
        addCommit(1, 10, 0, createSale(1, 1001, "1.00"));
        addCommit(2, 20, 0, createSale(2, 1001, "10.00"));
        addCommit(1, 30, 0, createSale(1, 1002, "100.00"));
        addCommit(2, 40, 0, createSale(2, 1002, "1000.00"));
    }

    @Test
    void acceptsExactAnswersAcrossUpdatesAndDeletes() throws Exception {
        addCommit(1, 50, 0, createSale(1, 1001, "2.00"));
        addCommit(
                2,
                60,
                0,
                new RecordedChange(
                        "sales",
                        RecordedChange.DELETE,
                        Map.of("site_id", "2", "receipt_id", "1002", "line_number", "1")));
        addAnswer(SUM_SQL, 60, "3", "112.00");
        addAnswer(SUM_SQL, 9, "0", null);
        addAnswer(SUM_SQL, 20, "2", "11.00");
        addAnswer(SUM_SQL, 49, "4", "1111.00");
        events.add(new QueryError(addSubmission(SUM_SQL, 0), "57014", "timeout", NOW_MS));

        assertThat(checkHistory()).isEqualTo(new CheckResult(4, 4, 4, 6, List.of(), List.of()));
    }

    @Test
    void acceptsEachClockValueBetweenSubmissionAndAcknowledgement() throws Exception {
        addMidnightAnswer("1970-01-01", "1970-01-01 23:59:58");
        addMidnightAnswer("1970-01-02", "1970-01-02 00:00:01");
        assertThat(checkHistory().violations()).isEmpty();
    }

    @Test
    void catchesAClockValueOutsideTheSubmissionOrTwoValuesInOneAnswer() throws Exception {
        addMidnightAnswer("1970-01-01", "1970-01-01 23:59:57");
        addMidnightAnswer("1970-01-02", "1970-01-02 00:00:02");
        addMidnightAnswer("1970-01-01", "1970-01-02 00:00:00");
        assertThat(checkHistory().violations()).hasSize(3).allMatch(violation -> violation.kind() == Kind.WRONG_ANSWER);
    }

    @Test
    void catchesADroppedDelta() throws Exception {
        addAnswer(SUM_SQL, 40, "3", "1011.00");
        assertViolations(Kind.WRONG_ANSWER);
    }

    @Test
    void catchesADuplicatedChunk() throws Exception {
        addAnswer(SUM_SQL, 40, "5", "1121.00");
        assertViolations(Kind.WRONG_ANSWER);
    }

    @Test
    void catchesASkippedSite() throws Exception {
        addAnswer(SUM_SQL, 40, "2", "101.00");
        addAnswer("SELECT DISTINCT site_id FROM sales ORDER BY site_id", 40, "1");
        assertViolations(Kind.WRONG_ANSWER, Kind.WRONG_ANSWER);
    }

    @Test
    void acceptsAnExcludedSiteOnlyIfTheQueryRequestsItAndTheAnswerLacksItsRows() throws Exception {
        addPartialAnswer(true, 40, "2", "101.00");
        assertViolations();
        addPartialAnswer(true, 41, "4", "1111.00");
        addPartialAnswer(false, 42, "2", "101.00");
        assertViolations(Kind.WRONG_ANSWER, Kind.WRONG_ANSWER);
    }

    @Test
    void catchesAMixedVersion() throws Exception {
        // Site 1 at version 20 and site 2 at version 40.
        addAnswer(SUM_SQL, 20, "3", "1011.00");
        assertViolations(Kind.WRONG_ANSWER);
    }

    @Test
    void catchesOneWrongAnswerAmongRepeats() throws Exception {
        addAnswer(SUM_SQL, 40, "4", "1111.00");
        addAnswer(SUM_SQL, 40, "4", "1111.000000000001");
        assertViolations(Kind.WRONG_ANSWER);
    }

    @Test
    void roundsHalfwayQuotientsLikePostgres() throws Exception {
        addAnswer("SELECT round(201.00 / 200.00, 2), 7 / 2", 40, "1.01", "3");
        assertViolations();
        addAnswer("SELECT round(201.00 / 200.00, 2)", 40, "1.00");
        assertViolations(Kind.WRONG_ANSWER);
    }

    @Test
    void catchesALostQuery() throws Exception {
        addSubmission(SUM_SQL, 0);
        assertViolations(Kind.LOST_QUERY);
    }

    @Test
    void catchesTwoAnswersToOneQuery() throws Exception {
        String key = addSubmission(SUM_SQL, 0);
        events.add(createAnswer(key, 40, 0, false, "4", "1111.00"));
        events.add(createAnswer(key, 41, 0, false, "4", "1111.00"));
        assertViolations(Kind.CONFLICTING_OUTCOMES);
    }

    @Test
    void catchesAMissingPage() throws Exception {
        events.add(new Answer(
                addSubmission("SELECT 1", 0),
                40,
                NOW_MS,
                0,
                false,
                List.of(),
                List.of(),
                2,
                List.of(List.of("1")),
                NOW_MS));
        assertViolations(Kind.INCOMPLETE_ANSWER);
    }

    @Test
    void catchesAnAnswerBelowItsMinVersion() throws Exception {
        events.add(createAnswer(addSubmission(SUM_SQL, 41), 40, 0, false, "4", "1111.00"));
        assertViolations(Kind.MIN_VERSION);
    }

    @Test
    void catchesAnUnderstatedAgeAndAMissingStaleFlag() throws Exception {
        events.add(createAnswer(addSubmission(SUM_SQL, 0), 20, 5000, false, "2", "11.00"));
        events.add(createAnswer(addSubmission(SUM_SQL, 0), 20, NOW_MS, false, "2", "11.00"));
        assertViolations(Kind.STALENESS, Kind.STALENESS);
    }

    @Test
    void catchesADeliveryBeforeItsShipment() throws Exception {
        addCommit(3, 70, 0, new RecordedChange("shipments", RecordedChange.UPSERT, Map.of("shipment_id", "900")));
        addCommit(1, 69, 70, new RecordedChange("deliveries", RecordedChange.UPSERT, Map.of("shipment_id", "900")));
        assertViolations(Kind.MIN_VERSION, Kind.DELIVERY_WITHOUT_SHIPMENT);
    }

    @Test
    void doesNotPassAnswersAfterAWriteOfUnknownOutcome() throws Exception {
        events.add(new Write("unknown", 1, 0, List.of(createSale(1, 1003, "5.00")), 45));
        addAnswer(SUM_SQL, 50, "4", "1111.00");
        assertViolations(Kind.UNRESOLVED_WRITE);
    }

    private void assertViolations(Kind... expectedKinds) throws Exception {
        assertThat(checkHistory().violations()).extracting(Violation::kind).containsExactly(expectedKinds);
    }

    private CheckResult checkHistory() throws Exception {
        Path file = directory.resolve("history.jsonl");
        HistoryEvent.FILE_FORMAT.write(file, events);
        return HistoryChecker.checkHistory(file, directory.resolve("data"), new HistoryChecker.Options(1, 0, false));
    }

    /** The commit is acknowledged at a time equal to its version. */
    private void addCommit(int siteId, long version, long minVersion, RecordedChange change) {
        events.add(new Write("w" + version, siteId, minVersion, List.of(change), version));
        events.add(new Commit("w" + version, version, version));
    }

    private String addSubmission(String sql, long minVersion) {
        String key = "q" + events.size();
        events.add(new Submission(key, new TraceQuery(0, "test", QueryClass.ROLL_UP, sql), minVersion, 0));
        events.add(new Acknowledgement(key, key, 0));
        return key;
    }

    private void addAnswer(String sql, long version, String... row) {
        events.add(createAnswer(addSubmission(sql, 0), version, NOW_MS, true, row));
    }

    /** Adds an answer that names site 2 as excluded. */
    private void addPartialAnswer(boolean excludesSites, long version, String... row) {
        String key = "q" + events.size();
        TraceQuery query =
                new TraceQuery(0, "test", QueryClass.ROLL_UP, SUM_SQL, TracePhase.BETWEEN_BURSTS, null, excludesSites);
        events.add(new Submission(key, query, 0, NOW_MS));
        events.add(new Answer(key, version, NOW_MS, 0, false, List.of(), List.of(2), 1, List.of(List.of(row)), NOW_MS));
    }

    /** The query is scheduled 1.5 s before a midnight, and acknowledged 1.5 s after it. Each has its own version. */
    private void addMidnightAnswer(String date, String timestamp) {
        String key = "q" + events.size();
        String sql = "SELECT current_date, date_trunc('second', now()), 'now()'";
        events.add(new Submission(key, new TraceQuery(0, "test", QueryClass.ROLL_UP, sql), 0, 86_398_500));
        events.add(new Acknowledgement(key, key, 86_401_500));
        events.add(createAnswer(key, 40L + events.size(), 0, false, date, timestamp, "now()"));
    }

    private static Answer createAnswer(String key, long version, long stalenessMs, boolean isStale, String... row) {
        return new Answer(
                key,
                version,
                NOW_MS,
                stalenessMs,
                isStale,
                List.of(),
                List.of(),
                1,
                List.of(Arrays.asList(row)),
                NOW_MS);
    }

    private static RecordedChange createSale(int siteId, int receiptId, String netAmount) {
        return new RecordedChange(
                "sales",
                RecordedChange.UPSERT,
                Map.of(
                        "site_id",
                        String.valueOf(siteId),
                        "receipt_id",
                        String.valueOf(receiptId),
                        "line_number",
                        "1",
                        "sale_date",
                        "2026-12-31",
                        "net_amount",
                        netAmount));
    }
}
