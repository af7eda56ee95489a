package dev.carpool.site.postgres;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.Change;
import java.util.StringJoiner;

/** Decides whether a change concerns a row that a partial repair keeps. */
final class KeptRows {
    private KeptRows() {}

    /** Returns whether applying the change fails unless the store has its row. */
    static boolean needsStoredRow(TableSchema table, Change change) {
        return change.unchanged() != null
                || (table.primaryKey().isEmpty() && change.operation() == Change.Operation.DELETE);
    }

    static boolean isKept(Database database, TableSchema table, String keptRowsSql, Change change) {
        StringJoiner row = new StringJoiner(", ");
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnSchema column = table.columns().get(index);
            String name = SqlText.quoteIdentifier(column.name());
            String value = keptRowsSql.contains(name) ? change.values().get(index) : null;
            row.add("CAST(%s AS %s) AS %s"
                    .formatted(
                            value == null ? "NULL" : SqlText.quoteLiteral(value),
                            column.type().getDuckDbType(),
                            name));
        }
        return database.queryLong("SELECT count(*) FROM (SELECT %s) WHERE %s".formatted(row, keptRowsSql)) > 0;
    }
}
