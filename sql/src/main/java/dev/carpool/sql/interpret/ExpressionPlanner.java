package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Token;
import dev.carpool.sql.rewrite.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses and plans the expressions over one input. Generated SQL has parentheses around each operator, so an unparenthesized
 * chain of different operators is unsupported.
 */
final class ExpressionPlanner {
    private static final Scalar TRUE = Scalar.createConstant(true, SqlType.BOOLEAN, true);

    private final SqlCursor cursor;
    private final Plan input;
    private final List<AggregateOperator.Call> aggregateCalls = new ArrayList<>();
    private final List<WindowOperator.Call> windowCalls = new ArrayList<>();

    ExpressionPlanner(SqlCursor cursor, Plan input) {
        this.cursor = cursor;
        this.input = input;
    }

    /** Returns the aggregates of the expressions so far. These refer to them as columns after the input's. */
    List<AggregateOperator.Call> getAggregateCalls() {
        return List.copyOf(aggregateCalls);
    }

    /** Like {@link #getAggregateCalls}. At most one of the two lists is not empty. */
    List<WindowOperator.Call> getWindowCalls() {
        return List.copyOf(windowCalls);
    }

    /** Plans an expression without aggregates and window functions. */
    Scalar planScalar() {
        Scalar scalar = planExpression();
        require(scalar.readsOnly(index -> index < input.fields().size()), "an aggregate outside the select list");
        return scalar;
    }

    Scalar planExpression() {
        Scalar first = planPredicate();
        if (!cursor.peek().isAnyOf("and", "or")) {
            return first;
        }
        String name = cursor.peek().text();
        List<Scalar> operands = new ArrayList<>(List.of(first));
        while (cursor.accept(name)) {
            operands.add(planPredicate());
        }
        return Logic.createJunction(name, operands);
    }

    /** Plans an ORDER BY clause, if one is next. */
    List<SortOperator.Key> planOrder() {
        return !cursor.accept("order", "by")
                ? List.of()
                : cursor.parseList(() -> {
                    Scalar value = planScalar();
                    require(!value.isUntyped(), "a position in ORDER BY");
                    boolean isDescending = !cursor.accept("asc") && cursor.accept("desc");
                    boolean isNullsFirst = !cursor.accept("nulls", "last") && cursor.accept("nulls", "first");
                    return new SortOperator.Key(value, isDescending, isNullsFirst);
                });
    }

    private Scalar planPredicate() {
        if (cursor.accept("not")) {
            return Logic.createNot(planPrimary());
        }
        if (cursor.accept("-")) {
            return Arithmetic.createNegation(planPrimary());
        }
        Scalar left = planPrimary();
        Token operator = cursor.peek();
        if (operator.type() == Token.Type.OPERATOR) {
            cursor.next();
            return switch (operator.text()) {
                case "=", "<>", "<", "<=", ">", ">=" -> Logic.createComparison(operator.text(), left, planPrimary());
                case "+", "-", "*", "//", "%" -> Arithmetic.createBinary(operator.text(), left, planPrimary());
                case "||" -> ScalarFunctions.createConcatenation(left, planPrimary());
                default -> throw new UnsupportedSqlException("the operator " + operator.text());
            };
        }
        if (cursor.accept("in")) {
            return Logic.createIn(Predicates.concat(List.of(left), cursor.parseParenthesizedList(this::planScalar)));
        }
        if (cursor.accept("is", "not", "distinct", "from")) {
            return Logic.createNotDistinct(left, planPrimary());
        }
        if (!cursor.accept("is")) {
            return left;
        }
        boolean isNegated = cursor.accept("not");
        Token value = cursor.next();
        require(value.isAnyOf("null", "true", "false"), "IS " + value.text());
        Scalar test = Logic.createIsTest(left, value.is("null") ? null : value.is("true"));
        return isNegated ? Logic.createNot(test) : test;
    }

    private Scalar planPrimary() {
        Token token = cursor.peek();
        if (token.is("(")) {
            return cursor.parseParenthesized(this::planExpression);
        }
        if (token.type() == Token.Type.NUMBER) {
            return Scalar.createConstant((long) cursor.expectInteger(), SqlType.INTEGER, false);
        }
        cursor.next();
        if (token.type() == Token.Type.STRING) {
            return Scalar.createConstant(token.text(), SqlType.TEXT, true);
        }
        if (token.isIdentifier() && cursor.accept(".")) {
            return input.resolveColumn(token.text(), cursor.expectLabel());
        }
        if (token.type() == Token.Type.QUOTED_NAME) {
            return input.resolveColumn(null, token.text());
        }
        require(token.type() == Token.Type.WORD, "the token " + token.text());
        return switch (token.text()) {
            case "true", "false" -> Scalar.createConstant(token.is("true"), SqlType.BOOLEAN, true);
            case "null" -> Scalar.createConstant(null, SqlType.INTEGER, false);
            case "cast" -> cursor.parseParenthesized(this::planCast);
            case "case" -> planCase();
            default -> cursor.peek().is("(") ? planCall(token.text()) : input.resolveColumn(null, token.text());
        };
    }

    private Scalar planCast() {
        Scalar value = planExpression();
        cursor.expect("as");
        String name = cursor.expectLabel();
        SqlType type = switch (name) {
            case "boolean" -> SqlType.BOOLEAN;
            case "smallint" -> SqlType.SMALLINT;
            case "integer" -> SqlType.INTEGER;
            case "bigint" -> SqlType.BIGINT;
            case "varchar" -> SqlType.TEXT;
            case "date" -> SqlType.DATE;
            case "timestamp" -> SqlType.TIMESTAMP;
            case "decimal" -> {
                List<Integer> modifiers = cursor.parseParenthesizedList(cursor::expectInteger);
                require(modifiers.size() == 2, "a decimal without a scale");
                yield SqlType.numeric(modifiers.getFirst(), modifiers.getLast());
            }
            default -> throw new UnsupportedSqlException("the type " + name);
        };
        return Conversions.createCast(value, type);
    }

    private Scalar planCase() {
        List<Scalar> conditions = new ArrayList<>();
        List<Scalar> results = new ArrayList<>();
        while (cursor.accept("when")) {
            conditions.add(planExpression());
            cursor.expect("then");
            results.add(planExpression());
        }
        results.add(cursor.accept("else") ? planExpression() : Scalar.createConstant(null, SqlType.INTEGER, false));
        cursor.expect("end");
        return Logic.createCase(conditions, results);
    }

    private Scalar planCall(String name) {
        Optional<AggregateFunction.Kind> kind = AggregateFunction.findKind(name);
        if (kind.isPresent()) {
            return planAggregate(kind.get());
        }
        return switch (name) {
            case "row_number" -> planRanking(WindowOperator.Frame.THROUGH_ROW);
            case "rank" -> planRanking(WindowOperator.Frame.THROUGH_FIRST_PEER);
            case "dense_rank" -> planRanking(WindowOperator.Frame.FIRST_PEERS);
            case "grouping" -> {
                aggregateCalls.add(
                        new AggregateOperator.GroupingCall(cursor.parseParenthesizedList(this::planColumnIndex)));
                yield referToLastCall(SqlType.BIGINT);
            }
            default -> ScalarFunctions.createCall(name, cursor.parseParenthesizedList(this::planExpression));
        };
    }

    /** Plans an expression that is a column of the input, and returns its index. */
    int planColumnIndex() {
        if (planScalar().form() instanceof Scalar.Reference reference) {
            return reference.index();
        }
        throw new UnsupportedSqlException("a grouping expression");
    }

    private Scalar planAggregate(AggregateFunction.Kind kind) {
        cursor.expect("(");
        boolean isDistinct = cursor.accept("distinct");
        Scalar argument = cursor.accept("*") ? TRUE : planScalar();
        cursor.expect(")");
        if (cursor.accept("filter", "(", "where")) {
            argument = Logic.createCase(
                    List.of(planScalar()), List.of(argument, Scalar.createConstant(null, argument.type(), true)));
            cursor.expect(")");
        }
        require(!argument.canFail() && !argument.isUntyped(), "the argument of an aggregate");
        AggregateFunction function = new AggregateFunction(kind, argument, isDistinct);
        if (cursor.peek().is("over")) {
            require(!isDistinct, "DISTINCT in a window function");
            return planWindow(function, null);
        }
        aggregateCalls.add(new AggregateOperator.FunctionCall(function));
        return referToLastCall(function.getType());
    }

    private Scalar planRanking(WindowOperator.Frame frame) {
        cursor.expect("(", ")");
        return planWindow(new AggregateFunction(AggregateFunction.Kind.COUNT, TRUE, false), frame);
    }

    /** {@code fixedFrame} is null for a function that uses the frame clause. */
    private Scalar planWindow(AggregateFunction function, WindowOperator.@Nullable Frame fixedFrame) {
        cursor.expect("over", "(");
        List<Scalar> partitionBy = cursor.accept("partition", "by") ? cursor.parseList(this::planScalar) : List.of();
        List<SortOperator.Key> orderBy = planOrder();
        boolean endsAtRow = cursor.accept("rows", "unbounded", "preceding")
                || cursor.accept(
                        "rows",
                        "between",
                        "unbounded",
                        "preceding",
                        "and",
                        "current",
                        "row",
                        "exclude",
                        "no",
                        "others");
        cursor.expect(")");
        require(
                Stream.concat(partitionBy.stream(), orderBy.stream().map(SortOperator.Key::value))
                        .noneMatch(Scalar::canFail),
                "a window key that can fail");
        WindowOperator.Frame frame = Objects.requireNonNullElse(
                fixedFrame, endsAtRow ? WindowOperator.Frame.THROUGH_ROW : WindowOperator.Frame.THROUGH_PEERS);
        windowCalls.add(new WindowOperator.Call(function, partitionBy, orderBy, frame));
        return referToLastCall(function.getType());
    }

    private Scalar referToLastCall(SqlType type) {
        require(aggregateCalls.isEmpty() || windowCalls.isEmpty(), "a window function beside an aggregate");
        return Scalar.createReference(
                input.fields().size() + aggregateCalls.size() + windowCalls.size() - 1, type, true);
    }
}
