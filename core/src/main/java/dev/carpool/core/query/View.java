package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relation that a user has defined: a stored query or a table.
 *
 * @param name the {@link RelationName#toKey}
 * @param sql empty for a table
 * @param inputs the relations that sql reads, by their current names
 * @param timeZone the zone of its timestamptz literals; null for a view that predates this, which uses the reader's
 * @param creationMicros the time of its literals {@code 'now'} and {@code 'today'}; 0 for a view that predates this, which uses the reader's
 * @param id unique, and kept by a rename or a replacement
 * @param table null for a stored query
 * @param comments by column name, or {@link #RELATION_COMMENT_KEY}
 */
public record View(
        String name,
        String ownerName,
        String sql,
        List<ResultColumn> columns,
        Map<String, Input> inputs,
        @Nullable String timeZone,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long creationMicros,
        String id,
        String schemaName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SavedTable table,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> comments) {
    public static final String RELATION_COMMENT_KEY = "";

    /**
     * A relation as the view's owner saw it at the view's creation. The view is always bound against these columns, so
     * {@code *} and unqualified names mean the same for every reader and after every schema change.
     *
     * @param isView whether the relation is a {@link View}, and not a site or reference table
     * @param usedColumnNames those of columnNames that the view's query refers to
     * @param id the {@link View#id}; null for a site or reference table, and in a view that predates renames
     * @param writtenNames the relation's names in the view's query; empty in a view that predates renames
     */
    public record Input(
            boolean isView,
            List<String> columnNames,
            Set<String> usedColumnNames,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String id,

            Set<String> writtenNames) {
        public Input {
            writtenNames = Objects.requireNonNullElse(writtenNames, Set.of());
        }

        /** Returns whether the relation that now has this input's name is the same one. */
        public boolean matches(@Nullable View current) {
            return current != null && (id == null || id.equals(current.id));
        }
    }

    public View {
        // Views before version 4 of the query log lack these components.
        id = Objects.requireNonNullElse(id, name);
        schemaName = Objects.requireNonNullElse(schemaName, RelationName.PUBLIC_SCHEMA);
        comments = Objects.requireNonNullElse(comments, Map.of());
    }

    /** Creates a stored query in schema public. */
    public View(
            String name,
            String ownerName,
            String sql,
            List<ResultColumn> columns,
            Map<String, Input> inputs,
            @Nullable String timeZone,
            long creationMicros) {
        this(
                name,
                ownerName,
                sql,
                columns,
                inputs,
                timeZone,
                creationMicros,
                UUID.randomUUID().toString(),
                RelationName.PUBLIC_SCHEMA,
                null,
                Map.of());
    }

    /** Returns a table in schema public. */
    public static View createTable(String name, String ownerName, List<ResultColumn> columns, SavedTable table) {
        return new View(name, ownerName, "", columns, Map.of(), null, 0).withTable(table);
    }

    public boolean isTable() {
        return table != null;
    }

    public SavedTable getTable() {
        return Objects.requireNonNull(table, "table is null");
    }

    public List<TableFile> getFiles() {
        return table == null ? List.of() : table.files();
    }

    public boolean isTemporary() {
        return schemaName.equals(RelationName.TEMPORARY_SCHEMA);
    }

    public String getLocalName() {
        return name.substring(RelationName.toKey(schemaName, "").length());
    }

    /** Returns "table" or "view". */
    public String getKindName() {
        return isTable() ? "table" : "view";
    }

    public View withName(String newSchemaName, String localName) {
        return new View(
                RelationName.toKey(newSchemaName, localName),
                ownerName,
                sql,
                columns,
                inputs,
                timeZone,
                creationMicros,
                id,
                newSchemaName,
                table,
                comments);
    }

    public View withOwnerName(String newOwnerName) {
        return new View(
                name, newOwnerName, sql, columns, inputs, timeZone, creationMicros, id, schemaName, table, comments);
    }

    public View withColumns(List<ResultColumn> newColumns) {
        return new View(
                name, ownerName, sql, newColumns, inputs, timeZone, creationMicros, id, schemaName, table, comments);
    }

    /** Returns this view as the catalog shows it to a reader who may not see its query. */
    public View withoutQuery() {
        return new View(name, ownerName, "", columns, Map.of(), null, 0, id, schemaName, table, comments);
    }

    public View withTable(SavedTable newTable) {
        return new View(
                name, ownerName, sql, columns, inputs, timeZone, creationMicros, id, schemaName, newTable, comments);
    }

    public View withComments(Map<String, String> newComments) {
        return new View(
                name, ownerName, sql, columns, inputs, timeZone, creationMicros, id, schemaName, table, newComments);
    }

    /** Returns this view with the identity, the owner and the comments of the one that it replaces. */
    public View asReplacementOf(View old) {
        return new View(
                name,
                old.ownerName,
                sql,
                columns,
                inputs,
                timeZone,
                creationMicros,
                old.id,
                schemaName,
                table,
                old.comments);
    }

    /** Returns this view after the input {@code oldName} has been renamed. Its query's text stays as it is. */
    public View withRenamedInput(String oldName, String newName) {
        return withRenamedInputs((name, _) -> name.equals(oldName) ? newName : name);
    }

    /** Renames all inputs at once, so that two can exchange their names. */
    public View withRenamedInputs(BiFunction<String, Input, String> getNewName) {
        Map<String, Input> newInputs = new TreeMap<>();
        inputs.forEach((name, input) -> {
            String newName = getNewName.apply(name, input);
            newInputs.put(
                    newName,
                    newName.equals(name)
                            ? input
                            : new Input(
                                    true,
                                    input.columnNames,
                                    input.usedColumnNames,
                                    input.id,
                                    getWrittenNames(name, input)));
        });
        return new View(
                name, ownerName, sql, columns, newInputs, timeZone, creationMicros, id, schemaName, table, comments);
    }

    /** Returns the current name of the input that this view's query names with {@code parts}. */
    public String getInputName(List<String> parts) {
        return Stream.of(String.join(".", parts), parts.getLast())
                .flatMap(writtenName -> inputs.entrySet().stream()
                        .filter(entry -> getWrittenNames(entry.getKey(), entry.getValue())
                                .contains(writtenName)))
                .findFirst()
                .orElseThrow()
                .getKey();
    }

    /** Returns whether a query reads the same from both, apart from the rows of a table. */
    public boolean hasSameDefinition(View other) {
        return id.equals(other.id)
                && sql.equals(other.sql)
                && creationMicros == other.creationMicros
                && inputs.equals(other.inputs)
                && getColumnNames().equals(other.getColumnNames());
    }

    public List<String> getColumnNames() {
        return columns.stream().map(ResultColumn::name).toList();
    }

    public Stream<String> streamInputViewNames() {
        return inputs.entrySet().stream()
                .filter(entry -> entry.getValue().isView())
                .map(Map.Entry::getKey);
    }

    private static Set<String> getWrittenNames(String inputName, Input input) {
        return input.writtenNames.isEmpty() ? Set.of(inputName) : input.writtenNames;
    }
}
