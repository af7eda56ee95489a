package dev.carpool.gateway;

import dev.carpool.coordinator.cluster.ZoneStatus;
import dev.carpool.coordinator.schedule.CopyOrderLog;
import dev.carpool.coordinator.schedule.QueryScheduler;
import dev.carpool.coordinator.schedule.QueryScheduler.ScheduledQuery;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.coordinator.schedule.ResultReader;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.TableScans;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Stands in for the hubs of all coordinators. It runs residual queries on the table {@code items (id, name, price)}. */
final class TestingScheduler implements ResultReader, AutoCloseable {
    static final int ITEM_COUNT = 250;
    static final int PAGE_SIZE = 100;
    static final Catalog CATALOG = Catalog.of(List.of(new TableSchema(
            "items",
            List.of(
                    new ColumnSchema("id", SqlType.INTEGER, false),
                    new ColumnSchema("name", SqlType.TEXT, true),
                    new ColumnSchema("price", SqlType.numeric(8, 2), false)),
            List.of("id"),
            null)));

    final AtomicInteger pageReadCount = new AtomicInteger();
    volatile List<Map<String, ?>> siteStatuses = List.of();
    /** The errors of the next page reads. */
    final Queue<ErrorCode> pageReadFailures = new ConcurrentLinkedQueue<>();
    /** The executions that started while isHolding was set. They never finish. */
    final List<CompletableFuture<?>> heldExecutions = new CopyOnWriteArrayList<>();

    final Map<Integer, TableFileService> tableFilesByNode = new ConcurrentHashMap<>();

    /** Each runs at the start of one execution, which then takes a version of the present. */
    final Queue<Callable<?>> executionHooks = new ConcurrentLinkedQueue<>();

    /** The version at which an offline site holds the queries that accept it, or 0. */
    volatile long fallbackVersion;

    /** The first version after a site's recovery, or 0. */
    volatile long minReadableVersion;

    volatile Duration clockLead = Duration.ZERO;

    volatile boolean isHolding;
    volatile Duration lastHeldTimeout = Duration.ZERO;
    volatile long stalenessMs;
    volatile IntRanges laggingSites = IntRanges.of(7);

    private final Database database = Database.openInMemory();
    volatile IntRanges unavailableSites = IntRanges.EMPTY;

    /** The sites that have been removed since the version of the next answers. */
    volatile IntRanges removedSites = IntRanges.EMPTY;

    private final ExecutorService executor = Executors.newFixedThreadPool(2);
    private final Map<String, List<List<String>>> rowsByResultId = new ConcurrentHashMap<>();
    private final AtomicLong version = new AtomicLong(1000);

    TestingScheduler() {
        database.run(PostgresFunctions::install);
        database.execute("CREATE TABLE items AS SELECT i::INTEGER AS id, 'item ' || i AS name,"
                + " (i * 1.25)::DECIMAL(8, 2) AS price FROM generate_series(1, " + ITEM_COUNT + ") t(i)");
    }

    QueryScheduler startScheduler(long term, Membership initial, CopyOrderLog unusedCopyLog) {
        return new QueryScheduler() {
            private volatile long membershipVersion = initial.version();

            @Override
            public void updateMembership(Membership membership) {
                membershipVersion = membership.version();
            }

            @Override
            public Duration getClockLead() {
                return clockLead;
            }

            @Override
            public void requireVersion(long minVersion) {
                version.accumulateAndGet(minVersion, Math::max);
            }

            @Override
            public CompletableFuture<Completion> execute(ScheduledQuery query) {
                if (!isHolding) {
                    return CompletableFuture.supplyAsync(
                            () -> new Completion(
                                    executeQuery(query), System.currentTimeMillis(), membershipVersion, null),
                            executor);
                }
                CompletableFuture<Completion> execution = new CompletableFuture<>();
                lastHeldTimeout = query.timeout();
                heldExecutions.add(execution);
                return execution;
            }

            @Override
            public void setRunningLimit(int queryCount) {}

            @Override
            public CompletableFuture<Boolean> reserveRawRowQuery(String userName) {
                return CompletableFuture.completedFuture(true);
            }

            @Override
            public int getBlockedQueryCount() {
                return 0;
            }

            @Override
            public List<?> getSavings() {
                return List.of();
            }

            @Override
            public List<?> getWindows(long queryId) {
                return List.of(Map.of("window_id", 1));
            }

            @Override
            public Optional<?> findWindowPlan(long windowId) {
                return Optional.empty();
            }

            @Override
            public List<ZoneStatus> getZones(Collection<String> unreachableCoordinators) {
                return List.of();
            }

            @Override
            public Map<String, ?> getStatus() {
                return Map.of("term", term, "sites", siteStatuses);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public CompletableFuture<List<List<String>>> readPage(ResultHandle result, int pageIndex) {
        pageReadCount.incrementAndGet();
        ErrorCode failure = pageReadFailures.poll();
        if (failure != null) {
            return CompletableFuture.failedFuture(new CarpoolException(failure, "Injected failure"));
        }
        List<List<String>> rows = rowsByResultId.get(result.resultId());
        return CompletableFuture.completedFuture(
                rows.subList(pageIndex * PAGE_SIZE, Math.min(rows.size(), (pageIndex + 1) * PAGE_SIZE)));
    }

    @Override
    public void close() {
        executor.close();
        database.close();
    }

    private List<byte[]> readChunks(UUID fileId, List<Integer> columnIndexes) {
        return tableFilesByNode.values().iterator().next().readChunks(fileId, columnIndexes);
    }

    private void runExecutionHook() {
        Callable<?> hook = executionHooks.poll();
        if (hook != null) {
            try {
                var _ = hook.call();
            } catch (Exception e) {
                throw new IllegalStateException(e);
            }
            version.accumulateAndGet((System.currentTimeMillis() + 1) * 1000, Math::max);
        }
    }

    private QueryScheduler.QueryOutcome executeQuery(QueryScheduler.ScheduledQuery query) {
        runExecutionHook();
        if (query.pinnedVersion() != 0 && query.pinnedVersion() < minReadableVersion) {
            throw new CarpoolException(ErrorCode.SNAPSHOT_TOO_OLD, "minReadableVersion=" + minReadableVersion);
        }
        long snapshotVersion = query.pinnedVersion() != 0
                ? query.pinnedVersion()
                : fallbackVersion != 0 && fallbackVersion >= query.minVersion()
                        ? fallbackVersion
                        : Math.max(query.minVersion(), version.incrementAndGet());
        IntRanges excludedSites = query.exclusion().isAutomatic()
                ? unavailableSites.intersect(query.exclusion().sites())
                : query.exclusion().sites().union(query.pinnedVersion() == 0 ? removedSites : IntRanges.EMPTY);
        String sql = query.explainMode() == QueryScheduler.ExplainMode.NONE
                ? SiteExclusion.insertSites(query.compiled().residualSql(), excludedSites)
                        .replace(CompiledQuery.SNAPSHOT_VERSION_TOKEN, Long.toString(snapshotVersion))
                : "SELECT '" + query.explainMode() + "'";
        List<List<String>> rows;
        try (TableScans scans = new TableScans(this::readChunks)) {
            rows = database.query(scans.openScans(sql), row -> {
                String[] values = new String[row.getMetaData().getColumnCount()];
                for (int index = 0; index < values.length; index++) {
                    values[index] = row.getString(index + 1);
                }
                return Arrays.asList(values);
            });
        }
        String resultId = UUID.randomUUID().toString();
        rowsByResultId.put(resultId, rows);
        int pageCount = Math.max(1, Math.ceilDiv(rows.size(), PAGE_SIZE));
        return new QueryScheduler.QueryOutcome(
                snapshotVersion,
                stalenessMs,
                laggingSites,
                excludedSites,
                new ResultHandle(resultId, List.of(), rows.size(), pageCount, rows.hashCode()),
                0);
    }
}
