package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Reveals DDL on partitioned tables that has left no trace in the catalog, such as a partition that was attached and dropped
 * again. PostgreSQL analyzes a prepared statement again after DDL on a relation that it names as a regclass, and only then
 * does a literal {@code 'now'} get a new value. The statement takes no lock.
 */
final class PartitionProbe {
    private static final String RELATIONS_SQL = """
            WITH RECURSIVE tree (oid) AS (
                SELECT unnest(?::bigint[])::oid
                UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = oid)
            SELECT oid::text FROM tree JOIN pg_partitioned_table ON partrelid = oid""";

    private final Connection connection;
    private final List<String> initialValue;

    /** Logical decoding invalidates all prepared statements, so {@code connection} must do none. */
    PartitionProbe(Connection connection, SourceCatalog catalog) throws SQLException {
        this.connection = connection;
        if (!catalog.hasPartitionedTable()) {
            initialValue = List.of();
            return;
        }
        Long[] rootOids =
                catalog.tables().stream().map(table -> table.relation().oid()).toArray(Long[]::new);
        Database.execute(
                connection,
                "PREPARE partition_probe AS SELECT 'now'::timestamptz, ARRAY['%s']::regclass[]"
                        .formatted(String.join(
                                "', '", Database.query(connection, RELATIONS_SQL, row -> row.getString(1), (Object)
                                        rootOids))));
        initialValue = readValue();
    }

    /** Returns whether the partitions may have changed since the constructor ran. Some other DDL also makes it true. */
    boolean hasChanged() throws SQLException {
        return !initialValue.isEmpty() && !initialValue.equals(readValue());
    }

    private List<String> readValue() throws SQLException {
        return Database.query(connection, "EXECUTE partition_probe", row -> row.getString(1));
    }
}
