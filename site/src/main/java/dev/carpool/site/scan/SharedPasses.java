package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.preaggregate.Preaggregates.OpenCells;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ColumnBlock;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Streams a relation out of DuckDB once, through the aggregations of many targets. It is thread-safe. */
final class SharedPasses {
    private static final Logger LOG = LoggerFactory.getLogger(SharedPasses.class);
    private static final int ESTIMATED_VALUE_BYTES = 3;

    /** Each append adds a small block. Loading the cells again merges them. */
    private static final int MAX_RESIDENT_BLOCKS = 512;

    private final int siteId;
    private final long maxBytes;
    private final long maxResidentBytes;
    private final ColumnAggregator aggregator;
    private final Cache<ResidentKey, ResidentBlocks> residentBlocks;
    private final Cache<DictionaryKey, ValueDictionary> dictionaries;

    /**
     * One aggregate of a pass.
     *
     * @param output receives the cells, unless the target is abandoned, unsupported or too large for memory
     */
    record Target(
            Rollup rollup,
            IntRanges dates,
            LookupTables tables,
            BooleanSupplier isAbandoned,
            Consumer<List<ColumnBatch>> output) {}

    /**
     * The input of a pass.
     *
     * @param relationSql returns the relation, restricted to some dates
     * @param origin maps an expression over the relation to the same value over the source's rows
     */
    record Relation(
            Scope scope,
            Function<IntRanges, String> relationSql,
            @Nullable Column dateColumn,
            UnaryOperator<Expression> origin) {}

    /** Passes share the dictionary of a value, and with it the evaluation of lookups and filters on that value. */
    private record DictionaryKey(Scope scope, Expression value) {}

    private record Input(
            RowProjection projection, BlockLayout layout, Map<DictionaryKey, ValueDictionary> dictionaries) {}

    private record ResidentKey(Scope scope, long preaggregateId) {}

    /** The stored cells of some dates, up to a version. Its monitor guards them. */
    private static final class ResidentBlocks {
        final Input input;
        final List<ColumnBlock> blocks = new ArrayList<>();
        IntRanges dates = IntRanges.EMPTY;
        long version;
        volatile long byteCount;

        ResidentBlocks(Input input) {
            this.input = input;
        }
    }

    private record RunningTarget(Target target, Aggregation aggregation) {}

    /** {@code maxBytes} limits the groups of one pass. Its buffered rows, and the dictionaries and code maps, get half as much each. */
    SharedPasses(Database database, Catalog catalog, int siteId, long maxBytes, long maxResidentBytes) {
        this.maxResidentBytes = maxResidentBytes;
        this.siteId = siteId;
        this.maxBytes = maxBytes;
        aggregator = new ColumnAggregator(database, catalog, maxBytes / 2, maxBytes);
        residentBlocks = Caffeine.newBuilder()
                .maximumWeight(maxResidentBytes)
                .weigher((ResidentKey _, ResidentBlocks blocks) -> (int) Math.min(Integer.MAX_VALUE, blocks.byteCount))
                .expireAfterAccess(Duration.ofMinutes(10))
                .executor(Runnable::run)
                .build();
        dictionaries = Caffeine.newBuilder()
                .maximumWeight(maxBytes / 2)
                .weigher((DictionaryKey _, ValueDictionary values) ->
                        (int) Math.min(Integer.MAX_VALUE, values.getByteCount()))
                .expireAfterAccess(Duration.ofMinutes(30))
                .executor(Runnable::run)
                .build();
    }

    /** Calls the outputs after the statement has ended, those of the fewest dates first. */
    void run(Connection connection, Relation relation, List<Target> targets) {
        RowProjection projection =
                new RowProjection(siteId, targets.stream().map(Target::rollup).toList(), relation.dateColumn());
        Input input = createInput(relation, projection);
        Pass pass = new Pass(input, targets);
        if (!pass.targets.isEmpty()) {
            streamBlocks(connection, input, relation.relationSql().apply(pass.getDates()), pass::addBlock);
            pass.finish();
        }
    }

    /** Like the other method, but the stored cells of a pre-aggregate stay in memory for a while if they fit. */
    void run(Connection connection, Scope scope, OpenCells cells, List<Target> targets) {
        Relation relation = new Relation(scope, cells::getSql, cells.getDateKey(), cells::toSourceExpression);
        if (!fitsInMemory(cells)) {
            run(connection, relation, targets);
            return;
        }
        ResidentKey key = new ResidentKey(scope, cells.getId());
        ResidentBlocks resident = residentBlocks.get(
                key,
                _ -> new ResidentBlocks(createInput(
                        relation,
                        new RowProjection(
                                siteId, cells.getColumns(), cells.getKeys().size()))));
        Pass pass = new Pass(resident.input, targets);
        IntRanges dates = pass.getDates();
        long storedVersion;
        synchronized (resident) {
            storedVersion = Math.max(resident.version, cells.getStoredVersion());
            if (resident.blocks.size() > MAX_RESIDENT_BLOCKS) {
                resident.blocks.clear();
                resident.dates = IntRanges.EMPTY;
            }
            List<ColumnBlock> loaded = new ArrayList<>();
            if (storedVersion > resident.version && !resident.dates.isEmpty()) {
                String sql = cells.getStoredSql(resident.version, storedVersion, resident.dates);
                streamBlocks(connection, resident.input, sql, loaded::add);
            }
            IntRanges missingDates = dates.subtract(resident.dates);
            if (!missingDates.isEmpty()) {
                streamBlocks(
                        connection, resident.input, cells.getStoredSql(0, storedVersion, missingDates), loaded::add);
            }
            resident.blocks.addAll(loaded);
            resident.dates = resident.dates.union(missingDates);
            resident.version = storedVersion;
            if (!loaded.isEmpty()) {
                resident.byteCount = resident.blocks.stream()
                        .mapToLong(ColumnBlock::getByteCount)
                        .sum();
                residentBlocks.put(key, resident);
            }
            pass.blocks.addAll(resident.blocks);
        }
        cells.findDifferenceSql(storedVersion, dates)
                .ifPresent(sql -> streamBlocks(connection, resident.input, sql, pass::addBlock));
        pass.finish();
    }

    boolean fitsInMemory(OpenCells cells) {
        return cells.getCellCount() * cells.getColumns().size() * ESTIMATED_VALUE_BYTES <= maxResidentBytes * 3 / 4;
    }

    /** Frees the cached blocks and dictionaries that have expired. */
    void removeExpiredEntries() {
        residentBlocks.cleanUp();
        dictionaries.cleanUp();
    }

    private Input createInput(Relation relation, RowProjection projection) {
        Map<Column, DictionaryKey> keys = new HashMap<>();
        projection
                .getColumnsByExpression()
                .forEach((expression, column) -> keys.put(
                        column,
                        new DictionaryKey(relation.scope(), relation.origin().apply(expression))));
        Map<DictionaryKey, ValueDictionary> usedDictionaries = new HashMap<>();
        Column dateColumn = relation.dateColumn();
        BlockLayout layout = new BlockLayout(
                List.copyOf(projection.getColumnsByExpression().values()),
                projection.getKeyNames(),
                dateColumn == null ? null : dateColumn.name(),
                column -> usedDictionaries.computeIfAbsent(
                        keys.getOrDefault(column, new DictionaryKey(relation.scope(), column)),
                        key -> dictionaries.get(key, _ -> new ValueDictionary(column.type()))));
        return new Input(projection, layout, usedDictionaries);
    }

    private void streamBlocks(Connection connection, Input input, String relationSql, Consumer<ColumnBlock> output) {
        Collection<Column> columns = input.projection().getColumnsByExpression().values();
        try {
            long rowCount = ChunkIo.exportBatches(
                    connection,
                    input.projection().getSelectSql(relationSql),
                    columns.stream().map(Column::type).toList(),
                    batch -> output.accept(input.layout().createBlock(siteId, batch)));
            Metrics.counter("carpool.site.scan.streamed.rows").increment((double) rowCount);
            LOG.debug("Streamed row_count={}: {}", rowCount, columns);
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        } finally {
            // The cache weighs an entry when it is put.
            dictionaries.putAll(input.dictionaries());
        }
    }

    /** Buffers blocks, since each growth of a dictionary between two scans costs a statement for each lookup. */
    private final class Pass {
        private final Deque<RunningTarget> targets = new ArrayDeque<>();
        private final List<ColumnBlock> blocks = new ArrayList<>();
        private long bufferedBytes;

        Pass(Input input, List<Target> requested) {
            for (Target target : requested.stream()
                    .sorted(Comparator.comparingLong(target -> target.dates().getSize()))
                    .toList()) {
                try {
                    Rollup rollup = input.projection().rewrite(target.rollup());
                    targets.add(new RunningTarget(
                            target,
                            aggregator
                                    .plan(rollup, input.layout(), target.tables())
                                    .start()));
                } catch (UnsupportedAggregationException e) {
                    LOG.debug("Leaving a scan to SQL: {}", e.getMessage());
                }
            }
        }

        IntRanges getDates() {
            return targets.stream().map(running -> running.target().dates()).reduce(IntRanges.EMPTY, IntRanges::union);
        }

        void addBlock(ColumnBlock block) {
            blocks.add(block);
            bufferedBytes += block.getByteCount();
            if (bufferedBytes < maxBytes / 2) {
                return;
            }
            long groupBytes = 0;
            for (int remaining = targets.size(); remaining > 0; remaining--) {
                RunningTarget running = targets.remove();
                if (scanBlocks(running) && groupBytes + running.aggregation().getByteCount() <= maxBytes) {
                    groupBytes += running.aggregation().getByteCount();
                    targets.add(running);
                }
            }
            blocks.clear();
            bufferedBytes = 0;
        }

        void finish() {
            for (RunningTarget running; (running = targets.poll()) != null; ) {
                if (scanBlocks(running)) {
                    running.target().output().accept(running.aggregation().finish());
                }
            }
        }

        /** Returns false if the target drops out. */
        private boolean scanBlocks(RunningTarget running) {
            if (running.target().isAbandoned().getAsBoolean()) {
                return false;
            }
            try {
                for (ColumnBlock block : blocks) {
                    running.aggregation().add(block, running.target().dates());
                }
                return true;
            } catch (UnsupportedAggregationException e) {
                LOG.debug("Leaving a scan to SQL: {}", e.getMessage());
                return false;
            }
        }
    }
}
