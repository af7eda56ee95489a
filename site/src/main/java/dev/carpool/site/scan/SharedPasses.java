package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.preaggregate.Preaggregates.OpenAggregateRows;
import dev.carpool.site.scan.ScanRoute.Scope;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.Aggregation;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the blocks of a relation once through the aggregations of many targets. It is thread-safe. */
final class SharedPasses {
    private static final Logger LOG = LoggerFactory.getLogger(SharedPasses.class);
    private static final Counter SCANNED_ROWS = Metrics.counter("carpool.site.scan.rows");

    /** A target reads this many blocks before the next target evicts its code maps and groups from the CPU cache. */
    private static final int BLOCKS_PER_STEP = 16;

    private final Database database;
    private final Catalog catalog;
    private final int siteId;
    private final long maxBytes;
    private final BlockCache blockCache;
    private final Cache<DictionaryKey, ValueDictionary> dictionaries;

    /** Code maps are found by version, which identifies a table's content only within its incarnation. */
    private final Cache<List<Long>, ColumnAggregator> aggregatorsByIncarnations =
            Caffeine.newBuilder().maximumSize(2).executor(Runnable::run).build();

    /**
     * One aggregate of a pass.
     *
     * @param output receives the aggregate rows, unless the target is abandoned, unsupported or too large for memory
     */
    record Target(
            Rollup rollup,
            IntRanges dates,
            @Nullable LookupTables tables,
            BooleanSupplier isAbandoned,
            Runnable yieldCore,
            Consumer<List<ColumnBatch>> output) {
        Target(
                Rollup rollup,
                IntRanges dates,
                @Nullable LookupTables tables,
                BooleanSupplier isAbandoned,
                Consumer<List<ColumnBatch>> output) {
            this(rollup, dates, tables, isAbandoned, () -> {}, output);
        }
    }

    /**
     * Rows that DuckDB selects.
     *
     * @param relationSql returns the relation, restricted to some dates
     */
    record Relation(
            Scope scope,
            Function<IntRanges, String> relationSql,
            @Nullable Column dateColumn) {}

    /** Supplies blocks, each with the dates on which its rows count. */
    interface BlockReader {
        void readBlocks(IntRanges dates, BiConsumer<Block, IntRanges> output);
    }

    /**
     * The blocks of a pass.
     *
     * @param partitions disjoint dates that cover all. No target counts a distinct value that occurs in two of them.
     */
    record PassInput(Scope scope, BlockSource source, List<IntRanges> partitions, BlockReader reader) {}

    /** Passes share the dictionary of a value, and with it the evaluation of lookups and filters on that value. */
    private record DictionaryKey(Source source, Expression value) {}

    private record SelectedBlock(Block block, IntRanges dates) {}

    private record RunningTarget(Target target, Aggregation aggregation) {}

    /** {@code maxBytes} limits the groups of one pass. The dictionaries and the code maps get half as much each. */
    SharedPasses(Database database, Catalog catalog, int siteId, long maxBytes, BlockCache blockCache) {
        this.database = database;
        this.catalog = catalog;
        this.siteId = siteId;
        this.maxBytes = maxBytes;
        this.blockCache = blockCache;
        dictionaries = Caffeine.newBuilder()
                .maximumWeight(maxBytes / 2)
                .weigher((DictionaryKey key, ValueDictionary values) -> HeapSize.weighEntry(key, values.getByteCount()))
                .executor(Runnable::run)
                .build();
    }

    void run(Connection connection, Relation relation, List<Target> targets) {
        BlockSource source = createSource(relation.scope().source(), targets, relation.dateColumn());
        BlockReader reader = (dates, output) -> source.streamAhead(
                connection, relation.relationSql().apply(dates), block -> output.accept(block, IntRanges.ALL));
        run(new PassInput(relation.scope(), source, List.of(IntRanges.ALL), reader), targets);
    }

    void run(Connection connection, Scope scope, OpenAggregateRows aggregateRows, List<Target> targets) {
        BlockCache.Entry entry = getCacheEntry(aggregateRows);
        BlockReader reader = (dates, output) ->
                entry.readBlocks(connection, aggregateRows, dates, block -> output.accept(block, IntRanges.ALL));
        run(new PassInput(scope, entry.source, List.of(IntRanges.ALL), reader), targets);
    }

    /** Returns a source of the keys and arguments of some targets, which DuckDB computes. */
    BlockSource createSource(Source source, List<Target> targets, @Nullable Column dateColumn) {
        return createSource(
                source,
                new RowProjection(siteId, targets.stream().map(Target::rollup).toList(), dateColumn),
                dateColumn,
                UnaryOperator.identity());
    }

    /** Returns a source of columns as they are, which codes those among the keys. */
    BlockSource createSource(Source source, List<Column> columns, Set<Expression> keys, @Nullable Column dateColumn) {
        return createSource(source, new RowProjection(siteId, columns, keys), dateColumn, UnaryOperator.identity());
    }

    /** Returns whether a pass over some dates of a pre-aggregate reads the block cache. */
    boolean isCacheable(OpenAggregateRows aggregateRows, IntRanges dates) {
        return blockCache.canHold(aggregateRows, dates);
    }

    /** Brings a cached pre-aggregate up to date, and adds some dates if they fit. */
    void preload(Connection connection, OpenAggregateRows aggregateRows, IntRanges dates) {
        getCacheEntry(aggregateRows).load(connection, aggregateRows, dates);
    }

    private BlockCache.Entry getCacheEntry(OpenAggregateRows aggregateRows) {
        return blockCache.getEntry(
                aggregateRows.getId(),
                () -> createSource(
                        aggregateRows.getDefinition().source(),
                        new RowProjection(
                                siteId,
                                aggregateRows.getColumns(),
                                aggregateRows
                                        .getColumns()
                                        .subList(
                                                0,
                                                aggregateRows
                                                        .getDefinition()
                                                        .keys()
                                                        .size())),
                        aggregateRows.getDateKey(),
                        aggregateRows::toSourceExpression));
    }

    /** {@code origin} maps an expression of the projection to the same value over the source's rows. */
    private BlockSource createSource(
            Source source, RowProjection projection, @Nullable Column dateColumn, UnaryOperator<Expression> origin) {
        Map<Column, Expression> values = new HashMap<>();
        projection
                .getColumnsByExpression()
                .forEach((expression, column) -> values.put(column, origin.apply(expression)));
        Map<DictionaryKey, ValueDictionary> usedDictionaries = new HashMap<>();
        BlockLayout layout = new BlockLayout(
                List.copyOf(projection.getColumnsByExpression().values()),
                projection.getKeyNames(),
                dateColumn == null ? null : dateColumn.name(),
                column -> usedDictionaries.computeIfAbsent(
                        new DictionaryKey(source, values.getOrDefault(column, column)),
                        key -> dictionaries.get(key, _ -> new ValueDictionary(column.type()))));
        // The cache weighs an entry when it is put.
        return new BlockSource(siteId, projection, layout, () -> dictionaries.putAll(usedDictionaries));
    }

    /** Calls the outputs after the pass, the smallest first. Targets that do not fit in memory wait for another pass. */
    void run(PassInput input, List<Target> targets) {
        Scope scope = input.scope();
        ColumnAggregator aggregator = aggregatorsByIncarnations.get(
                List.of(scope.incarnation(), scope.referenceIncarnation()),
                _ -> new ColumnAggregator(database, catalog, maxBytes / 2, maxBytes));
        List<Target> pending = new ArrayList<>(targets);
        while (!pending.isEmpty()) {
            List<RunningTarget> running = pending.stream()
                    .sorted(Comparator.comparingLong(target -> target.dates().getSize()))
                    .flatMap(target -> startTarget(aggregator, input.source(), target).stream())
                    .collect(Collectors.toCollection(ArrayList::new));
            pending.clear();
            if (!running.isEmpty()) {
                IntRanges dates = running.stream()
                        .map(member -> member.target().dates())
                        .reduce(IntRanges.EMPTY, IntRanges::union);
                for (IntRanges partition : input.partitions()) {
                    if (partition.intersects(dates)) {
                        running.forEach(member -> member.aggregation().clearDistinctValues());
                        scanBlocks(input.reader(), partition.intersect(dates), running, pending);
                    }
                }
            }
            running.sort(
                    Comparator.comparingLong(member -> -member.aggregation().getByteCount()));
            while (!running.isEmpty()) {
                RunningTarget member = running.removeLast();
                member.target().output().accept(member.aggregation().finish());
            }
        }
    }

    private static Optional<RunningTarget> startTarget(ColumnAggregator aggregator, BlockSource source, Target target) {
        return callForTarget(target, () -> {
            Rollup rollup = source.projection().rewrite(target.rollup());
            return new RunningTarget(
                    target,
                    aggregator.plan(rollup, source.layout(), target.tables()).start());
        });
    }

    /** Returns nothing if the target drops out. A slow expression of an abandoned target does not hold up the pass. */
    private static <T> Optional<T> callForTarget(Target target, Supplier<T> work) {
        try {
            return Optional.of(CancellationScope.call(target.isAbandoned(), work));
        } catch (UnsupportedAggregationException e) {
            LOG.debug("Leaving a scan to SQL: {}", e.getMessage());
            return Optional.empty();
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.QUERY_CANCELED) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void scanBlocks(BlockReader reader, IntRanges dates, List<RunningTarget> running, List<Target> deferred) {
        List<SelectedBlock> blocks = new ArrayList<>();
        reader.readBlocks(dates, (block, blockDates) -> {
            blocks.add(new SelectedBlock(block, blockDates));
            if (blocks.size() == BLOCKS_PER_STEP) {
                addBlocks(blocks, running, deferred);
                blocks.clear();
            }
        });
        addBlocks(blocks, running, deferred);
    }

    /** The first target that stays is never deferred, so each pass ends at least one. */
    private void addBlocks(List<SelectedBlock> blocks, List<RunningTarget> running, List<Target> deferred) {
        long groupBytes = 0;
        for (Iterator<RunningTarget> members = running.iterator(); members.hasNext(); ) {
            RunningTarget member = members.next();
            if (!tryAddBlocks(member, blocks)) {
                members.remove();
            } else if (groupBytes > 0 && groupBytes + member.aggregation().getByteCount() > maxBytes) {
                members.remove();
                deferred.add(member.target());
            } else {
                groupBytes += member.aggregation().getByteCount();
            }
        }
    }

    /** Returns false if the target drops out. */
    private static boolean tryAddBlocks(RunningTarget member, List<SelectedBlock> blocks) {
        member.target().yieldCore().run();
        if (member.target().isAbandoned().getAsBoolean()) {
            return false;
        }
        return callForTarget(member.target(), () -> {
                    IntRanges dates = member.target().dates();
                    for (SelectedBlock selected : blocks) {
                        if (dates.intersects(selected.block().getDateRuns().getSpan())) {
                            IntRanges blockDates = dates.intersect(selected.dates());
                            member.aggregation().add(selected.block(), blockDates);
                            SCANNED_ROWS.increment(
                                    selected.block().getDateRuns().countRows(blockDates));
                        }
                    }
                    return true;
                })
                .isPresent();
    }
}
