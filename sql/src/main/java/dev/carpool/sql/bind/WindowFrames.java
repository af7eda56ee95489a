package dev.carpool.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.parser.WindowSpecification.Bound;
import dev.carpool.sql.parser.WindowSpecification.BoundKind;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.Types;
import dev.carpool.sql.value.Values;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** Renders window frames, and recognizes those that DuckDB evaluates differently from PostgreSQL. */
final class WindowFrames {
    private static final Bound CURRENT_ROW = new Bound(BoundKind.CURRENT_ROW, null);
    private static final int MIN_DAYS_PER_MONTH = 28;
    private static final int MAX_DAYS_PER_MONTH = 31;

    static final WindowCalls.Frame EMPTY = new WindowCalls.Frame(
            new WindowSpecification.Frame("ROWS", CURRENT_ROW, CURRENT_ROW, "CURRENT ROW"), List.of());

    private WindowFrames() {}

    /** Returns whether the frame ends before its start, as in {@code 1 PRECEDING AND 3 PRECEDING}. */
    static boolean isInverted(WindowCalls.Frame frame) {
        BoundKind kind = frame.syntax().start().kind();
        if (frame.offsets().size() < 2 || kind != frame.syntax().end().kind()) {
            return false;
        }
        List<Expression> offsets =
                kind == BoundKind.PRECEDING ? frame.offsets() : frame.offsets().reversed();
        Object nearOffset = requireNonNull(Literals.findValue(offsets.getFirst()));
        Object farOffset = requireNonNull(Literals.findValue(offsets.getLast()));
        if (nearOffset instanceof Interval near && farOffset instanceof Interval far && near.months() != far.months()) {
            return replaceMonths(near, MAX_DAYS_PER_MONTH).compareTo(replaceMonths(far, MIN_DAYS_PER_MONTH)) < 0;
        }
        return Values.compare(nearOffset, farOffset) < 0;
    }

    private static Interval replaceMonths(Interval interval, long daysPerMonth) {
        return new Interval(
                0,
                Math.clamp(interval.days() + daysPerMonth * interval.months(), Integer.MIN_VALUE, Integer.MAX_VALUE),
                interval.micros());
    }

    /** Returns the condition that both offsets of an inverted RANGE frame give one bound: key is NULL, or a float that rounds so. */
    static Expression hasEqualBounds(WindowCalls.Frame frame, SortKey key) {
        if (!Types.isFloat(key.value().type())) {
            return ExpressionFactory.isNull(key.value());
        }
        String operator = (frame.syntax().start().kind() == BoundKind.PRECEDING) == key.isDescending() ? "+" : "-";
        return new Call(
                "$has_equal_bounds" + operator,
                "(isfinite({0}) IS NOT TRUE OR {0} %1$s {1} = {0} %1$s {2})".formatted(operator),
                List.of(key.value(), frame.offsets().getFirst(), frame.offsets().getLast()),
                SqlType.BOOLEAN,
                false);
    }

    /** Returns the frame of the rows that satisfy {@link #hasEqualBounds}. */
    static WindowCalls.Frame collapseFrame(WindowCalls.Frame frame, SortKey key) {
        return Types.isFloat(key.value().type())
                ? new WindowCalls.Frame(
                        frame.syntax(), Collections.nCopies(2, frame.offsets().getFirst()))
                : new WindowCalls.Frame(
                        new WindowSpecification.Frame(
                                "RANGE",
                                CURRENT_ROW,
                                CURRENT_ROW,
                                frame.syntax().exclusion()),
                        List.of());
    }

    static String toSql(WindowCalls.Frame frame, Function<Expression, String> expressionSql) {
        WindowSpecification.Frame syntax = frame.syntax();
        Iterator<Expression> offsets = frame.offsets().iterator();
        Function<Bound, String> boundSql =
                bound -> (bound.offset() == null ? "" : expressionSql.apply(offsets.next()) + " ")
                        + bound.kind().name().replace('_', ' ');
        return "%s BETWEEN %s AND %s EXCLUDE %s"
                .formatted(
                        syntax.mode(),
                        boundSql.apply(syntax.start()),
                        boundSql.apply(syntax.end()),
                        syntax.exclusion());
    }
}
