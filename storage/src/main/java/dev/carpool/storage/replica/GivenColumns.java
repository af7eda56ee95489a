package dev.carpool.storage.replica;

import static dev.carpool.core.SqlText.quoteIdentifier;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/**
 * Columns of a reference table that a hub and a site both hold. They predict a further column, as a subcategory does its
 * category. Rows are in the order of the primary key. A chunk's checksum fails if the two sides' columns differ.
 */
public final class GivenColumns {
    /** A table's columns are copied one after the other, and each is predicted from all that precede it. */
    private static final Cache<RanksKey, ColumnVector> RECENT_RANKS = Caffeine.newBuilder()
            .maximumWeight(2_000_000)
            .weigher((RanksKey _, ColumnVector ranks) -> ranks.size())
            .expireAfterAccess(Duration.ofSeconds(20))
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .build();

    private final Database database;
    private final Catalog catalog;
    private final List<ColumnVector> columns = new ArrayList<>();

    /** Tables compare by identity, and their content at a version never changes. */
    private record RanksKey(HistoryTable table, ReferenceProjection projection, long version) {}

    public GivenColumns(Database database, Catalog catalog) {
        this.database = database;
        this.catalog = catalog;
    }

    /** Adds the ranks of the last column of a projection, whose other columns are the primary key. */
    public void addColumn(ReferenceProjection projection, HistoryTable table, long version) {
        columns.add(
                RECENT_RANKS.get(new RanksKey(table, projection, version), _ -> readRanks(projection, table, version)));
    }

    private ColumnVector readRanks(ReferenceProjection projection, HistoryTable table, long version) {
        List<String> sortKeys = new ArrayList<>();
        for (ColumnSchema column : projection.getColumnSchemas(catalog)) {
            sortKeys.add(column.type().toSortKeySql(quoteIdentifier(column.name())));
        }
        String sql = "SELECT dense_rank() OVER (ORDER BY %s) FROM %s ORDER BY %s"
                .formatted(sortKeys.getLast(), table.getSnapshotSql(version), String.join(", ", sortKeys));
        List<ColumnBatch> batches = new ArrayList<>();
        database.run(connection -> ChunkIo.exportBatches(connection, sql, List.of(SqlType.BIGINT), batches::add));
        return batches.isEmpty()
                ? ColumnVector.Longs.of()
                : ColumnBatches.concatenate(batches).columns().getFirst();
    }

    /** Converts the chunks of the table's rows to ones for a site link. */
    public List<byte[]> encodeChunks(List<byte[]> chunks) {
        return convertChunks(
                chunks, (chunk, given) -> ChunkCodec.encode(ChunkCodec.decode(chunk), Compression.COMPACT, given));
    }

    /** The inverse of {@link #encodeChunks}. */
    public List<byte[]> decodeChunks(List<byte[]> chunks) {
        return convertChunks(
                chunks, (chunk, given) -> ChunkCodec.encode(ChunkCodec.decode(chunk, given), Compression.FAST));
    }

    private List<byte[]> convertChunks(List<byte[]> chunks, BiFunction<byte[], List<ColumnVector>, byte[]> converter) {
        List<byte[]> converted = new ArrayList<>();
        int firstRow = 0;
        for (byte[] chunk : chunks) {
            int[] rows = IntStream.range(firstRow, firstRow + ChunkCodec.getRowCount(chunk))
                    .toArray();
            converted.add(converter.apply(
                    chunk,
                    columns.stream().map(column -> column.selectRows(rows)).toList()));
            firstRow += rows.length;
        }
        return converted;
    }
}
