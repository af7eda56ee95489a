package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Creates and alters the site's publication. It changes none that Carpool did not create. */
record Publication(String name) {
    private static final String COMMENT = "Created by Carpool, which adds tables to it";
    private static final String DUPLICATE_OBJECT = "42710";
    private static final int GENERATED_COLUMNS_MAJOR_VERSION = 18;

    /** Ends the refusal of the store's updates and deletes that the publication causes. Returns whether it changed. */
    boolean unblockWrites(Connection connection, SourceCatalog catalog) throws SQLException {
        List<String> actions = new ArrayList<>();
        for (SourceTable table : catalog.tables()) {
            if (table.hasVirtualIdentity()) {
                if (table.relation().isPublished()) {
                    actions.add("DROP TABLE " + table.getSqlName());
                }
            } else if (table.needsGeneratedColumnsPublished()) {
                actions.add("SET (publish_generated_columns = stored)");
            }
        }
        if (actions.isEmpty() || !isOwn(connection)) {
            return false;
        }
        for (String action : actions) {
            executeAsOwner(connection, "ALTER PUBLICATION \"%s\" %s".formatted(name, action));
        }
        return true;
    }

    boolean isOwn(Connection connection) throws SQLException {
        return readComments(connection).equals(List.of(COMMENT));
    }

    /** Creates the publication, or extends it, in the caller's transaction. */
    void addTables(Connection connection, String tablesSql) throws SQLException {
        List<String> comments = readComments(connection);
        if (!comments.stream().allMatch(COMMENT::equals)) {
            throw createIncompleteError(tablesSql);
        }
        // Autovacuum yields its lock only to a statement that has waited for deadlock_timeout.
        Database.execute(connection, """
                SELECT set_config('lock_timeout', (2 * setting::bigint)::text, true) FROM pg_settings
                WHERE name = 'deadlock_timeout' AND current_setting('lock_timeout') <> '0'""");
        String optionSql = connection.getMetaData().getDatabaseMajorVersion() >= GENERATED_COLUMNS_MAJOR_VERSION
                ? ", publish_generated_columns = stored"
                : "";
        try {
            executeAsOwner(
                    connection,
                    comments.isEmpty()
                            ? "CREATE PUBLICATION \"%s\" FOR TABLE %s WITH (publish_via_partition_root%s)"
                                    .formatted(name, tablesSql, optionSql)
                            : "ALTER PUBLICATION \"%s\" ADD TABLE %s".formatted(name, tablesSql));
        } catch (SQLException e) {
            if (DUPLICATE_OBJECT.equals(e.getSQLState())) {
                throw createIncompleteError(tablesSql);
            }
            throw e;
        }
        Database.execute(connection, "COMMENT ON PUBLICATION \"%s\" IS '%s'".formatted(name, COMMENT));
    }

    CarpoolException createIncompleteError(String tablesSql) {
        return new CarpoolException(
                ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                ("publication %s does not publish all rows, columns and operations of %s, and Carpool does not overwrite it."
                                + " Extend it with ALTER PUBLICATION (partitioned tables need publish_via_partition_root), or choose another name with slot= in the URL")
                        .formatted(name, tablesSql));
    }

    /** Returns one element if the publication exists. */
    private List<String> readComments(Connection connection) throws SQLException {
        return Database.query(
                connection,
                "SELECT coalesce(obj_description(oid, 'pg_publication'), '') FROM pg_publication WHERE pubname = ?",
                row -> row.getString(1),
                name);
    }

    private static void executeAsOwner(Connection connection, String sql) throws SQLException {
        try {
            Database.execute(connection, sql);
        } catch (SQLException e) {
            if (ErrorCode.INSUFFICIENT_PRIVILEGE.getSqlState().equals(e.getSQLState())) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the user cannot publish the tables; run this as their owner: " + sql,
                        e);
            }
            throw e;
        }
    }
}
