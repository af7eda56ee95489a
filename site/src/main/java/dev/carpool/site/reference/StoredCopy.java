package dev.carpool.site.reference;

import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.Database;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The record of one replicated projection in the site's database. It is written in the transaction that changes the
 * projection's table, so the two agree after any crash. The table's name has the format version.
 */
record StoredCopy(ReferenceProjection projection, long tableId, long incarnation, long baseVersion, long toVersion) {
    private static final String TABLE_SQL = "reference.copies_v1";

    /** Returns the stored copies, after deleting those of columns that the catalog no longer has. */
    static List<StoredCopy> readCurrentCopies(Database database, Catalog catalog) {
        database.execute(
                "CREATE SCHEMA IF NOT EXISTS reference; CREATE TABLE IF NOT EXISTS %s (projection VARCHAR, content VARCHAR)"
                        .formatted(TABLE_SQL));
        List<StoredCopy> copies = new ArrayList<>();
        for (StoredCopy copy : database.query(
                "SELECT content FROM " + TABLE_SQL, row -> Json.fromText(row.getString(1), StoredCopy.class))) {
            if (copy.projection.columns().stream()
                    .allMatch(column -> catalog.isCurrent(copy.projection.table(), column))) {
                copies.add(copy);
            } else {
                database.execute(copy.getDeleteSql());
            }
        }
        return copies;
    }

    /** Replaces the projection's record, in the caller's transaction. */
    void write(Connection connection) throws SQLException {
        Database.execute(
                connection,
                "%s; INSERT INTO %s VALUES (%s, %s)"
                        .formatted(getDeleteSql(), TABLE_SQL, toLiteral(projection), toLiteral(this)));
    }

    private String getDeleteSql() {
        return "DELETE FROM %s WHERE projection = %s".formatted(TABLE_SQL, toLiteral(projection));
    }

    private static String toLiteral(Object value) {
        return SqlText.quoteLiteral(Json.toText(value));
    }
}
