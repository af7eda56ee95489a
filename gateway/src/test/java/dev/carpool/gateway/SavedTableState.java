package dev.carpool.gateway;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The immutable tables of one schema in {@link SavedTableModel}. */
record SavedTableState(Map<Integer, Table> tablesById) {
    static final SavedTableState EMPTY = new SavedTableState(Map.of());

    static final String SERIALIZATION_FAILURE = "40001";
    static final String UNIQUE_VIOLATION = "23505";
    static final String UNDEFINED_TABLE = "42P01";
    static final String DUPLICATE_TABLE = "42P07";
    static final String SNAPSHOT_TOO_OLD = "72000";

    /** {@code tag} is the number of the statement that has inserted the row. */
    record Row(int key, int tag) {}

    record Table(int id, String name, List<Row> rows, boolean isGranted) {
        Table withRows(List<Row> newRows) {
            return new Table(id, name, List.copyOf(newRows), isGranted);
        }
    }

    /** The effect of a statement on one table. */
    sealed interface Change {
        int tableId();

        record Create(int tableId, String name) implements Change {}

        record Drop(int tableId) implements Change {}

        record Rename(int tableId, String name) implements Change {}

        record Insert(int tableId, List<Row> rows) implements Change {}

        record Delete(int tableId, List<Row> rows) implements Change {}

        record Truncate(int tableId) implements Change {}

        record Grant(int tableId, boolean isGranted) implements Change {}

        default boolean changesRows() {
            return this instanceof Insert || this instanceof Delete || this instanceof Truncate;
        }

        default boolean freesName() {
            return this instanceof Drop || this instanceof Rename;
        }

        default boolean takesName(String name) {
            return equals(new Create(tableId(), name)) || equals(new Rename(tableId(), name));
        }
    }

    /** The model requires a statement to fail. The message is the SQLSTATE. */
    static final class ExpectedFailure extends RuntimeException {
        private static final long serialVersionUID = 1;

        ExpectedFailure(String sqlState) {
            super(sqlState);
        }
    }

    static boolean hasDuplicateKey(Collection<Row> rows) {
        return rows.stream().map(Row::key).distinct().count() < rows.size();
    }

    Optional<Table> findTable(int id) {
        return Optional.ofNullable(tablesById.get(id));
    }

    Optional<Table> findTable(String name) {
        return tablesById.values().stream()
                .filter(table -> table.name().equals(name))
                .findFirst();
    }

    Table getTable(String name) {
        return findTable(name).orElseThrow(() -> new ExpectedFailure(UNDEFINED_TABLE));
    }

    /** Returns no rows for a missing table. */
    List<Row> getRows(int id) {
        return findTable(id).map(Table::rows).orElse(List.of());
    }

    /** Returns the tables that {@code grants} makes readable for the grantee. */
    SavedTableState filterGranted(SavedTableState grants) {
        Map<Integer, Table> tables = new TreeMap<>(tablesById);
        tables.keySet()
                .removeIf(id -> grants.findTable(id).filter(Table::isGranted).isEmpty());
        return new SavedTableState(tables);
    }

    /** Throws ExpectedFailure if a table or a deleted row is missing, or a name is taken. It does not check keys. */
    SavedTableState applyChanges(List<Change> changes) {
        SavedTableState state = this;
        for (Change change : changes) {
            state = state.applyChange(change);
        }
        return state;
    }

    private SavedTableState applyChange(Change change) {
        int id = change.tableId();
        Table old = tablesById.get(id);
        if (old == null && !(change instanceof Change.Create)) {
            throw new ExpectedFailure(SERIALIZATION_FAILURE);
        }
        if (tablesById.values().stream().anyMatch(table -> change.takesName(table.name()))) {
            throw new ExpectedFailure(DUPLICATE_TABLE);
        }
        Map<Integer, Table> tables = new TreeMap<>(tablesById);
        tables.compute(id, (_, _) -> switch (change) {
            case Change.Create create -> new Table(id, create.name(), List.of(), false);
            case Change.Drop _ -> null;
            case Change.Rename rename -> new Table(id, rename.name(), old.rows(), old.isGranted());
            case Change.Insert insert ->
                old.withRows(Stream.concat(old.rows().stream(), insert.rows().stream())
                        .toList());
            case Change.Delete delete -> old.withRows(removeRows(old.rows(), delete.rows()));
            case Change.Truncate _ -> old.withRows(List.of());
            case Change.Grant grant -> new Table(id, old.name(), old.rows(), grant.isGranted());
        });
        return new SavedTableState(tables);
    }

    private static List<Row> removeRows(List<Row> rows, List<Row> removedRows) {
        if (!rows.containsAll(removedRows)) {
            throw new ExpectedFailure(SERIALIZATION_FAILURE);
        }
        List<Row> remainingRows = new ArrayList<>(rows);
        remainingRows.removeAll(removedRows);
        return remainingRows;
    }
}
