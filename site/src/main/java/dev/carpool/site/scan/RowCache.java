package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.site.preaggregate.Preaggregates;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The rows of each large table's latest dates, as packed columns on disk. They serve the scans that no pre-aggregate
 * can. A cached date is valid at every version up to the next commit that changes one of its rows, in either direction,
 * and scans read the changed dates from DuckDB. One thread at a time calls {@link #update}, and any number read.
 */
final class RowCache implements AutoCloseable {
    private static final double CACHED_DATE_SHARE = 0.3;

    private final Catalog catalog;
    private final VersionedStore store;
    private final Preaggregates preaggregates;
    private final BlockCache blockCache;
    private final SharedPasses passes;
    private final ChangedDates changedDates;
    private final Map<String, TableRows> rowsByTable = new ConcurrentHashMap<>();

    /** Everything besides a commit that can change a table's rows. */
    record Generation(long incarnation, long catalogVersion, ColumnStates columnStates) {}

    /** A block, and the dates on which its rows are valid. */
    record DatedBlock(BlockFile.StoredBlock block, IntRanges dates) {}

    /** All rows of some dates of a table, at a version. */
    record TableRows(
            Generation generation,
            BlockSource source,
            BlockFile file,
            long version,
            IntRanges dates,
            List<DatedBlock> blocks) {
        private TableRows retainDates(IntRanges retainedDates, long newVersion) {
            return new TableRows(
                    generation,
                    source,
                    file,
                    newVersion,
                    dates.intersect(retainedDates),
                    blocks.stream()
                            .filter(block -> block.dates().intersects(retainedDates))
                            .map(block ->
                                    new DatedBlock(block.block(), block.dates().intersect(retainedDates)))
                            .toList());
        }

        private boolean hasColumns(AggregateDefinition definition) {
            return source.projection().getColumnsByExpression().keySet().containsAll(findColumns(definition));
        }

        private boolean isMostlyGarbage() {
            return 2
                            * blocks.stream()
                                    .mapToLong(block -> block.block().getByteCount())
                                    .sum()
                    < file.getByteCount();
        }
    }

    RowCache(
            Catalog catalog,
            VersionedStore store,
            Preaggregates preaggregates,
            BlockCache blockCache,
            SharedPasses passes,
            ChangedDates changedDates) {
        this.catalog = catalog;
        this.store = store;
        this.preaggregates = preaggregates;
        this.blockCache = blockCache;
        this.passes = passes;
        this.changedDates = changedDates;
    }

    /** Returns the columns that a definition reads from its table. */
    static List<Column> findColumns(AggregateDefinition definition) {
        return definition
                .streamExpressions()
                .flatMap(Expressions::streamColumns)
                .filter(column -> !column.equals(AggregateRows.SITE))
                .distinct()
                .toList();
    }

    boolean hasColumns(AggregateDefinition definition) {
        return findRows(definition).isPresent();
    }

    /** Returns the cached dates that are valid at a closed version, if the cache has the columns of the inputs. */
    Optional<TableRows> findRows(ScanInputs inputs, long version) {
        return findRows(inputs.definition())
                .filter(rows -> rows.generation().equals(getGeneration(inputs.reader())))
                .flatMap(rows ->
                        moveToVersion(((Source.Table) inputs.definition().source()).name(), rows, version));
    }

    /** Brings the rows of each table that has pre-aggregates to their version, and drops those of other tables. */
    void update(Connection connection) {
        Set<String> tables = new HashSet<>();
        for (long id : preaggregates.getIds().reversed()) {
            try (OpenAggregateRows aggregateRows =
                    preaggregates.openAggregateRows(id).orElse(null)) {
                if (aggregateRows != null
                        && aggregateRows.getDefinition().source() instanceof Source.Table(String table)
                        && tables.add(table)) {
                    updateTable(
                            connection,
                            table,
                            aggregateRows.getStoredVersion(),
                            aggregateRows.getRecentDates(CACHED_DATE_SHARE));
                }
            }
        }
        List.copyOf(rowsByTable.keySet()).stream()
                .filter(table -> !tables.contains(table))
                .forEach(this::dropTable);
    }

    /** A pass that still reads the table's file fails, and its tasks run in SQL. */
    private void dropTable(String table) {
        Optional.ofNullable(rowsByTable.remove(table))
                .ifPresent(rows -> rows.file().close());
    }

    @Override
    public void close() {
        List.copyOf(rowsByTable.keySet()).forEach(this::dropTable);
    }

    private Optional<TableRows> findRows(AggregateDefinition definition) {
        return definition.source() instanceof Source.Table(String table)
                ? Optional.ofNullable(rowsByTable.get(table))
                        .filter(rows -> rows.file().isOpen() && rows.hasColumns(definition))
                : Optional.empty();
    }

    private Generation getGeneration(StoreReader reader) {
        return new Generation(reader.getIncarnation(), reader.getCatalogVersion(), store.getColumnStates());
    }

    /** Returns the rows without the dates that differ at another version, unless the history between is gone. */
    private Optional<TableRows> moveToVersion(String table, TableRows rows, long version) {
        long earlierVersion = Math.min(rows.version(), version);
        try (StoreReader reader = store.openReader(earlierVersion)) {
            if (!rows.generation().equals(getGeneration(reader))) {
                return Optional.empty();
            }
            IntRanges changed = changedDates
                    .getChangedDates(reader, earlierVersion, Math.max(rows.version(), version))
                    .getOrDefault(table, IntRanges.EMPTY);
            return Optional.of(rows.retainDates(IntRanges.ALL.subtract(changed), version));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A date is loaded again only after a round without a change, so the current date is not copied over and over. */
    private void updateTable(Connection connection, String table, long version, IntRanges recentDates) {
        TableRows previous = rowsByTable.get(table);
        TableRows rows = previous == null
                        || previous.isMostlyGarbage()
                        || !previous.file().isOpen()
                ? null
                : moveToVersion(table, previous, version).orElse(null);
        long previousVersion = previous == null || rows == null ? version : previous.version();
        try (StoreReader reader = store.openReader(Math.min(previousVersion, version))) {
            if (rows == null) {
                dropTable(table);
                BlockSource source = createSource(catalog.getTable(table));
                rows = new TableRows(
                        getGeneration(reader), source, blockCache.createFile(), version, IntRanges.EMPTY, List.of());
            }
            rows = rows.retainDates(recentDates, version);
            rowsByTable.put(table, rows);
            IntRanges missingDates = recentDates
                    .subtract(rows.dates())
                    .subtract(changedDates
                            .getChangedDates(reader, previousVersion, version)
                            .getOrDefault(table, IntRanges.EMPTY));
            IntRanges loadedDates = selectFittingDates(table, rows, missingDates);
            if (!loadedDates.isEmpty()) {
                rowsByTable.replace(table, rows, loadDates(connection, reader, table, rows, loadedDates));
            }
        }
    }

    /** Returns the latest of some dates whose rows are estimated to fit in the block cache's limit. */
    private IntRanges selectFittingDates(String table, TableRows rows, IntRanges dates) {
        TableStatistics statistics = preaggregates.findStatistics(table).orElse(null);
        if (statistics == null || statistics.dates().isEmpty()) {
            return IntRanges.EMPTY;
        }
        long valuesPerDate = rows.source().layout().getNames().size()
                * Math.ceilDiv(statistics.rowCount(), statistics.dates().getSize());
        long dateCount = blockCache.estimateFreeValueCount(rows.file()) / Math.max(1, valuesPerDate);
        if (dates.intersect(statistics.dates()).getSize() < dateCount) {
            return dates;
        }
        int end = statistics.dates().bounds().getLast();
        return dates.intersect(DateRanges.selectLatest(statistics.dates(), dateCount))
                .intersect(IntRanges.range(Integer.MIN_VALUE, end));
    }

    private TableRows loadDates(
            Connection connection, StoreReader reader, String table, TableRows rows, IntRanges dates) {
        ColumnSchema dateColumn = catalog.getTable(table).findDateColumn().orElseThrow();
        List<DatedBlock> blocks = new ArrayList<>(rows.blocks());
        rows.file()
                .appendBlocks(output -> BlockSource.splitRanges(dates)
                        .forEach(range -> rows.source()
                                .streamBlocks(
                                        connection,
                                        "(FROM %s AS r WHERE %s)"
                                                .formatted(
                                                        reader.getSnapshotSql(table, rows.version()),
                                                        DateRanges.toPredicateSql(dateColumn, range)),
                                        output)))
                .forEach(block -> blocks.add(new DatedBlock(block, block.dates())));
        return new TableRows(
                rows.generation(),
                rows.source(),
                rows.file(),
                rows.version(),
                rows.dates().union(dates),
                blocks);
    }

    /** It codes only the keys of the table's pre-aggregates, whose dictionaries exist anyway, and omits other text. */
    private BlockSource createSource(TableSchema table) {
        Set<Expression> keys = preaggregates.getKeys(table.name());
        Source source = new Source.Table(table.name());
        List<Column> columns = table.columns().stream()
                .filter(column -> !column.name().equals(table.siteColumn()))
                .filter(column -> preaggregates
                        .findStatistics(table.name())
                        .filter(known -> known.columns().containsKey(column.name()))
                        .isPresent())
                .map(column -> new Column(column.name(), column.type()))
                .filter(column -> keys.contains(column)
                        || (ValueDictionary.isOrderedInteger(column.type())
                                && column.type().precision() <= 18))
                .toList();
        return passes.createSource(
                source, columns, keys, source.findDateColumn(catalog).orElseThrow());
    }
}
