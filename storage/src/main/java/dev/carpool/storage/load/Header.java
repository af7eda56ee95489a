package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.ValueParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The column names of a file. They match a table's in any order and case, and with spaces for underscores. */
record Header(List<String> names) {
    /** Returns how many of the table's columns the header has. */
    long countMatches(TableSchema table) {
        return table.columns().stream()
                .filter(column -> !findIndexes(column).isEmpty())
                .count();
    }

    /** Returns the field index of each of the table's columns. Other fields are not imported. */
    List<Integer> getFieldIndexes(TableSchema table) {
        List<Integer> fieldIndexes = new ArrayList<>();
        for (ColumnSchema column : table.columns()) {
            List<Integer> indexes = findIndexes(column);
            if (indexes.size() != 1) {
                throw new CarpoolException(
                        indexes.isEmpty() ? ErrorCode.UNDEFINED_COLUMN : ErrorCode.AMBIGUOUS_COLUMN,
                        "column \"%s\" %s the header %s"
                                .formatted(
                                        column.name(),
                                        indexes.isEmpty() ? "is missing from" : "occurs twice in",
                                        names.stream().map(ValueParser::quote).toList()));
            }
            fieldIndexes.add(indexes.getFirst());
        }
        return fieldIndexes;
    }

    private List<Integer> findIndexes(ColumnSchema column) {
        List<Integer> exactIndexes = findIndexes(name -> name.equalsIgnoreCase(column.name()));
        return exactIndexes.isEmpty()
                ? findIndexes(name -> normalize(name).equals(normalize(column.name())))
                : exactIndexes;
    }

    private List<Integer> findIndexes(Predicate<String> predicate) {
        return IntStream.range(0, names.size())
                .filter(index -> predicate.test(names.get(index)))
                .boxed()
                .toList();
    }

    private static String normalize(String name) {
        return name.replaceAll("[\\h_-]+", " ").strip().toLowerCase(Locale.ROOT);
    }
}
