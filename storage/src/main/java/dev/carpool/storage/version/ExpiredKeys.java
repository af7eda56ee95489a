package dev.carpool.storage.version;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the retry of a transaction whose idempotency key has expired. It keeps 60 bits of each of the key's digests for
 * good. Such a key may be used again for other changes.
 *
 * <p>New entries go to one table, and move to another in sorted runs, of which a lookup reads one row group each.
 */
final class ExpiredKeys {
    static final int RUN_ROW_COUNT = 8 * 122_880;

    static final String CREATE_SQL = """
            CREATE TABLE IF NOT EXISTS store.expired_keys (key_hash BIGINT, changes_hash BIGINT, request_hash BIGINT, version BIGINT);
            CREATE TABLE IF NOT EXISTS store.sorted_expired_keys AS FROM store.expired_keys LIMIT 0;""";

    private static final String ALL_SQL = "(FROM store.expired_keys UNION ALL FROM store.sorted_expired_keys)";
    private static final long HASH_MASK = (1L << 60) - 1;

    private final Database database;
    /** False while both tables are empty. */
    private volatile boolean mayHaveEntries;

    /** The tables must exist. */
    ExpiredKeys(Database database) {
        this.database = database;
        mayHaveEntries = !database.query("SELECT 1 FROM " + ALL_SQL + " LIMIT 1", _ -> true)
                .isEmpty();
    }

    /** Returns the expired key of an earlier transaction with the same changes or request. */
    Optional<IdempotencyKey> findRetriedKey(
            UUID keyDigest, @Nullable UUID changesDigest, @Nullable UUID requestDigest) {
        if (!mayHaveEntries) {
            return Optional.empty();
        }
        String sql = "SELECT version FROM %s WHERE key_hash = %s AND (changes_hash = %s OR request_hash = %s)"
                .formatted(ALL_SQL, toHashSql(keyDigest), toHashSql(changesDigest), toHashSql(requestDigest));
        return database.query(sql, row -> row.getLong(1)).stream()
                .max(Long::compare)
                .map(version -> new IdempotencyKey(version, changesDigest, requestDigest));
    }

    /** Adds the rows of store.idempotency_keys that satisfy a condition. */
    void addKeys(Connection connection, String conditionSql) throws SQLException {
        String hashSql = "CAST('0x' || right(replace(CAST(%s AS VARCHAR), '-', ''), 15) AS BIGINT)";
        Database.execute(
                connection,
                "INSERT INTO store.expired_keys SELECT %s, %s, %s, version FROM store.idempotency_keys WHERE %s"
                        .formatted(
                                hashSql.formatted("digest"),
                                hashSql.formatted("changes_digest"),
                                hashSql.formatted("request_digest"),
                                conditionSql));
        long rowCount = Database.query(connection, "SELECT count(*) FROM store.expired_keys", row -> row.getLong(1))
                .getFirst();
        mayHaveEntries = mayHaveEntries || rowCount > 0;
        if (rowCount >= RUN_ROW_COUNT) {
            Database.execute(
                    connection,
                    "INSERT INTO store.sorted_expired_keys FROM store.expired_keys ORDER BY key_hash; DELETE FROM store.expired_keys");
        }
    }

    private static String toHashSql(@Nullable UUID digest) {
        return digest == null ? "NULL" : Long.toString(digest.getLeastSignificantBits() & HASH_MASK);
    }
}
