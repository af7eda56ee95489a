package dev.carpool.storage.columnar;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.AggregationPlan.KeyPart;
import dev.carpool.storage.columnar.AggregationPlan.KeySource;
import dev.carpool.storage.columnar.AggregationPlan.Term;
import dev.carpool.storage.columnar.RowFunction.Operator;
import dev.carpool.storage.columnar.RowFunction.UnaryOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles one roll-up. An expression over one coded column becomes a map of its codes. Java evaluates the others, as far
 * as {@link FunctionCompiler} can. If neither works, a single column of numbers is coded in addition, and an expression
 * over several columns becomes a map of the combinations of its operands.
 */
final class PlanCompiler {
    private static final Column CONDITION = new Column("$condition", SqlType.BOOLEAN);
    private static final int MAX_COMBINED_OPERAND_COUNT = 8;

    private final CodeMapCache maps;
    private final BlockLayout layout;
    private final @Nullable LookupTables tables;
    private final List<ColumnForm> inputs = new ArrayList<>();

    /** The columns that stand for a time bucket of a timestamp column. */
    private final Map<Column, ColumnForm> bucketForms = new HashMap<>();

    /** Without it, each enclosing expression would try these again. */
    private final Set<Expression> uncombinableExpressions = new HashSet<>();

    /** The expressions that occur several times, and that are not being compiled. */
    private final Set<Expression> repeatedExpressions = new HashSet<>();

    private final Map<Expression, RowFunction> sharedFunctions = new HashMap<>();

    private final FunctionCompiler functions = new FunctionCompiler(this::findOperand, this::findMappedNumber);

    /**
     * The conjuncts and keys over one operand, which is a coded column, a condition or branch index that Java evaluates,
     * or a combination that is no integer.
     */
    private record OperandUses(List<Expression> conjuncts, List<Expression> keys) {}

    /** A function that returns codes, also for NULL. */
    private record Codes(RowFunction function, ValueDictionary dictionary) {
        RowFunction withNulls() {
            return new RowFunction.NullableCodes(function, dictionary);
        }
    }

    PlanCompiler(CodeMapCache maps, BlockLayout layout, @Nullable LookupTables tables) {
        this.maps = maps;
        this.layout = layout;
        this.tables = tables;
    }

    AggregationPlan compile(Rollup rollup, long maxBytes) {
        if (rollup.streamExpressions().anyMatch(Expressions::canFail)) {
            throw new UnsupportedAggregationException("An expression can fail, so it may see only its own rows");
        }
        Set<Expression> visited = new HashSet<>();
        for (Rollup.Term term : rollup.terms()) {
            insertBuckets(term.arguments()).forEach(argument -> findRepetitions(argument, visited));
            insertBuckets(term.filter()).forEach(conjunct -> findRepetitions(conjunct, visited));
        }
        insertBuckets(rollup.keys()).forEach(key -> findRepetitions(key, visited));
        Map<Expression, OperandUses> usesByOperand = new LinkedHashMap<>();
        for (Expression conjunct : insertBuckets(rollup.predicate())) {
            Expression operand = chooseOperand(conjunct);
            getUses(usesByOperand, operand).conjuncts().add(operand instanceof Column ? conjunct : CONDITION);
        }
        List<KeySource> keys = new ArrayList<>();
        List<RowFunction> numberKeys = new ArrayList<>();
        for (Expression key : insertBuckets(rollup.keys())) {
            LabelCase labels = needsMap(key) ? null : LabelCase.find(key);
            if (labels != null
                    || key.type().equals(SqlType.BOOLEAN)
                    || needsMap(key)
                    || !ValueDictionary.isOrderedInteger(key.type())) {
                Expression operand = labels != null ? labels.branchIndex() : chooseOperand(key);
                List<Expression> operandKeys = getUses(usesByOperand, operand).keys();
                keys.add(new KeySource(List.copyOf(usesByOperand.keySet()).indexOf(operand), operandKeys.size()));
                operandKeys.add(
                        labels != null ? labels.label() : operand instanceof Column ? key : getResultColumn(key));
            } else {
                keys.add(new KeySource(-1, numberKeys.size()));
                numberKeys.add(compileNumber(key));
            }
        }
        List<KeyPart> parts = new ArrayList<>();
        usesByOperand.forEach((operand, uses) -> parts.add(compilePart(operand, uses)));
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
                rollup,
                layout,
                tables,
                new AggregationPlan.Steps(
                        inputs, parts, numberKeys, keys, terms, Restriction.findAll(rollup.predicate(), layout)),
                maps.indexes,
                maxBytes);
    }

    /** Returns the column that stands for the result of an operand. It is {@link #CONDITION} for a boolean. */
    private static Column getResultColumn(Expression operand) {
        return new Column(CONDITION.name(), operand.type());
    }

    private KeyPart compilePart(Expression operand, OperandUses uses) {
        if (operand instanceof Column column) {
            int inputIndex = addInput(getCodedForm(column));
            return new KeyPart(
                    new RowFunction.Input(inputIndex),
                    layout.isConstant(column.name()) ? inputIndex : -1,
                    maps.getTupleMap(column, getDictionary(column), uses.conjuncts(), uses.keys(), tables));
        }
        if (!ValueDictionary.isOrderedInteger(operand.type())) {
            Codes codes = compileCodes(operand);
            return new KeyPart(
                    codes.function(),
                    -1,
                    maps.getTupleMap(
                            getResultColumn(operand), codes.dictionary(), uses.conjuncts(), uses.keys(), tables));
        }
        if (!operand.type().equals(SqlType.BOOLEAN)) {
            return new KeyPart(
                    compileNumber(operand),
                    -1,
                    maps.getTupleMap(LabelCase.BRANCH, maps.branches, uses.conjuncts(), uses.keys(), tables));
        }
        RowFunction codes = uses.keys().isEmpty()
                ? require(functions.findFlag(Operator.AND, List.of(operand)), List.of(operand))
                : new RowFunction.Unary(UnaryOperator.BOOLEAN_CODE, compileNumber(operand));
        return new KeyPart(
                codes, -1, maps.getTupleMap(CONDITION, maps.booleans, uses.conjuncts(), uses.keys(), tables));
    }

    /** The cases correspond to those of {@link Rollup#toSql}. */
    private Term compileTerm(Rollup.Term term, SqlType type, @Nullable Column weight) {
        List<Expression> conjuncts = insertBuckets(term.filter());
        List<Expression> arguments = insertBuckets(term.arguments());
        RowFunction filter =
                conjuncts.isEmpty() ? null : require(functions.findFlag(Operator.AND, conjuncts), conjuncts);
        Column partial = term.partial();
        Measure.Kind kind = term.kind();
        if (kind == Measure.Kind.MIN || kind == Measure.Kind.MAX) {
            Expression value = partial != null ? partial : arguments.getFirst();
            if (!ValueDictionary.hasComparator(type)) {
                return new Term(kind, List.of(applyFilter(filter, compileNumber(value))), null);
            }
            Codes codes = compileCodes(value);
            return new Term(kind, List.of(applyFilter(filter, codes.withNulls())), null, codes.dictionary());
        }
        if (kind == Measure.Kind.COUNT_DISTINCT && partial == null) {
            String countedName =
                    (arguments.size() == 1 && arguments.getFirst() instanceof Column column && !isCoded(column))
                            ? column.name()
                            : null;
            return new Term(
                    kind,
                    arguments.stream()
                            .map(argument -> applyFilter(filter, compileIdentity(argument)))
                            .toList(),
                    countedName);
        }
        List<Expression> factors = Stream.concat(
                        kind == Measure.Kind.SUM ? arguments.stream() : Stream.empty(),
                        Stream.ofNullable(partial != null ? partial : weight))
                .toList();
        Stream<RowFunction> product = factors.isEmpty()
                ? Stream.empty()
                : Stream.of(new RowFunction.Unary(
                        UnaryOperator.NULL_TO_ZERO, require(functions.findProduct(factors, type.scale()), factors)));
        List<RowFunction> filtered =
                Stream.concat(product, Stream.ofNullable(filter)).toList();
        return new Term(
                Measure.Kind.SUM,
                List.of(
                        filtered.isEmpty()
                                ? FunctionCompiler.ONE
                                : RowFunction.Binary.reduce(Operator.MULTIPLY, filtered)),
                null);
    }

    private static RowFunction applyFilter(@Nullable RowFunction filter, RowFunction value) {
        return filter == null ? value : new RowFunction.Choice(filter, value, FunctionCompiler.NULL);
    }

    /** Returns a function whose results are equal exactly where the expression's are. */
    private RowFunction compileIdentity(Expression expression) {
        return (ValueDictionary.isOrderedInteger(expression.type())
                        || expression.type().hasDistinctEqualValues())
                ? compileNumber(expression)
                : compileCodes(expression).withNulls();
    }

    private RowFunction compileNumber(Expression expression) {
        return require(functions.findNumber(expression), List.of(expression));
    }

    private Codes compileCodes(Expression expression) {
        RowFunction.Mapped mapped = findMapped(expression, true);
        if (mapped != null) {
            return new Codes(mapped, mapped.expression().values());
        }
        RowFunction.Combined combined = require(findCombined(expression, false), List.of(expression));
        return new Codes(combined, combined.map().output);
    }

    private @Nullable RowFunction findMappedNumber(Expression expression) {
        RowFunction mapped = findMapped(expression, false);
        return mapped != null ? mapped : findCombined(expression, true);
    }

    private RowFunction.@Nullable Combined findCombined(Expression expression, boolean returnsNumbers) {
        if (uncombinableExpressions.contains(expression)) {
            return null;
        }
        Map<Expression, Codes> operands = new LinkedHashMap<>();
        boolean hasOperands = collectOperands(expression, operands);
        List<ValueDictionary> dictionaries =
                operands.values().stream().map(Codes::dictionary).toList();
        if (!hasOperands || CombinationMap.countCombinations(dictionaries) > CombinationMap.MAX_COMBINATION_COUNT) {
            uncombinableExpressions.add(expression);
            return null;
        }
        return new RowFunction.Combined(
                operands.values().stream().map(Codes::function).toList(),
                maps.getCombinationMap(List.copyOf(operands.keySet()), dictionaries, expression, tables),
                returnsNumbers);
    }

    /**
     * Adds the outermost conditions, and expressions of one column, below an expression. Returns false if they are too many, or
     * if one is a number that would need a dictionary only for this.
     */
    private boolean collectOperands(Expression expression, Map<Expression, Codes> operands) {
        for (Expression child : expression.getChildren()) {
            if (Expressions.streamColumns(child).findAny().isEmpty() || operands.containsKey(child)) {
                continue;
            }
            if (operands.size() == MAX_COMBINED_OPERAND_COUNT) {
                return false;
            }
            RowFunction condition = child.type().equals(SqlType.BOOLEAN) ? functions.findNumber(child) : null;
            if (condition != null) {
                operands.put(
                        child, new Codes(new RowFunction.Unary(UnaryOperator.BOOLEAN_CODE, condition), maps.booleans));
            } else if (needsMap(child)) {
                operands.put(child, compileCodes(child));
            } else if (findOnlyColumn(child) != null || !collectOperands(child, operands)) {
                return false;
            }
        }
        return true;
    }

    private static <T extends RowFunction> T require(@Nullable T function, List<Expression> expressions) {
        if (function == null) {
            throw new UnsupportedAggregationException("Cannot evaluate expressions="
                    + expressions.stream().map(Expressions::toSql).toList());
        }
        return function;
    }

    /** Collects the outermost calls and lookups that were visited before. */
    private void findRepetitions(Expression expression, Set<Expression> visited) {
        if (expression.getChildren().isEmpty()) {
            return;
        }
        if (!visited.add(expression)) {
            repeatedExpressions.add(expression);
        } else if (expression.getChildren().size() <= FunctionCompiler.MAX_ARGUMENT_COUNT) {
            expression.getChildren().forEach(child -> findRepetitions(child, visited));
        }
    }

    private @Nullable RowFunction findOperand(Expression expression) {
        if (!repeatedExpressions.isEmpty() && repeatedExpressions.remove(expression)) {
            RowFunction function = functions.findNumber(expression);
            if (function != null
                    && !(function instanceof RowFunction.Input || function instanceof RowFunction.Constant)
                    && sharedFunctions.size() < SharedVectors.MAX_VECTOR_COUNT) {
                sharedFunctions.put(expression, new RowFunction.Shared(sharedFunctions.size(), function));
            }
        }
        RowFunction shared = sharedFunctions.isEmpty() ? null : sharedFunctions.get(expression);
        if (shared != null) {
            return shared;
        }
        Column column = expression instanceof Literal ? null : findOnlyColumn(expression);
        if (column != null && isCoded(column)) {
            return findMapped(expression, false);
        }
        return expression instanceof Column number
                ? new RowFunction.Input(addInput(layout.getForm(number.name())))
                : null;
    }

    private RowFunction.@Nullable Mapped findMapped(Expression expression, boolean returnsCodes) {
        Column column = findOnlyColumn(expression);
        return column == null
                ? null
                : new RowFunction.Mapped(
                        addInput(getCodedForm(column)),
                        layout.isConstant(column.name()),
                        maps.getCodedExpression(column, getDictionary(column), expression, tables),
                        returnsCodes);
    }

    private Expression chooseOperand(Expression expression) {
        return needsMap(expression) ? Objects.requireNonNull(findOnlyColumn(expression)) : expression;
    }

    /** Returns whether an expression reads one column, and that is coded or Java cannot evaluate the expression. */
    private boolean needsMap(Expression expression) {
        Column column = findOnlyColumn(expression);
        return column != null
                && (isCoded(column)
                        || new FunctionCompiler(
                                                operand -> operand instanceof Column ? FunctionCompiler.ZERO : null,
                                                _ -> null)
                                        .findNumber(expression)
                                == null);
    }

    private List<Expression> insertBuckets(List<Expression> expressions) {
        return expressions.stream().map(this::insertBuckets).toList();
    }

    private Expression insertBuckets(Expression expression) {
        TimeBucket bucket = expression instanceof Call call ? TimeBucket.find(call) : null;
        if (bucket == null || !(expression.getChildren().getFirst() instanceof Column column)) {
            return expression.mapChildren(this::insertBuckets);
        }
        Column replacement = new Column(column.name() + "$" + bucket, column.type());
        bucketForms.put(replacement, new ColumnForm(column.name(), bucket, maps.getDictionary(replacement)));
        return expression.mapChildren(child -> child.equals(column) ? replacement : child);
    }

    private boolean isCoded(Column column) {
        return bucketForms.containsKey(column) || layout.isCoded(column.name());
    }

    private ColumnForm getCodedForm(Column column) {
        ColumnForm form = bucketForms.get(column);
        return form != null ? form : new ColumnForm(column.name(), null, layout.getDictionary(column.name()));
    }

    private ValueDictionary getDictionary(Column column) {
        return Objects.requireNonNull(getCodedForm(column).dictionary());
    }

    private int addInput(ColumnForm form) {
        if (!inputs.contains(form)) {
            inputs.add(form);
        }
        return inputs.indexOf(form);
    }

    private static OperandUses getUses(Map<Expression, OperandUses> usesByOperand, Expression operand) {
        return usesByOperand.computeIfAbsent(operand, _ -> new OperandUses(new ArrayList<>(), new ArrayList<>()));
    }

    /** Returns null if the expression reads several columns. A constant is a function of the site. */
    static @Nullable Column findOnlyColumn(Expression expression) {
        List<Column> columns = Expressions.streamColumns(expression).distinct().toList();
        return columns.size() > 1 ? null : columns.isEmpty() ? AggregateRows.SITE : columns.getFirst();
    }
}
