package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.fairness.UserLimits;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.planner.Planner;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The production scheduler and planner against {@link TestingHubs}. It checks each outcome right after its event. */
final class TestingSimulation {
    static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** A query has used some of its timeout before it reaches the scheduler. */
    static final Duration REQUESTED_TIMEOUT = TIMEOUT.plusSeconds(1);

    static final Catalog CATALOG = Catalog.of(List.of(
            new TableSchema("stores", List.of(createColumn("id"), createColumn("region")), List.of("id"), null),
            new TableSchema(
                    "facts",
                    Stream.of("site_id", "a", "b", "c")
                            .map(TestingSimulation::createColumn)
                            .toList(),
                    List.of(),
                    "site_id")));

    final TestingEventLoop loop = new TestingEventLoop();
    final Random random;
    final TestingHubs hubs;
    final List<Submission> submissions = new ArrayList<>();
    TestingCopyOrderLog copyLog = new TestingCopyOrderLog(loop);
    WindowScheduler scheduler;

    private final Topology topology;
    private final SchedulerOptions options;
    private final Deque<Submission> unchecked = new ArrayDeque<>();
    private long term;
    private Membership membership;
    private long answeredVersion;

    /** The user of the next submissions. */
    String userName = "analyst";

    UserLimits limits = UserLimits.DEFAULT;

    /** The alternative of the next submissions, or null. */
    CompiledQuery alternative;

    /** The exclusion of the next submissions. */
    SiteExclusion exclusion = SiteExclusion.NONE;

    /** Whether the pinned version of the next submissions is an as_of_version. */
    boolean isPast;

    Duration coldPlanningTime = Duration.ofMillis(1);

    /** An acknowledged query. It outlives a leader, as it does in the query log. */
    static final class Submission {
        final ScheduledQuery query;
        CompletableFuture<QueryOutcome> outcome;
        long term;
        long completedAtNanos;
        QueryScheduler.Completion completion;

        Submission(ScheduledQuery query) {
            this.query = query;
        }

        CarpoolException getError() {
            return CarpoolException.from(outcome.exceptionNow());
        }
    }

    /** Which sites a test query reads. */
    enum Sites {
        ALL,
        FILTERED,
        NONE
    }

    TestingSimulation(long seed, int hubCount, Map<String, String> settings) {
        random = new Random(seed);
        List<String> names = IntStream.rangeClosed(1, hubCount)
                .mapToObj(index -> "hub-" + index)
                .toList();
        List<SiteLink> sites = new ArrayList<>();
        List<Shard> shards = new ArrayList<>();
        for (int siteId = 0; siteId <= TestingHubs.SITE_COUNT; siteId++) {
            List<String> preference = new ArrayList<>(names);
            Collections.rotate(preference, siteId);
            sites.add(new SiteLink(siteId, "region", 50, 20));
            shards.add(new Shard(
                    siteId,
                    1,
                    IntRanges.of(siteId),
                    preference.stream().limit(2).toList()));
        }
        topology = new Topology(
                        List.of(),
                        names.stream()
                                .map(name -> new NodeAddress(name, "localhost", 0, 0, "region"))
                                .toList(),
                        sites,
                        1000)
                .withShards(shards);
        Map<String, String> allSettings = new HashMap<>(settings);
        // The planner's deadline is on the real clock, and reaching it would make a run depend on the machine.
        allSettings.put("window.planning_budget_ms", "600000");
        options = SchedulerOptions.from(new Settings(allSettings));
        membership = Membership.createInitial(1, topology);
        hubs = new TestingHubs(loop, random, topology);
        startLeader();
        runFor(Duration.ofSeconds(1));
    }

    /** Queries with the same arguments are identical. */
    static CompiledQuery createQuery(String residualSql, Sites sites, String key) {
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("facts"), List.of(), List.of(new Column(key, SqlType.INTEGER)), List.of());
        Expression filter =
                Expressions.isNotNull(new Lookup("stores", "region", List.of(AggregateRows.SITE), SqlType.INTEGER));
        Fragment fragment = new Fragment(
                definition,
                sites == Sites.FILTERED ? List.of(filter) : List.of(),
                sites == Sites.NONE ? IntRanges.EMPTY : IntRanges.ALL,
                List.of());
        return new CompiledQuery(
                List.of(fragment), residualSql, Map.of(), List.of(new ResultColumn("n", SqlType.TEXT)));
    }

    Submission submit(String residualSql, Sites sites) {
        return submit(createQuery(residualSql, sites, "a"), ExplainMode.NONE, 0);
    }

    Submission submit(CompiledQuery compiled, ExplainMode mode, long minVersion) {
        return submit(compiled, mode, minVersion, 0);
    }

    Submission submit(CompiledQuery compiled, ExplainMode mode, long minVersion, long pinnedVersion) {
        Submission submission = new Submission(new ScheduledQuery(
                submissions.size() + 1,
                userName,
                compiled,
                alternative == null ? null : () -> CompletableFuture.completedFuture(alternative),
                () -> findLoggedVersion(compiled),
                mode,
                minVersion,
                pinnedVersion,
                isPast,
                exclusion,
                TIMEOUT,
                REQUESTED_TIMEOUT,
                limits,
                new QueryScheduler.UsageMeter()));
        submissions.add(submission);
        execute(submission);
        return submission;
    }

    /** Makes the hubs report some columns of all sites, and waits until the leader knows. */
    void holdColumns(String... names) {
        hubs.heldColumns = List.of(new HeldColumns("facts", Set.of(names), IntRanges.ALL, IntRanges.ALL));
        runFor(Duration.ofSeconds(1));
    }

    /** Starts the next term. The old leader keeps running for a while, as one does that is cut off from its peers. */
    void replaceLeader() {
        WindowScheduler old = scheduler;
        loop.schedule(Duration.ofSeconds(2), old::close);
        startLeader();
        submissions.stream().filter(submission -> !submission.outcome.isDone()).forEach(this::execute);
    }

    /** Commits a membership that lacks some of the initial sites and hubs. */
    void changeMembership(IntRanges absentSites, Set<String> absentHubs) {
        Topology next = new Topology(
                List.of(),
                topology.hubs().stream()
                        .filter(hub -> !absentHubs.contains(hub.name()))
                        .toList(),
                topology.sites().stream()
                        .filter(site -> !absentSites.contains(site.siteId()))
                        .toList(),
                topology.backboneMbit());
        commitTopology(next);
    }

    /** Commits the confirmation of some sites' restores. The hubs keep what they hold, as those do that have missed it. */
    void confirmRestores(IntRanges siteIds, Duration clockLead) {
        membership = membership
                .change(
                        membership.version() + 1,
                        membership.topology(),
                        List.of(),
                        membership.getSites(),
                        answeredVersion)
                .addRestoredSites(siteIds, loop.getEpochMicros() + clockLead.toNanos() / 1000);
        scheduler.updateMembership(membership);
    }

    /** Commits a membership in which the hubs have zones. */
    void assignZones(UnaryOperator<String> getZone) {
        Topology next = new Topology(
                List.of(),
                topology.hubs().stream()
                        .map(hub ->
                                new NodeAddress(hub.name(), hub.host(), 0, 0, hub.region(), getZone.apply(hub.name())))
                        .toList(),
                topology.sites(),
                topology.backboneMbit());
        commitTopology(next);
    }

    private void commitTopology(Topology nodes) {
        Topology next = nodes.planShards(topology);
        membership = membership.change(membership.version() + 1, next, List.of(), next.getSiteIds(), answeredVersion);
        scheduler.updateMembership(membership);
    }

    void runFor(Duration duration) {
        loop.runFor(duration, () -> {
            for (Submission submission = unchecked.poll(); submission != null; submission = unchecked.poll()) {
                checkAnswer(submission);
            }
        });
    }

    TestingHubs.Answer getAnswer(Submission submission) {
        return hubs.answers.get(submission.outcome.resultNow().result().resultId());
    }

    /** The query log retains an outcome for an hour. */
    private long findLoggedVersion(CompiledQuery compiled) {
        return submissions.stream()
                .filter(submission -> submission.completion != null
                        && submission.query.compiled().equals(compiled)
                        && loop.getNanos() - submission.completedAtNanos
                                < Duration.ofHours(1).toNanos())
                .map(submission -> submission.completion.answer())
                .filter(answer -> answer.excludedSites().isEmpty())
                .mapToLong(QueryOutcome::snapshotVersion)
                .reduce(0, Math::max);
    }

    private void startLeader() {
        WindowScheduler.Environment environment = new WindowScheduler.Environment(
                loop,
                loop,
                task -> loop.schedule(Duration.ofMillis(1), task),
                task -> loop.schedule(coldPlanningTime, task),
                hubs,
                copyLog,
                random,
                Metrics.globalRegistry,
                () -> {});
        scheduler =
                new WindowScheduler(++term, membership, options, new Planner(CATALOG, options.sharing()), environment);
    }

    private void execute(Submission submission) {
        CompletableFuture<QueryScheduler.Completion> completion = scheduler.execute(submission.query);
        CompletableFuture<QueryOutcome> outcome = completion.thenApply(QueryScheduler.Completion::answer);
        submission.outcome = outcome;
        submission.term = term;
        long executionTerm = term;
        var _ = outcome.whenComplete((_, error) -> {
            completion.cancel(false);
            if (submission.term == executionTerm) {
                submission.completedAtNanos = loop.getNanos();
                if (error == null) {
                    submission.completion = completion.resultNow();
                    unchecked.add(submission);
                }
            }
        });
    }

    private void checkAnswer(Submission submission) {
        QueryOutcome outcome = submission.outcome.resultNow();
        TestingHubs.Answer answer = getAnswer(submission);
        answeredVersion = Math.max(answeredVersion, outcome.snapshotVersion());
        assertThat(submission.completion.membershipVersion()).isEqualTo(membership.version());
        assertThat(submission.completion.completedAtMs()).isEqualTo(loop.getEpochMicros() / 1000);
        assertThat(outcome.snapshotVersion())
                .isEqualTo(answer.version())
                .isGreaterThanOrEqualTo(submission.query.minVersion());
        assertThat(outcome.result().hubs()).isEqualTo(answer.hubs());
        if (submission.query.exclusion().isAutomatic()) {
            assertThat(outcome.excludedSites().contains(SiteLink.REFERENCE_SITE_ID))
                    .isFalse();
        } else {
            // Only an answer that an offline site holds at an older version may lack the sites that were removed since.
            boolean isFallback = submission.query.pinnedVersion() == 0
                    && !outcome.laggingSites().isEmpty();
            IntRanges removedSites = isFallback
                    ? membership
                            .getSitesAbsentSince(answer.version())
                            .intersect(membership.findSites(answer.version()).orElseThrow())
                            .subtract(membership.getSites())
                            .intersect(outcome.excludedSites())
                    : IntRanges.EMPTY;
            assertThat(outcome.excludedSites())
                    .isEqualTo(submission.query.exclusion().sites().union(removedSites));
        }
        if (submission.query.explainMode() != ExplainMode.NONE
                || submission.query.compiled().fragments().isEmpty()) {
            return;
        }
        Fragment fragment = submission.query.compiled().fragments().getFirst();
        IntRanges sites = fragment.siteFilter().isEmpty()
                ? IntRanges.range(1, TestingHubs.SITE_COUNT + 1)
                : hubs.selectSites(answer.version());
        List<Integer> expectedSites = fragment.dates().isEmpty()
                ? List.of()
                : sites
                        .intersect(membership.findSites(answer.version()).orElseThrow())
                        .subtract(outcome.excludedSites())
                        .stream()
                        .boxed()
                        .toList();
        assertThat(answer.residualSql())
                .isEqualTo(
                        SiteExclusion.insertSites(submission.query.compiled().residualSql(), outcome.excludedSites()));
        assertThat(answer.sitesByInput())
                .as("each site is read once, as of the answer's version")
                .containsExactly(expectedSites);
        for (int siteId : expectedSites) {
            long ageNanos = loop.getNanos() - hubs.getFirstOmittedCommitNanos(siteId, answer.version());
            assertThat(outcome.stalenessMs())
                    .as("staleness at site %d", siteId)
                    .isGreaterThanOrEqualTo(ageNanos / 1_000_000);
        }
    }

    private static ColumnSchema createColumn(String name) {
        return new ColumnSchema(name, SqlType.INTEGER, false);
    }
}
