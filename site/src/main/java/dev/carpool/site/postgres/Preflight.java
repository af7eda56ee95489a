package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks that a database can be followed, and creates the publication if the user may. */
final class Preflight {
    private static final int MIN_MAJOR_VERSION = 15;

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

    /** Returns the catalog of a database that is ready, or throws an error that lists every defect. */
    static SourceCatalog prepare(Connection connection, List<TableSchema> schemas, String slotName)
            throws SQLException {
        return prepare(connection, schemas, slotName, false);
    }

    /**
     * Also requires a WAL limit, and a readable time zone if a column needs it. A site that has a slot already keeps
     * following, since stopping would retain more WAL.
     */
    static void prepareFirstStart(Connection connection, List<TableSchema> schemas, String slotName)
            throws SQLException {
        prepare(connection, schemas, slotName, true);
    }

    private static SourceCatalog prepare(
            Connection connection, List<TableSchema> schemas, String slotName, boolean isFirstStart)
            throws SQLException {
        int majorVersion = connection.getMetaData().getDatabaseMajorVersion();
        if (majorVersion < MIN_MAJOR_VERSION) {
            throw createError(List.of(
                    "the server has version %d, but the minimum is %d".formatted(majorVersion, MIN_MAJOR_VERSION)));
        }
        List<String> defects =
                new ArrayList<>(Database.query(connection, SERVER_SQL, row -> row.getString(1), slotName));
        Publication publication = new Publication(slotName);
        SourceCatalog found = SourceCatalog.read(connection, schemas, slotName);
        SourceCatalog catalog = publication.unblockWrites(connection, found)
                ? SourceCatalog.read(connection, schemas, slotName)
                : found;
        if (isFirstStart && !catalog.hasWalLimit()) {
            defects.add(SourceState.WAL_WARNING);
        }
        for (SourceTable table : catalog.tables()) {
            defects.addAll(table.findDefects());
            defects.addAll(ZoneConversions.findDefects(connection, table, !isFirstStart));
            table.getMissingColumns().stream()
                    .filter(column -> isRequired(table.schema(), column))
                    .forEach(column -> defects.add(
                            "%s has no column \"%s\", or it is generated; a key or date column cannot be absent"
                                    .formatted(table.getSqlName(), column.declaredName())));
        }
        if (catalog.tables().isEmpty() && !schemas.isEmpty()) {
            defects.add(
                    "the database has none of the tables %s; check its name, and currentSchema in the URL for unqualified names"
                            .formatted(schemas.stream()
                                    .map(schema -> (schema.namespace() == null ? "" : schema.namespace() + ".")
                                            + schema.declaredName())
                                    .toList()));
        }
        if (!defects.isEmpty()) {
            throw createError(defects);
        }
        String unpublishedSql = catalog.tables().stream()
                .filter(table -> !table.relation().isPublished())
                .map(SourceTable::getSqlName)
                .collect(Collectors.joining(", "));
        if (unpublishedSql.isEmpty()) {
            return catalog;
        }
        connection.setAutoCommit(false);
        try {
            publication.addTables(connection, unpublishedSql);
            if (SourceCatalog.read(connection, schemas, slotName)
                    .findTable(table -> !table.relation().isPublished())
                    .isPresent()) {
                throw publication.createIncompleteError(unpublishedSql);
            }
            connection.commit();
        } finally {
            connection.rollback();
            connection.setAutoCommit(true);
        }
        return SourceCatalog.read(connection, schemas, slotName);
    }

    /** Returns whether no row of the table can be read without the column. */
    static boolean isRequired(TableSchema table, ColumnSchema column) {
        return table.primaryKey().contains(column.name())
                || table.findDateColumn().equals(Optional.of(column));
    }

    private static CarpoolException createError(List<String> defects) {
        return new CarpoolException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, String.join("; ", defects));
    }
}
