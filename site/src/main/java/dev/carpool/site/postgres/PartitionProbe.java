package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * Reveals DDL on partitioned tables that has left no trace in the catalog, such as a partition that was attached and dropped
 * again. PostgreSQL analyzes a prepared statement again after DDL on a relation that it names as a regclass, and only then
 * does a literal {@code 'now'} get a new value. The statement takes no lock.
 *
 * <p>Unrelated DDL, as on many temporary tables, can invalidate all statements. That hides any other cause, so it counts too.
 */
final class PartitionProbe {
    private static final String RELATIONS_SQL = """
            WITH RECURSIVE tree (oid) AS (
                SELECT unnest(?::bigint[])::oid
                UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid)
            SELECT oid::text FROM tree JOIN pg_partitioned_table ON partrelid = oid""";

    private final Connection connection;
    private final boolean isEnabled;
    private String analysisTime = "";

    /** A time on the source's clock, and a position in the WAL, after the DDL that a poll reports. */
    record Invalidation(long micros, long lsn) {}

    /** Logical decoding invalidates all prepared statements, so {@code connection} should do none. */
    PartitionProbe(Connection connection, SourceCatalog catalog) throws SQLException {
        this.connection = connection;
        this.isEnabled = catalog.hasPartitionedTable();
        if (!isEnabled) {
            return;
        }
        Long[] rootOids =
                catalog.tables().stream().map(table -> table.relation().oid()).toArray(Long[]::new);
        List<String> oids = Database.query(connection, RELATIONS_SQL, row -> row.getString(1), (Object) rootOids);
        Database.execute(connection, """
                PREPARE partition_probe AS
                SELECT 'now'::timestamptz, (extract(epoch FROM clock_timestamp()) * 1000000)::bigint,
                       (pg_current_wal_insert_lsn() - '0/0')::bigint, ARRAY['%s']::regclass[]""".formatted(String.join("', '", oids)));
    }

    /** Returns a value if the partitions may have changed since the previous call, and so at the first call. */
    Optional<Invalidation> pollInvalidation() throws SQLException {
        if (!isEnabled) {
            return Optional.empty();
        }
        String previousTime = analysisTime;
        Invalidation invalidation = Database.query(connection, "EXECUTE partition_probe", row -> {
                    analysisTime = row.getString(1);
                    return new Invalidation(row.getLong(2), row.getLong(3));
                })
                .getFirst();
        return analysisTime.equals(previousTime) ? Optional.empty() : Optional.of(invalidation);
    }
}
