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
    /** The field index of a column that the file lacks. */
    static final int OMITTED = -1;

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
            if (indexes.isEmpty() && isOptional(table, column)) {
                indexes = List.of(OMITTED);
            }
            if (indexes.size() != 1) {
                throw new CarpoolException(
                        indexes.isEmpty() ? ErrorCode.UNDEFINED_COLUMN : ErrorCode.AMBIGUOUS_COLUMN,
                        "column \"%s\" %s the header %s"
                                .formatted(
                                        column.declaredName(),
                                        indexes.isEmpty() ? "is missing from" : "occurs twice in",
                                        names.stream().map(ValueParser::quote).toList()));
            }
            fieldIndexes.add(indexes.getFirst());
        }
        return fieldIndexes;
    }

    /** Returns the indexes of the columns that the file lacks. */
    static List<Integer> getOmittedIndexes(List<Integer> fieldIndexes) {
        return IntStream.range(0, fieldIndexes.size())
                .filter(index -> fieldIndexes.get(index) == OMITTED)
                .boxed()
                .toList();
    }

    /** A file may predate an added column. Otherwise a default applies only if no field could be the misspelled column. */
    private boolean isOptional(TableSchema table, ColumnSchema column) {
        boolean hasDefault = column.defaultValue() != null;
        return column.name().equals(table.siteColumn())
                || (column.addedVersion() > 0 && (hasDefault || column.isNullable()))
                || (hasDefault
                        && countMatches(table)
                                == names.stream()
                                        .filter(name -> !name.isBlank())
                                        .count());
    }

    private List<Integer> findIndexes(ColumnSchema column) {
        List<Integer> exactIndexes = findIndexes(name -> name.equalsIgnoreCase(column.declaredName()));
        return exactIndexes.isEmpty()
                ? findIndexes(name -> normalize(name).equals(normalize(column.declaredName())))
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
