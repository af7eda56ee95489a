package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.core.query.FragmentFilter.Domain;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.AwaitOutcomes;
import dev.carpool.protocol.AwaitRun;
import dev.carpool.protocol.ClockReading;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.FragmentGroup;
import dev.carpool.protocol.FragmentGroupCodec;
import dev.carpool.protocol.Heartbeat;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubConnections;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.ListRuns;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.PushPartialResults;
import dev.carpool.protocol.ReleaseWindow;
import dev.carpool.protocol.RequestPartialResults;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResultPage;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.protocol.RunTasks;
import dev.carpool.protocol.WindowShares;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.security.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two hubs over TLS. hub-1 reads sites 1 and 2 and merges; hub-2 reads site 3. */
@Timeout(60)
class HubExecutorTest {
    private static final long TERM = 5;
    private static final long VERSION = 7;
    private static final String SUM_SQL = "SELECT sum(row_count)::VARCHAR FROM \"$fragment0\"";
    private static final AggregateDefinition COUNT =
            new AggregateDefinition(new Source.Table("facts"), List.of(), List.of(), List.of());
    private static final Catalog CATALOG = Catalog.of(List.of(
            new TableSchema(
                    "stores",
                    List.of(
                            new ColumnSchema("id", SqlType.INTEGER, false),
                            new ColumnSchema("region", SqlType.INTEGER, false)),
                    List.of("id"),
                    null),
            new TableSchema(
                    "days",
                    List.of(
                            new ColumnSchema("day", SqlType.DATE, false),
                            new ColumnSchema("is_open", SqlType.BOOLEAN, false)),
                    List.of("day"),
                    null)));

    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Map<String, TestingHub> hubs = new TreeMap<>();
    private final Map<String, HubCaller> peers = new ConcurrentHashMap<>();
    private HubCaller coordinator;
    private RunQuery.Partitioning partitioning;
    private final Map<Long, IntRanges> secondHubSitesByWindow = new HashMap<>();
    private final Map<String, ClockReading> clocksByHub = new HashMap<>();
    private final Map<String, CompletableFuture<RunQuery.Reply>> outcomes = new ConcurrentHashMap<>();
    private int resultCount;

    @TempDir
    Path directory;

    @BeforeEach
    void startHubs() {
        addHubs("hub-1", "hub-2");
        secondHubSitesByWindow.put(1L, IntRanges.of(3));
    }

    @AfterEach
    void stopHubs() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void readsAFragmentOnceAndStoresEachResultOnTwoHubs() {
        openWindow(1, IntRanges.of(3));
        assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
        assertThat(runForRows("SELECT (count(*) + max(region) + " + CompiledQuery.SNAPSHOT_VERSION_TOKEN
                        + ")::VARCHAR FROM \"$fragment0\", \"stores\""))
                .containsExactly(List.of("17"));
        assertThat(hubs.values()).allSatisfy(hub -> assertThat(hub.readCount).hasValue(1));
    }

    @Test
    void sortsAnUnorderedResult() {
        openWindow(1, IntRanges.of(3));

        assertThat(runForRows(
                        "SELECT nullif(-n, 7)::VARCHAR FROM range(-15000, 0) t(n)" + CompiledQuery.UNORDERED_SUFFIX))
                .hasSize(15_000)
                .startsWith(List.of("1"), List.of("2"))
                .endsWith(List.of("15000"), Collections.singletonList(null));
    }

    @Test
    void reportsTheLongestWaitForASiteOfAnyHub() {
        openWindow(1, IntRanges.of(3));
        RunQuery.Completed completed =
                (RunQuery.Completed) startQuery(1, SUM_SQL, null).join();
        assertThat(completed.profile().inputs().getFirst().siteWaitMicros()).isEqualTo(3_000_000);
    }

    @Test
    void describesTheHubAndTheSitesForWhichAnOldWindowWaits() throws InterruptedException {
        TestingHub merging = hubs.get("hub-1");
        TestingHub reading = hubs.get("hub-2");
        reading.readGate = new CompletableFuture<>();
        openWindow(1, IntRanges.of(3));
        var _ = startQuery(1, SUM_SQL, null);
        assertThat(reading.executor.describeStalledWindows()).isEmpty();

        reading.clockOffsetNanos = StalledWindows.INTERVAL.toNanos();
        merging.clockOffsetNanos = StalledWindows.INTERVAL.toNanos();

        assertThat(reading.executor.describeStalledWindows().orElseThrow())
                .contains("window_id=1", "hub=hub-2, sites=" + IntRanges.of(3));
        while (!merging.executor.describeStalledWindows().orElse("").contains("step=INPUTS, awaited_hubs=[hub-2]")) {
            Thread.sleep(1);
        }
    }

    @Test
    void keepsAPartialResultThatArrivesBeforeItsTasks() throws InterruptedException {
        List<String> methodNames = recordPeerCalls("hub-1");
        call("hub-2", HubMethods.RUN_TASKS, createTasks("hub-2", 1, Map.of(), List.of()));
        waitUntil(() -> hubs.get("hub-1").memory.getReservedBytes() > 0);

        assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
        assertThat(methodNames).containsOnly(HubMethods.STORE_PAGE.name());
    }

    @Test
    void requestsAPartialResultWhosePushWasLost() {
        HubCaller connections = peers.get("hub-2");
        peers.put("hub-2", new HubCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                peers.put("hub-2", connections);
                return CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, "lost"));
            }
        });
        openWindow(1, IntRanges.of(3));

        assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
        assertThat(hubs.get("hub-2").readCount).hasValue(1);
    }

    @Test
    void pullsASmallPartialResultThatFoundNoMemory() {
        List<String> methodNames = recordPeerCalls("hub-1");
        MemoryPool memory = hubs.get("hub-1").memory;
        try (MemoryPool.Reservation _ = memory.reserve(MemoryPool.Purpose.MERGE, memory.getCapacityBytes())) {
            openWindow(1, IntRanges.of(3));

            assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
        }
        assertThat(methodNames).contains(HubMethods.READ_PARTIAL_RESULT.name());
    }

    @Test
    void smallQueryDoesNotWaitForAResidualThatOverdrawsThePool() {
        MemoryPool memory = hubs.get("hub-1").memory;
        long capacityBytes = memory.getCapacityBytes();
        try (MemoryPool.Reservation _ = memory.reserve(MemoryPool.Purpose.MERGE, capacityBytes);
                MemoryPool.Reservation _ = memory.reserve(MemoryPool.Purpose.FRAGMENT, capacityBytes)) {
            openWindow(1, IntRanges.of(3));

            assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
        }
    }

    @Test
    void runsARepeatedQueryOnce() {
        openWindow(1, IntRanges.of(3));
        RunQuery query = createQuery(1, "SELECT random()::VARCHAR", null);

        RunQuery.Completed first = (RunQuery.Completed) startQuery(query).join();
        RunQuery.Completed second = (RunQuery.Completed) startQuery(query).join();

        assertThat(second.digest()).isEqualTo(first.digest());
    }

    @Test
    void failsAQueryWhoseReplacementsReadOneSiteTwiceAndOmitAnother() {
        addHubs("hub-4");
        hubs.get("hub-2").readGate = new CompletableFuture<>();
        openWindow(2, IntRanges.of(3, 4));

        replaceSecondHub("hub-1", 2, Map.of("hub-1", IntRanges.of(3), "hub-4", IntRanges.of(3)));

        assertThat(runForFailure(2, SUM_SQL).message()).contains("do not cover each site exactly once");
    }

    @Test
    void reportsTheOldestConfirmationOfAllHubs() {
        openWindow(1, IntRanges.of(3));
        RunQuery.Completed completed =
                (RunQuery.Completed) startQuery(1, SUM_SQL, null).join();
        RunQuery.AgeLimit limit = new RunQuery.AgeLimit(0, TimeUnit.MINUTES.toNanos(2), true);

        assertThat(TimeUnit.NANOSECONDS.toMinutes(-completed.confirmation().completeAtOffsetNanos()))
                .isBetween(2L, 3L);
        assertThat(startQuery(1, SUM_SQL, limit).join()).isEqualTo(new RunQuery.Outdated(77));
    }

    @Test
    void hubThatIsShortOfCpuTimeAnswersAnOutdatedQueryWithItsAge() {
        hubs.values().forEach(hub -> hub.isShortOfCpu = true);
        openWindow(1, IntRanges.of(3));
        RunQuery.AgeLimit limit = new RunQuery.AgeLimit(0, TimeUnit.MINUTES.toNanos(2), true);

        RunQuery.Completed completed =
                (RunQuery.Completed) startQuery(1, SUM_SQL, limit).join();

        assertThat(-completed.confirmation().completeAtOffsetNanos()).isGreaterThan(limit.maxAgeNanos());
    }

    @Test
    void anOldConfirmationOfAnUnreachableSiteIsOutdated() {
        hubs.values().forEach(hub -> hub.unreachableSites = IntRanges.of(3));
        openWindow(1, IntRanges.of(3));
        RunQuery.AgeLimit limit = new RunQuery.AgeLimit(0, TimeUnit.MINUTES.toNanos(2), true);

        assertThat(startQuery(1, SUM_SQL, limit).join()).isEqualTo(new RunQuery.Outdated(77));
    }

    @Test
    void keepsTheOrderOfRowsAcrossPages() {
        openWindow(1, IntRanges.of(3));
        List<List<String>> rows = runForRows("SELECT n::VARCHAR FROM range(25000) AS t(n) ORDER BY n DESC");

        assertThat(rows)
                .isEqualTo(IntStream.range(0, 25_000)
                        .mapToObj(n -> List.of(Integer.toString(24_999 - n)))
                        .toList());
        assertThat(runForRows("SELECT 'x' WHERE false")).isEmpty();
    }

    @Test
    void failsOnlyTheQueryWithAnErrorOrAnOversizedResult() {
        openWindow(1, IntRanges.of(3));
        assertThat(runForFailure(1, "SELECT error('22012: division by zero') FROM \"$fragment0\"")
                        .code())
                .isEqualTo(ErrorCode.DIVISION_BY_ZERO);
        assertThat(runForFailure(1, "SELECT 'x' FROM range(1000000000000)").code())
                .isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
    }

    @Test
    void runsQueriesBesideAnEndlessResidualAndInterruptsItWhenCancelled() {
        openWindow(1, IntRanges.of(3));
        // The pool of one thread grows to at most four, so the last round ends only if cancellation frees threads.
        for (int round = 0; round < 4; round++) {
            CompletableFuture<RunQuery.Reply> endless =
                    startQuery(1, "SELECT max(hash(n))::VARCHAR FROM range(1000000000000000) AS t(n)", null);
            assertThatThrownBy(() -> endless.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
            assertThat(runForRows(SUM_SQL)).containsExactly(List.of("6"));
            call(
                    "hub-1",
                    HubMethods.RELEASE_WINDOW,
                    new ReleaseWindow(TERM, 1, List.of("result-" + (resultCount - 1)), List.of(), List.of(), false));
            assertThat(endless.join()).isInstanceOf(RunQuery.Failed.class);
        }
    }

    @Test
    void reportsAnotherHubsUnavailableSitesWithTheReadableVersion() {
        IntRanges sites = IntRanges.of(TestingHub.OFFLINE_SITE_ID);
        openWindow(2, sites);

        assertThat(runForFailure(2, SUM_SQL))
                .isEqualTo(Failure.ofUnavailableSites(sites, 3).withFragmentIndex(0));
    }

    @Test
    void releasesLeasesAndReportsTheirBytes() {
        hubs.get("hub-2").readGate = new CompletableFuture<>();
        openWindow(1, IntRanges.of(3));

        assertThat(releaseFragment("hub-2", 1).transferredBytes()).isEqualTo(Map.of(0, 100L));
        assertThat(hubs.get("hub-2").openLeaseCount).hasValue(0);
        assertThat(runForFailure(1, SUM_SQL).code()).isEqualTo(ErrorCode.CANNOT_CONNECT_NOW);
    }

    @Test
    void rejectsAnOlderTermAndDropsItsWindows() {
        hubs.get("hub-2").readGate = new CompletableFuture<>();
        openWindow(1, IntRanges.of(3));
        Heartbeat heartbeat = new Heartbeat(
                TERM + 1, List.of(), 0, 0, IntRanges.EMPTY, Heartbeat.Control.EMPTY, CopyOrder.Revision.INITIAL);
        call("hub-2", HubMethods.HEARTBEAT, heartbeat);
        hubs.get("hub-2").clockOffsetNanos = TimeUnit.SECONDS.toNanos(6);
        call("hub-2", HubMethods.HEARTBEAT, heartbeat);

        assertThat(runForFailure(1, SUM_SQL).code()).isEqualTo(ErrorCode.CANNOT_CONNECT_NOW);
        assertThatThrownBy(() -> call(
                        "hub-2",
                        HubMethods.HEARTBEAT,
                        new Heartbeat(
                                TERM,
                                List.of(),
                                0,
                                0,
                                IntRanges.EMPTY,
                                Heartbeat.Control.EMPTY,
                                CopyOrder.Revision.INITIAL)))
                .extracting(error -> CarpoolException.from(error).getCode())
                .isEqualTo(Heartbeat.NEWER_LEADER_CODE);
    }

    @Test
    void heartbeatReportsTheLatestClosedVersion() {
        Heartbeat heartbeat = new Heartbeat(
                TERM, List.of(1L), 2, 0, IntRanges.EMPTY, Heartbeat.Control.EMPTY, CopyOrder.Revision.INITIAL);

        assertThat(call("hub-1", HubMethods.HEARTBEAT, heartbeat).latestCommitVersion())
                .isEqualTo(TestingHub.CLOSED_VERSION);
    }

    @Test
    void closesItsWindowsOnceTheLeaderIsSilent() throws InterruptedException {
        TestingHub hub = hubs.get("hub-2");
        hub.readGate = new CompletableFuture<>();
        openWindow(1, IntRanges.of(3));
        assertThat(hub.openLeaseCount).hasValue(1);

        hub.clockOffsetNanos = TimeUnit.SECONDS.toNanos(21);

        waitUntil(() -> hub.openLeaseCount.get() == 0);
        assertThat(runForFailure(1, SUM_SQL).code()).isEqualTo(ErrorCode.CANNOT_CONNECT_NOW);
    }

    @Test
    void aNewTermFailsARunWhoseFragmentAnotherHubNeverReceived() throws InterruptedException {
        RunTasks tasks = createTasks("hub-2", 1, Map.of(), List.of());
        call(
                "hub-2",
                HubMethods.RUN_TASKS,
                new RunTasks(
                        TERM,
                        1,
                        VERSION,
                        false,
                        false,
                        0,
                        null,
                        tasks.siteAssignment(),
                        Map.of(),
                        List.of(),
                        List.of(),
                        tasks.shares()));
        CompletableFuture<RunQuery.Reply> reply = startQuery(1, SUM_SQL, null);

        call("hub-2", HubMethods.LIST_RUNS, new ListRuns(TERM + 1));

        assertThat(((RunQuery.Failed) reply.join()).failure().message()).contains("Window is not open: window_id=1");
    }

    @Test
    void handsARunningQueryOverToTheNextLeader() throws InterruptedException {
        CompletableFuture<?> gate = new CompletableFuture<>();
        hubs.get("hub-2").readGate = gate;
        openWindow(1, IntRanges.of(3));
        var _ = startQuery(1, SUM_SQL, null);
        waitUntil(() -> hubs.get("hub-1").openCount.get() == 1);
        ListRuns.Run run = call("hub-1", HubMethods.LIST_RUNS, new ListRuns(TERM + 1))
                .runs()
                .getFirst();

        hubs.get("hub-1").clockOffsetNanos = TimeUnit.SECONDS.toNanos(1);
        gate.complete(null);
        RunQuery.Reply reply =
                call("hub-1", HubMethods.AWAIT_RUN, new AwaitRun(TERM + 1, run.term(), run.windowId(), run.resultId()));

        assertThat(run.handover().queryIds()).containsExactly(42L);
        assertThat(readRows(reply)).containsExactly(List.of("6"));
        assertThat(-((RunQuery.Completed) reply).confirmation().completeAtOffsetNanos())
                .isGreaterThan(TimeUnit.MINUTES.toNanos(10));
    }

    @Test
    void computesOnlyThePartialResultOfAReplacedHubAgain() throws InterruptedException {
        hubs.get("hub-2").readGate = new CompletableFuture<>();
        openWindow(1, IntRanges.of(3));
        CompletableFuture<RunQuery.Reply> reply = startQuery(1, SUM_SQL, null);
        waitUntil(() -> hubs.get("hub-1").openCount.get() == 1);

        replaceSecondHub("hub-1", 1, Map.of("hub-1", IntRanges.of(3)));

        assertThat(readRows(reply.join())).containsExactly(List.of("6"));
        assertThat(hubs.get("hub-1").readCount).hasValue(2);
        // The store shares a site's transfer only among the fragments that its lease names for that site.
        assertThat(hubs.get("hub-1").demands.getFirst().fragments())
                .anyMatch(slice -> slice.sites().contains(3));
    }

    /** The hubs have 3 aggregate rows in all. */
    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void runsPartitionsOnOneHubForEachThresholdOfRows(long minAggregateRowCount, boolean runsOnSecondHub) {
        partitioning = createPartitioning(minAggregateRowCount);
        List<Object> requests = new CopyOnWriteArrayList<>();
        HubCaller connections = peers.get("hub-1");
        peers.put("hub-1", new HubCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                requests.add(request);
                return connections.call(hub, method, request, timeout);
            }
        });
        openWindow(1, IntRanges.of(3));

        assertThat(readRows(startQuery(1, SUM_SQL, null).join())).containsExactly(List.of("3 3"));
        assertThat(requests.stream().anyMatch(RunPartition.class::isInstance)).isEqualTo(runsOnSecondHub);
    }

    @Test
    void partitioningWaitsWhileOtherDecodedRowsFillItsLimit() {
        partitioning = createPartitioning(0);
        openWindow(1, IntRanges.of(3));

        CompletableFuture<RunQuery.Reply> reply = PartialResultPartitioner.LIMITER.call(Long.MAX_VALUE, () -> {
            CompletableFuture<RunQuery.Reply> started = startQuery(1, SUM_SQL, null);
            while (!started.isDone()
                    && Thread.getAllStackTraces().values().stream()
                            .map(Arrays::toString)
                            .noneMatch(
                                    stack -> stack.contains("limitDecoding") && stack.contains("Semaphore.acquire"))) {
                Thread.onSpinWait();
            }
            assertThat(started).isNotDone();
            return started;
        });

        assertThat(readRows(reply.join())).containsExactly(List.of("3 3"));
    }

    /** hub-2 announces its aggregate rows, and then its only worker is blocked, so every partition waits for it. */
    @ParameterizedTest
    @CsvSource({"hub-1, 3, 3", "hub-4, 3, 3", "hub-4, " + TestingHub.LARGE_SITE_ID + ", 1000002"})
    void failsOverToTheStandbyInsideAPartitionedMerge(String standby, int siteId, long aggregateRowCount)
            throws InterruptedException {
        addHubs("hub-4");
        openWindow(2, IntRanges.of(siteId));
        partitioning = createPartitioning(0);
        TestingHub failedHub = hubs.get("hub-2");
        CompletableFuture<Boolean> gate = new CompletableFuture<>();
        resources.push(() -> gate.complete(true));
        var _ = WorkerPool.callWithPriority(
                new WorkerPool.Priority(true, System.nanoTime(), 0), () -> failedHub.workers.submit(0, gate::join));
        CountDownLatch partitionStarted = new CountDownLatch(1);
        HubCaller connections = peers.get("hub-2");
        peers.put("hub-2", new HubCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                if (request instanceof RequestPartialResults) {
                    partitionStarted.countDown();
                }
                return connections.call(hub, method, request, timeout);
            }
        });

        CompletableFuture<RunQuery.Reply> reply = startQuery(2, SUM_SQL, null);
        partitionStarted.await();
        // An earlier failover would let one read of hub-1 cover its own sites and the reassigned one.
        waitUntil(() -> hubs.get("hub-1").readCount.get() > 0);
        assertThat(reply).isNotDone();
        List.of("hub-4", "hub-1").forEach(hub -> replaceSecondHub(hub, 2, Map.of(standby, IntRanges.of(siteId))));

        assertThat(readRows(reply.join())).containsExactly(List.of(aggregateRowCount + " " + aggregateRowCount));
        assertThat(hubs.get(standby).readCount).hasValueGreaterThan(standby.equals("hub-1") ? 1 : 0);
    }

    @Test
    void refusesAnInputThatExceedsTheHeapWithoutReadingIt() {
        PartialResultData announced = new PartialResultData(
                new PartialResult("hub-2", 0, IntRanges.of(3), null),
                List.of(),
                "digest",
                Runtime.getRuntime().maxMemory(),
                new Freshness(System.nanoTime(), 0, IntRanges.EMPTY),
                new RunQuery.InputProfile(1, 0, 0, 0));
        PushPartialResults push = new PushPartialResults(List.of(new PushPartialResults.Delivery(
                TERM, 1, announced.partialResult(), announced.toReply(System.nanoTime()))));
        HubCaller connections = peers.get("hub-2");
        peers.put("hub-2", new HubCaller() {
            @Override
            @SuppressWarnings("unchecked") // The request keeps its class.
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                return connections.call(
                        hub, method, request instanceof PushPartialResults ? (Q) push : request, timeout);
            }
        });
        openWindow(1, IntRanges.of(3));

        assertThat(runForFailure(1, SUM_SQL).code()).isEqualTo(ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void runsQueriesThatExceedTheMemoryInTurn() throws InterruptedException {
        openWindow(2, IntRanges.of(TestingHub.LARGE_SITE_ID));
        List<CompletableFuture<RunQuery.Reply>> replies = IntStream.range(0, 6)
                .mapToObj(index ->
                        startQuery(2, "SELECT (count(*) + %d)::VARCHAR FROM \"$fragment0\"".formatted(index), null))
                .toList();

        assertThat(replies).allSatisfy(reply -> assertThat(reply.join()).isInstanceOf(RunQuery.Completed.class));
        assertThat(readRows(replies.getLast().join())).containsExactly(List.of("1000007"));
        releaseFragment("hub-1", 2);
        waitUntil(() -> hubs.values().stream().allMatch(hub -> hub.memory.getReservedBytes() == 0));
    }

    @Test
    void reportsAnAnnouncedVersionOnceItsSitesHaveAdvanced() throws InterruptedException {
        TestingHub hub = hubs.get("hub-1");
        hub.readGate = new CompletableFuture<>();
        Heartbeat heartbeat = new Heartbeat(
                TERM, List.of(1L), 2, 8, IntRanges.of(1, 2), Heartbeat.Control.EMPTY, CopyOrder.Revision.INITIAL);
        assertThat(call("hub-1", HubMethods.HEARTBEAT, heartbeat).reachedVersion())
                .isZero();

        hub.readGate.complete(null);
        waitUntil(() -> call("hub-1", HubMethods.HEARTBEAT, heartbeat).reachedVersion() == 8);
        assertThat(hub.advances).containsExactly(Map.entry(IntRanges.of(1, 2), 8L));
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    @Test
    void refusesASitesCalls() {
        HubCaller site = connect("site-1");

        assertThatThrownBy(() -> site.call(
                                "hub-1", HubMethods.READ_PAGE, new ResultPage.Key("a", 0), Duration.ofMinutes(1))
                        .join())
                .extracting(error -> CarpoolException.from(error).getCode())
                .isEqualTo(ErrorCode.INSUFFICIENT_PRIVILEGE);
    }

    @Test
    void resolvesFiltersAtEachVersion() {
        Expression region = new Lookup("stores", "region", List.of(AggregateRows.SITE), SqlType.INTEGER);
        List<ResolveFilters.ReferenceColumn> columns = List.of(
                new ResolveFilters.ReferenceColumn("stores", "region"),
                new ResolveFilters.ReferenceColumn("days", "is_open"));
        List<FragmentFilter> filters = List.of(
                new FragmentFilter(
                        Domain.SITES,
                        List.of(ExpressionFactory.compare("=", region, ExpressionFactory.literal(VERSION)))),
                new FragmentFilter(Domain.SITES, List.of(ExpressionFactory.isNull(region))),
                new FragmentFilter(
                        Domain.DATES,
                        List.of(new Lookup(
                                "days", "is_open", List.of(new Column("d", SqlType.DATE)), SqlType.BOOLEAN))));

        assertThat(call(
                                "hub-1",
                                HubMethods.RESOLVE_FILTERS,
                                new ResolveFilters(VERSION, IntRanges.of(1, 2, 3), filters, columns))
                        .selections())
                .extracting(ResolveFilters.Selection::values)
                .containsExactly(IntRanges.of(1), IntRanges.of(2, 3), IntRanges.of(5, 9));
        ResolveFilters.Reply later = call(
                "hub-1",
                HubMethods.RESOLVE_FILTERS,
                new ResolveFilters(VERSION + 1, IntRanges.of(1, 2, 3), filters, columns));
        assertThat(later.selections().getFirst()).isEqualTo(new ResolveFilters.Selection(IntRanges.EMPTY, null));
        assertThat(later.lastChanges())
                .extracting(ResolveFilters.LastChange::version)
                .containsExactly(VERSION + 1, VERSION + 1);
    }

    /** Returns a step that counts the distinct row counts by partition, and the aggregate rows in any partition. */
    private static RunQuery.Partitioning createPartitioning(long minAggregateRowCount) {
        PartitionedResidual.Step step = new PartitionedResidual.Step(
                List.of(
                        new PartitionedResidual.Input(0, List.of(0), List.of(0), false),
                        new PartitionedResidual.Input(0, List.of(), List.of(0), false)),
                "SELECT count(DISTINCT row_count), (SELECT count(*) FROM \"$fragment1\") FROM \"$fragment0\"",
                List.of(new Column("c0", SqlType.BIGINT), new Column("c1", SqlType.BIGINT)),
                new PartitionedResidual.Operator.Sql());
        String finalSql = "SELECT sum(c0) || ' ' || sum(c1) FROM \"$fragment1\"";
        return new RunQuery.Partitioning(
                new PartitionedResidual(List.of(step), finalSql, List.of(1)), minAggregateRowCount);
    }

    private void addHubs(String... names) {
        for (String name : names) {
            TestingHub hub = new TestingHub(
                    createConfig(name, List.of("hub-1", "hub-2", "hub-4")), createCaller(() -> peers.get(name)));
            resources.push(hub);
            hubs.put(name, hub);
        }
        hubs.keySet().forEach(name -> peers.put(name, connect(name)));
        coordinator = connect("coordinator-1");
    }

    private void openWindow(long windowId, IntRanges secondHubSites) {
        secondHubSitesByWindow.put(windowId, secondHubSites);
        hubs.keySet().forEach(hub -> call(hub, HubMethods.RUN_TASKS, createTasks(hub, windowId, Map.of(), List.of())));
    }

    /** Every request repeats the window's only fragment. */
    private RunTasks createTasks(
            String hub, long windowId, Map<String, Map<String, IntRanges>> replacements, List<RunQuery> queries) {
        IntRanges secondHubSites = secondHubSitesByWindow.get(windowId);
        Slice slice = new Slice(COUNT, IntRanges.of(1, 2).union(secondHubSites), IntRanges.ALL);
        FragmentGroup group = new FragmentGroup(
                0,
                new WindowPlan.SharedAggregate(slice, List.of(1L), 0),
                List.of(new FragmentGroup.Task(0, new WindowPlan.FragmentPlan(slice, 0), List.of("hub-1"), List.of())));
        return new RunTasks(
                TERM,
                windowId,
                VERSION,
                false,
                false,
                0,
                clocksByHub.computeIfAbsent(
                        hub,
                        _ -> call(hub, HubMethods.HEARTBEAT, createHeartbeat(TERM))
                                .clock()),
                Map.of("hub-1", IntRanges.of(1, 2), "hub-2", secondHubSites),
                replacements,
                List.of(FragmentGroupCodec.encode(List.of(group))),
                queries,
                new WindowShares(Share.forUser("analyst", Share.DEFAULT_WEIGHT), Map.of(), Map.of()));
    }

    private static Heartbeat createHeartbeat(long term) {
        return new Heartbeat(
                term, List.of(), 0, 0, IntRanges.EMPTY, Heartbeat.Control.EMPTY, CopyOrder.Revision.INITIAL);
    }

    private void replaceSecondHub(String receiver, long windowId, Map<String, IntRanges> assignment) {
        call(receiver, HubMethods.RUN_TASKS, createTasks(receiver, windowId, Map.of("hub-2", assignment), List.of()));
    }

    private RunQuery createQuery(long windowId, String sql, RunQuery.AgeLimit limit) {
        return new RunQuery(
                TERM,
                windowId,
                "result-" + ++resultCount,
                List.of(new RunQuery.Input(AggregateRows.getColumns(COUNT), List.of(0))),
                sql,
                1,
                0,
                Map.of("stores", List.of("id")),
                List.of("hub-3", "hub-2"),
                limit,
                partitioning,
                new RunQuery.Handover(
                        1, List.of(42L), TimeUnit.MINUTES.toNanos(10), IntRanges.EMPTY, IntRanges.EMPTY, Map.of()));
    }

    private CompletableFuture<RunQuery.Reply> startQuery(long windowId, String sql, RunQuery.AgeLimit limit) {
        return startQuery(createQuery(windowId, sql, limit));
    }

    private CompletableFuture<RunQuery.Reply> startQuery(RunQuery query) {
        CompletableFuture<RunQuery.Reply> outcome = new CompletableFuture<>();
        outcomes.put(query.resultId(), outcome);
        awaitOutcomes(query, HubMethods.RUN_TASKS, createTasks("hub-1", query.windowId(), Map.of(), List.of(query)));
        return outcome;
    }

    /** A call can return the outcome of any query of the window. */
    private <Q> void awaitOutcomes(RunQuery query, RpcMethod<Q, RunTasks.Reply> method, Q request) {
        CompletableFuture<RunQuery.Reply> outcome = outcomes.get(query.resultId());
        var _ = coordinator
                .call("hub-1", method, request, Duration.ofMinutes(1))
                .whenComplete((reply, error) -> {
                    if (error != null) {
                        outcome.complete(new RunQuery.Failed(Failure.from(error)));
                        return;
                    }
                    reply.outcomes()
                            .forEach((resultId, received) ->
                                    outcomes.get(resultId).complete(received));
                    if (!outcome.isDone()) {
                        awaitOutcomes(query, HubMethods.AWAIT_OUTCOMES, new AwaitOutcomes(TERM, query.windowId()));
                    }
                });
    }

    private ReleaseWindow.Reply releaseFragment(String hub, long windowId) {
        return call(
                hub,
                HubMethods.RELEASE_WINDOW,
                new ReleaseWindow(TERM, windowId, List.of(), List.of(0), List.of(0), false));
    }

    private Failure runForFailure(long windowId, String sql) {
        return ((RunQuery.Failed) startQuery(windowId, sql, null).join()).failure();
    }

    /** Returns the rows from the replica. The preferred replica, hub-3, does not exist. */
    private List<List<String>> runForRows(String sql) {
        return readRows(startQuery(1, sql, null).join());
    }

    private List<List<String>> readRows(RunQuery.Reply reply) {
        assertThat(reply).isInstanceOf(RunQuery.Completed.class);
        RunQuery.Completed completed = (RunQuery.Completed) reply;
        assertThat(completed.hubs()).containsExactly("hub-1", "hub-2");
        ResultPage.Key firstKey = new ResultPage.Key("result-" + resultCount, 0);
        if (completed.rowCount() <= 1) {
            assertThat(completed.firstPage().decodeRows(firstKey, completed.digest()))
                    .isEqualTo(call("hub-2", HubMethods.READ_PAGE, firstKey).decodeRows(firstKey, completed.digest()));
        }
        return IntStream.range(0, completed.pageCount())
                .mapToObj(index -> new ResultPage.Key("result-" + resultCount, index))
                .flatMap(key -> call("hub-2", HubMethods.READ_PAGE, key).decodeRows(key, completed.digest()).stream())
                .toList();
    }

    private <Q, R> R call(String hub, RpcMethod<Q, R> method, Q request) {
        return coordinator.call(hub, method, request, Duration.ofMinutes(1)).join();
    }

    /** Returns the names of the methods that a hub calls at other hubs from now on. */
    private List<String> recordPeerCalls(String name) {
        List<String> methodNames = new CopyOnWriteArrayList<>();
        HubCaller connections = peers.get(name);
        peers.put(name, new HubCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                methodNames.add(method.name());
                return connections.call(hub, method, request, timeout);
            }
        });
        return methodNames;
    }

    private static HubCaller createCaller(Supplier<HubCaller> delegate) {
        return new HubCaller() {
            @Override
            public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                return delegate.get().call(hub, method, request, timeout);
            }
        };
    }

    /** Connects to the hubs that have started. */
    private HubCaller connect(String name) {
        NodeConfig config = createConfig(name, hubs.keySet());
        HubConnections connections = new HubConnections(config, new LiveTopology(config));
        resources.push(connections);
        return connections;
    }

    private NodeConfig createConfig(String name, Collection<String> hubNames) {
        Function<String, NodeAddress> toAddress =
                node -> new NodeAddress(node, "127.0.0.1", hubs.containsKey(node) ? hubs.get(node).port : 0, 0, "");
        Topology topology = new Topology(
                List.of(toAddress.apply("coordinator-1")),
                hubNames.stream().map(toAddress).toList(),
                IntStream.rangeClosed(0, 3)
                        .mapToObj(siteId -> new SiteLink(siteId, "", 1, 1))
                        .toList(),
                1);
        Path nodeDirectory = directory.resolve(name);
        TlsFiles tls = CertificateAuthority.loadOrCreate(directory.resolve("authority"))
                .issue(name, List.of("127.0.0.1"), nodeDirectory.resolve("tls"));
        Settings settings = new Settings(Map.of("result.max_mib", "1"));
        return new NodeConfig(
                name,
                Role.HUB,
                0,
                "127.0.0.1",
                0,
                0,
                nodeDirectory,
                null,
                nodeDirectory,
                tls,
                List.of(),
                CATALOG,
                topology,
                settings);
    }
}
