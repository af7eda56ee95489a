package dev.carpool.storage.version;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the rows with which a table could no longer be read or checkpointed. DuckDB holds a vector of 2,048 consecutive
 * rows in memory for both, and deletions can make any rows consecutive. It is thread-safe.
 */
final class LargeRowLimit {
    private static final int VECTOR_ROW_COUNT = 2048;
    /** The largest row that a query can read. */
    private static final long MAX_ROW_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final Database database;
    private final Runnable flusher;
    /** A quarter of the memory, since two threads may each hold a vector while they allocate the next. */
    private final long maxVectorBytes;
    /** Rows up to this size are not tracked. A vector of them takes a quarter of {@link #maxVectorBytes}. */
    private final long smallRowBytes;
    /** The sizes of each table's largest rows, less {@link #smallRowBytes}. They may include purged rows. */
    private final Map<VersionedTable, List<Long>> excessBytesByTable = new WeakHashMap<>();

    private volatile boolean hasPurged;

    /** {@code flusher} applies the pending commits. */
    LargeRowLimit(Database database, Runnable flusher) {
        this.database = database;
        this.flusher = flusher;
        this.maxVectorBytes = (database.getMemoryLimitMib() << 20) / 4;
        this.smallRowBytes = maxVectorBytes / 4 / VECTOR_ROW_COUNT;
    }

    /** Runs {@code commit}, or throws PROGRAM_LIMIT_EXCEEDED if a table cannot take its rows of {@code changes}. */
    <T> T commitWithinLimit(StoreTables tables, List<Change> changes, Supplier<T> commit) {
        Map<VersionedTable, List<Long>> added = new HashMap<>();
        for (Change change : changes) {
            long rowBytes = computeRowBytes(change);
            if (rowBytes > MAX_ROW_BYTES) {
                throw new CarpoolException(
                        ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                        "A row has %d bytes, but the limit is %d, a sixteenth of the site's heap"
                                .formatted(rowBytes, MAX_ROW_BYTES));
            }
            long excessBytes = rowBytes - smallRowBytes;
            if (excessBytes > 0 && change.operation() == Change.Operation.UPSERT) {
                added.computeIfAbsent(tables.getTable(change.table()), _ -> new ArrayList<>())
                        .add(excessBytes);
            }
        }
        if (added.isEmpty()) {
            return commit.get();
        }
        synchronized (this) {
            added.replaceAll(this::computeLargestRows);
            excessBytesByTable.putAll(added);
            return commit.get();
        }
    }

    /** Call it after rows were purged. */
    void observePurge() {
        hasPurged = true;
    }

    private List<Long> computeLargestRows(VersionedTable table, List<Long> addedBytes) {
        List<Long> largest = Stream.concat(
                        excessBytesByTable.computeIfAbsent(table, this::readExcessBytes).stream(), addedBytes.stream())
                .sorted(Comparator.reverseOrder())
                .limit(VECTOR_ROW_COUNT)
                .toList();
        if (largest.stream().mapToLong(bytes -> bytes).sum() + smallRowBytes * VECTOR_ROW_COUNT > maxVectorBytes) {
            if (hasPurged) {
                hasPurged = false;
                excessBytesByTable.clear();
                return computeLargestRows(table, addedBytes);
            }
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    ("Table \"%s\" cannot take more rows of over %d KiB: its %d largest rows, with those in its history,"
                                    + " must fit in a quarter of site.memory_limit_mib=%d")
                            .formatted(
                                    table.getSchema().declaredName(),
                                    smallRowBytes >> 10,
                                    VECTOR_ROW_COUNT,
                                    database.getMemoryLimitMib()));
        }
        return largest;
    }

    private List<Long> readExcessBytes(VersionedTable table) {
        flusher.run();
        String bytesSql = table.getSchema().columns().stream()
                .filter(column -> column.type().getDuckDbType().equals("VARCHAR"))
                .map(column -> "coalesce(strlen(%s), 0)".formatted(SqlText.quoteIdentifier(column.name())))
                .collect(Collectors.joining(", ", "list_sum([", "])"));
        return database.query(
                "SELECT * FROM (SELECT %s - %d AS n FROM %s UNION ALL SELECT %1$s - %2$d FROM %s) WHERE n > 0 ORDER BY n DESC LIMIT %d"
                        .formatted(
                                bytesSql, smallRowBytes, table.getLiveSql(), table.getHistorySql(), VECTOR_ROW_COUNT),
                row -> row.getLong(1));
    }

    /** Returns the length in UTF-8, or a lower number if the row is certainly small. */
    private long computeRowBytes(Change change) {
        long characterCount = 0;
        for (String value : change.values()) {
            characterCount += value == null ? 0 : value.length();
        }
        return 3 * characterCount <= smallRowBytes
                ? characterCount
                : change.values().stream()
                        .filter(Objects::nonNull)
                        .mapToLong(ByteBufUtil::utf8Bytes)
                        .sum();
    }
}
