package dev.carpool.storage;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.AggregateRowOrder;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBChunkedResult;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBPreparedStatement;
import org.duckdb.DuckDBTableFunctionBuilder;

/** Moves rows between DuckDB and chunks. An empty result has no chunks. */
public final class ChunkIo {
    public static final int CHUNK_ROWS = 131_072;

    private ChunkIo() {}

    /** Registers the table function that reads chunks. Call it once for each database. */
    public static void install(Connection connection) throws SQLException {
        try (DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
            builder.withName(ChunkScanFunction.NAME)
                    .withParameter(long.class)
                    .withFunction(new ChunkScanFunction())
                    .register(connection);
        }
    }

    /** Returns the rows of a query in their order, with {@link Compression#FAST}. */
    public static List<byte[]> export(Connection connection, String selectSql, List<SqlType> types)
            throws SQLException {
        List<byte[]> chunks = new ArrayList<>();
        export(connection, selectSql, types, Compression.FAST, chunks::add);
        return chunks;
    }

    /** Passes the rows of a query, in their order and cast to types, to consumer. Returns the row count. */
    public static long export(
            Connection connection,
            String selectSql,
            List<SqlType> types,
            Compression compression,
            Consumer<byte[]> consumer)
            throws SQLException {
        ChunkPipeline chunks = new ChunkPipeline(compression, consumer);
        long rowCount = exportBatches(
                connection, selectSql, types, batch -> chunks.addBatch(batch, batch.rowCount() >= CHUNK_ROWS));
        chunks.finish();
        return rowCount;
    }

    /** Encodes all aggregate rows of a transfer, in the row order that compresses best. */
    public static void encodeAggregateRows(
            ColumnBatch aggregateRows,
            AggregateDefinition definition,
            Compression compression,
            Consumer<byte[]> consumer) {
        if (aggregateRows.rowCount() == 0) {
            return;
        }
        List<Expression> keys = definition.keys();
        int[] rows = AggregateRowOrder.sortRows(
                aggregateRows, keys.size(), key -> keys.get(key).type().equals(SqlType.DATE));
        int chunkRows = Math.ceilDiv(rows.length, Math.max(1, Math.round((float) rows.length / CHUNK_ROWS)));
        ChunkPipeline chunks = new ChunkPipeline(compression, consumer);
        for (int start = 0; start < rows.length; start += chunkRows) {
            int end = Math.min(rows.length, start + chunkRows);
            chunks.addBatch(aggregateRows.selectRows(Arrays.copyOfRange(rows, start, end)), end < rows.length);
        }
        chunks.finish();
    }

    /** Exports a query with the columns of {@link AggregateRows} in the row order that compresses best, for a site link. */
    public static long exportAggregateRows(
            Connection connection,
            String selectSql,
            AggregateDefinition definition,
            Compression compression,
            Consumer<byte[]> consumer)
            throws SQLException {
        List<SqlType> types = AggregateRows.getTypes(definition);
        int keyCount = definition.keys().size();
        IntPredicate isDate = key -> types.get(key).equals(SqlType.DATE);
        Queue<ColumnBatch> lastBatch = new ArrayDeque<>();
        List<byte[]> unsorted = new ArrayList<>();
        long rowCount = exportBatches(connection, selectSql, types, batch -> {
            if (!lastBatch.isEmpty()) {
                unsorted.add(ChunkCodec.encode(lastBatch.remove(), Compression.FAST));
            }
            lastBatch.add(batch);
        });
        if (unsorted.isEmpty()) {
            // Most transfers are one batch, which sorts in less time than DuckDB takes to plan a statement.
            lastBatch.forEach(batch -> encodeAggregateRows(batch, definition, compression, consumer));
            return rowCount;
        }
        unsorted.add(ChunkCodec.encode(lastBatch.remove(), Compression.FAST));
        List<Column> columns = AggregateRows.getColumns(definition);
        String order =
                AggregateRowOrder.chooseKeyOrder(countDistinctKeys(connection, columns, keyCount, unsorted), isDate)
                        .stream()
                        .map(index -> toSortKeySql(types, index))
                        .collect(Collectors.joining(", "));
        try (ChunkScan scan = ChunkScan.open(columns, unsorted)) {
            return export(
                    connection,
                    "FROM %s ORDER BY %s".formatted(scan.getRelationSql(), order),
                    types,
                    compression,
                    consumer);
        }
    }

    /** Passes the rows of a query, in their order and cast to types, to consumer. Returns the row count. */
    public static long exportBatches(
            Connection connection, String selectSql, List<SqlType> types, Consumer<ColumnBatch> consumer)
            throws SQLException {
        return exportBatches(connection, selectSql, types, CHUNK_ROWS, consumer);
    }

    /** Like the other method, with batches of about {@code batchRowCount} rows. */
    public static long exportBatches(
            Connection connection,
            String selectSql,
            List<SqlType> types,
            int batchRowCount,
            Consumer<ColumnBatch> consumer)
            throws SQLException {
        List<VectorLayout> layouts = types.stream().map(VectorLayout::of).toList();
        BatchCollector collector = new BatchCollector(layouts, batchRowCount, consumer);
        long rowCount = exportVectors(connection, selectSql, layouts, collector::addVectors);
        collector.flushBatch();
        return rowCount;
    }

    /** Passes the rows of a query, in their order and cast to text, to consumer. Returns the row count. */
    public static long exportTexts(
            Connection connection, String selectSql, int columnCount, Consumer<TextVectors> consumer)
            throws SQLException {
        return exportVectors(
                connection,
                selectSql,
                Collections.nCopies(columnCount, VectorLayout.of(SqlType.TEXT)),
                vectors -> consumer.accept(new TextVectors(vectors, columnCount)));
    }

    private static long exportVectors(
            Connection connection,
            String selectSql,
            List<VectorLayout> layouts,
            Consumer<DuckDBDataChunkReader> consumer)
            throws SQLException {
        boolean hasOwnTransaction = connection.getAutoCommit();
        try {
            return Database.callInTransaction(
                    connection.unwrap(DuckDBConnection.class),
                    _ -> readVectors(connection, selectSql, layouts, consumer));
        } catch (SQLException e) {
            if (hasOwnTransaction
                    && DuckDbErrors.translate(e).getCode() == ErrorCode.QUERY_CANCELED
                    && !ConnectionInterrupter.isInterrupted(connection.unwrap(DuckDBConnection.class))) {
                throwMaskedError(connection, selectSql);
            }
            throw e;
        }
    }

    /**
     * DuckDB stops a query's other threads with an interrupt when one fails, and a streaming result can report that
     * interrupt in place of the error. This repeats the query without streaming its rows.
     */
    private static void throwMaskedError(Connection connection, String selectSql) throws SQLException {
        Database.query(connection, "SELECT max(hash(COLUMNS(*))) FROM (" + selectSql + ")", _ -> true);
    }

    private static long readVectors(
            Connection connection,
            String selectSql,
            List<VectorLayout> layouts,
            Consumer<DuckDBDataChunkReader> consumer)
            throws SQLException {
        String sql = IntStream.range(0, layouts.size())
                .mapToObj(index -> layouts.get(index).toVectorSql("#" + (index + 1)))
                .collect(Collectors.joining(", ", "SELECT ", " FROM (" + selectSql + ")"));
        try (DuckDBPreparedStatement statement =
                        connection.prepareStatement(sql).unwrap(DuckDBPreparedStatement.class);
                DuckDBChunkedResult result = statement.query()) {
            long totalRowCount = 0;
            while (result.nextChunk()) {
                DuckDBDataChunkReader vectors = result.chunk();
                totalRowCount += vectors.rowCount();
                consumer.accept(vectors);
            }
            throwIfFailed(result);
            return totalRowCount;
        }
    }

    /** Inserts the rows of chunks into a table with the same columns in the same order. */
    public static void load(Connection connection, String tableSql, List<SqlType> types, List<byte[]> chunks)
            throws SQLException {
        List<Column> columns = IntStream.range(0, types.size())
                .mapToObj(index -> new Column("c" + index, types.get(index)))
                .toList();
        try (ChunkScan scan = ChunkScan.open(columns, chunks);
                Statement statement = connection.createStatement()) {
            statement.execute("INSERT INTO %s FROM %s".formatted(tableSql, scan.getRelationSql()));
        }
    }

    /** The driver streams a chunked result, and ends one that fails as if it were complete. Its check is not public. */
    private static void throwIfFailed(DuckDBChunkedResult result) throws SQLException {
        try {
            Method checkError = DuckDBChunkedResult.class.getDeclaredMethod("checkError");
            checkError.setAccessible(true);
            checkError.invoke(result);
        } catch (ReflectiveOperationException e) {
            throw e.getCause() instanceof SQLException failure ? failure : new SQLException(e);
        }
    }

    private static List<Long> countDistinctKeys(
            Connection connection, List<Column> columns, int keyCount, List<byte[]> chunks) throws SQLException {
        if (keyCount == 1) {
            return List.of(ChunkCodec.getRowCount(chunks));
        }
        try (ChunkScan scan = ChunkScan.open(columns, chunks)) {
            String sql = IntStream.rangeClosed(1, keyCount)
                    .mapToObj("approx_count_distinct(#%d)"::formatted)
                    .collect(Collectors.joining(", ", "SELECT unnest([", "]) FROM " + scan.getRelationSql()));
            return Database.query(connection, sql, row -> row.getLong(1));
        }
    }

    private static String toSortKeySql(List<SqlType> types, int index) {
        return types.get(index).toSortKeySql("#" + (index + 1)) + " NULLS FIRST";
    }
}
