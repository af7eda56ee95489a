package dev.carpool.sql.function;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import java.util.Set;

/**
 * The calls that raise no error for any value of their argument types. {@link Call#canFail} is weaker: it ignores the ends of the
 * calendar and the limits of a Java implementation, which a user reaches only on purpose.
 */
public final class TotalCalls {
    /** Each is total only as native SQL that is declared infallible. */
    public static final Set<String> NAMES = Set.of(
            "and",
            "or",
            "not",
            "=",
            "<>",
            "<",
            "<=",
            ">",
            ">=",
            "in",
            "is_null",
            "is_not_null",
            "is_not_distinct_from",
            "case",
            "coalesce",
            "greatest",
            "least",
            "like",
            "cast",
            "+",
            "-",
            "*",
            "abs",
            "extract_year",
            "extract_isoyear",
            "extract_quarter",
            "extract_month",
            "extract_week",
            "extract_day",
            "extract_dow",
            "extract_isodow",
            "extract_doy",
            "extract_hour",
            "extract_minute",
            "date_trunc_year",
            "date_trunc_quarter",
            "date_trunc_month",
            "date_trunc_week",
            "date_trunc_hour",
            "date_trunc_minute");

    private TotalCalls() {}

    public static boolean isTotal(Expression expression) {
        return expression.streamNodes().allMatch(node -> !(node instanceof Call call) || isListed(call));
    }

    private static boolean isListed(Call call) {
        // Repeated shifts of a date would leave the range of a timestamp.
        boolean isTimeArithmetic = (call.isCall("+") || call.isCall("-") || call.isCall("*"))
                && !call.type().isExactNumber();
        return NAMES.contains(call.name())
                && !call.canFail()
                && !isTimeArithmetic
                && !call.template().contains(JavaCall.SQL_FUNCTION_NAME);
    }
}
