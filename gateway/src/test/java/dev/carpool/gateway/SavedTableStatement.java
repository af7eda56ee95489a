package dev.carpool.gateway;

import dev.carpool.gateway.SavedTableState.Change;
import dev.carpool.gateway.SavedTableState.ExpectedFailure;
import dev.carpool.gateway.SavedTableState.Row;
import dev.carpool.gateway.SavedTableState.Table;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A statement with its meaning in {@link SavedTableModel}.
 *
 * @param names those of all tables in sql
 * @param readNames those of the tables whose rows it reads
 * @param evaluator maps the visible tables to the effect, or throws ExpectedFailure
 */
record SavedTableStatement(
        String sql, List<String> names, List<String> readNames, Function<SavedTableState, Effect> evaluator) {
    /** {@code result} has the sorted rows of a query, or the row count of another statement. */
    record Effect(List<String> result, List<Change> changes) {}

    static SavedTableStatement selectSiteTable() {
        return new SavedTableStatement(
                "SELECT count(*) FROM items",
                List.of(),
                List.of(),
                _ -> new Effect(List.of(Integer.toString(TestingScheduler.ITEM_COUNT)), List.of()));
    }

    static SavedTableStatement selectRows(List<String> names) {
        return new SavedTableStatement(
                names.stream()
                        .map("SELECT '%1$s', id, tag FROM %1$s"::formatted)
                        .collect(Collectors.joining(" UNION ALL ")),
                names,
                names,
                state -> new Effect(
                        names.stream()
                                .flatMap(name -> state.getTable(name).rows().stream()
                                        .map(row -> name + "|" + row.key() + "|" + row.tag()))
                                .sorted()
                                .toList(),
                        List.of()));
    }

    static SavedTableStatement insertRow(String name, Row row) {
        return new SavedTableStatement(
                "INSERT INTO %s VALUES (%d, %d)".formatted(name, row.key(), row.tag()),
                List.of(name),
                List.of(),
                state -> evaluateInsert(state.getTable(name), List.of(row)));
    }

    static SavedTableStatement copyRows(String sourceName, String targetName, int minKey, int tag) {
        return new SavedTableStatement(
                "INSERT INTO %s SELECT id, %d FROM %s WHERE id >= %d".formatted(targetName, tag, sourceName, minKey),
                List.of(sourceName, targetName),
                List.of(sourceName),
                state -> evaluateInsert(
                        state.getTable(targetName),
                        state.getTable(sourceName).rows().stream()
                                .filter(row -> row.key() >= minKey)
                                .map(row -> new Row(row.key(), tag))
                                .toList()));
    }

    /** Deletes the rows that have the highest key of the table subqueryName. */
    static SavedTableStatement deleteRows(String name, String subqueryName) {
        List<String> names = List.of(name, subqueryName);
        return new SavedTableStatement(
                "DELETE FROM %s WHERE id = (SELECT max(id) FROM %s)".formatted(name, subqueryName),
                names,
                names,
                state -> {
                    Table table = state.getTable(name);
                    int maxKey = state.getTable(subqueryName).rows().stream()
                            .mapToInt(Row::key)
                            .max()
                            .orElse(-1);
                    List<Row> rows = table.rows().stream()
                            .filter(row -> row.key() == maxKey)
                            .toList();
                    return createRowEffect(rows, new Change.Delete(table.id(), rows));
                });
    }

    static SavedTableStatement createTable(String name, int tableId) {
        return changeTable(
                "CREATE TABLE %s (id integer PRIMARY KEY, tag integer)".formatted(name),
                List.of(name),
                _ -> new Change.Create(tableId, name));
    }

    static SavedTableStatement dropTable(String name) {
        return changeTable(
                "DROP TABLE " + name,
                List.of(name),
                state -> new Change.Drop(state.getTable(name).id()));
    }

    static SavedTableStatement truncateTable(String name) {
        return changeTable(
                "TRUNCATE " + name,
                List.of(name),
                state -> new Change.Truncate(state.getTable(name).id()));
    }

    static SavedTableStatement renameTable(String oldName, String newName) {
        return changeTable(
                "ALTER TABLE %s RENAME TO %s".formatted(oldName, newName),
                List.of(oldName, newName),
                state -> new Change.Rename(state.getTable(oldName).id(), newName));
    }

    static SavedTableStatement setGrant(String name, String granteeName, boolean isGranted) {
        return changeTable(
                isGranted
                        ? "GRANT SELECT ON %s TO %s".formatted(name, granteeName)
                        : "REVOKE SELECT ON %s FROM %s".formatted(name, granteeName),
                List.of(name),
                state -> new Change.Grant(state.getTable(name).id(), isGranted));
    }

    private static SavedTableStatement changeTable(
            String sql, List<String> names, Function<SavedTableState, Change> createChange) {
        return new SavedTableStatement(sql, names, List.of(), state -> {
            List<Change> changes = List.of(createChange.apply(state));
            var _ = state.applyChanges(changes);
            return new Effect(List.of("0"), changes);
        });
    }

    private static Effect evaluateInsert(Table table, List<Row> rows) {
        // The table can have a key twice, from its own transaction and a later commit. Only COMMIT must detect that.
        if (SavedTableState.hasDuplicateKey(rows)
                || table.rows().stream().anyMatch(old -> rows.stream().anyMatch(row -> row.key() == old.key()))) {
            throw new ExpectedFailure(SavedTableState.UNIQUE_VIOLATION);
        }
        return createRowEffect(rows, new Change.Insert(table.id(), rows));
    }

    private static Effect createRowEffect(List<Row> rows, Change change) {
        return new Effect(List.of(Integer.toString(rows.size())), rows.isEmpty() ? List.of() : List.of(change));
    }
}
