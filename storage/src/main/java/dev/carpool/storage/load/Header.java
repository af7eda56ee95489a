package dev.carpool.storage.load;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.ValueParser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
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
    List<Integer> getFieldIndexes(TableSchema table, ImportOmissions omissions) {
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
        checkUnusedFields(table, fieldIndexes, omissions);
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
        int startIndex = findOmittedColumn(table).isPresent() ? namedIndexes.getFirst() : namedIndexes.getLast();
        return findIndexes(String::isBlank).stream()
                .filter(index -> index > startIndex)
                .toList();
    }

    /** A file may omit a column with a default, and may predate an added one. */
    private static boolean isOptional(TableSchema table, ColumnSchema column) {
        return column.name().equals(table.siteColumn())
                || column.defaultValue() != null
                || (column.addedVersion() > 0 && column.isNullable() && column.defaultError() == null);
    }

    private Optional<ColumnSchema> findOmittedColumn(TableSchema table) {
        return table.columns().stream()
                .filter(column -> !column.name().equals(table.siteColumn())
                        && findIndexes(column).isEmpty())
                .findFirst();
    }

    /**
     * Refuses an unused field that may hold a column's values: those of an omitted column under another name, or, in a
     * recovery, those of a column that the site's catalog lacks so far.
     */
    private void checkUnusedFields(TableSchema table, List<Integer> fieldIndexes, ImportOmissions omissions) {
        for (ColumnSchema column : omissions.laterColumns()) {
            if (!findIndexes(column).isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "the header has column \"%s\", which was added after the table"
                                .formatted(column.declaredName()));
            }
        }
        Set<Integer> knownIndexes = new HashSet<>(fieldIndexes);
        if (!omissions.isRecovery()) {
            table.droppedColumns().forEach(column -> knownIndexes.addAll(findIndexes(column)));
        }
        List<String> ignoredFields =
                omissions.ignoredFields().stream().map(Header::normalize).toList();
        List<String> unknownFields = findIndexes(name -> !name.isBlank()).stream()
                .filter(index -> !knownIndexes.contains(index))
                .map(index -> table.declaredName() + "." + names.get(index).strip())
                .filter(field -> !ignoredFields.contains(normalize(field)))
                .toList();
        if (unknownFields.isEmpty()) {
            return;
        }
        if (omissions.isRecovery()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("some fields belong to no column. If the schema has changed, let the site reach a hub first."
                                    + " To leave them out, add \"ignored_fields\": %s to the request")
                            .formatted(Json.toText(unknownFields)));
        }
        findOmittedColumn(table).ifPresent(column -> {
            throw new CarpoolException(
                    ErrorCode.UNDEFINED_COLUMN,
                    ("column \"%s\" is missing from the header, and the fields %s belong to no column."
                                    + " Rename the field that holds it, or list them in import.ignored_fields")
                            .formatted(column.declaredName(), Json.toText(unknownFields)));
        });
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
