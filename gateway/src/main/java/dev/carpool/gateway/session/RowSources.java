package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import dev.carpool.gateway.copy.CopyDecoder;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.ConstantRows;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.SqlParser;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Types;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns the sources of INSERT and COPY FROM into rows for one table. */
final class RowSources {
    private static final int MAX_DESCRIBED_VALUE_COUNT = 4096;
    private static final int CANCELLATION_CHECK_ROW_COUNT = 1024;

    private final ClusterQueries queries;
    private final View table;
    private final List<TableColumn> columns;
    private final ZoneId zone;

    /** A row has a value of {@link Values}, or null, for each column of the table. The consumer must not keep the array. */
    @FunctionalInterface
    interface RowConsumer {
        void addRow(@Nullable Object[] values);
    }

    RowSources(ClusterQueries queries, View table) {
        this.queries = queries;
        this.table = table;
        columns = IntStream.range(0, table.columns().size())
                .mapToObj(index -> new TableColumn(
                        table.columns().get(index),
                        formatType(table.columns().get(index)),
                        !table.getTable().notNullIndexes().contains(index)))
                .toList();
        zone = TimeZones.parseSessionZone(queries.createContext(List.of()).timeZone());
    }

    /** Returns the types of an INSERT's parameters. With its casts, a long VALUES list would exceed the length of a query, so it is divided. */
    List<SqlType> describeParameters(Insert insert, List<Argument> placeholders) {
        if (insert.rows().isEmpty()) {
            return describeQueryParameters(insert, placeholders);
        }
        List<Integer> indexes = getValueIndexes(insert);
        List<SqlType> types = new ArrayList<>();
        for (List<List<String>> rows : insert.rows().stream()
                .gather(Gatherers.windowFixed(Math.ceilDiv(MAX_DESCRIBED_VALUE_COUNT, Math.max(1, indexes.size()))))
                .toList()) {
            List<SqlType> found = queries.describeQuery(formatValues(indexes, rows), placeholders)
                    .parameterTypes();
            // A parameter that a query does not use is text.
            for (int index = 0; index < found.size(); index++) {
                if (index == types.size()) {
                    types.add(found.get(index));
                } else if (types.get(index).equals(SqlType.TEXT)) {
                    types.set(index, found.get(index));
                }
            }
        }
        return types;
    }

    /** Returns the notices of the source query. A list of constants needs no query on the cluster. */
    List<Notice> readInsert(Insert insert, List<Argument> arguments, RowConsumer consumer) {
        if (!insert.rows().isEmpty()) {
            List<Integer> indexes = getValueIndexes(insert);
            Optional<List<List<@Nullable String>>> rows =
                    evaluateRows(insert, indexes, queries.createContext(arguments));
            if (rows.isPresent()) {
                rows.get().forEach(createRowParser(indexes, _ -> null, consumer));
                return List.of();
            }
        }
        String sql =
                insert.rows().isEmpty() ? insert.source().sql() : formatValues(getValueIndexes(insert), insert.rows());
        Result source = queries.executeSavedQuery(sql, arguments);
        List<WireType> types = Lists.map(Objects.requireNonNull(source.fields()), Field::type);
        List<Integer> indexes = getTargetIndexes(insert, types.size());
        source.rows()
                .forEachRemaining(createRowParser(
                        indexes,
                        index -> {
                            TableColumn column = columns.get(indexes.get(index));
                            WireType type = types.get(index);
                            column.checkAssignable(type.toSqlType());
                            if (!column.needsCast(type.toSqlType())) {
                                return null;
                            }
                            if (!type.equals(WireType.TEXT)) {
                                return type.isEnum() ? "" : "::" + queries.formatType(type);
                            }
                            // PostgreSQL reads a parameter as an interval before it applies the column's qualifier.
                            boolean isIntervalParameter = !arguments.isEmpty()
                                    && column.definition().intervalUnit() != null
                                    && SqlParser.parse(sql)
                                            .findParameterNumber(index, types.size())
                                            .isPresent();
                            return isIntervalParameter ? "::interval" : "";
                        },
                        consumer));
        return source.notices();
    }

    void readCopy(CopyFrom copy, Session.CopyInput input, RowConsumer consumer) {
        List<Integer> indexes = ColumnLists.getIndexes(table.getColumnNames(), copy.columnNames());
        var _ = ColumnLists.getIndexes(
                Lists.map(indexes, index -> columns.get(index).getName()),
                copy.format().getOptionColumnNames());
        Consumer<List<@Nullable String>> parser = createRowParser(
                indexes, index -> columns.get(indexes.get(index)).needsCast(SqlType.TEXT) ? "" : null, consumer);
        CopyDecoder decoder = new CopyDecoder(
                copy.format(),
                Field.fromColumns(Lists.map(indexes, table.columns()::get)),
                input.receiveData(copy.format(), indexes.size()));
        try {
            for (List<@Nullable String> row = decoder.readRow(); row != null; row = decoder.readRow()) {
                parser.accept(row);
            }
        } catch (CarpoolException e) {
            throw new CarpoolException(
                    e.getCode(),
                    "COPY %s, line %d: %s".formatted(table.getLocalName(), decoder.getLineNumber(), e.getMessage()),
                    e);
        }
    }

    /** An untyped parameter that is a whole select item gets the type of its column. */
    private List<SqlType> describeQueryParameters(Insert insert, List<Argument> placeholders) {
        QueryDescription source = queries.describeQuery(insert.source().sql(), placeholders);
        List<SqlType> types = new ArrayList<>(source.parameterTypes());
        if (types.contains(SqlType.TEXT)) {
            List<Integer> indexes = getTargetIndexes(insert, source.columns().size());
            Query query = SqlParser.parse(insert.source().sql());
            for (int index = 0; index < indexes.size(); index++) {
                int number = query.findParameterNumber(index, indexes.size()).orElse(0);
                if (number > 0 && types.get(number - 1).equals(SqlType.TEXT)) {
                    types.set(number - 1, columns.get(indexes.get(index)).getType());
                }
            }
        }
        return types;
    }

    /** Returns the texts of a VALUES list after their casts, unless a query must compute one of them. */
    private Optional<List<List<@Nullable String>>> evaluateRows(
            Insert insert, List<Integer> indexes, QueryContext rowContext) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        long startNanos = System.nanoTime();
        for (List<String> row : insert.rows()) {
            if (rows.size() % CANCELLATION_CHECK_ROW_COUNT == CANCELLATION_CHECK_ROW_COUNT - 1) {
                queries.checkCancellation(startNanos, "");
            }
            List<@Nullable String> texts = new ArrayList<>(row.size());
            for (int index = 0; index < row.size(); index++) {
                TableColumn column = columns.get(indexes.get(index));
                ConstantRows.Constant constant = ConstantRows.findSimpleConstant(row.get(index), rowContext)
                        .orElse(null);
                if (constant != null && !column.needsCast(constant.type())) {
                    texts.add(constant.text());
                } else {
                    ConstantRows.findTypes(row.get(index), rowContext).forEach(column::checkAssignable);
                    ConstantRows.evaluateRow(column.formatCast(row.get(index)), rowContext)
                            .ifPresent(texts::addAll);
                }
            }
            if (texts.size() == row.size()) {
                rows.add(texts);
            }
        }
        return rows.size() == insert.rows().size() ? Optional.of(rows) : Optional.empty();
    }

    /**
     * Returns a consumer of the texts of some columns. The others are NULL.
     *
     * @param getSourceCast for the index of a text, the cast to the type that it has; null if it needs no cast to its column
     */
    private Consumer<List<@Nullable String>> createRowParser(
            List<Integer> indexes, IntFunction<@Nullable String> getSourceCast, RowConsumer consumer) {
        @Nullable String[] sourceCasts = new String[indexes.size()];
        Arrays.setAll(sourceCasts, getSourceCast);
        int[] textIndexes =
                IntStream.range(0, columns.size()).map(indexes::indexOf).toArray();
        @Nullable Object[] values = new Object[columns.size()];
        return texts -> {
            for (int index = 0; index < values.length; index++) {
                TableColumn column = columns.get(index);
                String text = textIndexes[index] < 0 ? null : texts.get(textIndexes[index]);
                String sourceCast = text == null ? null : sourceCasts[textIndexes[index]];
                try {
                    values[index] = column.parseValue(
                            text == null || sourceCast == null ? text : castText(column, text, sourceCast), zone);
                } catch (CarpoolException e) {
                    throw e.getCode().getSqlState().matches("22(?!001).*")
                            ? new CarpoolException(
                                    e.getCode(), "%s, in column \"%s\"".formatted(e.getMessage(), column.getName()), e)
                            : e;
                }
            }
            consumer.addRow(values);
        };
    }

    private @Nullable String castText(TableColumn column, String text, String sourceCast) {
        // An interval qualifier gives its unit to a literal, but not to a parameter.
        String sql = column.formatCast(
                (column.definition().intervalUnit() != null ? SqlText.quoteLiteral(text) : "$1") + sourceCast);
        List<Argument> arguments = List.of(new Argument(text, null));
        // The binder leaves a failing cast unfolded, and running it raises its error.
        return ConstantRows.evaluateRow(sql, queries.createContext(arguments))
                .orElseGet(() -> queries.executeSavedQuery("SELECT " + sql, arguments)
                        .rows()
                        .next())
                .getFirst();
    }

    private String formatValues(List<Integer> indexes, List<List<String>> rows) {
        return rows.stream().map(row -> formatCasts(indexes, row)).collect(Collectors.joining("), (", "VALUES (", ")"));
    }

    private String formatCasts(List<Integer> indexes, List<String> valueSqls) {
        return IntStream.range(0, valueSqls.size())
                .mapToObj(index -> columns.get(indexes.get(index)).formatCast(valueSqls.get(index)))
                .collect(Collectors.joining(", "));
    }

    private List<Integer> getValueIndexes(Insert insert) {
        if (insert.rows().stream().map(List::size).distinct().count() > 1) {
            throw fail(ErrorCode.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        return getTargetIndexes(insert, insert.rows().getFirst().size());
    }

    private List<Integer> getTargetIndexes(Insert insert, int valueCount) {
        List<Integer> indexes = ColumnLists.getIndexes(table.getColumnNames(), insert.columnNames());
        if (valueCount > indexes.size() || valueCount < insert.columnNames().size()) {
            throw fail(
                    ErrorCode.SYNTAX_ERROR,
                    "INSERT has %d expressions for %d target columns",
                    valueCount,
                    indexes.size());
        }
        return indexes.subList(0, valueCount);
    }

    private String formatType(ResultColumn column) {
        SqlType type = column.type();
        SqlType scalar = type.isArray() ? type.toElementType() : type;
        String modifiers = "";
        if (column.intervalUnit() != null) {
            modifiers = " " + column.intervalUnit();
        } else if (column.timePrecision() != null) {
            modifiers = "(" + column.timePrecision() + ")";
        } else if (column.numericModifiers() != null) {
            modifiers = "(%d,%d)"
                    .formatted(
                            column.numericModifiers().getFirst(),
                            column.numericModifiers().getLast());
        } else if (scalar.precision() > 0) {
            modifiers = "(" + scalar.precision() + (scalar.isString() ? "" : "," + scalar.scale()) + ")";
        }
        return (Types.isEnum(scalar)
                        ? SqlText.quoteIdentifier(scalar.getPostgresName())
                        : queries.formatType(WireType.of(scalar)))
                + modifiers
                + (type.isArray() ? "[]" : "");
    }
}
