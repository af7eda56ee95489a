package dev.carpool.hub.residual;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.fairness.ResultLimit;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.core.query.WindowTextLimit;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.hub.result.EncodedResult;
import dev.carpool.protocol.RunPartition;
import dev.carpool.protocol.RunQuery;
import dev.carpool.storage.CancellationScope;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.ConnectionInterrupter;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;
import dev.carpool.storage.TableScans;
import dev.carpool.storage.columnar.Block;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.ConcatenatedBlock;
import dev.carpool.storage.columnar.RowPlanExecutor;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a residual query over its fragments' chunks and the reference tables, and encodes its rows. */
public final class ResidualRunner {
    /** The most input rows for the serial database. Up to it, copying the reference tables and polling DuckDB's threads cost about as much as the threads save. */
    private static final long MAX_SERIAL_AGGREGATE_ROWS = 2_000_000;

    /** The limit for the serial database while most cores are idle, for a statement that reads no reference table. */
    private static final long MAX_SERIAL_AGGREGATE_ROWS_WHEN_IDLE = 100_000;

    private static final double CODE_MAP_SHARE = 0.25;

    private final Catalog catalog;
    private final ColumnAggregator aggregator;

    private final ResidualInterpreter interpreter;
    private final BooleanSupplier isIdle;
    private final Database serial;
    private final Database parallel;
    private final long maxResultSize;
    private final Path spillDirectory;
    private final NativeMemoryGuard memoryGuard;
    private final TableScans.FileReader tableFiles;

    public ResidualRunner(
            Catalog catalog,
            Database serial,
            Database parallel,
            BooleanSupplier isIdle,
            long maxResultSize,
            Path spillDirectory,
            MemoryPool memory,
            NativeMemoryGuard memoryGuard,
            TableScans.FileReader tableFiles) {
        this.tableFiles = tableFiles;
        aggregator = new ColumnAggregator(
                serial,
                catalog,
                new ColumnAggregator.CacheFactory() {
                    @Override
                    public <K, V> Cache<K, V> createCache(
                            Caffeine<Object, Object> builder, ToLongBiFunction<K, V> weigher) {
                        return memory.createCache(CODE_MAP_SHARE, builder, weigher);
                    }
                },
                memory.getCapacityBytes() / 4 / Runtime.getRuntime().availableProcessors());
        interpreter = new ResidualInterpreter(catalog, serial, memory);
        this.memoryGuard = memoryGuard;
        this.isIdle = isIdle;
        this.catalog = catalog;
        this.serial = serial;
        this.parallel = parallel;
        this.maxResultSize = maxResultSize;
        this.spillDirectory = spillDirectory;
    }

    /**
     * Runs the residual query of request, and returns its encoded rows. It blocks in DuckDB, unless the residual is small and simple.
     *
     * @param chunks for each input of the request, its aggregate rows
     * @param references null if the residual reads no reference table
     * @param query interrupts the statement when it completes
     */
    public EncodedResult runResidual(
            RunQuery request,
            long version,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references,
            CompletableFuture<?> query) {
        ResultLimit limit = ResultLimit.choose(maxResultSize >> 20, request.maxResultMib());
        Optional<List<List<@Nullable String>>> rows = interpreter.interpretResidual(request, chunks, references);
        boolean isUnordered = request.residualSql().endsWith(CompiledQuery.UNORDERED_SUFFIX);
        if (rows.isPresent()) {
            return isUnordered
                    ? EncodedResult.encodeUnorderedRows(limit, spillDirectory, rows.get())
                    : EncodedResult.encodeRows(limit, spillDirectory, rows.get()::forEach);
        }
        Metrics.counter("carpool.hub.duckdb_residuals").increment();
        Statement statement = new Statement(request.inputs(), request.getReferenceTables(), request.residualSql());
        // The rows stream, so that a result past the size limit is never materialized.
        return memoryGuard.call(() -> EncodedResult.encodeVectors(
                limit,
                spillDirectory,
                isUnordered,
                consumer -> executeStatement(
                        statement,
                        version,
                        chunks,
                        references,
                        query,
                        (connection, sql) -> ChunkIo.exportTexts(connection, sql, request.columnCount(), consumer))));
    }

    /** Returns an input's chunks with fewer rows, if several of its partial results have the same keys. */
    public List<byte[]> mergeChunks(AggregateDefinition definition, int partialResultCount, List<byte[]> chunks) {
        return new PartialResultMerger(aggregator).mergeChunks(definition, partialResultCount, chunks);
    }

    /** Runs one partition of a step, like {@link #runResidual}. Its encoded rows have the size limit of a result. */
    public List<byte[]> runStep(
            RunPartition request,
            long version,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references,
            CompletableFuture<?> query) {
        List<SqlType> types =
                request.step().columns().stream().map(Column::type).toList();
        Statement statement = new Statement(
                request.inputs(), request.referenceTables(), request.step().sql());
        List<byte[]> result = new ArrayList<>();
        Consumer<ColumnBatch> consumer = batch -> {
            result.add(ChunkCodec.encode(batch, Compression.FAST));
            if (ChunkCodec.getByteCount(result) > maxResultSize) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "A partial result exceeds result.max_mib=%d; add a filter, an aggregate or a LIMIT"
                                .formatted(maxResultSize >> 20));
            }
        };
        PartitionedResidual.Input input = request.step().inputs().getFirst();
        List<SqlType> inputTypes =
                request.inputs().getFirst().columns().stream().map(Column::type).toList();
        Runnable runSql = () -> memoryGuard.call(() -> {
            result.clear();
            executeStatement(
                    statement,
                    version,
                    chunks,
                    references,
                    query,
                    (connection, sql) -> ChunkIo.exportBatches(connection, sql, types, consumer));
            return result;
        });
        switch (request.step().operator()) {
            case PartitionedResidual.Operator.DistinctCount _ ->
                consumer.accept(DistinctCounter.of(input.keyIndexes(), input.readIndexes(), inputTypes)
                        .countValues(chunks.getFirst()));
            case PartitionedResidual.Operator.RankSelection(List<Double> fractions) -> {
                long rowCount = ChunkCodec.getRowCount(chunks.getFirst());
                // The residual reads a larger input as it is, and can spill. The output is no larger than the input, so
                // it has no limit.
                return (rowCount == 0 || rowCount > new RowPlanExecutor(aggregator, null).getMaxRowCount())
                        ? chunks.getFirst()
                        : ChunkCodec.encodeFast(List.of(RankSelector.selectRows(
                                ColumnBatches.concatenate(ChunkCodec.decodeAll(chunks.getFirst())),
                                inputTypes,
                                input.keyIndexes().getFirst(),
                                fractions)));
            }
            case PartitionedResidual.Operator.Join join ->
                findJoinedRows(join.query(), request.inputs(), chunks, references)
                        .ifPresentOrElse(consumer, runSql);
            case PartitionedResidual.Operator.Sql _ -> runSql.run();
        }
        return result;
    }

    /** Returns nothing if only DuckDB can run the query. */
    private Optional<ColumnBatch> findJoinedRows(
            RowPlan.Query query,
            List<RunQuery.Input> inputs,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references) {
        RowPlanExecutor executor = new RowPlanExecutor(aggregator, references);
        if (chunks.stream().mapToLong(ChunkCodec::getRowCount).sum() > executor.getMaxRowCount()) {
            return Optional.empty();
        }
        try {
            Map<String, Block> blocks = new HashMap<>();
            for (int index = 0; index < inputs.size(); index++) {
                BlockLayout layout = new BlockLayout(inputs.get(index).columns(), Set.of(), null);
                blocks.put(
                        CompiledQuery.getFragmentName(index),
                        ConcatenatedBlock.concatenate(
                                0,
                                chunks.get(index).stream()
                                        .<Block>map(chunk -> layout.createBlock(0, ChunkCodec.decode(chunk)))
                                        .toList()));
            }
            return Optional.of(executor.projectRows(
                    executor.executePlan(query.plan(), 0, name -> Objects.requireNonNull(blocks.get(name))),
                    query.outputs()));
        } catch (UnsupportedAggregationException e) {
            return Optional.empty();
        }
    }

    private record Statement(List<RunQuery.Input> inputs, List<String> referenceTables, String sql) {}

    /** Runs a query, consumes its rows, and returns their number. */
    @FunctionalInterface
    private interface Export {
        long exportRows(Connection connection, String sql) throws SQLException;
    }

    private void executeStatement(
            Statement request,
            long version,
            List<List<byte[]>> chunks,
            @Nullable ReferenceSnapshot references,
            CompletableFuture<?> query,
            Export export) {
        List<ChunkScan> scans = new ArrayList<>();
        try (TableScans tableScans = new TableScans(tableFiles)) {
            String bodySql = tableScans.openScans(
                    request.sql().replace(CompiledQuery.SNAPSHOT_VERSION_TOKEN, Long.toString(version)));
            Map<String, String> relations = new LinkedHashMap<>();
            for (int index = 0; index < chunks.size(); index++) {
                scans.add(ChunkScan.open(request.inputs().get(index).columns(), chunks.get(index)));
                relations.put(
                        CompiledQuery.getFragmentName(index), scans.getLast().getRelationSql());
            }
            long maxSerialAggregateRows = request.referenceTables().isEmpty() && isIdle.getAsBoolean()
                    ? MAX_SERIAL_AGGREGATE_ROWS_WHEN_IDLE
                    : MAX_SERIAL_AGGREGATE_ROWS;
            boolean isSerial =
                    chunks.stream().mapToLong(ChunkCodec::getRowCount).sum() + tableScans.getRowCount()
                                    <= maxSerialAggregateRows
                            || WindowTextLimit.isCheckedIn(request.sql());
            for (String table : request.referenceTables()) {
                String relationSql = Objects.requireNonNull(references).getRelationSql(table);
                if (!isSerial) {
                    scans.add(copyReferenceTable(table, relationSql));
                    relationSql = scans.getLast().getRelationSql();
                }
                relations.put(table, relationSql);
            }
            String sql = toWithClause(relations) + bodySql;
            Database database = isSerial ? serial : parallel;
            // DuckDB streams an ordered result from one thread. Fragments have no order to preserve.
            boolean isUnordered =
                    chunks.stream().mapToLong(ChunkCodec::getRowCount).sum() > MAX_SERIAL_AGGREGATE_ROWS
                            && !sql.toUpperCase(Locale.ROOT).contains("ORDER BY");
            CancellationScope.callDatabase(database, connection -> {
                if (!isSerial) {
                    Database.execute(connection, "SET SESSION preserve_insertion_order = " + !isUnordered);
                }
                try (ConnectionInterrupter interrupter = new ConnectionInterrupter(connection)) {
                    var _ = query.whenComplete((_, _) -> interrupter.interruptUntilClosed());
                    return export.exportRows(connection, sql);
                }
            });
        } finally {
            scans.forEach(ChunkScan::close);
        }
    }

    /** Makes a reference table readable in the parallel database. */
    private ChunkScan copyReferenceTable(String table, String relationSql) {
        List<Column> columns = catalog.getTable(table).columns().stream()
                .map(column -> new Column(column.name(), column.type()))
                .toList();
        List<SqlType> types = columns.stream().map(Column::type).toList();
        return ChunkScan.open(
                columns, serial.call(connection -> ChunkIo.export(connection, "FROM " + relationSql, types)));
    }

    private static String toWithClause(Map<String, String> relations) {
        return relations.isEmpty()
                ? ""
                : relations.entrySet().stream()
                        .map(relation -> "%s AS NOT MATERIALIZED (FROM %s AS t)"
                                .formatted(SqlText.quoteIdentifier(relation.getKey()), relation.getValue()))
                        .collect(Collectors.joining(", ", "WITH ", " "));
    }
}
