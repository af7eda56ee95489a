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
    private final boolean isEnabled;
    private String probeValue = "";
    /** The value of a statement that names no relation, and so changes only when PostgreSQL invalidates all statements. */
    private String controlValue = "";

    private long partitionChangeCount;

    /** Logical decoding invalidates all prepared statements, so {@code connection} should do none. */
    PartitionProbe(Connection connection, SourceCatalog catalog) throws SQLException {
        this.connection = connection;
        this.isEnabled = catalog.hasPartitionedTable();
        this.partitionChangeCount = catalog.partitionChangeCount();
        if (!isEnabled) {
            return;
        }
        Long[] rootOids =
                catalog.tables().stream().map(table -> table.relation().oid()).toArray(Long[]::new);
        List<String> oids = Database.query(connection, RELATIONS_SQL, row -> row.getString(1), (Object) rootOids);
        Database.execute(connection, """
                PREPARE partition_control AS SELECT 'now'::timestamptz;
                PREPARE partition_probe AS SELECT 'now'::timestamptz, ARRAY['%s']::regclass[]""".formatted(String.join("', '", oids)));
        controlValue = readValue("partition_control");
        probeValue = readValue("partition_probe");
    }

    /**
     * Returns whether the partitions may have changed since the last call. Unrelated DDL, as on many temporary tables,
     * can invalidate all statements. Then only the statistics of {@code catalog} tell.
     */
    boolean pollChange(SourceCatalog catalog) throws SQLException {
        boolean hasOtherCount = partitionChangeCount != catalog.partitionChangeCount();
        partitionChangeCount = catalog.partitionChangeCount();
        if (!isEnabled || probeValue.equals(readValue("partition_probe"))) {
            return false;
        }
        String previousControlValue = controlValue;
        controlValue = readValue("partition_control");
        probeValue = readValue("partition_probe");
        return controlValue.equals(previousControlValue) || hasOtherCount;
    }

    private String readValue(String statementName) throws SQLException {
        return Database.query(connection, "EXECUTE " + statementName, row -> row.getString(1))
                .getFirst();
    }
}
