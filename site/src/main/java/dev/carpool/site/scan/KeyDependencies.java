package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Proofs that a prefix of a table's primary key determines other columns, as a receipt determines its date. A proof is
 * made once for all rows and kept on disk, so a query checks only the rows that changed since. It is thread-safe.
 */
public final class KeyDependencies {
    private static final String TABLE = "store.dependencies";

    private static final int MAX_RECENT_COUNT = 4096;

    private final Database database;
    private final Catalog catalog;
    private final VersionedStore store;
    private final Set<List<?>> attempts = new HashSet<>();
    private long advancedVersion;
    private final Map<String, Proof> proofsByTable = new ConcurrentHashMap<>();

    private final Cache<Proof, Boolean> recentProofs = Caffeine.newBuilder()
            .maximumSize(MAX_RECENT_COUNT)
            .executor(Runnable::run)
            .build();

    /** {@code determinant} determines {@code columns} at {@code version}. */
    record Proof(long incarnation, String table, List<String> determinant, List<String> columns, long version) {}

    KeyDependencies(Database database, Catalog catalog, VersionedStore store) {
        this.database = database;
        this.catalog = catalog;
        this.store = store;
        // Earlier releases kept their proofs and their pre-aggregates in this schema.
        database.execute("DROP SCHEMA IF EXISTS preaggregates_v1 CASCADE");
        database.execute("CREATE TABLE IF NOT EXISTS %s (table_name VARCHAR, json VARCHAR)".formatted(TABLE));
        database.query("SELECT json FROM " + TABLE, row -> Json.fromText(row.getString(1), Proof.class))
                .forEach(proof -> proofsByTable.put(proof.table(), proof));
        catalog.subscribe(this::removeOutdated);
    }

    /** Advances the proofs, and tries once to make one for each table with minRowCount rows. One thread at a time calls it. */
    public void maintainProofs(long minRowCount) {
        if (store.getHealth().findUnavailableReason().isPresent()) {
            return;
        }
        Map<String, TableStatistics> statistics = store.getStatistics();
        try (StoreReader reader = store.openReader(store.getOldestVersion())) {
            long version = reader.getAppliedVersion();
            proofsByTable.values().removeIf(proof -> proof.incarnation() != reader.getIncarnation());
            if (version > advancedVersion) {
                advanceProofs(version);
                advancedVersion = version;
            }
            statistics.forEach((name, known) -> {
                TableSchema table = catalog.getTable(name);
                if (known.rowCount() >= minRowCount
                        && table.findDateColumn().isPresent()
                        && attempts.add(List.of(reader.getIncarnation(), table))
                        && !proofsByTable.containsKey(name)) {
                    createProof(reader, table, known, version);
                }
            });
        }
    }

    /** Returns true only if the dependency holds at a version that the caller has pinned. False proves nothing. */
    public boolean isProven(String table, Collection<String> determinant, Collection<String> columns, long version) {
        Proof proof = proofsByTable.get(table);
        return proof != null
                && determinant.containsAll(proof.determinant())
                && columns.stream().allMatch(column -> proof.columns().contains(column) || determinant.contains(column))
                && extendProof(proof, version);
    }

    /** Proves the dependency that the statistics suggest, if the rows are stored in the order of its determinant. */
    private void createProof(StoreReader reader, TableSchema table, TableStatistics statistics, long version) {
        List<String> columns = statistics.determinedColumns().stream()
                .filter(column -> !table.getColumn(column).type().hasDistinctEqualValues())
                .toList();
        if (columns.isEmpty()) {
            return;
        }
        Proof proof = new Proof(reader.getIncarnation(), table.name(), statistics.determinant(), columns, version);
        String keySql = proof.determinant().size() == 1
                ? joinNames(proof.determinant().stream())
                : "row(" + joinNames(proof.determinant().stream()) + ")";
        String changeSql = columns.stream()
                .map(column -> "%1$s IS DISTINCT FROM lag(%1$s) OVER ()".formatted(SqlText.quoteIdentifier(column)))
                .collect(Collectors.joining(" OR "));
        // This streams, unlike a hash table of all keys, but only over a single table: DuckDB materializes a
        // window over a union. Only the first row may lack a predecessor.
        String sql = """
                SELECT 1 FROM %1$s AS r
                QUALIFY lag(true) OVER () IS NULL OR %2$s < lag(%2$s) OVER () OR (%2$s = lag(%2$s) OVER () AND (%3$s))
                LIMIT 2""".formatted(reader.getUnchangedRowsSql(table.name()), keySql, changeSql);
        if (database.query(sql, _ -> true).size() <= 1
                && holdsForKeys(
                        proof,
                        reader.getSnapshotSql(table.name(), version),
                        reader.getOtherRowsSql(table.name(), version))) {
            proofsByTable.put(table.name(), proof);
            saveProof(table.name());
        }
    }

    private void removeOutdated(Catalog current) {
        proofsByTable
                .values()
                .removeIf(proof ->
                        !proof.columns().stream().allMatch(column -> current.isCurrent(proof.table(), column)));
    }

    /** Keeps each proof within the store's history, and drops those that no longer hold. */
    private void advanceProofs(long version) {
        for (Proof proof : List.copyOf(proofsByTable.values())) {
            if (!extendProof(proof, Math.max(version, proof.version()))) {
                proofsByTable.remove(proof.table());
            }
            saveProof(proof.table());
        }
    }

    /** Only a combination of values that one version has and the other lacks can violate the dependency. */
    private boolean extendProof(Proof proof, long version) {
        Proof extended = new Proof(proof.incarnation(), proof.table(), proof.determinant(), proof.columns(), version);
        long earlierVersion = Math.min(proof.version(), version);
        try (StoreReader reader = store.openReader(earlierVersion)) {
            if (reader.getIncarnation() != proof.incarnation()) {
                return false;
            }
            if (version != proof.version()
                    && recentProofs.getIfPresent(extended) == null
                    && reader.getLastChangeVersion(proof.table()) > earlierVersion) {
                String addedSql = "(SELECT %s FROM %s AS d GROUP BY %s HAVING min(\"$weight\") > 0)"
                        .formatted(
                                joinNames(proof.determinant().stream()),
                                reader.getDifferenceSql(proof.table(), proof.version(), version),
                                joinAllNames(proof));
                if (!holdsForKeys(proof, reader.getSnapshotSql(proof.table(), version), addedSql)) {
                    return false;
                }
            }
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return false;
        }
        recentProofs.put(extended, true);
        if (version > proof.version()) {
            proofsByTable.replace(proof.table(), proof, extended);
        }
        return true;
    }

    /** Checks the rows of rowsSql whose determinant occurs in keysSql. */
    private boolean holdsForKeys(Proof proof, String rowsSql, String keysSql) {
        String sql = """
                SELECT 1 FROM (SELECT DISTINCT %2$s FROM %3$s AS r SEMI JOIN %4$s AS k USING (%1$s))
                GROUP BY %1$s HAVING count(*) > 1 LIMIT 1""".formatted(joinNames(proof.determinant().stream()), joinAllNames(proof), rowsSql, keysSql);
        return database.query(sql, _ -> true).isEmpty();
    }

    private static String joinAllNames(Proof proof) {
        return joinNames(Stream.concat(proof.determinant().stream(), proof.columns().stream()));
    }

    private void saveProof(String table) {
        Proof proof = proofsByTable.get(table);
        String tableSql = SqlText.quoteLiteral(table);
        database.runInTransaction(connection -> {
            Database.execute(connection, "DELETE FROM %s WHERE table_name = %s".formatted(TABLE, tableSql));
            if (proof != null) {
                String jsonSql =
                        SqlText.quoteLiteral(Json.MAPPER.valueToTree(proof).toString());
                Database.execute(connection, "INSERT INTO %s VALUES (%s, %s)".formatted(TABLE, tableSql, jsonSql));
            }
        });
    }

    private static String joinNames(Stream<String> names) {
        return names.map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
    }
}
