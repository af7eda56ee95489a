package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MergedVersionException;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.config.Shard;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.AwaitOutcomes;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.ClockHistory;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.protocol.CostReport;
import dev.carpool.protocol.ExitCause;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.FragmentGroupCodec;
import dev.carpool.protocol.GetInventory;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.LinkReport;
import dev.carpool.protocol.LinkTraffic;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.ProbeSite;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A model of the hubs, the sites and the network. A message takes a random time, so messages overtake each other; a
 * lost one fails its call, before or after the hub has acted on it. Every site commits continuously by its own clock.
 */
final class TestingHubs implements HubCaller {
    static final int SITE_COUNT = 6;
    /** The residual that fails with a user's error. */
    static final String FAILING_SQL = "SELECT 1 / 0";

    /** The residual that ends the process of its merge hub, which restarts 2 s later. */
    static final String FATAL_SQL = "SELECT fatal()";

    /** The residual of a query whose fragments end the process of each hub that evaluates one. */
    static final String FATAL_SCAN_SQL = "SELECT fatal_scan()";

    /** The residual that fails the whole request in which it arrives. */
    static final String UNDECODABLE_SQL = "SELECT undecodable()";

    /** The residual whose outcome makes the leader's event throw. */
    static final String MALFORMED_REPLY_SQL = "SELECT malformed_reply()";

    /** The residual that fails likewise if a key query has restricted its fragment. */
    static final String FAILING_IF_RESTRICTED_SQL = "SELECT 1 / (count(*) - 1)";

    /** The residual of a day query. It finds days 1 and 2, on dates that depend on the version. */
    static final String DAYS_SQL = "SELECT days";

    private static final TableStatistics.ColumnStatistics FOUR_VALUES = new TableStatistics.ColumnStatistics(4, 2, 0);
    /** They claim that column b determines a and c, which the sites' rows contradict. */
    private static final Map<Integer, Map<String, TableStatistics>> STATISTICS = IntStream.rangeClosed(0, SITE_COUNT)
            .boxed()
            .collect(Collectors.toMap(
                    siteId -> siteId,
                    siteId -> siteId == 0
                            ? Map.of()
                            : Map.of(
                                    "facts",
                                    new TableStatistics(
                                            1_000_000,
                                            IntRanges.ALL,
                                            Map.of("a", FOUR_VALUES, "c", FOUR_VALUES),
                                            List.of("b"),
                                            List.of("a", "c")))));

    final Map<String, Hub> hubs = new TreeMap<>();
    private Map<Integer, SourceHealth> sourceHealth = Map.of();
    /** What each stored result was computed from, by result id. */
    final Map<String, Answer> answers = new HashMap<>();

    /** The constant in the predicate of a result's fragment, if it has one. */
    final Map<String, String> literalsByResultId = new HashMap<>();

    /** If set, the only constant for which the hubs hold a restricted fragment of an offline site. */
    String retainedKeys;

    /** The dates of all fragments of a result. */
    final Map<String, IntRanges> datesByResultId = new HashMap<>();

    final Map<Integer, Duration> siteClockOffsets = new HashMap<>();
    /** The sites whose offset in {@link #siteClockOffsets} the hubs know. */
    IntRanges sitesWithReportedClock = IntRanges.EMPTY;
    /** The version up to which the hubs have not seen the sites' clocks. */
    long unobservedVersion;

    /** A site's merges once it has closed a version. */
    BiFunction<Integer, Long, MergeIntervals> merges = (_, _) -> MergeIntervals.EMPTY;

    long filterPeriodMicros = 10_000_000;

    /** The columns that every hub reports. */
    List<HeldColumns> heldColumns = List.of();

    /** The wait for inputs in each profile, none of which is for a site. */
    long inputWaitNanos;

    double lossProbability;
    Duration transferTime = Duration.ofMillis(40);
    int violationCount;
    int runCount;

    /** The leader's calls for windows, by method name. */
    final Map<String, Integer> windowCallCounts = new TreeMap<>();

    /** The runs that needed a version which some site had not closed yet. */
    int siteWaitCount;

    int announcementCount;

    /** The latest commit that site 0 has reported. The version that first includes it takes {@link #correctionTime} longer to reach. */
    long referenceCommitVersion;

    Duration correctionTime = Duration.ZERO;
    int resolutionCount;
    /** What each hub reports for each open fragment in each heartbeat. */
    Cost fragmentCostPerHeartbeat = Cost.ZERO;

    int fatalCrashCount;
    final Set<String> fatallyEndedHubs = new HashSet<>();
    ExitCause fatalExitCause = ExitCause.FAULT;
    int recoveryCount;
    int probeCount;
    Duration probeDelay = Duration.ZERO;
    int inventoryCount;
    int copyOrderStoreCount;
    /** By site id, the copies that the leader has not admitted. Their sites are not connected. */
    final Map<Integer, Long> newCopyIds = new HashMap<>();

    /** By site id, the version that the site got with the admission of its copy. */
    final Map<Integer, Long> barrierVersions = new HashMap<>();

    Map<Integer, Long> futureCommitVersions = Map.of();

    /** What the evaluation of a site filter reports in place of its sites. */
    Failure filterFailure;

    /** The time that this site takes to confirm an announced version. */
    final Map<Integer, Duration> confirmationDelays = new HashMap<>();

    /** The sites that have not answered a probe. */
    final Set<Integer> silentSites = new TreeSet<>();

    private final TestingEventLoop loop;
    private final Random random;
    private final Map<Integer, Long> closedVersions = new HashMap<>();
    /** The sites that the reading hub reports as unreachable, although the heartbeats show their connections. */
    IntRanges connectingSites = IntRanges.EMPTY;

    private final Set<Integer> offlineSites = new TreeSet<>();
    private long nextCallId;

    record Answer(String residualSql, long version, List<List<Integer>> sitesByInput, List<String> hubs) {}

    /** An open window at one hub. */
    static final class HubWindow {
        final RunTasks request;
        final long dispatchedAtNanos;

        /** When the partial results of the hub's own sites reach the other hubs. */
        final long readyAtNanos;

        /** The same for the sites that it has taken over. */
        long takeoverReadyAtNanos;

        final Map<Integer, FragmentGroup> groupsByFragment = new TreeMap<>();
        final Map<Integer, WindowPlan.FragmentPlan> fragments = new TreeMap<>();
        final Map<String, RunQuery.Reply> outcomes = new TreeMap<>();
        final List<Consumer<Object>> awaitingCalls = new ArrayList<>();
        final Set<Integer> releasedSharedAggregates = new HashSet<>();
        final Set<Integer> releasedFragments = new HashSet<>();
        final Map<String, Map<String, IntRanges>> replacements = new HashMap<>();
        final Map<String, Run> runs = new TreeMap<>();

        HubWindow(RunTasks request, long nowNanos, Duration delay) {
            readyAtNanos = nowNanos + delay.toNanos();
            this.request = request;
            dispatchedAtNanos = nowNanos - request.elapsedNanos();
        }

        void reportOutcomes() {
            while (!awaitingCalls.isEmpty()
                    && (!outcomes.isEmpty() || runs.values().stream().allMatch(run -> run.reply.isDone()))) {
                awaitingCalls.removeFirst().accept(new RunTasks.Reply(Map.copyOf(outcomes)));
                outcomes.clear();
            }
        }

        long getReadyAtNanos(PartialResult part) {
            return request.siteAssignment()
                            .getOrDefault(part.hub(), IntRanges.EMPTY)
                            .containsAll(part.sites())
                    ? readyAtNanos
                    : takeoverReadyAtNanos;
        }

        boolean hasFragments(RunQuery query) {
            return query.inputs().stream().allMatch(input -> fragments.keySet().containsAll(input.fragmentIndexes()));
        }

        List<PartialResult> getParts(RunQuery.Input input) {
            return input.fragmentIndexes().stream()
                    .flatMap(index -> splitPart(
                            new PartialResult(
                                    "", index, fragments.get(index).slice().sites(), null),
                            request.siteAssignment()))
                    .toList();
        }

        private Stream<PartialResult> splitPart(PartialResult whole, Map<String, IntRanges> assignment) {
            return whole.splitAmong(assignment).stream()
                    .flatMap(part -> replacements.containsKey(part.hub())
                            ? splitPart(part, replacements.get(part.hub()))
                            : Stream.of(part));
        }
    }

    record Run(RunQuery request, CompletableFuture<RunQuery.Reply> reply) {}

    /** The volatile state of one hub. */
    static final class Hub {
        final Map<Long, HubWindow> windows = new TreeMap<>();
        final Map<Long, CompletableFuture<?>> calls = new TreeMap<>();
        final List<Runnable> deferred = new ArrayList<>();
        /** The sites whose loss the hub notices only by a probe. */
        IntRanges idleSites = IntRanges.EMPTY;

        /** The healthy sites that have closed their connections to the hub. */
        IntRanges closedSites = IntRanges.EMPTY;

        /** It is on the hub's disk, and so outlasts a crash. */
        CopyOrder copyOrder = CopyOrder.INITIAL;

        IntRanges unfilledSites = IntRanges.EMPTY;
        List<Shard> repairedShards = List.of();
        List<String> unreachableHubs = List.of();
        long processId = 1;
        ExitCause previousExit = ExitCause.EXTERNAL;
        long term;
        long termStartNanos;
        Heartbeat lastHeartbeat;
        long firstHeartbeatNanos;
        long lastHeartbeatNanos;
        EventLoop.Timer leaderTimeout = () -> {};
        long announcedVersion;
        long reachedVersion;
        boolean isDown;
        boolean isPaused;
        boolean hasAnnouncedStop;
        /** The time that the hub's link adds to each message. */
        Duration linkDelay = Duration.ZERO;
        /** Whether its link takes a second for each 125,000 bytes, which also delays its queries by half a second. */
        boolean hasSlowLink;
        /** Whether the hub reports that delay as its own handling time. */
        boolean isBusy;

        boolean isCpuSaturated;
        boolean isDiskStalled;
        Duration clockOffset = Duration.ZERO;
        List<Long> heldVersions = List.of();
    }

    TestingHubs(TestingEventLoop loop, Random random, Topology topology) {
        this.loop = loop;
        this.random = random;
        topology.hubs().forEach(address -> hubs.put(address.name(), new Hub()));
    }

    /** Returns the sites that the test's site filter selects. They change every {@link #filterPeriodMicros} of versions. */
    IntRanges selectSites(long version) {
        return IntRanges.from(
                IntStream.rangeClosed(1, SITE_COUNT).filter(site -> (site + version / filterPeriodMicros) % 2 == 0));
    }

    /** Returns when a site made the first commit that a version omits. */
    long getFirstOmittedCommitNanos(int siteId, long version) {
        return (version - TestingEventLoop.START_EPOCH_MICROS) * 1000
                - siteClockOffsets.getOrDefault(siteId, Duration.ZERO).toNanos();
    }

    /** A fast clock that the hubs do not report stands for one that has just been corrected. */
    private ClockHistory createClockHistory() {
        long leadClockMicros = siteClockOffsets.keySet().stream()
                .filter(siteId -> !sitesWithReportedClock.contains(siteId))
                .mapToLong(this::getSiteClockMicros)
                .reduce(0, Math::max);
        return new ClockHistory(unobservedVersion, leadClockMicros, leadClockMicros);
    }

    long getSiteClockMicros(int siteId) {
        return loop.getTrueEpochMicros()
                + siteClockOffsets.getOrDefault(siteId, Duration.ZERO).toNanos() / 1000;
    }

    void setSourceHealth(int siteId, SourceHealth health) {
        sourceHealth = Map.of(siteId, health);
    }

    void setSiteOffline(int siteId, boolean isOffline) {
        var _ = isOffline ? offlineSites.add(siteId) : offlineSites.remove(siteId);
    }

    void crashHub(String name) {
        Hub old = hubs.put(name, new Hub());
        old.isDown = true;
        hubs.get(name).isDown = true;
        hubs.get(name).processId = old.processId + 1;
        hubs.get(name).copyOrder = old.copyOrder;
        List.copyOf(old.calls.values()).forEach(call -> call.completeExceptionally(createConnectionFailure()));
    }

    void stopHub(String name) {
        crashHub(name);
        hubs.get(name).hasAnnouncedStop = true;
    }

    @Override
    public boolean hasAnnouncedStop(String name) {
        return hubs.get(name).hasAnnouncedStop;
    }

    void pauseHub(String name) {
        hubs.get(name).isPaused = true;
    }

    void recoverHub(String name) {
        Hub hub = hubs.get(name);
        hub.isDown = false;
        hub.isPaused = false;
        hub.hasAnnouncedStop = false;
        hub.deferred.forEach(loop::execute);
        hub.deferred.clear();
    }

    @Override
    public <Q, R> CompletableFuture<R> call(String name, RpcMethod<Q, R> method, Q request, Duration timeout) {
        Hub hub = hubs.get(name);
        CompletableFuture<R> future = new CompletableFuture<>();
        long callId = nextCallId++;
        if (request instanceof RunTasks || request instanceof AwaitOutcomes || request instanceof ReleaseWindow) {
            windowCallCounts.merge(method.name(), 1, Integer::sum);
        }
        hub.calls.put(callId, future);
        EventLoop.Timer timer = loop.schedule(timeout, () -> future.completeExceptionally(createConnectionFailure()));
        var _ = future.whenComplete((_, _) -> {
            timer.cancel();
            hub.calls.remove(callId);
        });
        @SuppressWarnings("unchecked") // handleRequest replies with the method's response type.
        Consumer<Object> reply = value -> transmit(hub, future, () -> {
            if (value instanceof CarpoolException error) {
                future.completeExceptionally(error);
            } else {
                future.complete((R) value);
            }
        });
        Runnable send = () -> transmit(hub, future, () -> {
            try {
                handleRequest(name, request, reply);
            } catch (CarpoolException e) {
                future.completeExceptionally(e);
            }
        });
        if (hub.hasSlowLink && request instanceof Heartbeat heartbeat) {
            loop.schedule(Duration.ofMillis(heartbeat.padding().length / 125), send);
        } else {
            send.run();
        }
        return future;
    }

    private void transmit(Hub hub, CompletableFuture<?> call, Runnable delivery) {
        boolean isLost = random.nextDouble() < lossProbability;
        loop.schedule(
                Duration.ofNanos(random.nextLong(100_000, random.nextInt(50) == 0 ? 80_000_000 : 2_000_000))
                        .plus(hub.linkDelay),
                () -> {
                    if (hub.isDown || isLost) {
                        call.completeExceptionally(createConnectionFailure());
                    } else if (hub.isPaused) {
                        hub.deferred.add(() -> transmit(hub, call, delivery));
                    } else {
                        delivery.run();
                    }
                });
    }

    private void admitCopies(CopyOrder order) {
        Map.copyOf(newCopyIds).forEach((siteId, copyId) -> {
            if (order.hasBarrier(siteId, copyId)) {
                newCopyIds.remove(siteId);
                barrierVersions.put(siteId, order.getBarrierVersion(siteId));
            }
        });
    }

    private void handleRequest(String name, Object request, Consumer<Object> reply) {
        Hub hub = hubs.get(name);
        switch (request) {
            case Heartbeat heartbeat -> {
                heartbeat.checkTerm(hub.term);
                checkTerm(hub, heartbeat.term());
                hub.windows
                        .values()
                        .removeIf(window -> !heartbeat.openWindowIds().contains(window.request.windowId())
                                && (window.request.term() == hub.term
                                        ? window.request.windowId() < heartbeat.nextWindowId()
                                        : loop.getNanos() - hub.termStartNanos
                                                > Duration.ofSeconds(5).toNanos()));
                hub.firstHeartbeatNanos = hub.lastHeartbeat == null ? loop.getNanos() : hub.firstHeartbeatNanos;
                announceVersion(hub, heartbeat);
                hub.heldVersions = heartbeat.control().heldVersions();
                admitCopies(hub.copyOrder);
                Optional.ofNullable(heartbeat.control().repairedShards())
                        .ifPresent(shards -> hub.repairedShards = shards);
                hub.leaderTimeout.cancel();
                hub.leaderTimeout = loop.schedule(Duration.ofSeconds(20), hub.windows::clear);
                reply.accept(new Heartbeat.Reply(
                        IntRanges.range(0, SITE_COUNT + 1)
                                .subtract(getOfflineSites().subtract(hub.idleSites))
                                .subtract(hub.closedSites)
                                .subtract(IntRanges.from(
                                        newCopyIds.keySet().stream().mapToInt(siteId -> siteId))),
                        referenceCommitVersion,
                        referenceCommitVersion,
                        futureCommitVersions,
                        recoveryCount,
                        loop.getTrueEpochMicros() + hub.clockOffset.toNanos() / 1000,
                        sitesWithReportedClock.stream()
                                .mapToLong(this::getSiteClockMicros)
                                .reduce(0, Math::max),
                        IntRanges.from(IntRanges.range(0, SITE_COUNT + 1).subtract(getOfflineSites()).stream()
                                .filter(siteId -> hub.clockOffset
                                                .minus(siteClockOffsets.getOrDefault(siteId, Duration.ZERO))
                                                .toMinutes()
                                        <= 10)),
                        new ClockReading(hub.processId, loop.getNanos()),
                        Stream.concat(heartbeat.control().outageNanosBySite().keySet().stream(), silentSites.stream())
                                .distinct()
                                .filter(closedVersions::containsKey)
                                .collect(Collectors.toMap(siteId -> siteId, closedVersions::get)),
                        hub.reachedVersion,
                        hub.unreachableHubs,
                        hub.isBusy ? 2 * hub.linkDelay.toNanos() : 0,
                        hub.isCpuSaturated,
                        hub.isDiskStalled,
                        hub.lastHeartbeat == null
                                ? Map.of()
                                : hub.lastHeartbeat.extendOutages(loop.getNanos() - hub.lastHeartbeatNanos),
                        new CopyReport(
                                Map.copyOf(newCopyIds),
                                hub.copyOrder.getRevision().equals(heartbeat.copyOrderRevision())
                                        ? null
                                        : hub.copyOrder),
                        new Heartbeat.StoreReport(
                                IntRanges.ALL.subtract(hub.unfilledSites),
                                hub.repairedShards.stream()
                                        .filter(shard ->
                                                shard.getTemporaryReplicas().contains(name))
                                        .map(Shard::id)
                                        .toList(),
                                getInventoryTag()),
                        reportCosts(hub),
                        heartbeat.control().needsLinkReport()
                                ? new LinkReport(
                                        Map.of(),
                                        sourceHealth,
                                        new LinkTraffic(hub.processId, 0, Map.of()),
                                        hub.previousExit,
                                        loop.getNanos() - hub.firstHeartbeatNanos,
                                        createClockHistory())
                                : null));
                hub.lastHeartbeat = heartbeat;
                hub.lastHeartbeatNanos = loop.getNanos();
            }
            case CopyOrder order -> {
                copyOrderStoreCount++;
                if (order.covers(hub.copyOrder.getRevision())) {
                    hub.copyOrder = order;
                    admitCopies(order);
                }
                reply.accept(Empty.INSTANCE);
            }
            case ProbeSite probe ->
                loop.schedule(offlineSites.contains(probe.siteId()) ? Duration.ofSeconds(10) : probeDelay, () -> {
                    hub.idleSites = hub.idleSites.subtract(IntRanges.of(probe.siteId()));
                    probeCount++;
                    reply.accept(
                            offlineSites.contains(probe.siteId())
                                    ? createConnectionFailure()
                                    : new ProbeSite.Reply(getSiteClockMicros(probe.siteId())));
                });
            case GetInventory _ -> {
                inventoryCount++;
                reply.accept(new GetInventory.Reply(
                        getInventoryTag(), STATISTICS, new GetInventory.Retained(false, List.of()), heldColumns));
            }
            case ResultPage.Key key -> {
                Answer answer = answers.get(key.resultId());
                int date = getDateOfFirstDay(answer.version());
                // The only key that a key query finds is the version that it read.
                String version = Long.toString(answer.version());
                List<String> row = answer.residualSql().equals(DAYS_SQL)
                        ? List.of("" + (1 - date), "" + date, "" + (date + 1))
                        : List.of(version, version, "1");
                reply.accept(ResultPage.create(key, 0, ResultPage.encodeRows(List.of(row))));
            }
            case ResolveFilters resolve -> reply.accept(resolveFilters(resolve));
            case RunTasks tasks -> runTasks(name, tasks, reply);
            case AwaitOutcomes await -> {
                checkTerm(hub, await.term());
                HubWindow window = getWindow(hub, await.term(), await.windowId());
                window.awaitingCalls.add(reply);
                window.reportOutcomes();
            }
            case ReleaseWindow release -> {
                checkTerm(hub, release.term());
                HubWindow window = getWindow(hub, release.term(), release.windowId());
                release.resultIds().stream()
                        .filter(window.runs::containsKey)
                        .forEach(resultId -> window.runs
                                .get(resultId)
                                .reply
                                .complete(new RunQuery.Failed(Failure.of(ErrorCode.QUERY_CANCELED, "cancelled"))));
                window.releasedSharedAggregates.addAll(release.sharedAggregateIndexes());
                window.releasedFragments.addAll(release.fragmentIndexes());
                if (release.isLast()) {
                    hub.windows.remove(release.windowId());
                }
                reply.accept(new ReleaseWindow.Reply(Map.of()));
            }
            case ListRuns list -> {
                checkTerm(hub, list.term());
                reply.accept(new ListRuns.Reply(hub.windows.values().stream()
                        .flatMap(window -> window.runs.values().stream()
                                .map(Run::request)
                                .filter(run -> run.term() < list.term()
                                        && run.handover() != null
                                        && window.request.dispatchedAt() != null
                                        && window.request.dispatchedAt().processId() == hub.processId)
                                .map(run -> new ListRuns.Run(
                                        run.term(),
                                        run.windowId(),
                                        run.resultId(),
                                        window.request.version(),
                                        run.handover())))
                        .toList()));
            }
            case AwaitRun await -> {
                checkTerm(hub, await.term());
                awaitRun(getWindow(hub, await.runTerm(), await.windowId()), await.resultId(), reply);
            }
            default -> throw new IllegalArgumentException("Unexpected request: " + request);
        }
    }

    private long getInventoryTag() {
        return Integer.toUnsignedLong(heldColumns.hashCode());
    }

    private void runTasks(String name, RunTasks tasks, Consumer<Object> reply) {
        checkTerm(hubs.get(name), tasks.term());
        if (tasks.queries().stream().anyMatch(query -> query.residualSql().equals(UNDECODABLE_SQL))) {
            throw new CarpoolException(ErrorCode.INTERNAL_ERROR, "Cannot decode the request");
        }
        HubWindow window = hubs.get(name)
                .windows
                .computeIfAbsent(
                        tasks.windowId(),
                        _ -> new HubWindow(
                                tasks,
                                loop.getNanos(),
                                transferTime
                                        .plus(hubs.get(name).linkDelay)
                                        .plusMillis(hubs.get(name).hasSlowLink ? 500 : 0)));
        for (FragmentGroup group : FragmentGroupCodec.decode(tasks.fragmentGroups())) {
            for (FragmentGroup.Task task : group.tasks()) {
                window.groupsByFragment.put(task.fragmentIndex(), group);
                window.fragments.put(task.fragmentIndex(), task.fragment());
            }
        }
        if (!window.replacements.keySet().containsAll(tasks.replacements().keySet())) {
            window.takeoverReadyAtNanos = loop.getNanos() + transferTime.toNanos();
        }
        window.replacements.putAll(tasks.replacements());
        for (RunQuery query : tasks.queries()) {
            runCount++;
            Run run = new Run(query, new CompletableFuture<>());
            window.runs.put(query.resultId(), run);
            var _ = run.reply.thenAccept(outcome -> {
                window.outcomes.put(query.resultId(), outcome);
                window.reportOutcomes();
            });
            loop.schedule(transferTime, () -> runQuery(name, run, loop.getNanos()));
        }
        if (tasks.queries().isEmpty()) {
            reply.accept(new RunTasks.Reply(Map.of()));
        } else {
            window.awaitingCalls.add(reply);
        }
    }

    private void announceVersion(Hub hub, Heartbeat heartbeat) {
        long version = heartbeat.announcedVersion();
        if (version != 0 && version != hub.announcedVersion) {
            announcementCount++;
            boolean hasReferenceCommit =
                    hub.announcedVersion < referenceCommitVersion && referenceCommitVersion <= version;
            hub.announcedVersion = version;
            Duration longestDelay = Duration.ZERO;
            for (int siteId : heartbeat.sites().union(IntRanges.of(0)).stream().toArray()) {
                Duration delay = confirmationDelays.getOrDefault(siteId, Duration.ofMillis(50));
                loop.schedule(delay, () -> closeVersion(List.of(siteId), version));
                longestDelay = Collections.max(List.of(longestDelay, delay));
            }
            loop.schedule(
                    longestDelay.plus(hasReferenceCommit ? correctionTime : Duration.ZERO),
                    () -> hub.reachedVersion = version);
        }
    }

    private void awaitRun(HubWindow window, String resultId, Consumer<Object> reply) {
        Run run = window.runs.get(resultId);
        long receivedAtNanos = loop.getNanos();
        var _ = run.reply.thenAccept(outcome -> {
            if (outcome instanceof RunQuery.Completed completed) {
                Confirmation first = completed.confirmation();
                long completeAtNanos = window.request.dispatchedAt().nanos()
                        + Math.min(
                                first.completeAtOffsetNanos(),
                                -run.request.handover().ageNanos());
                reply.accept(new RunQuery.Completed(
                        completed.hubs(),
                        1,
                        1,
                        0,
                        new Confirmation(
                                completeAtNanos - receivedAtNanos,
                                first.latestCommitVersion(),
                                first.unreachableSites()),
                        completed.profile(),
                        null));
            } else {
                reply.accept(outcome);
            }
        });
    }

    private ResolveFilters.Reply resolveFilters(ResolveFilters request) {
        resolutionCount += request.filters().size();
        Optional<Failure> failure = closeVersion(List.of(0), request.version());
        boolean isReadable = failure.isEmpty();
        ResolveFilters.Selection selection =
                new ResolveFilters.Selection(selectSites(request.version()), failure.orElse(filterFailure));
        return new ResolveFilters.Reply(
                Collections.nCopies(request.filters().size(), selection),
                request.columns().stream()
                        .map(column -> new ResolveFilters.LastChange(
                                column, request.version() - request.version() % filterPeriodMicros))
                        .toList(),
                isReadable ? confirmVersion(List.of(0), request.version(), loop.getNanos()) : null);
    }

    /** A paused source hub, or replica hubs that are all paused, delay the reply. A lost source has a second to be replaced. */
    private void runQuery(String name, Run run, long startNanos) {
        RunQuery request = run.request;
        if (run.reply.isDone()) {
            return;
        }
        try {
            HubWindow window = getWindow(hubs.get(name), request.term(), request.windowId());
            List<PartialResult> parts = window.hasFragments(request)
                    ? request.inputs().stream()
                            .flatMap(input -> window.getParts(input).stream())
                            .toList()
                    : List.of();
            List<String> sources = parts.stream().map(PartialResult::hub).toList();
            if (request.residualSql().equals(FATAL_SQL)
                    || (request.residualSql().equals(FATAL_SCAN_SQL) && !sources.isEmpty())) {
                fatalCrashCount++;
                for (String ended : request.residualSql().equals(FATAL_SQL) ? Set.of(name) : new TreeSet<>(sources)) {
                    fatallyEndedHubs.add(ended);
                    crashHub(ended);
                    hubs.get(ended).previousExit = fatalExitCause;
                    loop.schedule(Duration.ofSeconds(2), () -> recoverHub(ended));
                }
                return;
            }
            List<String> holders = Stream.concat(
                            Stream.of(name),
                            request.replicaHubs().stream()
                                    .filter(hub -> !hubs.get(hub).isPaused
                                            && !hubs.get(hub).isDown
                                            && !hubs.get(hub).isDiskStalled)
                                    .limit(1))
                    .toList();
            boolean isPaused = Stream.concat(
                                    sources.stream(),
                                    holders.size() == 1 ? request.replicaHubs().stream() : Stream.empty())
                            .anyMatch(hub -> hubs.get(hub).isPaused)
                    || hubs.get(name).isDiskStalled
                    || (holders.size() == 1
                            && request.replicaHubs().stream().anyMatch(hub -> hubs.get(hub).isDiskStalled));
            boolean isSourceLost = !window.hasFragments(request)
                    || parts.stream()
                            .anyMatch(part -> hubs.get(name).unreachableHubs.contains(part.hub())
                                    || !hubs.get(part.hub()).windows.containsKey(request.windowId())
                                    || !hubs.get(part.hub())
                                            .windows
                                            .get(request.windowId())
                                            .fragments
                                            .containsKey(part.fragmentIndex()));
            if (isPaused
                    || (isSourceLost
                            && loop.getNanos() - startNanos
                                    < Duration.ofSeconds(1).toNanos())) {
                loop.schedule(Duration.ofMillis(50), () -> runQuery(name, run, startNanos));
            } else if (isSourceLost
                    || (holders.size() == 1 && !request.replicaHubs().isEmpty())) {
                throw createConnectionFailure();
            } else if (parts.stream()
                    .anyMatch(part ->
                            hubs.get(part.hub()).windows.get(request.windowId()).getReadyAtNanos(part)
                                    > loop.getNanos())) {
                loop.schedule(Duration.ofMillis(10), () -> runQuery(name, run, startNanos));
            } else {
                run.reply.complete(computeAnswer(request, window, holders));
            }
        } catch (CarpoolException e) {
            run.reply.complete(new RunQuery.Failed(Failure.from(e)));
        }
    }

    private List<CostReport> reportCosts(Hub hub) {
        return hub.windows.values().stream()
                .filter(_ -> !fragmentCostPerHeartbeat.equals(Cost.ZERO))
                .map(window -> new CostReport(
                        window.request.windowId(),
                        Map.of(),
                        window.fragments.keySet().stream()
                                .collect(Collectors.toMap(index -> index, _ -> fragmentCostPerHeartbeat)),
                        Map.of()))
                .toList();
    }

    private RunQuery.Reply computeAnswer(RunQuery run, HubWindow mergeWindow, List<String> holders) {
        long dispatchedAtNanos = mergeWindow.dispatchedAtNanos;
        long version = mergeWindow.request.version();
        List<List<Integer>> sitesByInput = new ArrayList<>();
        for (RunQuery.Input input : run.inputs()) {
            List<Integer> sites = new ArrayList<>();
            Map<Integer, IntRanges> datesBySite = new HashMap<>();
            for (PartialResult part : mergeWindow.getParts(input)) {
                HubWindow window = getWindow(hubs.get(part.hub()), run.term(), run.windowId());
                WindowPlan.FragmentPlan fragment = window.fragments.get(part.fragmentIndex());
                WindowPlan.SharedAggregate sharedAggregate =
                        window.groupsByFragment.get(part.fragmentIndex()).sharedAggregate();
                if (window.releasedFragments.contains(part.fragmentIndex())
                        || window.releasedSharedAggregates.contains(fragment.sharedAggregateIndex())) {
                    // A running attempt that sees this reports an error that the simulation does not accept.
                    throw new CarpoolException(ErrorCode.INTERNAL_ERROR, "Fragment or cover was released");
                }
                if (!sharedAggregate.slice().definition().determinedKeys().isEmpty()) {
                    violationCount++;
                    return new RunQuery.Failed(
                            Failure.of(ErrorCode.CHECK_VIOLATION, "violation").withFragmentIndex(part.fragmentIndex()));
                }
                fragment.slice().definition().predicate().stream()
                        .flatMap(Expression::streamNodes)
                        .forEach(node -> {
                            if (node instanceof Expression.Literal literal) {
                                literalsByResultId.put(run.resultId(), literal.text());
                            }
                        });
                // A site is listed again only if some of its dates are read twice.
                IntRanges dates = fragment.slice().dates();
                datesByResultId.merge(run.resultId(), dates, IntRanges::union);
                part.sites().stream().forEach(siteId -> {
                    IntRanges readDates = datesBySite.get(siteId);
                    if (readDates == null || !readDates.intersect(dates).isEmpty()) {
                        sites.add(siteId);
                    }
                    datesBySite.merge(siteId, dates, IntRanges::union);
                });
            }
            sitesByInput.add(sites.stream().sorted().toList());
        }
        List<Integer> sites = sitesByInput.stream().flatMap(List::stream).toList();
        siteWaitCount += sites.stream().anyMatch(site -> closedVersions.getOrDefault(site, 0L) < version) ? 1 : 0;
        String keys = literalsByResultId.get(run.resultId());
        IntRanges offlineInputs =
                IntRanges.from(sites.stream().filter(offlineSites::contains).mapToInt(site -> site));
        if (retainedKeys != null && keys != null && !retainedKeys.equals(keys) && !offlineInputs.isEmpty()) {
            return new RunQuery.Failed(Failure.ofUnavailableSites(offlineInputs, 0));
        }
        Optional<Failure> failure = closeVersion(sites, version);
        if (failure.isPresent()) {
            return new RunQuery.Failed(failure.get());
        }
        Confirmation confirmation = confirmVersion(sites, version, dispatchedAtNanos);
        RunQuery.AgeLimit limit = run.ageLimit();
        if (limit != null
                && !sites.isEmpty()
                && Math.max(limit.ageNanos(), -confirmation.completeAtOffsetNanos())
                                + (limit.includesWait() ? loop.getNanos() - dispatchedAtNanos : 0)
                        > limit.maxAgeNanos()) {
            return new RunQuery.Outdated(confirmation.latestCommitVersion());
        }
        if (run.residualSql().equals(FAILING_SQL)
                || (run.residualSql().equals(FAILING_IF_RESTRICTED_SQL)
                        && literalsByResultId.containsKey(run.resultId()))) {
            throw new CarpoolException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
        }
        if (run.residualSql().equals(MALFORMED_REPLY_SQL)) {
            return new RunQuery.Failed(
                    Failure.of(ErrorCode.CHECK_VIOLATION, "malformed").withFragmentIndex(Integer.MAX_VALUE));
        }
        answers.put(run.resultId(), new Answer(run.residualSql(), version, sitesByInput, holders));
        List<RunQuery.InputProfile> profiles = run.inputs().stream()
                .map(input -> input.fragmentIndexes().stream()
                                .allMatch(index -> mergeWindow
                                                .groupsByFragment
                                                .get(index)
                                                .sharedAggregate()
                                                .estimatedBytes()
                                        == 0)
                        ? new RunQuery.InputProfile(1, 2, 0, 0)
                        : new RunQuery.InputProfile(1, 2, 3, 1))
                .toList();
        return new RunQuery.Completed(
                holders, 1, 1, 0, confirmation, new RunQuery.Profile(profiles, inputWaitNanos, 0, 0), null);
    }

    static int getDateOfFirstDay(long version) {
        return Math.floorMod(version, 1_000_003);
    }

    private Optional<Failure> closeVersion(List<Integer> sites, long version) {
        sites.stream()
                .filter(site -> !offlineSites.contains(site))
                .forEach(site -> closedVersions.merge(site, version, Math::max));
        try {
            sites.forEach(site -> merges.apply(site, version).checkReadable(site, version));
        } catch (MergedVersionException e) {
            return Optional.of(Failure.from(e));
        }
        IntRanges missing = IntRanges.from(
                sites.stream().mapToInt(site -> site).filter(site -> closedVersions.getOrDefault(site, 0L) < version));
        return missing.stream()
                .mapToObj(site -> closedVersions.getOrDefault(site, 0L))
                .min(Comparator.naturalOrder())
                .map(readableVersion -> Failure.ofUnavailableSites(missing.union(connectingSites), readableVersion));
    }

    private Confirmation confirmVersion(List<Integer> sites, long version, long receivedAtNanos) {
        long completeAtNanos = loop.getNanos();
        long latestCommitVersion = 0;
        for (int site : sites) {
            completeAtNanos = Math.min(completeAtNanos, getFirstOmittedCommitNanos(site, version));
            latestCommitVersion = Math.max(latestCommitVersion, getSiteClockMicros(site));
        }
        IntRanges unreachable =
                IntRanges.from(sites.stream().mapToInt(site -> site)).intersect(getOfflineSites());
        return new Confirmation(
                completeAtNanos - receivedAtNanos, latestCommitVersion, unreachable.union(connectingSites));
    }

    private IntRanges getOfflineSites() {
        return IntRanges.from(offlineSites.stream().mapToInt(site -> site));
    }

    private void checkTerm(Hub hub, long term) {
        if (term < hub.term) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "A newer leader exists");
        }
        if (term > hub.term) {
            hub.term = term;
            hub.termStartNanos = loop.getNanos();
        }
    }

    private static HubWindow getWindow(Hub hub, long term, long windowId) {
        if (!hub.windows.containsKey(windowId)
                || hub.windows.get(windowId).request.term() != term) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "Window is not open");
        }
        return hub.windows.get(windowId);
    }

    private static CarpoolException createConnectionFailure() {
        return new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Connection lost");
    }
}
