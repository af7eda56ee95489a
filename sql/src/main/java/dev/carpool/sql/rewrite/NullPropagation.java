package dev.carpool.sql.rewrite;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import java.util.Collection;
import java.util.Set;
import java.util.function.Predicate;

/** What expressions evaluate to when columns are NULL, as on the unmatched rows of an outer join. */
public final class NullPropagation {
    /** Functions whose result is NULL exactly when an argument is. */
    private static final Set<String> STRICT_FUNCTIONS = Set.of(
            "=",
            "<>",
            "<",
            "<=",
            ">",
            ">=",
            "+",
            "-",
            "*",
            "/",
            "%",
            "not",
            "cast",
            "negate",
            "abs",
            "round",
            "trunc",
            "floor",
            "ceil",
            "sign",
            "lower",
            "upper",
            "length",
            "left",
            "right",
            "rtrim",
            "ltrim",
            "btrim",
            "substr",
            "like",
            "ilike",
            "~~",
            "~~*",
            "to_text",
            "$sort_key",
            "$with_scale");

    private NullPropagation() {}

    /** Returns whether the call is NULL exactly when one of its arguments is. */
    static boolean isStrict(Call call) {
        return STRICT_FUNCTIONS.contains(call.name())
                || call.name().startsWith("extract_")
                || call.name().startsWith("date_trunc_")
                || (call.name().equals("in")
                        && call.arguments().stream()
                                .skip(1)
                                .allMatch(candidate -> Literals.findValue(candidate) != null));
    }

    /** Returns expression with NULL in place of the columns, simplified. */
    public static Expression assumeNull(Expression expression, Collection<Column> columns) {
        return assumeNull(expression, node -> node instanceof Column column && columns.contains(column));
    }

    /** Returns expression with NULL in place of the subexpressions that satisfy isNull, simplified. */
    static Expression assumeNull(Expression expression, Predicate<Expression> isNull) {
        if (isNull.test(expression)) {
            return ExpressionFactory.nullOf(expression.type());
        }
        Expression result = expression.mapChildren(child -> assumeNull(child, isNull));
        boolean isStrict = result instanceof Lookup || (result instanceof Call call && isStrict(call));
        if (isStrict && result.getChildren().stream().anyMatch(Literals::isNull)) {
            return ExpressionFactory.nullOf(expression.type());
        }
        return result instanceof Call call ? Substitution.simplify(call) : result;
    }

    /** Returns whether no row in which all the columns are NULL passes the conjuncts. */
    public static boolean rejectsNulls(Collection<Expression> conjuncts, Collection<Column> columns) {
        return conjuncts.stream().anyMatch(conjunct -> isNeverTrue(assumeNull(conjunct, columns)));
    }

    private static boolean isNeverTrue(Expression predicate) {
        if (predicate.isCall("and")) {
            return predicate.getChildren().stream().anyMatch(NullPropagation::isNeverTrue);
        }
        if (predicate.isCall("or")) {
            return predicate.getChildren().stream().allMatch(NullPropagation::isNeverTrue);
        }
        return Predicates.isContradiction(Predicates.splitConjuncts(predicate));
    }
}
