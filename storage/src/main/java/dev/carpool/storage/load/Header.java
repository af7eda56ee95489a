package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.ValueParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
            if (indexes.isEmpty()) {
                column.checkDefault();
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

    /**
     * Returns the unnamed fields that must be empty. A value after the last name may be shifted by an unquoted separator,
     * and one between names may belong to an omitted column. Fields before the first name hold row labels.
     */
    List<Integer> getEmptyFieldIndexes(TableSchema table) {
        List<Integer> namedIndexes = findIndexes(name -> !name.isBlank());
        boolean omitsColumn = table.columns().stream()
                .anyMatch(column -> !column.name().equals(table.siteColumn())
                        && findIndexes(column).isEmpty());
        int startIndex = omitsColumn ? namedIndexes.getFirst() : namedIndexes.getLast();
        return findIndexes(String::isBlank).stream()
                .filter(index -> index > startIndex)
                .toList();
    }

    /** A file may predate an added column, unless it has a similar name. Otherwise a default applies only if no field could be the misspelled column. */
    private boolean isOptional(TableSchema table, ColumnSchema column) {
        boolean hasDefault = column.defaultValue() != null;
        return column.name().equals(table.siteColumn())
                || (column.addedVersion() > 0
                        && (hasDefault || (column.isNullable() && column.defaultError() == null))
                        && !hasSimilarField(table, column))
                || (hasDefault
                        && countMatches(table)
                                == names.stream()
                                        .filter(name -> !name.isBlank())
                                        .count());
    }

    /** Only a field that belongs to no current or dropped column counts. */
    private boolean hasSimilarField(TableSchema table, ColumnSchema column) {
        Set<Integer> usedIndexes = Stream.concat(table.columns().stream(), table.droppedColumns().stream())
                .flatMap(other -> findIndexes(other).stream())
                .collect(Collectors.toSet());
        String expected = normalize(column.declaredName());
        return !usedIndexes.containsAll(findIndexes(name -> isSimilar(normalize(name), expected)));
    }

    /** Returns whether one name starts with the other, or they differ only within two adjacent characters. */
    private static boolean isSimilar(String left, String right) {
        int minLength = Math.min(left.length(), right.length());
        int prefixLength = 0;
        while (prefixLength < minLength && left.charAt(prefixLength) == right.charAt(prefixLength)) {
            prefixLength++;
        }
        int suffixLength = Math.max(0, Math.max(left.length(), right.length()) - prefixLength - 2);
        return minLength > 2
                && (prefixLength == minLength
                        || left.regionMatches(
                                left.length() - suffixLength, right, right.length() - suffixLength, suffixLength));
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
