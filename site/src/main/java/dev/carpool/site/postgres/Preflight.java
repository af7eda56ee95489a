package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.site.postgres.SourceCatalog.SourceTable;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that a database can be followed, and creates the publication if the user may. */
final class Preflight {
    private static final int MIN_MAJOR_VERSION = 15;
    private static final String INSUFFICIENT_PRIVILEGE = ErrorCode.INSUFFICIENT_PRIVILEGE.getSqlState();

    /** Each row is a defect and its remedy. */
    private static final String SERVER_SQL = """
            SELECT defect FROM (VALUES
                (current_setting('wal_level') <> 'logical', 'set wal_level = logical and restart PostgreSQL'),
                (current_setting('max_wal_senders')::int = 0, 'set max_wal_senders to at least 1 and restart PostgreSQL'),
                (current_setting('max_replication_slots')::int <= (SELECT count(*) FROM pg_replication_slots WHERE slot_name <> ?),
                    'no replication slot is free: raise max_replication_slots and restart PostgreSQL'),
                (pg_is_in_recovery(), 'the server is a standby; connect to the primary'),
                (NOT (SELECT rolreplication OR rolsuper FROM pg_roles WHERE rolname = current_user),
                    format('the user cannot replicate: ALTER ROLE %I REPLICATION', current_user)),
                (NOT has_function_privilege((SELECT min(oid) FROM pg_proc WHERE proname = 'pg_logical_emit_message'), 'EXECUTE'),
                    'the user cannot write heartbeats: GRANT EXECUTE ON FUNCTION pg_logical_emit_message')
            ) AS checks (has_failed, defect) WHERE has_failed""";

    private Preflight() {}

    /**
     * Returns the catalog of a database that is ready, or throws an error that lists every defect.
     *
     * @param requiredTables the tables of the last copy, whose absence must not be read as having no rows
     */
    static SourceCatalog prepare(
            Connection connection, List<TableSchema> schemas, String slotName, List<String> requiredTables)
            throws SQLException {
        int majorVersion = connection.getMetaData().getDatabaseMajorVersion();
        if (majorVersion < MIN_MAJOR_VERSION) {
            throw createError(List.of(
                    "the server has version %d, but the minimum is %d".formatted(majorVersion, MIN_MAJOR_VERSION)));
        }
        List<String> defects =
                new ArrayList<>(Database.query(connection, SERVER_SQL, row -> row.getString(1), slotName));
        SourceCatalog catalog = SourceCatalog.read(connection, schemas, slotName);
        catalog.tables().forEach(table -> defects.addAll(table.defects()));
        if (catalog.tables().isEmpty() && !schemas.isEmpty()) {
            defects.add("the search path has none of the tables %s; check the database, and currentSchema in the URL"
                    .formatted(schemas.stream().map(TableSchema::name).toList()));
        }
        requiredTables.stream()
                .filter(name -> catalog.findTable(table -> table.schema().name().equals(name))
                        .isEmpty())
                .forEach(name -> defects.add(
                        "table \"%s\" was dropped or renamed; create it again, or delete the site's data directory to continue without it"
                                .formatted(name)));
        if (!defects.isEmpty()) {
            throw createError(defects);
        }
        if (catalog.tables().stream().allMatch(SourceTable::isPublished)) {
            return catalog;
        }
        createPublication(connection, catalog, slotName);
        return SourceCatalog.read(connection, schemas, slotName);
    }

    private static void createPublication(Connection connection, SourceCatalog catalog, String name)
            throws SQLException {
        String sql =
                "DROP PUBLICATION IF EXISTS \"%1$s\"; CREATE PUBLICATION \"%1$s\" FOR TABLE %2$s WITH (publish_via_partition_root)"
                        .formatted(
                                name,
                                catalog.tables().stream()
                                        .map(SourceTable::sqlName)
                                        .collect(Collectors.joining(", ")));
        try {
            Database.execute(connection, sql);
        } catch (SQLException e) {
            if (!INSUFFICIENT_PRIVILEGE.equals(e.getSQLState())) {
                throw e;
            }
            throw createError(List.of("the user cannot publish the tables; run this as their owner: " + sql));
        }
    }

    private static CarpoolException createError(List<String> defects) {
        return new CarpoolException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, String.join("; ", defects));
    }
}
