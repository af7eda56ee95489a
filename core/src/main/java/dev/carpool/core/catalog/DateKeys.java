package dev.carpool.core.catalog;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Chooses the {@link TableSchema#dateKey} of the site tables that have no NOT NULL date. The choice rests on names, and
 * affects only the cost of queries.
 */
public final class DateKeys {
    /** The word, also at the end of a compound such as orderdate. */
    private static final String DATE = "(?<!up|candi|man|vali)date";

    private static final Pattern KEY_NAME = Pattern.compile("(" + DATE + "|(?<![a-z])day)[_ ]?(key|sk|id)$");
    private static final Pattern DATE_NAME = Pattern.compile(DATE + "$");
    private static final Pattern DIMENSION_NAME =
            Pattern.compile("(?<![a-z])(dim)?(date|day|calendar)s?(dim|dimension)?(?![a-z])");

    /** Rows would move between the dates of such a timestamp as they change. */
    private static final Pattern CHANGING_TIME_NAME =
            Pattern.compile("update|modif|change|edit|delete|expir|sync|refresh|(?<![a-z])last");

    /** A declared foreign key of one column. */
    public record ForeignKey(String table, String column, String referencedTable) {}

    private DateKeys() {}

    /** Returns all tables of a schema file, each with its date key. */
    public static List<TableSchema> assignKeys(List<TableSchema> tables, Set<ForeignKey> foreignKeys) {
        List<TableSchema> dimensions =
                tables.stream().filter(DateKeys::isDateDimension).toList();
        return tables.stream()
                .map(table -> table.isReference() || table.findDateColumn().isPresent()
                        ? table
                        : assignKey(table, dimensions, foreignKeys))
                .toList();
    }

    /**
     * Gives a site table without a date column a hidden date, from the first timestamp that it was created with. One that is
     * NOT NULL comes first.
     */
    public static TableSchema assignTimestamp(TableSchema table) {
        if (table.isReference() || table.findDateColumn().isPresent()) {
            return table;
        }
        return table.columns().stream()
                .filter(column -> column.type().isTimestamp()
                        && column.addedVersion() == 0
                        && !CHANGING_TIME_NAME
                                .matcher(toLowerCase(column.declaredName()))
                                .find())
                .sorted(Comparator.comparing(ColumnSchema::isNullable))
                .findFirst()
                .map(column -> table.withDateKey(column.name()))
                .orElse(table);
    }

    private static TableSchema assignKey(TableSchema table, List<TableSchema> dimensions, Set<ForeignKey> foreignKeys) {
        Stream<ColumnSchema> integerKeys = table.columns().stream()
                .filter(column -> column.type().isInteger() && !column.name().equals(table.siteColumn()))
                .filter(column -> KEY_NAME.matcher(toLowerCase(column.name())).find()
                        || dimensions.stream()
                                .anyMatch(dimension -> isNamedAfter(toLowerCase(column.name()), dimension)
                                        || foreignKeys.contains(
                                                new ForeignKey(table.name(), column.name(), dimension.name()))));
        Stream<ColumnSchema> dates =
                table.columns().stream().filter(column -> column.type().equals(SqlType.DATE));
        return table.withDateKey(Stream.concat(integerKeys, dates)
                .map(ColumnSchema::name)
                .findFirst()
                .orElse(null));
    }

    /** Without a dimension, an integer that is called order_date could as well count seconds. */
    private static boolean isNamedAfter(String columnName, TableSchema dimension) {
        String keyName = toLowerCase(dimension.primaryKey().getFirst());
        String fullName =
                Set.of("id", "key", "sk").contains(keyName) ? toLowerCase(dimension.name()) + "_" + keyName : keyName;
        return DATE_NAME.matcher(columnName).find() || ("_" + columnName).endsWith("_" + fullName);
    }

    /** A date column alone is no evidence, since products and customers have one too. */
    private static boolean isDateDimension(TableSchema table) {
        return table.isReference()
                && table.primaryKey().size() == 1
                && table.getColumn(table.primaryKey().getFirst()).type().isInteger()
                && (DIMENSION_NAME.matcher(toLowerCase(table.name())).find() || hasCalendarColumns(table));
    }

    private static boolean hasCalendarColumns(TableSchema table) {
        return table.columns().stream().anyMatch(column -> column.type().equals(SqlType.DATE))
                && Stream.of("year", "month")
                        .allMatch(unit -> table.columns().stream()
                                .anyMatch(column -> toLowerCase(column.name()).contains(unit)));
    }

    private static String toLowerCase(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
