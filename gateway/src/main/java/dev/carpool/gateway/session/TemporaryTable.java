package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.InlineTable;
import dev.carpool.gateway.session.SessionStatement.ColumnDefinition;
import dev.carpool.gateway.session.SessionStatement.CommitAction;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Types.Category;
import dev.carpool.sql.value.Values;
import dev.carpool.storage.value.ArrayText;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable state of a temporary table.
 *
 * @param keyIndexes the indexes of the primary key's columns
 * @param sortedKeys the parsed primary key of each row
 * @param length the total {@link InlineTable#getLength} of the rows
 */
record TemporaryTable(
        List<ColumnDefinition> definitions,
        List<Integer> keyIndexes,
        CommitAction commitAction,
        InlineTable content,
        List<Object> sortedKeys,
        long length) {
    TemporaryTable removeRows() {
        return new TemporaryTable(
                definitions, keyIndexes, commitAction, new InlineTable(content.columns(), List.of()), List.of(), 0);
    }

    /** Returns the indexes of the named columns, or of all if there are no names. */
    List<Integer> getColumnIndexes(List<String> columnNames) {
        List<String> names = definitions.stream().map(ColumnDefinition::name).toList();
        ColumnLists.checkDistinct(columnNames);
        for (String name : columnNames) {
            if (!names.contains(name)) {
                throw fail(ErrorCode.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
            }
        }
        return (columnNames.isEmpty() ? names : columnNames)
                .stream().map(names::indexOf).toList();
    }

    TableSchema toSchema(String name) {
        List<ColumnSchema> columns = IntStream.range(0, definitions.size())
                .mapToObj(index -> new ColumnSchema(
                                definitions.get(index).name(),
                                getType(index),
                                definitions.get(index).isNullable() && !keyIndexes.contains(index))
                        .withTimePrecision(content.columns().get(index).timePrecision()))
                .toList();
        return new TableSchema(
                name,
                columns,
                keyIndexes.stream().map(index -> columns.get(index).name()).toList(),
                null);
    }

    SqlType getType(int columnIndex) {
        return content.columns().get(columnIndex).type();
    }

    /** Returns the list that casts values to the given columns. A cast would cut a long string, so strings become text. So do enums, whose labels are checked later. */
    String formatCasts(List<Integer> columnIndexes, List<String> valueSqls) {
        return IntStream.range(0, valueSqls.size())
                .mapToObj(index ->
                        "CAST((%s) AS %s)".formatted(valueSqls.get(index), getCastTarget(columnIndexes.get(index))))
                .collect(Collectors.joining(", "));
    }

    /** Throws where {@link #formatCasts} would apply a cast that an assignment lacks. A string can be an untyped literal, so it is accepted. */
    void checkAssignable(List<Integer> columnIndexes, List<SqlType> sourceTypes) {
        for (int index = 0; index < sourceTypes.size(); index++) {
            SqlType source = sourceTypes.get(index);
            SqlType target = getType(columnIndexes.get(index));
            Category category = getElementCategory(target);
            if ((category == Category.BOOLEAN || category == Category.NUMBER)
                    && getElementCategory(source) != category
                    && getElementCategory(source) != Category.STRING) {
                throw fail(
                        ErrorCode.DATATYPE_MISMATCH,
                        "column \"%s\" is of type %s but expression is of type %s",
                        definitions.get(columnIndexes.get(index)).name(),
                        target.getPostgresName(),
                        source.getPostgresName());
            }
        }
    }

    private static Category getElementCategory(SqlType type) {
        return Types.getCategory(type.isArray() ? type.toElementType() : type);
    }

    private String getCastTarget(int columnIndex) {
        SqlType type = getType(columnIndex);
        if (type.isArray() && hasMaxLength(type.toElementType())) {
            return "text[]";
        }
        return hasMaxLength(type) || WireType.of(type).isEnum()
                ? "text"
                : definitions.get(columnIndex).typeSql();
    }

    /** Adds rows of results of {@link #formatCasts}, or throws the violated constraint's error. Other columns are NULL. */
    TemporaryTable addRows(List<Integer> columnIndexes, List<List<@Nullable String>> addedRows) {
        List<List<@Nullable String>> rows = new ArrayList<>(content.rows());
        List<Object> keys = new ArrayList<>(sortedKeys);
        long newLength = length;
        for (List<@Nullable String> values : addedRows) {
            List<@Nullable String> row = new ArrayList<>();
            for (int columnIndex = 0; columnIndex < definitions.size(); columnIndex++) {
                int valueIndex = columnIndexes.indexOf(columnIndex);
                row.add(checkValue(columnIndex, valueIndex < 0 ? null : values.get(valueIndex)));
            }
            if (!keyIndexes.isEmpty()) {
                insertKey(keys, row);
            }
            rows.add(row);
            newLength += InlineTable.getLength(row);
        }
        return new TemporaryTable(
                definitions, keyIndexes, commitAction, new InlineTable(content.columns(), rows), keys, newLength);
    }

    private @Nullable String checkValue(int columnIndex, @Nullable String value) {
        ColumnDefinition column = definitions.get(columnIndex);
        SqlType type = getType(columnIndex);
        if (value == null && (!column.isNullable() || keyIndexes.contains(columnIndex))) {
            throw fail(
                    ErrorCode.NOT_NULL_VIOLATION,
                    "null value in column \"%s\" violates not-null constraint",
                    column.name());
        }
        if (value != null && WireType.of(type).isEnum()) {
            return Values.formatOutput(Values.parseInput(value, type, ZoneOffset.UTC), type, ZoneOffset.UTC);
        }
        if (value != null && type.isArray() && hasMaxLength(type.toElementType())) {
            SqlType elementType = type.toElementType();
            return ArrayText.format((List<?>) Values.parseInput(value, type, ZoneOffset.UTC), element -> {
                String text = fitLength(element.toString(), elementType, column);
                return elementType.isBlankPadded()
                        ? text + " ".repeat(elementType.precision() - text.codePointCount(0, text.length()))
                        : text;
            });
        }
        return value == null || !hasMaxLength(type) ? value : fitLength(value, type, column);
    }

    /** Removes the trailing spaces that exceed the length of type, or all of them for character(n). */
    private static String fitLength(String value, SqlType type, ColumnDefinition column) {
        int end = value.offsetByCodePoints(0, Math.min(type.precision(), value.codePointCount(0, value.length())));
        if (value.substring(end).chars().anyMatch(character -> character != ' ')) {
            throw fail(
                    ErrorCode.STRING_DATA_RIGHT_TRUNCATION,
                    "value too long for column \"%s\" of type %s",
                    column.name(),
                    column.typeSql());
        }
        return type.isBlankPadded() ? value.replaceFirst("(?<! ) ++\\z", "") : value.substring(0, end);
    }

    private void insertKey(List<Object> keys, List<@Nullable String> row) {
        List<Object> key = keyIndexes.stream()
                .map(index -> parseKeyValue(Objects.requireNonNull(row.get(index)), getType(index)))
                .toList();
        int position = Collections.binarySearch(keys, key, Values::compare);
        if (position >= 0) {
            throw fail(
                    ErrorCode.UNIQUE_VIOLATION,
                    "duplicate key value violates the primary key: (%s)",
                    keyIndexes.stream()
                            .map(index -> String.valueOf(row.get(index)))
                            .collect(Collectors.joining(", ")));
        }
        keys.add(-position - 1, key);
    }

    /** Character values that differ only in their padding are equal. */
    private static Object parseKeyValue(String text, SqlType type) {
        return type.isBlankPadded() ? new TypedText(text, type) : Values.parseInput(text, type, ZoneOffset.UTC);
    }

    private static boolean hasMaxLength(SqlType type) {
        return type.isString() && type.precision() > 0;
    }
}
