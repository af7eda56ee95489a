package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Computes the functions of a timestamp that depend only on its day from the table's hidden date. They then select dates,
 * and roll up from aggregates by date.
 */
record HiddenDates(Column timestamp, Column date) implements UnaryOperator<Expression> {
    /** Their templates also accept a date. */
    private static final Pattern DAILY_FUNCTION = Pattern.compile(
            "extract_(day|dow|isodow|doy|week|month|quarter|year|isoyear)|date_trunc_(week|month|quarter|year)");

    /** Returns the rewrite of expressions over the columns of a source. */
    static UnaryOperator<Expression> createRewrite(Source source, Catalog catalog) {
        if (!(source instanceof Source.Table(String name))) {
            return UnaryOperator.identity();
        }
        return catalog.getTable(name)
                .findDateTimestamp()
                .<UnaryOperator<Expression>>map(column -> new HiddenDates(
                        new Column(column.name(), column.type()), new Column(TableSchema.HIDDEN_DATE, SqlType.DATE)))
                .orElse(UnaryOperator.identity());
    }

    @Override
    public Expression apply(Expression expression) {
        if (expression instanceof Call call
                && call.arguments().size() == 1
                && isTimestamp(call.arguments().getFirst())) {
            if (call.type().equals(SqlType.DATE) && DatePredicateSolver.isNativeCast(call)) {
                return date;
            }
            if (DAILY_FUNCTION.matcher(call.name()).matches()) {
                return new Call(call.name(), call.template(), List.of(date), call.type(), call.canFail());
            }
        }
        return expression.mapChildren(this);
    }

    /** A timestamptz also matches through its conversion to UTC. */
    private boolean isTimestamp(Expression value) {
        return value.equals(timestamp)
                || (value instanceof Call call
                        && call.type().equals(SqlType.TIMESTAMP)
                        && call.arguments().equals(List.of(timestamp))
                        && (DatePredicateSolver.isNativeCast(call)
                                || call.name().equals("at_utc")));
    }
}
