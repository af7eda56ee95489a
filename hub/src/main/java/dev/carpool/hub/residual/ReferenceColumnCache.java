package dev.carpool.hub.residual;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.sql.interpret.LazyColumn;
import dev.carpool.sql.interpret.Rows;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ColumnBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The reference columns that interpreted residuals read. Each is in the order of its table's primary key, and is keyed by
 * the last change of its values or of the table's keys, so the columns of one snapshot always have the same rows.
 */
final class ReferenceColumnCache {
    private static final long MAX_COLUMN_BYTES = 32 << 20;

    /** The heap of a value and of its entry in a join index, besides its characters. */
    private static final int BYTES_PER_VALUE = 128;

    private final Catalog catalog;
    private final Database database;
    private final Cache<Key, Entry> entries;

    private record Key(String table, String column, long incarnation, long lastChangeVersion) {}

    /** {@code values} is null if the column is too large to cache. */
    private record Entry(
            int rowCount, long byteCount, @Nullable LazyColumn values) {}

    ReferenceColumnCache(Catalog catalog, Database database, MemoryPool memory) {
        this.catalog = catalog;
        this.database = database;
        entries = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofMinutes(5)).executor(Runnable::run),
                (_, entry) -> entry.byteCount);
    }

    /** Returns the columns of a table, unless it has no primary key or one of them is too large. */
    Optional<Rows> findRows(String tableName, List<Column> columns, ReferenceSnapshot references) {
        TableSchema table = catalog.getTable(tableName);
        if (table.primaryKey().isEmpty()) {
            return Optional.empty();
        }
        List<LazyColumn> values = new ArrayList<>(columns.size());
        int rowCount = 0;
        for (Column column : columns) {
            Entry entry = entries.get(
                    new Key(
                            tableName,
                            column.name(),
                            references.getIncarnation(),
                            references.getLastChangeVersion(tableName, column.name())),
                    _ -> loadColumn(table, column, references));
            if (entry.values == null) {
                return Optional.empty();
            }
            values.add(entry.values);
            rowCount = entry.rowCount;
        }
        return Optional.of(new Rows(rowCount, values));
    }

    private Entry loadColumn(TableSchema table, Column column, ReferenceSnapshot references) {
        String name = "t." + SqlText.quoteIdentifier(column.name());
        String fromSql = " FROM " + references.getRelationSql(table.name()) + " AS t";
        long byteCount = database.query(
                        "SELECT count(*) * %d + 2 * coalesce(sum(strlen(CAST(%s AS VARCHAR))), 0)%s"
                                .formatted(BYTES_PER_VALUE, name, fromSql),
                        row -> row.getLong(1))
                .getFirst();
        if (byteCount > MAX_COLUMN_BYTES) {
            return new Entry(0, BYTES_PER_VALUE, null);
        }
        String orderSql = table.primaryKey().stream()
                .map(key -> "t." + SqlText.quoteIdentifier(key))
                .collect(Collectors.joining(", ", " ORDER BY ", ""));
        List<SqlType> types = List.of(column.type());
        List<ColumnBatch> batches = new ArrayList<>();
        database.call(connection ->
                ChunkIo.exportBatches(connection, "SELECT " + name + fromSql + orderSql, types, batches::add));
        Rows rows = Rows.decode(types, batches);
        return new Entry(rows.rowCount(), byteCount, rows.columns().getFirst());
    }
}
