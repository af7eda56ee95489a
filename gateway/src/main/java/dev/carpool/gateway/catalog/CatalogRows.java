package dev.carpool.gateway.catalog;

import dev.carpool.storage.Database;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Inserts rows into the catalog's tables in batches. */
final class CatalogRows {
    private static final int BATCH_ROW_COUNT = 8192;

    private final Database database;
    private final Map<String, List<List<String>>> rowsByTarget = new LinkedHashMap<>();

    CatalogRows(Database database) {
        this.database = database;
    }

    /** {@code columns} has a name for each of {@code values}, separated by commas. */
    void add(String table, String columns, List<String> values) {
        List<List<String>> rows = rowsByTarget.computeIfAbsent(table + " (" + columns + ")", _ -> new ArrayList<>());
        rows.add(values);
        if (rows.size() == BATCH_ROW_COUNT) {
            flush();
        }
    }

    void flush() {
        rowsByTarget.forEach(this::insertRows);
        rowsByTarget.clear();
    }

    private void insertRows(String target, List<List<String>> rows) {
        int columnCount = rows.getFirst().size();
        String sql = "INSERT INTO %s SELECT %s"
                .formatted(target, String.join(", ", Collections.nCopies(columnCount, "unnest(?::VARCHAR[])")));
        database.runInTransaction(connection -> {
            try (PreparedStatement statement = connection.prepareStatement(sql)) {
                for (int index = 0; index < columnCount; index++) {
                    int column = index;
                    statement.setObject(
                            index + 1,
                            connection.createArrayOf(
                                    "VARCHAR",
                                    rows.stream().map(row -> row.get(column)).toArray()));
                }
                statement.execute();
            }
        });
    }
}
