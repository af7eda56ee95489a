package dev.carpool.core.query;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A read of table files. Generated SQL holds it as a token, which the executor replaces with a relation, so equal SQL
 * reads equal rows. A user's text cannot contain the token's delimiter.
 *
 * @param columnIndexes for each of {@code types}, the index of a column in the files, or {@link #POSITION_INDEX}
 */
public record TableScan(List<Integer> columnIndexes, List<SqlType> types, List<Part> parts) {
    /** The bigint column that numbers the rows of all files from 0. */
    public static final int POSITION_INDEX = -1;

    /** The name of that column in a table's definition. Names with this prefix are reserved, so no stored column has it. */
    public static final String POSITION_NAME = "pg_row_position";

    /** Followed by the name of its schema, it names the copy of a table with that column. No user's relation has this prefix. */
    public static final String NUMBERED_TABLE_PREFIX = "pg_numbered_rows_";

    private static final String PREFIX = "\0table:";
    private static final Pattern TOKEN = Pattern.compile(PREFIX + "([^\0:]*):([^\0]*)\0");

    /** One file. */
    public record Part(UUID fileId, int rowCount) {}

    /** Returns the name under which a plan scans the files. */
    public static String toScanName(List<TableFile> files) {
        return files.stream()
                .map(file -> file.id() + "/" + file.rowCount())
                .collect(Collectors.joining(",", PREFIX, ""));
    }

    public static boolean isScanName(String name) {
        return name.startsWith(PREFIX);
    }

    /** Returns the rows of the files in a scan's name. */
    public static long countRows(String scanName) {
        return parseParts(scanName.substring(PREFIX.length())).stream()
                .mapToLong(Part::rowCount)
                .sum();
    }

    /** Returns the token that reads columns of a scan. Each column has its index as its name. */
    public static String toToken(String scanName, List<Column> columns) {
        return columns.stream()
                .map(column -> "%s/%s/%d/%d"
                        .formatted(
                                column.name(),
                                column.type().kind(),
                                column.type().precision(),
                                column.type().scale()))
                .collect(Collectors.joining(",", scanName + ":", "\0"));
    }

    public static boolean hasToken(String sql) {
        return sql.contains(PREFIX);
    }

    /** Replaces each token in sql with the relation that {@code opener} returns. */
    public static String replaceTokens(String sql, Function<TableScan, String> opener) {
        return !hasToken(sql)
                ? sql
                : TOKEN.matcher(sql).replaceAll(match -> {
                    List<String[]> columns = splitItems(match.group(2));
                    return Matcher.quoteReplacement(opener.apply(new TableScan(
                            Lists.map(columns, fields -> Integer.parseInt(fields[0])),
                            Lists.map(
                                    columns,
                                    fields -> new SqlType(
                                            SqlType.Kind.valueOf(fields[1]),
                                            Integer.parseInt(fields[2]),
                                            Integer.parseInt(fields[3]))),
                            parseParts(match.group(1)))));
                });
    }

    private static List<Part> parseParts(String text) {
        return Lists.map(splitItems(text), fields -> new Part(UUID.fromString(fields[0]), Integer.parseInt(fields[1])));
    }

    private static List<String[]> splitItems(String text) {
        return text.isEmpty()
                ? List.of()
                : Stream.of(text.split(",")).map(item -> item.split("/")).toList();
    }
}
