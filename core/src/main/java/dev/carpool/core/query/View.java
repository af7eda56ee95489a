package dev.carpool.core.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stored query. It runs with the privileges of the user who reads it.
 *
 * @param inputs the tables and views that sql names, by declared name
 * @param timeZone the zone of its timestamptz literals; null for a view that predates this, which uses the reader's
 * @param creationMicros the time of its literals {@code 'now'} and {@code 'today'}; 0 for a view that predates this, which uses the reader's
 */
public record View(
        String name,
        String ownerName,
        String sql,
        List<ResultColumn> columns,
        Map<String, Input> inputs,
        @Nullable String timeZone,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long creationMicros) {
    /**
     * A relation as the view's owner saw it at the view's creation. The view is always bound against these columns, so
     * {@code *} and unqualified names mean the same for every reader and after every schema change.
     *
     * @param usedColumnNames those of columnNames that the view's query refers to
     */
    public record Input(boolean isView, List<String> columnNames, Set<String> usedColumnNames) {}

    public View withOwnerName(String newOwnerName) {
        return new View(name, newOwnerName, sql, columns, inputs, timeZone, creationMicros);
    }

    public View withColumns(List<ResultColumn> newColumns) {
        return new View(name, ownerName, sql, newColumns, inputs, timeZone, creationMicros);
    }

    public List<String> getColumnNames() {
        return columns.stream().map(ResultColumn::name).toList();
    }

    public Stream<String> streamInputViewNames() {
        return inputs.entrySet().stream()
                .filter(entry -> entry.getValue().isView())
                .map(Map.Entry::getKey);
    }
}
