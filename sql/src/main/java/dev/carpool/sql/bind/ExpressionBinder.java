package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.DATATYPE_MISMATCH;
import static dev.carpool.core.ErrorCode.GROUPING_ERROR;
import static dev.carpool.core.ErrorCode.INDETERMINATE_DATATYPE;
import static dev.carpool.core.ErrorCode.WINDOWING_ERROR;
import static dev.carpool.core.ErrorCode.WRONG_OBJECT_TYPE;
import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.call;
import static dev.carpool.sql.function.ExpressionFactory.caseWhen;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.not;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.function.SpecialFunctions;
import dev.carpool.sql.function.TableFunctions;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the expressions of one clause.
 *
 * @param stage receives the clause's subqueries
 * @param clause names the clause in errors
 * @param aggregation set if the clause is evaluated after grouping
 * @param windows set if the clause allows window functions
 */
record ExpressionBinder(
        QueryBinder queries,
        Scope scope,
        Stage stage,
        String clause,
        @Nullable Aggregation aggregation,
        @Nullable WindowBinder windows) {
    private static final String SYSTEM_FUNCTION_BODY = "the body of a function";

    /** The internal functions of two arguments that the body of a system function can call, with pg_ for their $. */
    private static final Set<String> SYSTEM_PRIMITIVES = Set.of("pg_raise_error", "pg_parse_object_name");

    private static final Set<String> JSON_ROW_FUNCTIONS =
            Set.of("to_json", "to_jsonb", "row_to_json", "json_agg", "jsonb_agg");

    ExpressionBinder(QueryBinder queries, Scope scope, Stage stage, String clause) {
        this(queries, scope, stage, clause, null, null);
    }

    ExpressionBinder withAggregation(Aggregation value) {
        return new ExpressionBinder(queries, scope, stage, clause, value, windows);
    }

    ExpressionBinder withWindows(WindowBinder value) {
        return new ExpressionBinder(queries, scope, stage, clause, aggregation, value);
    }

    Expression bind(Node node) {
        BindContext context = queries.getContext();
        return context.runNested(() -> {
            Optional<Expression> key = aggregation == null ? Optional.empty() : aggregation.findKey(node);
            return context.checkSize(key.orElseGet(() -> bindNode(node)));
        });
    }

    /** Binds a condition. A missing one is true. */
    Expression bindPredicate(@Nullable Node node, String construct) {
        return node == null ? ExpressionFactory.TRUE : Casts.convertImplicitly(bind(node), SqlType.BOOLEAN, construct);
    }

    /** Binds a row count or a frame offset. Any number is accepted for a numeric type. */
    Expression bindAs(Node node, SqlType type) {
        Expression value = bind(node);
        boolean isNumber = Types.getCategory(value.type()) == Types.Category.NUMBER
                && Types.getCategory(type) == Types.Category.NUMBER;
        return isNumber ? Casts.convert(value, type) : Casts.convertImplicitly(value, type, clause);
    }

    List<SortKey> bindSortKeys(List<Node.SortItem> items) {
        return Lists.map(items, item -> new SortKey(bind(item.value()), item.isDescending(), item.isNullsFirst()));
    }

    static boolean isRow(Node node) {
        return node instanceof Node.Construct construct && construct.form() == Node.Form.ROW;
    }

    /** Returns the fields of a row constructor, or any other expression as the only field. */
    List<Expression> bindRow(Node node) {
        return isRow(node) ? bindAll(node.getChildren()) : List.of(bind(node));
    }

    private List<Expression> bindAll(List<Node> nodes) {
        return Lists.map(nodes, this::bind);
    }

    private Expression bindNode(Node node) {
        return switch (node) {
            case Node.Constant constant -> bindLiteral(constant);
            case Node.Parameter parameter -> queries.getContext().bindParameter(parameter.number());
            case Node.Name name when !findRowQualifier(name).isEmpty() -> bindNode(new Node.Star(name.parts()));
            case Node.Name name -> scope.resolve(name.parts());
            case Node.FieldReference reference -> scope.resolve(reference.index());
            case Node.Star star ->
                scope.resolve(scope.findFunctionField(star.qualifier())
                        .orElseThrow(() -> unsupported("a whole-row reference")));
            case Node.Construct construct -> bindConstruct(construct.form(), construct.operands());
            case Node.Cast cast -> CastBinder.bind(cast, this);
            case Node.FunctionCall call -> bindCall(call);
            case Node.Subquery subquery -> stage.bindOnce(scope, node, () -> new SubqueryBinder(this).bind(subquery));
            case Node.Quantified quantified -> new SubqueryBinder(this).bind(quantified);
            case Node.Operator(String symbol, List<Node> operands)
            when symbol.equals("+") && operands.size() == 1 ->
                CastBinder.replaceModifiers(SpecialFunctions.createOperator(symbol, bindAll(operands)), List.of());
            case Node.Operator(String symbol, List<Node> operands) ->
                operands.size() == 2 && isRow(operands.getFirst())
                        ? RowComparisons.create(symbol, bindRow(operands.getFirst()), bindOtherRow(operands.getLast()))
                        : SpecialFunctions.createOperator(symbol, bindAll(operands));
        };
    }

    /** Binds what a row is compared with: another row, or a subquery of at most one row. */
    private List<Expression> bindOtherRow(Node node) {
        return node instanceof Node.Subquery subquery && subquery.kind() == Node.SubqueryKind.SCALAR
                ? new SubqueryBinder(this).bindRow(subquery.query())
                : bindRow(node);
    }

    private static Expression bindLiteral(Node.Constant constant) {
        Literal untyped = new Literal(constant.text(), Types.UNKNOWN);
        return switch (constant.kind()) {
            case STRING -> untyped;
            case BOOLEAN -> Casts.convert(untyped, SqlType.BOOLEAN);
            case NUMBER -> {
                Expression number = Casts.convert(untyped, Types.NUMERIC);
                BigDecimal value = (BigDecimal) requireNonNull(Literals.findValue(number));
                boolean isInteger = requireNonNull(constant.text())
                        .chars()
                        .allMatch(character -> character == '-' || Character.isDigit(character));
                yield isInteger && value.unscaledValue().bitLength() < Long.SIZE ? literal(value.longValue()) : number;
            }
        };
    }

    private Expression bindConstruct(Node.Form form, List<Node> operands) {
        return switch (form) {
            case AND ->
                and(ExclusionLists.mergeExclusions(Lists.map(operands, operand -> bindPredicate(operand, "AND"))));
            case OR -> or(Lists.map(operands, operand -> bindPredicate(operand, "OR")));
            case NOT -> not(bindPredicate(operands.getFirst(), "NOT"));
            case IS_NULL ->
                and(bindRow(operands.getFirst()).stream()
                        .map(ExpressionFactory::isNull)
                        .toList());
            case IS_NOT_NULL ->
                and(bindRow(operands.getFirst()).stream()
                        .map(ExpressionFactory::isNotNull)
                        .toList());
            case IS_NOT_DISTINCT ->
                and(RowComparisons.combine(
                        bindRow(operands.getFirst()), bindRow(operands.getLast()), Comparisons::createNotDistinct));
            case IS_TRUTH_VALUE ->
                Comparisons.createNotDistinct(bindPredicate(operands.getFirst(), "IS"), bind(operands.getLast()));
            case IN -> {
                List<Expression> value = bindRow(operands.getFirst());
                List<Node> candidates = operands.subList(1, operands.size());
                yield isRow(operands.getFirst())
                        ? or(Lists.map(candidates, candidate -> RowComparisons.create("=", value, bindRow(candidate))))
                        : ExpressionFactory.in(value.getFirst(), bindAll(candidates));
            }
            case CASE -> bindCase(operands);
            case ROW -> throw unsupported("a row value outside a comparison or count");
            case ARRAY -> {
                if (operands.isEmpty()) {
                    throw fail(INDETERMINATE_DATATYPE, "cannot determine type of empty array");
                }
                List<Expression> elements = bindAll(operands);
                yield BindingSession.recordModifierSources(
                        createArray(Conditionals.convertToCommonType("ARRAY", elements)), elements);
            }
            case SUBSCRIPT, SLICE -> {
                List<Expression> arguments = new ArrayList<>(bindAll(operands));
                if (form == Node.Form.SUBSCRIPT && arguments.getFirst().type().equals(SqlType.JSONB)) {
                    yield call("jsonb_extract_path", arguments.getFirst(), cast(arguments.getLast(), SqlType.TEXT));
                }
                if (!arguments.getFirst().type().isArray()) {
                    throw fail(
                            DATATYPE_MISMATCH,
                            "cannot subscript type %s because it does not support subscripting",
                            Types.describe(arguments.getFirst().type()));
                }
                arguments.subList(1, arguments.size()).replaceAll(index -> cast(index, SqlType.INTEGER));
                if (SystemTypes.isVector(arguments.getFirst().type())) {
                    arguments
                            .subList(1, arguments.size())
                            .replaceAll(index -> ExpressionFactory.arithmetic("+", index, literal(1)));
                }
                yield BindingSession.recordModifierSources(
                        call(form == Node.Form.SLICE ? "$slice" : "$subscript", arguments.toArray(Expression[]::new)),
                        arguments.subList(0, 1));
            }
            case COLLATE -> {
                Expression value = bind(operands.getFirst());
                if (!value.type().isString()) {
                    throw fail(
                            DATATYPE_MISMATCH,
                            "collations are not supported by type %s",
                            value.type().getPostgresName());
                }
                yield value;
            }
        };
    }

    private Expression bindCase(List<Node> operands) {
        List<Expression> arguments = new ArrayList<>();
        for (Node operand : operands) {
            int index = arguments.size();
            Supplier<Expression> isReached =
                    () -> and(IntStream.iterate(0, earlier -> earlier < index, earlier -> earlier + 2)
                            .mapToObj(earlier -> earlier == index - 1
                                    ? arguments.get(earlier)
                                    : not(Predicates.isTrue(arguments.get(earlier))))
                            .toList());
            boolean isCondition = index % 2 == 0 && index + 1 < operands.size();
            arguments.add(stage.bindGuarded(
                    isReached, () -> isCondition ? bindPredicate(operand, "CASE/WHEN") : bind(operand)));
        }
        return BindingSession.recordModifierSources(
                caseWhen(arguments),
                IntStream.range(0, arguments.size())
                        .filter(index -> index % 2 == 1 || index == arguments.size() - 1)
                        .mapToObj(arguments::get)
                        .toList());
    }

    static Expression createArray(List<Expression> elements) {
        if (elements.getFirst().type().isArray()) {
            throw unsupported("a multidimensional array");
        }
        return call("$array", elements.toArray(Expression[]::new));
    }

    private Expression bindCall(Node.FunctionCall call) {
        String name = call.name();
        WindowSpecification window = call.window();
        if (window != null) {
            if (windows == null) {
                throw fail(WINDOWING_ERROR, "window functions are not allowed in %s", clause);
            }
            return BindingSession.recordModifiers(windows.bind(call, window), List.of());
        }
        if (AggregateExpander.isAggregate(name) || name.equals("grouping")) {
            Aggregation owner = scope.findOuterLevel(call)
                    .map(
                            level -> level.findAggregation()
                                    .orElseThrow(
                                            () -> unsupported(
                                                    "an aggregate over only the columns of an outer query that has no GROUP BY or aggregate of its own")))
                    .orElse(aggregation);
            if (owner == null) {
                throw fail(GROUPING_ERROR, "aggregate functions are not allowed in %s", clause);
            }
            return name.equals("grouping")
                    ? owner.bindGrouping(call.arguments())
                    : BindingSession.recordModifiers(owner.bindAggregate(call), List.of());
        }
        if (WindowBinder.isWindowFunction(name)) {
            throw call.isWithinGroup()
                    ? unsupported("the hypothetical-set aggregate " + name)
                    : fail(WRONG_OBJECT_TYPE, "window function %s requires an OVER clause", name);
        }
        if (name.equals("random") && call.arguments().isEmpty()) {
            return stage.bindOnce(scope, call, () -> {
                queries.getContext().checkBoundOnce(call);
                return stage.addVolatile(
                        VolatileSubqueries.RANDOM_SQL, queries.getContext().createColumn(SqlType.DOUBLE));
            });
        }
        List<Expression> arguments = bindArguments(call);
        Expression result = TableFunctions.isTableFunction(name)
                ? bindTableFunction(name, arguments)
                : (clause.equals(SYSTEM_FUNCTION_BODY) && SYSTEM_PRIMITIVES.contains(name))
                        ? call(name.replaceFirst("^pg_", "\\$"), arguments.getFirst(), arguments.getLast())
                        : inlineSystemFunction(name, arguments)
                                .orElseGet(
                                        () -> SpecialFunctions.createFunction(name, arguments, call.argumentNames()));
        if (call.isStar()
                || call.isDistinct()
                || call.filter() != null
                || !call.orderBy().isEmpty()) {
            throw fail(
                    WRONG_OBJECT_TYPE,
                    "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function",
                    name);
        }
        return switch (name) {
            case "coalesce", "greatest", "least" -> BindingSession.recordModifierSources(result, arguments);
            case "nullif" -> BindingSession.recordModifierSources(result, arguments.subList(0, 1));
            default -> result;
        };
    }

    private Expression bindTableFunction(String name, List<Expression> arguments) {
        TableFunction function = TableFunctions.create(name, arguments, queries.getContext()::createColumn);
        if (function.lists().size() > 1) {
            throw unsupported(name + " with several result columns outside FROM");
        }
        stage.addTableFunction(function);
        return function.output().getFirst();
    }

    Optional<Expression> inlineSystemFunction(String name, List<Expression> arguments) {
        return queries.getContext()
                .findSystemObjects()
                .map(objects -> objects.functions().get(name))
                .map(function -> {
                    List<String> parameters = function.parameters();
                    List<Node> defaults = function.defaults();
                    int omittedCount = parameters.size() - arguments.size();
                    if (omittedCount < 0 || omittedCount > defaults.size()) {
                        throw SpecialFunctions.createUndefinedError(name, arguments);
                    }
                    List<Expression> values = Predicates.concat(
                            arguments, bindAll(defaults.subList(defaults.size() - omittedCount, defaults.size())));
                    List<Field> fields = IntStream.range(0, values.size())
                            .mapToObj(index ->
                                    new Field(null, parameters.get(index), values.get(index), false, List.of()))
                            .toList();
                    return Casts.resolveUnknown(new ExpressionBinder(
                                    queries.withoutCommonTables(), new Scope(null, fields), stage, SYSTEM_FUNCTION_BODY)
                            .bind(function.body()));
                });
    }

    /** A whole row has no type here, so only the functions that convert it to JSON accept one. */
    List<Expression> bindArguments(Node.FunctionCall call) {
        if (JSON_ROW_FUNCTIONS.contains(call.name()) && call.arguments().size() == 1) {
            List<String> qualifier = findRowQualifier(call.arguments().getFirst());
            if (!qualifier.isEmpty()) {
                List<Integer> indexes = scope.expandStar(qualifier);
                List<Expression> operands =
                        new ArrayList<>(List.of(ExpressionFactory.isNull(scope.resolveRowMarker(indexes.getFirst()))));
                for (int index : indexes) {
                    operands.add(literal(scope.getFields().get(index).name()));
                    operands.add(SpecialFunctions.createFunction("to_json", List.of(scope.resolve(index)), List.of()));
                }
                return List.of(call("$json_row", operands.toArray(Expression[]::new)));
            }
        }
        return call.name().equals("coalesce") ? bindUntilNotNull(call.arguments()) : bindAll(call.arguments());
    }

    /** Returns the name of the table whose whole row node denotes, or else an empty list. */
    List<String> findRowQualifier(Node node) {
        return switch (node) {
            case Node.Star star when scope.findFunctionField(star.qualifier()).isEmpty() -> star.qualifier();
            case Node.Name(List<String> parts)
            when parts.size() == 1 && scope.findLevel(List.of(parts)).isEmpty() && scope.hasTable(parts) -> parts;
            default -> List.of();
        };
    }

    private List<Expression> bindUntilNotNull(List<Node> nodes) {
        List<Expression> values = new ArrayList<>();
        Supplier<Expression> isReached = () -> and(Lists.map(values, ExpressionFactory::isNull));
        nodes.forEach(node -> values.add(stage.bindGuarded(isReached, () -> bind(node))));
        return values;
    }
}
