package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.View;
import dev.carpool.protocol.CopyOrder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryTableTest {
    private static final Outcome SUCCESS = new Outcome.Succeeded(
            5,
            List.of(new ResultColumn("total", SqlType.numeric(10, 2))),
            new QueryOutcome(
                    77,
                    61_000,
                    IntRanges.of(3),
                    IntRanges.of(4),
                    new ResultHandle("r1", List.of("hub-1"), 1, 1, 9),
                    0));

    private final QueryTable table = new QueryTable();

    @Test
    void copyBarriersSurviveASnapshot() throws IOException {
        QueryTable original = new QueryTable();
        original.apply(new Command.AddCopyBarrier(Map.of(1, 7L), 100, IntRanges.of(1, 2)), 1);
        original.apply(new Command.AddLatestCommits(List.of(new CopyOrder.LatestCommit(1, 1, 150))), 1);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(original.createSnapshot(), output);

        QueryTable restored = new QueryTable();
        restored.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(output.toByteArray())));

        assertThat(restored.getCopyOrder()).isEqualTo(original.getCopyOrder());
        assertThat(restored.getCopyOrder().barriers()).containsExactly(new CopyOrder.Barrier(1, 100, IntRanges.of(2)));
    }

    @Test
    void changeOfSitesStartsAboveEveryAnswerAndFencesEarlierAttempts() throws IOException {
        table.apply(createChange(0, 0, 1), 1);
        table.apply(createSubmit("ann", "answered"), 1);
        table.apply(createSubmit("ann", "running"), 1);
        table.apply(new Command.Finish(1, 1, 1, SUCCESS), 1);
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(table.createSnapshot(), snapshot);
        QueryTable restored = new QueryTable();
        restored.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray())));

        restored.apply(createChange(1, 0, 1, 2), 1);
        restored.apply(createChange(1, 0, 3), 1);

        Membership membership = restored.findMembership().orElseThrow();
        assertThat(membership.findSites(77)).contains(IntRanges.of(0, 1));
        assertThat(membership.findSites(78)).contains(IntRanges.of(0, 1, 2));
        assertThat(restored.apply(new Command.Finish(2, 1, 1, SUCCESS), 1)).isEmpty();
        assertThat(restored.apply(new Command.Finish(2, 1, membership.version(), SUCCESS), 1))
                .isPresent();
    }

    @Test
    void returningSiteIsNotReadAtVersionsBeforeItsRemoval() {
        table.apply(createChange(0, 0, 1), 1);
        table.apply(createChange(1, 0), 1);
        table.apply(createChange(2, 0, 1), 1);

        Membership membership = table.findMembership().orElseThrow();
        assertThat(membership.getSitesAbsentSince(0).contains(1)).isTrue();
        assertThat(membership.getSitesAbsentSince(membership.getSitesVersion()).isEmpty())
                .isTrue();
    }

    @Test
    void idempotencyKeysAreScopedToTheUser() {
        table.apply(createSubmit("ann", "key"), 1);
        table.apply(createSubmit("bob", "key"), 1);

        assertThat(table.apply(createSubmit("ann", "key"), 2)).isEmpty();
        assertThat(table.findQueryId("ann", "key")).contains(1L);
        assertThat(table.findQueryId("bob", "key")).contains(2L);
        assertThat(table.getActiveSlotsByUser()).isEqualTo(Map.of("ann", 1, "bob", 1));
    }

    @Test
    void countsTheTextOfLongQueriesUntilTheyFinish() {
        QueryContext context = new QueryContext(1, "UTC", List.of());
        String sql = " ".repeat(20_000) + "SELECT 1";
        table.apply(
                new Command.Submit(
                        new Submission("ann", "key", sql, ExplainMode.NONE, context, 0, 0, SiteExclusion.NONE, 1000, 1),
                        1),
                1);
        table.apply(createSubmit("bob", "key"), 1);
        assertThat(table.getExcessLengthsByUser()).isEqualTo(Map.of("ann", 16_384L));

        table.apply(new Command.Finish(1, 1, 0, SUCCESS), 1);

        assertThat(table.getExcessLengthsByUser()).isEmpty();
    }

    @Test
    void doesNotCountALongViewAsTheTextOfItsQueries() {
        String viewSql = " ".repeat(25_000) + "SELECT 1";
        View view = new View("totals", "ann", viewSql, List.of(), Map.of(), null, 0, "id", "public", null, Map.of());
        QueryContext context = new QueryContext(1, "UTC", List.of())
                .withNamespace(Namespace.TABLES.withViews(1, Map.of("totals", view)));

        Submission submission =
                new Submission("ann", "key", "TABLE totals", ExplainMode.NONE, context, 0, 0, SiteExclusion.NONE, 1, 1);

        assertThat(submission.getExcessLength()).isZero();
    }

    @Test
    void indexesTheLatestAnswerOverAllSitesOfEachUsersRequest() {
        ResultHandle result = new ResultHandle("r1", List.of("hub-1"), 1, 1, 9);
        for (long version : List.of(60, 50)) {
            long queryId = table.apply(createSubmit("ann", "key" + version), 1)
                    .orElseThrow()
                    .queryId();
            QueryOutcome answer = new QueryOutcome(version, 0, IntRanges.EMPTY, IntRanges.EMPTY, result, 0);
            table.apply(new Command.Finish(queryId, 1, 0, new Outcome.Succeeded(5, List.of(), answer)), 1);
        }
        QueryRecord partial = table.apply(createSubmit("ann", "partial"), 1).orElseThrow();
        table.apply(new Command.Finish(partial.queryId(), 1, 0, SUCCESS), 1);

        assertThat(table.indexAnswerVersions())
                .containsExactly(Map.entry(new QueryTable.UserRequest("ann", partial.requestDigest()), 60L));
    }

    @Test
    void firstOutcomeWins() {
        table.apply(createSubmit("ann", "key"), 1);
        table.apply(new Command.Finish(1, 1, 0, SUCCESS), 1);
        table.apply(new Command.Cancel(1, 6), 1);
        table.apply(new Command.Finish(1, 2, 0, new Outcome.Failed(7, ErrorCode.IO_ERROR, "late")), 2);

        assertThat(((QueryRecord.Finished) table.findQuery(1).orElseThrow()).outcome())
                .isEqualTo(SUCCESS);
        assertThat(table.getActiveSlotsByUser()).isEmpty();
    }

    @Test
    void outcomeOfDeposedLeaderIsIgnored() {
        table.apply(createSubmit("ann", "key"), 1);

        assertThat(table.apply(new Command.Finish(1, 1, 0, SUCCESS), 2)).isEmpty();
        assertThat(table.getActiveCount()).isEqualTo(1);
    }

    @Test
    void expiryFollowsCompletionOrderAndIsIdempotent() {
        Stream.of("a", "b", "c").forEach(key -> table.apply(createSubmit("ann", key), 1));
        table.apply(new Command.Cancel(3, 0), 1);
        table.apply(new Command.Cancel(2, 0), 1);
        table.apply(new Command.Expire(1), 1);
        table.apply(new Command.Expire(1), 1);

        assertThat(table.findQuery(3)).isEmpty();
        assertThat(table.findQueryId("ann", "c")).isEmpty();
        assertThat(table.findQuery(2)).isPresent();
        assertThat(table.apply(createSubmit("ann", "c"), 1).orElseThrow().queryId())
                .isEqualTo(4);
    }

    @Test
    void replicaRestoredFromSnapshotsMatchesReplicaThatAppliedEverything() throws IOException {
        Random random = new Random(7);
        QueryTable replica = new QueryTable();
        for (int step = 0; step < 500; step++) {
            long queryId = 1L + random.nextInt(step / 2 + 1);
            Command command = switch (random.nextInt(6)) {
                case 0 -> new Command.Cancel(queryId, step);
                case 1 -> new Command.Finish(queryId, 1, 0, SUCCESS);
                case 2 -> new Command.Expire(random.nextInt(step / 10 + 1));
                case 3 -> new Command.Barrier();
                default -> createSubmit("user" + random.nextInt(3), "key" + random.nextInt(100));
            };
            table.apply(command, 1);
            byte[] entry = LogFormat.encodeEntry(List.of(LogFormat.encodeCommand(command)));
            replica.apply(LogFormat.decodeEntry(new ByteArrayInputStream(entry)).getFirst(), 1);
            if (step % 50 == 0) {
                ByteArrayOutputStream output = new ByteArrayOutputStream();
                LogFormat.writeSnapshot(replica.createSnapshot(), output);
                replica = new QueryTable();
                replica.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(output.toByteArray())));
            }
        }

        assertThat(table.getRetainedCount()).isPositive();
        assertThat(replica.createSnapshot()).isEqualTo(table.createSnapshot());
        assertThat(replica.getActiveSlotsByUser()).isEqualTo(table.getActiveSlotsByUser());
    }

    @Test
    void entriesAreWrittenInFormat5AndAlsoReadInFormat1() throws IOException {
        byte[] entry = LogFormat.encodeEntry(List.of(LogFormat.encodeCommand(new Command.Cancel(7, 1))));
        assertThat(entry[0]).isEqualTo((byte) 5);

        entry[0] = 1;
        assertThat(LogFormat.decodeEntry(new ByteArrayInputStream(entry))).containsExactly(new Command.Cancel(7, 1));
    }

    @Test
    void unknownFormatVersionIsRefused() {
        assertThatThrownBy(() -> LogFormat.decodeEntry(new ByteArrayInputStream(new byte[] {9})))
                .isInstanceOfSatisfying(
                        CarpoolException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
    }

    @Test
    void firstChangeOfUsersKeepsTheQueriesOfUnchangedUsersOnly() {
        Privileges limited = new Privileges(IntRanges.of(3), null);
        User unchanged = createAnalyst("ann", limited);
        table.apply(createSubmit("ann", "key"), 1);
        table.apply(createSubmit("bob", "key"), 1);

        table.apply(
                new Command.ChangeUsers(
                        0,
                        1,
                        List.of(unchanged, createAnalyst("bob", Privileges.ALL)),
                        List.of(unchanged, createAnalyst("bob", limited)),
                        null,
                        null,
                        null,
                        null),
                1);

        assertThat(table.findQueryId("ann", "key")).contains(1L);
        assertThat(table.findQueryId("bob", "key")).isEmpty();
    }

    @Test
    void submissionWithoutMinQueryIdReplaysAsItWasFirstApplied() {
        List<User> users = List.of(createAnalyst("ann", Privileges.ALL));
        Submission submission = ((Command.Submit) createSubmit("ann", "key")).submission();
        table.apply(new Command.Submit(submission, 0), 1);
        table.apply(new Command.ChangeUsers(0, 1, List.of(), null, null, null, null, null), 1);
        table.apply(new Command.ChangeUsers(1, 2, users, null, null, null, null, null), 1);

        assertThat(table.apply(new Command.Submit(submission, 0), 1)).isEmpty();
        assertThat(table.apply(new Command.Submit(submission, 1), 1)).isPresent();
    }

    @Test
    void keyWithoutADigestIsNeverTakenForARetry() {
        QueryRecord query = new QueryRecord.Finished(7, "ann", "key", null, SUCCESS, null);

        assertThatThrownBy(() -> query.checkRetry(
                        "key", Submission.computeDigest("SELECT 1", ExplainMode.NONE, 0, SiteExclusion.NONE)))
                .hasMessageContaining("query 7, which predates the upgrade");
    }

    private static User createAnalyst(String name, Privileges privileges) {
        return new User(name, User.UserRole.ANALYST, 0, name, name, null, Map.of(), privileges);
    }

    private static Command createChange(long expectedVersion, int... siteIds) {
        List<SiteLink> sites = IntStream.of(siteIds)
                .mapToObj(siteId -> new SiteLink(siteId, "north", 20, 10))
                .toList();
        return new Command.ChangeMembership(
                expectedVersion, 0, new Topology(List.of(), List.of(), sites, 1000), List.of(), IntRanges.of(siteIds));
    }

    private static Command createSubmit(String userName, String key) {
        QueryContext context = new QueryContext(1, "UTC", List.of(new QueryContext.Parameter(null, SqlType.DATE)));
        return new Command.Submit(
                new Submission(
                        userName, key, "SELECT $1", ExplainMode.NONE, context, 0, 0, SiteExclusion.NONE, 1000, 1),
                1);
    }
}
