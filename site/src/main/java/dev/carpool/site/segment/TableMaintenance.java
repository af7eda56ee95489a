package dev.carpool.site.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.engine.table.DateHistogram;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbThreads;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.version.StoreReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds, compacts and saves the partitions of one table with one identity, in short steps. It is not thread-safe. */
final class TableMaintenance {
    private static final Logger LOG = LoggerFactory.getLogger(TableMaintenance.class);

    /** A read from an earlier version first extends the log from the store's history. */
    private static final long LOG_RETENTION_MICROS = TimeUnit.MINUTES.toMicros(30);

    /** An unchanged table is saved this often, so that its head stays within the store's history. */
    private static final long SAVE_INTERVAL_MICROS = TimeUnit.MINUTES.toMicros(10);

    /** While the log is small, a compaction rewrites at most this many rows for each change that it folds in. */
    private static final int MAX_ROWS_PER_CHANGE = 1024;

    /** The blocks that a build leaves in the database's cache would displace the segments from the page cache. */
    private static final long RELEASE_INTERVAL_ROWS = 4_000_000;

    /** A long round builds the same dates again after this time. */
    private static final long MAX_DEFERRAL_NANOS = TimeUnit.MINUTES.toNanos(2);

    final TableIdentity identity;

    private final Context context;
    private final TableHolder holder;

    /** The ranges of dates that remain of the present plan, the latest first. */
    private final Deque<IntRanges> plannedDates = new ArrayDeque<>();

    private DateHistogram histogram = new DateHistogram(new TreeMap<>());

    /** The dates whose rows are too many for a partition. Scans read them from the store. */
    private IntRanges excludedDates = IntRanges.EMPTY;

    /** The dates whose partitions were built before the base aggregates were selected. */
    private IntRanges outdatedDates = IntRanges.EMPTY;

    /** The dates that this round has built. Under steady writes they would otherwise starve the others, and the round never end. */
    private IntRanges deferredDates = IntRanges.EMPTY;

    private long deferredAtNanos = System.nanoTime();
    private long partitionRows;
    private long streamedRowCount;
    private boolean hasSelected;
    private @Nullable SegmentedTable saved;

    /** What the tables of one site share. While {@code isBusy} is true, they build one partition at a time. */
    record Context(Database database, Catalog catalog, SegmentLimits limits, BooleanSupplier isBusy) {
        int getBuilderCount() {
            return isBusy.getAsBoolean() ? 1 : limits.builderCount();
        }
    }

    TableMaintenance(Context context, TableHolder holder, TableIdentity identity) {
        this.context = context;
        this.holder = holder;
        this.identity = identity;
        partitionRows = Math.clamp(
                context.limits().partitionBytes()
                        / (2L
                                * PartitionBuilder.BYTES_PER_VALUE
                                * identity.columns().size()),
                1,
                context.limits().partitionRows());
    }

    /** Returns whether a table's log has grown so much that its compaction should not wait for the next round. */
    static boolean isLogLarge(SegmentedTable table, SegmentLimits limits) {
        return table.getLog().getDecodedBytes() > limits.logBytes() / 4;
    }

    void startRound() {
        deferredDates = IntRanges.EMPTY;
        deferredAtNanos = System.nanoTime();
    }

    /**
     * Builds the most urgent partitions and one period, and saves the table. Returns whether there were any.
     *
     * @param reader pins the table's head version
     */
    boolean runStep(StoreReader reader, SegmentedTable opened, @Nullable TableStatistics statistics)
            throws IOException {
        String rowsSql = reader.getSnapshotSql(identity.table(), opened.headVersion);
        SegmentedTable table = statistics == null ? opened : selectBaseAggregates(opened, rowsSql, statistics);
        if (System.nanoTime() - deferredAtNanos > MAX_DEFERRAL_NANOS) {
            startRound();
        }
        List<IntRanges> ranges = planCompaction(table, rowsSql).orElseGet(() -> planBuild(table, rowsSql));
        List<Partition> built = new ArrayList<>();
        try (ExecutorService builders = Executors.newFixedThreadPool(
                context.getBuilderCount(),
                DuckDbThreads.createBuilder("site-builder-").factory())) {
            List<Future<Optional<Partition>>> results = builders.invokeAll(ranges.stream()
                    .<Callable<Optional<Partition>>>map(dates -> () -> buildPartition(table, rowsSql, dates))
                    .toList());
            for (int index = 0; index < ranges.size(); index++) {
                IntRanges dates = ranges.get(index);
                results.get(index).get().ifPresentOrElse(built::add, () -> handleOversizedPartition(dates));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The build of table=" + identity.table() + " was interrupted");
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw CarpoolException.from(e);
        }
        built.forEach(partition -> deferredDates = deferredDates.union(partition.getDates()));
        holder.installPartitions(table, built);
        boolean hasBuiltPeriod = buildPeriod();
        holder.updateTable(identity, this::trimLog);
        saveTable();
        streamedRowCount += built.stream().mapToLong(Partition::getRowCount).sum();
        if (streamedRowCount >= RELEASE_INTERVAL_ROWS) {
            streamedRowCount = 0;
            context.database().releaseCachedMemory();
        }
        return !ranges.isEmpty() || hasBuiltPeriod;
    }

    private boolean buildPeriod() throws IOException {
        PeriodAggregates period = findCurrent()
                .flatMap(table -> new PeriodBuilder(createAggregator(), context.catalog(), table, context.limits())
                        .buildNextPeriod())
                .orElse(null);
        if (period != null) {
            holder.files.writeSegments(List.copyOf(period.aggregates().values()));
            holder.updateTable(identity, table -> table.addPeriod(period));
        }
        return period != null;
    }

    private Optional<SegmentedTable> findCurrent() {
        return holder.findCurrent().filter(current -> current.identity.equals(identity));
    }

    private ColumnAggregator createAggregator() {
        long maxBytes = context.limits().partitionBytes();
        return new ColumnAggregator(context.database(), context.catalog(), maxBytes, maxBytes);
    }

    private SegmentedTable trimLog(SegmentedTable table) {
        return table.trimLog(table.headVersion - (isLogLarge(table, context.limits()) ? 0 : LOG_RETENTION_MICROS));
    }

    private void saveTable() throws IOException {
        SegmentedTable table = findCurrent().orElse(null);
        if (table != null
                && (saved == null
                        || !saved.getReplica().equals(table.getReplica())
                        || table.headVersion - saved.headVersion > SAVE_INTERVAL_MICROS)) {
            holder.files.saveTable(table);
            saved = table;
        }
    }

    private SegmentedTable selectBaseAggregates(SegmentedTable table, String rowsSql, TableStatistics statistics) {
        ColumnSchema date = table.getSchema().findDateColumn().orElse(null);
        if (!hasSelected && !table.getBaseAggregates().isEmpty()) {
            hasSelected = true;
            outdatedDates = table.getPartitions().stream()
                    .filter(partition -> partition.aggregates().isEmpty())
                    .map(Partition::getDates)
                    .reduce(IntRanges.EMPTY, IntRanges::union);
        }
        if (hasSelected
                || date == null
                || statistics.rowCount() < Math.max(1, context.limits().minAggregatedRows())) {
            return table;
        }
        KeySampler sampler = new KeySampler(
                context.database(),
                rowsSql,
                table.getSchema(),
                PartitionBuilder.countRows(context.database(), table, rowsSql, statistics.dates()));
        List<AggregateDefinition> definitions = new BaseAggregateSelector(
                        context.catalog(), table.getSchema(), identity.getColumnNames(), statistics)
                .selectDefinitions(sampler::estimateSizeRatios);
        hasSelected = true;
        if (definitions.isEmpty()) {
            return table;
        }
        LOG.info(
                "Selected the base aggregates of table={}: {}",
                identity.table(),
                definitions.stream()
                        .map(definition -> definition.keys().stream()
                                .map(Expressions::toSql)
                                .toList())
                        .toList());
        outdatedDates = table.getDates();
        holder.updateTable(identity, current -> current.withBaseAggregates(definitions));
        return table.withBaseAggregates(definitions);
    }

    /** Returns the ranges that replace the partition with the most changes, if that is worth its cost. */
    private Optional<List<IntRanges>> planCompaction(SegmentedTable table, String rowsSql) {
        long changeCount =
                table.getPartitions().stream().mapToLong(Partition::changeCount).sum();
        boolean isUrgent = isLogLarge(table, context.limits());
        return table.getPartitions().stream()
                .filter(partition -> partition.changeCount() > 0
                        && !partition.getDates().intersects(deferredDates)
                        && (isUrgent
                                || (changeCount > context.limits().compactionRows()
                                        && MAX_ROWS_PER_CHANGE * partition.changeCount() > partition.getRowCount())))
                .max(Comparator.comparingLong(Partition::changeCount))
                .or(() -> table.getPartitions().reversed().stream()
                        .filter(partition -> partition.getDates().intersects(outdatedDates))
                        .findFirst())
                .map(partition -> {
                    outdatedDates = outdatedDates.subtract(partition.getDates());
                    plannedDates.clear();
                    return splitDates(table, rowsSql, partition.getDates(), false);
                });
    }

    /** Returns the latest ranges that have no partition, at most one for each builder. */
    private List<IntRanges> planBuild(SegmentedTable table, String rowsSql) {
        IntRanges missingDates =
                IntRanges.ALL.subtract(table.getDates()).subtract(excludedDates).subtract(deferredDates);
        if (missingDates.isEmpty()) {
            return List.of();
        }
        int lastIndex = missingDates.getRangeCount() - 1;
        IntRanges latest = IntRanges.range(missingDates.getStart(lastIndex), missingDates.getEnd(lastIndex));
        if (plannedDates.isEmpty() || !latest.containsAll(plannedDates.getFirst())) {
            plannedDates.clear();
            splitDates(table, rowsSql, latest, true).forEach(plannedDates::addFirst);
        }
        return Stream.generate(plannedDates::removeFirst)
                .limit(Math.min(plannedDates.size(), context.getBuilderCount()))
                .toList();
    }

    /**
     * Divides a range of dates into those of partitions, in ascending order.
     *
     * @param separatesFuture whether the dates after the last row get a partition, which new rows then rewrite cheaply
     */
    private List<IntRanges> splitDates(SegmentedTable table, String rowsSql, IntRanges dates, boolean separatesFuture) {
        NavigableMap<Integer, Long> rowCounts = PartitionBuilder.countRows(context.database(), table, rowsSql, dates);
        histogram = new DateHistogram(rowCounts);
        IntRanges future = separatesFuture && identity.dateName() != null && !rowCounts.isEmpty()
                ? dates.intersect(IntRanges.range(rowCounts.lastKey() + 1, Integer.MAX_VALUE))
                : IntRanges.EMPTY;
        List<IntRanges> ranges = new ArrayList<>(histogram.splitDates(partitionRows).stream()
                .map(dates.subtract(future)::intersect)
                .toList());
        ranges.add(future);
        ranges.removeIf(IntRanges::isEmpty);
        return ranges;
    }

    /** Builds a partition and writes its files, on a builder's thread. Returns nothing if it is too large. */
    private Optional<Partition> buildPartition(SegmentedTable table, String rowsSql, IntRanges dates)
            throws IOException {
        long startNanos = System.nanoTime();
        SegmentLimits limits = context.limits();
        try {
            Partition partition = new PartitionBuilder(
                            context.database(),
                            table,
                            limits,
                            new BaseAggregateWriter(createAggregator(), context.catalog(), table))
                    .build(rowsSql, table.headVersion, dates, histogram);
            holder.files.writeSegments(partition.streamSegments().toList());
            LOG.debug(
                    "Built a partition of table={} with row_count={} in elapsed_ms={}: {}",
                    identity.table(),
                    partition.getRowCount(),
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
                    dates);
            return Optional.of(partition);
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.PROGRAM_LIMIT_EXCEEDED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** Makes later partitions smaller, or leaves out the only date of this one. */
    private void handleOversizedPartition(IntRanges dates) {
        plannedDates.clear();
        if (histogram.splitDates(0).stream().filter(dates::intersects).count() > 1) {
            partitionRows = Math.min(partitionRows, histogram.countRows(dates) / 2);
        } else {
            LOG.info(
                    "Scans of table={} read {} from the database, since a partition would be too large",
                    identity.table(),
                    dates);
            excludedDates = excludedDates.union(dates);
        }
        holder.updateTable(
                identity,
                current -> current.removePartitions(old -> old.getDates().intersects(dates)));
    }
}
