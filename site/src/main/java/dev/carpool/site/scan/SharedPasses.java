package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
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

    private final int siteId;
    private final long maxBytes;
    private final ColumnAggregator aggregator;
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

    private record RunningTarget(Target target, Aggregation aggregation) {}

    /** {@code maxBytes} limits the groups of one pass. Its buffered rows, and each cache, get half as much. */
    SharedPasses(Database database, Catalog catalog, int siteId, long maxBytes) {
        this.siteId = siteId;
        this.maxBytes = maxBytes;
        aggregator = new ColumnAggregator(database, catalog, maxBytes / 2, maxBytes);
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
        if (targets.isEmpty()) {
            return;
        }
        Column dateColumn = relation.dateColumn();
        RowProjection projection =
                new RowProjection(siteId, targets.stream().map(Target::rollup).toList(), dateColumn);
        Map<Column, DictionaryKey> keys = new HashMap<>();
        projection
                .getColumnsByExpression()
                .forEach((expression, column) -> keys.put(
                        column,
                        new DictionaryKey(relation.scope(), relation.origin().apply(expression))));
        Map<DictionaryKey, ValueDictionary> usedDictionaries = new HashMap<>();
        List<Column> columns = List.copyOf(projection.getColumnsByExpression().values());
        BlockLayout layout = new BlockLayout(
                columns,
                projection.getKeyNames(),
                dateColumn == null ? null : dateColumn.name(),
                column -> usedDictionaries.computeIfAbsent(
                        keys.getOrDefault(column, new DictionaryKey(relation.scope(), column)),
                        key -> dictionaries.get(key, _ -> new ValueDictionary(column.type()))));
        Pass pass = new Pass(layout);
        targets.stream()
                .sorted(Comparator.comparingLong(target -> target.dates().getSize()))
                .forEach(target -> pass.addTarget(target, projection.rewrite(target.rollup())));
        try {
            if (!pass.targets.isEmpty()) {
                IntRanges dates = pass.targets.stream()
                        .map(running -> running.target().dates())
                        .reduce(IntRanges.EMPTY, IntRanges::union);
                long rowCount = ChunkIo.exportBatches(
                        connection,
                        projection.getSelectSql(relation.relationSql().apply(dates)),
                        columns.stream().map(Column::type).toList(),
                        pass::addBatch);
                Metrics.counter("carpool.site.scan.streamed.rows").increment((double) rowCount);
                LOG.debug("Streamed row_count={} for target_count={}: {}", rowCount, targets.size(), keys.keySet());
                pass.finish();
            }
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        } finally {
            // The cache weighs an entry when it is put.
            dictionaries.putAll(usedDictionaries);
        }
    }

    /** Buffers blocks, since each growth of a dictionary between two scans costs a statement for each lookup. */
    private final class Pass {
        private final BlockLayout layout;
        private final Deque<RunningTarget> targets = new ArrayDeque<>();
        private final List<ColumnBlock> blocks = new ArrayList<>();
        private long bufferedBytes;

        Pass(BlockLayout layout) {
            this.layout = layout;
        }

        void addTarget(Target target, Rollup rollup) {
            try {
                targets.add(new RunningTarget(
                        target, aggregator.plan(rollup, layout, target.tables()).start()));
            } catch (UnsupportedAggregationException e) {
                LOG.debug("Leaving a scan to SQL: {}", e.getMessage());
            }
        }

        void addBatch(ColumnBatch batch) {
            ColumnBlock block = layout.createBlock(siteId, batch);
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
