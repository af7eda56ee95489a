package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders the parts of a slice for people to read. The text is not valid SQL. */
final class SliceText {
    private static final int MAX_LISTED_RANGES = 12;

    private SliceText() {}

    static String formatDefinition(AggregateDefinition definition) {
        String source = switch (definition.source()) {
            case Source.Table table -> table.name();
            case Source.Derived derived ->
                "site-local query over " + String.join(", ", derived.inputs().keySet());
        };
        return Stream.concat(
                                Stream.of("count(*)"),
                                definition.measures().stream().map(SliceText::formatMeasure))
                        .collect(Collectors.joining(", "))
                + " FROM " + source
                + formatList(" WHERE ", definition.predicate(), " AND ", "")
                + formatList(" GROUP BY ", definition.keys(), ", ", "");
    }

    static String formatSites(IntRanges sites) {
        return formatRanges(sites, Integer::toString);
    }

    static String formatDates(Slice slice, Catalog catalog) {
        ColumnSchema column = slice.definition()
                .source()
                .findDatedTable()
                .flatMap(table -> catalog.getTable(table).findDateColumn())
                .orElse(null);
        if (column == null || slice.dates().equals(IntRanges.ALL)) {
            return "all";
        }
        IntRanges dates = slice.dates().subtract(DateRanges.getNullDates(column));
        String text = formatRanges(dates, date -> formatDate(date, column.type()));
        return dates.equals(slice.dates()) ? text : dates.isEmpty() ? "NULL" : "NULL, " + text;
    }

    /** An open end is empty. */
    private static String formatDate(int date, SqlType type) {
        if (date <= DateRanges.FIRST_DATE || date == DateRanges.LAST_DATE) {
            return "";
        }
        return type.isInteger()
                ? Integer.toString(date)
                : LocalDate.ofEpochDay(date).toString();
    }

    private static String formatRanges(IntRanges ranges, IntFunction<String> formatValue) {
        return IntStream.range(0, Math.min(ranges.getRangeCount(), MAX_LISTED_RANGES))
                .mapToObj(index -> {
                    int first = ranges.getStart(index);
                    int last = ranges.getEnd(index) - 1;
                    return formatValue.apply(first) + (first == last ? "" : ".." + formatValue.apply(last));
                })
                .collect(Collectors.joining(", ", "", ranges.getRangeCount() > MAX_LISTED_RANGES ? ", ..." : ""));
    }

    private static String formatMeasure(Measure measure) {
        String arguments = measure.arguments().isEmpty() ? "(*)" : formatList("(", measure.arguments(), ", ", ")");
        return measure.kind().name().toLowerCase(Locale.ROOT)
                + arguments
                + formatList(" FILTER (", measure.filter(), " AND ", ")");
    }

    private static String formatList(String prefix, List<Expression> expressions, String separator, String suffix) {
        return expressions.isEmpty()
                ? ""
                : expressions.stream()
                        .map(SliceText::formatExpression)
                        .collect(Collectors.joining(separator, prefix, suffix));
    }

    static String formatExpression(Expression expression) {
        return switch (expression) {
            case Column column -> column.name();
            case Literal(String text, SqlType type) ->
                text == null ? "NULL" : type.isExactNumber() ? text : SqlText.quoteLiteral(text);
            case Lookup lookup -> lookup.table() + formatList("[", lookup.key(), ", ", "]." + lookup.column());
            case Call call
            when call.arguments().size() == 2 && call.name().chars().noneMatch(Character::isLetter) ->
                formatList("(", call.arguments(), " " + call.name() + " ", ")");
            case Call call -> call.name() + formatList("(", call.arguments(), ", ", ")");
        };
    }
}
