package dev.carpool.storage.version;

import dev.carpool.storage.Database;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;

/**
 * Finds the transaction of an idempotency key. The keys of pending commits are in memory, and the others in DuckDB. A
 * Bloom filter spares most new keys the scan of that table. It is thread-safe.
 */
final class IdempotencyKeys {
    /** Every key is retained for this long, whatever their number. */
    static final Duration MIN_RETENTION = Duration.ofHours(24);

    private static final long MIN_FILTER_BITS = 1 << 23;
    private static final long MAX_FILTER_BITS = 1 << 27;
    private static final int FILTER_BITS_PER_KEY = 16;
    private static final int PROBE_COUNT = 6;

    private final Database database;
    private final Map<UUID, IdempotencyKey> pendingKeys = new HashMap<>();
    private BitSet filter = new BitSet();
    private long remainingCapacity;

    IdempotencyKeys(Database database) {
        this.database = database;
    }

    static UUID computeDigest(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
    }

    synchronized Optional<IdempotencyKey> findKey(UUID keyDigest) {
        if (pendingKeys.containsKey(keyDigest)
                || !computeBitIndexes(keyDigest, filter).allMatch(filter::get)) {
            return Optional.ofNullable(pendingKeys.get(keyDigest));
        }
        return database
                .query(
                        "SELECT version, changes_digest, request_digest FROM store.idempotency_keys WHERE digest = '%s' ORDER BY 1 DESC"
                                .formatted(keyDigest),
                        row -> new IdempotencyKey(row.getLong(1), (UUID) row.getObject(2), (UUID) row.getObject(3)))
                .stream()
                .findFirst();
    }

    synchronized void addPendingKey(UUID keyDigest, IdempotencyKey key) {
        pendingKeys.put(keyDigest, key);
        computeBitIndexes(keyDigest, filter).forEach(filter::set);
        remainingCapacity--;
    }

    /** Call it once the commits up to {@code appliedVersion} are in the tables. */
    synchronized void removePendingKeys(long appliedVersion) {
        pendingKeys.values().removeIf(key -> key.version() <= appliedVersion);
    }

    synchronized boolean isFilterFull() {
        return remainingCapacity < 0;
    }

    /** Builds the filter without the purged keys. No commit may be applied meanwhile. */
    void rebuildFilter() {
        long keyCount = database.queryLong("SELECT count(*) FROM store.idempotency_keys");
        long bitCount = Math.clamp(2 * FILTER_BITS_PER_KEY * keyCount, MIN_FILTER_BITS, MAX_FILTER_BITS);
        BitSet rebuilt = new BitSet((int) bitCount);
        database.run(connection -> {
            try (Statement statement = connection.createStatement();
                    ResultSet rows = statement.executeQuery("SELECT digest FROM store.idempotency_keys")) {
                while (rows.next()) {
                    computeBitIndexes((UUID) rows.getObject(1), rebuilt).forEach(rebuilt::set);
                }
            }
        });
        synchronized (this) {
            pendingKeys
                    .keySet()
                    .forEach(digest -> computeBitIndexes(digest, rebuilt).forEach(rebuilt::set));
            filter = rebuilt;
            remainingCapacity = bitCount / (2 * FILTER_BITS_PER_KEY);
        }
    }

    static void insertKeys(DuckDBConnection connection, List<Commit> commits) throws SQLException {
        if (commits.stream().allMatch(commit -> commit.keyDigest() == null)) {
            return;
        }
        try (DuckDBAppender appender = connection.createAppender("store", "idempotency_keys")) {
            for (Commit commit : commits) {
                if (commit.keyDigest() != null) {
                    appender.beginRow()
                            .append(commit.keyDigest())
                            .append(commit.version())
                            .append(commit.changesDigest())
                            .append(commit.requestDigest())
                            .endRow();
                }
            }
            // The appender's close method does not report errors.
            appender.flush();
        }
    }

    /** Expires the keys that are both older than {@link #MIN_RETENTION} and not among the latest {@code keptCount}. */
    static void purgeKeys(Connection connection, long wallVersion, int keptCount, ExpiredKeys expiredKeys)
            throws SQLException {
        String conditionSql =
                "version < %d AND version <= (SELECT version FROM store.idempotency_keys ORDER BY version DESC LIMIT 1 OFFSET %d)"
                        .formatted(wallVersion - TimeUnit.MICROSECONDS.convert(MIN_RETENTION), keptCount);
        expiredKeys.addKeys(connection, conditionSql);
        Database.execute(connection, "DELETE FROM store.idempotency_keys WHERE " + conditionSql);
    }

    private static IntStream computeBitIndexes(UUID digest, BitSet filter) {
        return IntStream.range(0, PROBE_COUNT)
                .map(probe -> Math.floorMod(
                        digest.getLeastSignificantBits() + probe * digest.getMostSignificantBits(), filter.size()));
    }
}
