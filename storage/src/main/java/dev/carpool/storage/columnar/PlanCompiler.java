package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import dev.carpool.storage.columnar.AggregationPlan.KeySource;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import dev.carpool.storage.columnar.RowFunction.Binary;
import dev.carpool.storage.columnar.RowFunction.Operator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a roll-up. DuckDB evaluates whatever reads one coded column. Java evaluates only AND and OR of such
 * conditions, and the addition, subtraction, multiplication and widening of exact numbers.
 */
final class PlanCompiler {
    private static final int MAX_LONG_DIGITS = 18;
    private static final Map<String, Operator> LOGICAL_OPERATORS = Map.of("and", Operator.AND, "or", Operator.OR);

    private final CodeMapCache maps;
    private final BlockLayout layout;
    private final @Nullable LookupTables tables;

    private record ColumnExpressions(List<Expression> conjuncts, List<Expression> keys) {}

    PlanCompiler(CodeMapCache maps, BlockLayout layout, @Nullable LookupTables tables) {
        this.maps = maps;
        this.layout = layout;
        this.tables = tables;
    }

    AggregationPlan compile(Rollup rollup, long maxBytes) {
        if (rollup.streamExpressions().anyMatch(Expressions::canFail)) {
            throw new UnsupportedAggregationException("An expression can fail, so it may see only its own rows");
        }
        Map<Column, ColumnExpressions> byColumn = new LinkedHashMap<>();
        List<Expression> otherConjuncts = new ArrayList<>();
        for (Expression conjunct : rollup.predicate()) {
            Column column = findOnlyColumn(conjunct);
            (column == null ? otherConjuncts : getExpressions(byColumn, column).conjuncts()).add(conjunct);
        }
        List<KeySource> keys = new ArrayList<>();
        for (Expression key : rollup.keys()) {
            Column column = getOnlyColumn(key);
            List<Expression> columnKeys = getExpressions(byColumn, column).keys();
            keys.add(new KeySource(List.copyOf(byColumn.keySet()).indexOf(column), columnKeys.size()));
            columnKeys.add(key);
        }
        List<KeyPart> parts = new ArrayList<>();
        byColumn.forEach((column, expressions) -> {
            int index = layout.getIndex(column.name());
            parts.add(new KeyPart(
                    index,
                    maps.getTupleMap(
                            column, layout.getDictionary(index), expressions.conjuncts(), expressions.keys(), tables)));
        });
        List<Term> terms = new ArrayList<>();
        terms.add(compileTerm(
                new Rollup.Term(Measure.Kind.COUNT, null, List.of(), List.of()), SqlType.BIGINT, rollup.weight()));
        for (int index = 0; index < rollup.terms().size(); index++) {
            terms.add(compileTerm(
                    rollup.terms().get(index),
                    rollup.target().measures().get(index).getType(),
                    rollup.weight()));
        }
        return new AggregationPlan(
                layout, tables, parts, keys, compileConditions(Operator.AND, otherConjuncts), terms, maxBytes);
    }

    /** The cases correspond to those of {@link Rollup#toSql}. */
    private Term compileTerm(Rollup.Term term, SqlType type, @Nullable Column weight) {
        RowFunction filter = compileConditions(Operator.AND, term.filter());
        Column partial = term.partial();
        Measure.Kind kind = term.kind();
        if (kind == Measure.Kind.MIN || kind == Measure.Kind.MAX) {
            Expression argument = partial != null ? partial : term.arguments().getFirst();
            return new Term(kind, List.of(compileNumber(argument)), filter);
        }
        if (kind == Measure.Kind.COUNT_DISTINCT && partial == null) {
            List<RowFunction> arguments = Stream.concat(
                            Stream.ofNullable(weight == null ? null : Cells.SITE), term.arguments().stream())
                    .map(this::compileIdentity)
                    .toList();
            return new Term(kind, arguments, filter);
        }
        List<Expression> factors = Stream.concat(
                        kind == Measure.Kind.SUM ? term.arguments().stream() : Stream.empty(),
                        Stream.ofNullable(partial != null ? partial : weight))
                .toList();
        RowFunction product = Binary.reduce(
                Operator.MULTIPLY, factors.stream().map(this::compileNumber).toList());
        int scale = factors.stream().mapToInt(factor -> factor.type().scale()).sum();
        return new Term(
                Measure.Kind.SUM,
                List.of(product == null ? new RowFunction.Constant(1) : rescale(product, scale, type.scale())),
                filter);
    }

    private @Nullable RowFunction compileConditions(Operator operator, List<Expression> conditions) {
        return Binary.reduce(
                operator, conditions.stream().map(this::compileCondition).toList());
    }

    private RowFunction compileCondition(Expression condition) {
        if (findOnlyColumn(condition) == null
                && condition instanceof Call call
                && LOGICAL_OPERATORS.containsKey(call.name())) {
            Operator operator = Objects.requireNonNull(LOGICAL_OPERATORS.get(call.name()));
            return Objects.requireNonNull(compileConditions(operator, call.arguments()));
        }
        Column column = getOnlyColumn(condition);
        return new RowFunction.Condition(layout.getIndex(column.name()), getCodedExpression(column, condition));
    }

    /** Returns a function whose results are equal exactly where the expression's are. */
    private RowFunction compileIdentity(Expression expression) {
        if (ValueDictionary.isOrderedInteger(expression.type())
                || expression.type().hasDistinctEqualValues()) {
            return compileNumber(expression);
        }
        Column column = getOnlyColumn(expression);
        return new RowFunction.Code(layout.getIndex(column.name()), getCodedExpression(column, expression));
    }

    private RowFunction compileNumber(Expression expression) {
        if (!ValueDictionary.isOrderedInteger(expression.type())) {
            throw new UnsupportedAggregationException("Not an integer type: " + Expressions.toSql(expression));
        }
        Column onlyColumn = findOnlyColumn(expression);
        boolean isCoded = onlyColumn != null && layout.isKey(layout.getIndex(onlyColumn.name()));
        RowFunction arithmetic = !isCoded && expression instanceof Call call ? findArithmetic(call) : null;
        if (arithmetic != null) {
            return arithmetic;
        }
        Column column = getOnlyColumn(expression);
        return new RowFunction.Value(layout.getIndex(column.name()), getCodedExpression(column, expression));
    }

    /** Returns null unless the call is exact arithmetic without rounding. */
    private @Nullable RowFunction findArithmetic(Call call) {
        List<Expression> operands = call.arguments();
        int scale = call.type().scale();
        if (!call.type().isExactNumber()
                || !operands.stream()
                        .allMatch(operand ->
                                operand.type().isExactNumber() && operand.type().scale() <= scale)) {
            return null;
        }
        if (operands.size() == 1) {
            return call.name().equals("cast") ? compileAtScale(operands.getFirst(), scale) : null;
        }
        if (operands.size() != 2) {
            return null;
        }
        Expression left = operands.getFirst();
        Expression right = operands.getLast();
        return switch (call.name()) {
            case "+" -> new Binary(Operator.ADD, compileAtScale(left, scale), compileAtScale(right, scale));
            case "-" -> new Binary(Operator.SUBTRACT, compileAtScale(left, scale), compileAtScale(right, scale));
            case "*" ->
                rescale(
                        new Binary(Operator.MULTIPLY, compileNumber(left), compileNumber(right)),
                        left.type().scale() + right.type().scale(),
                        scale);
            default -> null;
        };
    }

    private RowFunction compileAtScale(Expression expression, int scale) {
        return rescale(compileNumber(expression), expression.type().scale(), scale);
    }

    private static RowFunction rescale(RowFunction function, int scale, int targetScale) {
        if (targetScale < scale || targetScale - scale > MAX_LONG_DIGITS) {
            throw new UnsupportedAggregationException(
                    "Cannot rescale a number: scale=%d, targetScale=%d".formatted(scale, targetScale));
        }
        return targetScale == scale
                ? function
                : new Binary(
                        Operator.MULTIPLY, function, new RowFunction.Constant(Math.powExact(10L, targetScale - scale)));
    }

    private CodedExpression getCodedExpression(Column column, Expression expression) {
        return maps.getCodedExpression(
                column, layout.getDictionary(layout.getIndex(column.name())), expression, tables);
    }

    private static ColumnExpressions getExpressions(Map<Column, ColumnExpressions> byColumn, Column column) {
        return byColumn.computeIfAbsent(column, _ -> new ColumnExpressions(new ArrayList<>(), new ArrayList<>()));
    }

    private static Column getOnlyColumn(Expression expression) {
        Column column = findOnlyColumn(expression);
        if (column == null) {
            throw new UnsupportedAggregationException(
                    "An expression reads several columns: " + Expressions.toSql(expression));
        }
        return column;
    }

    /** Returns null if the expression reads several columns. A constant is a function of the site. */
    private static @Nullable Column findOnlyColumn(Expression expression) {
        List<Column> columns = Expressions.streamColumns(expression).distinct().toList();
        return columns.size() > 1 ? null : columns.isEmpty() ? Cells.SITE : columns.getFirst();
    }
}
