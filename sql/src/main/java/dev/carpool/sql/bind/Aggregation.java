package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.GROUPING_ERROR;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.core.ErrorCode.WRONG_OBJECT_TYPE;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.Comparisons;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.TableFunctions;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.value.Types;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The GROUP BY of one SELECT. It maps the expressions of later clauses to grouping keys and aggregates. */
final class Aggregation {
    private static final int MAX_GROUPING_ARGUMENTS = 31;

    private final QueryBinder queries;
    private final Scope inputScope;
    private final List<SortKey> inputOrder;
    private final Stage inputStage = new Stage(false);
    private final ExpressionBinder inputBinder;
    private final GroupBuilder builder;
    private final Map<Node, Key> keysByNode = new HashMap<>();
    private final Map<Key, Integer> keyIndexes = new HashMap<>();
    private final boolean hasSeveralSets;
    private final List<Set<Integer>> groupingSets = new ArrayList<>();

    /** The number of keys that GROUP BY names. The later keys are columns that a primary key determines. */
    private final int explicitKeyCount;

    /** The tables whose primary key determines a column only if no two sites share it. */
    private final Set<String> unverifiedTableNames = new TreeSet<>();

    /**
     * The identity of a grouping key.
     *
     * @param operations with several grouping sets, the operations as written: {@code round(x)} can simplify to {@code x}, but each is NULL in the sets that omit it. A key that folds to a constant also has its operands here.
     */
    private record Key(Expression value, List<String> operations) {
        Key(Expression value) {
            this(value, List.of());
        }
    }

    Aggregation(
            QueryBinder queries,
            Scope inputScope,
            List<SortKey> inputOrder,
            List<List<Node>> sets,
            boolean removesDuplicateSets) {
        this.inputOrder = inputOrder;
        this.queries = queries;
        this.hasSeveralSets = sets.size() > 1;
        this.inputScope = inputScope;
        this.inputBinder =
                new ExpressionBinder(queries, inputScope, inputStage, "GROUP BY or the arguments of an aggregate");
        this.builder = new GroupBuilder(queries.getContext());
        for (List<Node> set : sets) {
            Set<Integer> indexes = new TreeSet<>();
            queries.getContext().countSteps(set.size());
            set.forEach(node -> indexes.add(addKey(keysByNode.computeIfAbsent(node, this::bindKey))));
            if (!removesDuplicateSets || !groupingSets.contains(indexes)) {
                groupingSets.add(indexes);
            }
        }
        this.explicitKeyCount = keyIndexes.size();
    }

    private Key bindKey(Node node) {
        Expression value = Casts.resolveUnknown(inputBinder.bind(node));
        boolean isFolded = value instanceof Literal;
        return new Key(
                value,
                hasSeveralSets || isFolded ? streamOperations(node, isFolded).toList() : List.of());
    }

    private Stream<String> streamOperations(Node node, boolean includesOperands) {
        String operation = switch (node) {
            case Node.FunctionCall call -> call.name();
            case Node.Operator operator -> operator.symbol();
            case Node.Construct construct -> construct.form().name();
            case Node.Cast cast -> isRedundant(cast) ? null : cast.typeName() + cast.modifiers();
            case Node.Parameter parameter -> "$" + parameter.number();
            case Node.Subquery _ when includesOperands -> node.toString();
            case Node.Name _, Node.FieldReference _, Node.Constant _
            when includesOperands -> inputBinder.bind(node).toString();
            default -> null;
        };
        return Stream.concat(
                Stream.ofNullable(operation),
                node.getChildren().stream().flatMap(child -> streamOperations(child, includesOperands)));
    }

    /** PostgreSQL's parser drops a cast of a column to its own type. */
    private boolean isRedundant(Node.Cast cast) {
        return cast.value() instanceof Node.Name
                && cast.modifiers().isEmpty()
                && Types.findByName(cast.typeName())
                        .equals(Optional.of(inputBinder.bind(cast.value()).type()));
    }

    private int addKey(Key key) {
        return keyIndexes.computeIfAbsent(key, _ -> builder.addKey(key.value()));
    }

    /** Returns a binder for a clause that is evaluated after grouping. */
    ExpressionBinder createBinder(Stage stage, String clause) {
        return new ExpressionBinder(queries, inputScope.groupFields(this, this::mapField), stage, clause)
                .withAggregation(this);
    }

    Relation attachTo(Relation input) {
        List<List<Integer>> sets = Lists.map(groupingSets, List::copyOf);
        if (unverifiedTableNames.isEmpty()) {
            return builder.build(inputStage.attachTo(input), sets);
        }
        List<Expression> keys = new ArrayList<>();
        for (Expression key : getKeyColumns(0, explicitKeyCount)) {
            keys.addAll(hasSeveralSets ? List.of(key, addGrouping(List.of(key))) : List.of(key));
        }
        return SharedKeyCheck.attachTo(
                queries.getContext(),
                builder.build(inputStage.attachTo(input), sets),
                keys,
                getKeyColumns(explicitKeyCount, keyIndexes.size()),
                unverifiedTableNames);
    }

    private List<Expression> getKeyColumns(int startIndex, int endIndex) {
        return IntStream.range(startIndex, endIndex)
                .<Expression>mapToObj(builder::getKeyColumn)
                .toList();
    }

    /** Returns the grouped value of a compound expression that is a grouping key. */
    Optional<Expression> findKey(Node node) {
        boolean isCompound = node instanceof Node.Subquery
                || (!node.getChildren().isEmpty()
                        && !(node instanceof Node.Construct construct && construct.form() == Node.Form.ROW));
        if (!isCompound
                || (Lists.allMatch(keysByNode.keySet(), key -> key.getChildren().isEmpty())
                        && Lists.allMatch(
                                keyIndexes.keySet(),
                                key -> key.value() instanceof Column
                                        && Lists.anyMatch(
                                                inputScope.getFields(),
                                                field -> new Key(field.value()).equals(key))))) {
            return Optional.empty();
        }
        return findInputKey(node)
                .filter(key -> !(key.value() instanceof Literal)
                        || Scope.streamNodes(node)
                                .anyMatch(operand -> operand instanceof Node.Name || operand instanceof Node.Subquery))
                .flatMap(this::findGroupedValue);
    }

    /** Returns the grouped value of a whole select item. Even a constant is NULL in the grouping sets that omit it. */
    Optional<Expression> findItemKey(Node item) {
        return Optional.ofNullable(hasSeveralSets ? keysByNode.get(item) : null).flatMap(this::findGroupedValue);
    }

    /** PostgreSQL makes a second key of a select item that repeats an earlier one and that GROUP BY refers to. */
    void checkNotRepeated(Node item, List<Node> earlierItems) {
        if (hasSeveralSets && earlierItems.stream().map(this::findInputKey).anyMatch(findInputKey(item)::equals)) {
            throw unsupported("a grouping set that refers to a repeated select item by position or alias");
        }
    }

    /** Binds before grouping if that has no side effects. Aggregates and subqueries match only as written. */
    private Optional<Key> findInputKey(Node node) {
        Key key = keysByNode.get(node);
        return Optional.ofNullable(key == null && isPlain(node) ? bindKey(node) : key);
    }

    private boolean isPlain(Node node) {
        boolean isSpecial = switch (node) {
            case Node.Subquery _, Node.Quantified _ -> true;
            case Node.FunctionCall call ->
                call.window() != null
                        || call.name().equals("grouping")
                        || call.name().equals("random")
                        || AggregateExpander.isAggregate(call.name())
                        || TableFunctions.isTableFunction(call.name());
            default -> false;
        };
        return !isSpecial && queries.getContext().runNested(() -> Lists.allMatch(node.getChildren(), this::isPlain));
    }

    private Optional<Expression> findGroupedValue(Key key) {
        return Optional.ofNullable(keyIndexes.get(key)).map(index -> builder.restoreValue(key.value(), index));
    }

    private Expression mapField(Field field) {
        if (!keyIndexes.containsKey(new Key(field.value())) && isDeterminedByKeys(field)) {
            // json has no equality, but PostgreSQL needs none for a column that the keys determine.
            Expression value = field.value();
            int index = builder.addKey(
                    Comparisons.isComparable(value.type()) ? value : ExpressionFactory.cast(value, SqlType.TEXT));
            keyIndexes.put(new Key(value), index);
            groupingSets.forEach(set -> set.add(index));
            queries.getTables()
                    .findSiteLocalKey(field.primaryKey())
                    .filter(key -> key.siteColumn() == null || !isExplicitKey(key.siteColumn()))
                    .ifPresent(key -> unverifiedTableNames.add(key.tableName()));
        }
        return mapValue(field.value(), field);
    }

    private boolean isDeterminedByKeys(Field field) {
        return !field.primaryKey().isEmpty() && Lists.allMatch(field.primaryKey(), this::isExplicitKey);
    }

    /** Returns whether GROUP BY names a value in every grouping set. */
    private boolean isExplicitKey(Expression value) {
        Integer index = keyIndexes.get(new Key(value));
        return index != null && index < explicitKeyCount && Lists.allMatch(groupingSets, set -> set.contains(index));
    }

    /** The value of a merged USING column can be an expression over other columns. */
    private Expression mapValue(Expression value, Field field) {
        return findGroupedValue(new Key(value)).orElseGet(() -> {
            if (value instanceof Column) {
                throw fail(
                        GROUPING_ERROR,
                        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                        field.getQualifiedName());
            }
            return value.mapChildren(child -> mapValue(child, field));
        });
    }

    Expression bindAggregate(Node.FunctionCall call) {
        int localCount = inputScope.getResolvedFields().size();
        int outerCount = inputScope.getOuterReferenceCount();
        Expression result = expand(call, inputBinder, inputOrder, builder::addCall);
        if (inputScope.getResolvedFields().size() == localCount && inputScope.getOuterReferenceCount() > outerCount) {
            throw unsupported("a subquery in an aggregate over only the columns of an outer query");
        }
        return result;
    }

    /** Binds a plain or a window aggregate. A call without DISTINCT and ORDER BY reads its rows in inputOrder. */
    static Expression expand(
            Node.FunctionCall call, ExpressionBinder binder, List<SortKey> inputOrder, AggregateExpander.Sink sink) {
        String name = call.name();
        if (call.isWithinGroup() != AggregateExpander.isOrderedSet(name)) {
            throw fail(
                    WRONG_OBJECT_TYPE,
                    call.isWithinGroup()
                            ? "%s is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
                            : "WITHIN GROUP is required for ordered-set aggregate %s",
                    name);
        }
        AggregateExpander expander = new AggregateExpander(
                sink,
                call.isDistinct(),
                binder.bindPredicate(call.filter(), "FILTER"),
                call.orderBy().isEmpty() && !call.isDistinct() ? inputOrder : binder.bindSortKeys(call.orderBy()));
        if (name.equals("count") && call.isStar()) {
            return expander.countRows(List.of());
        }
        if (name.equals("count") && call.arguments().size() == 1) {
            Node argument = call.arguments().getFirst();
            if (ExpressionBinder.isRow(argument)) {
                return expander.countRows(binder.bindRow(argument));
            }
            List<String> qualifier = binder.findRowQualifier(argument);
            if (!qualifier.isEmpty() && !call.isDistinct()) {
                // The row is NULL only where an outer join has found no match, and so is its primary key.
                int fieldIndex = binder.scope().expandStar(qualifier).getFirst();
                List<Expression> primaryKey =
                        binder.scope().getFields().get(fieldIndex).primaryKey();
                return expander.expand(
                        name,
                        List.of(
                                primaryKey.isEmpty()
                                        ? binder.scope().resolveRowMarker(fieldIndex)
                                        : primaryKey.getFirst()));
            }
        }
        return expander.expand(name, binder.bindArguments(call));
    }

    Expression bindGrouping(List<Node> arguments) {
        if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENTS) {
            throw fail(SYNTAX_ERROR, "GROUPING must have 1 to %d arguments", MAX_GROUPING_ARGUMENTS);
        }
        List<Expression> keys = arguments.stream()
                .<Expression>map(argument -> findInputKey(argument)
                        .map(keyIndexes::get)
                        .map(builder::getKeyColumn)
                        .orElseThrow(() -> fail(
                                GROUPING_ERROR,
                                "arguments to GROUPING must be grouping expressions of the associated query level")))
                .toList();
        return addGrouping(keys);
    }

    private Expression addGrouping(List<Expression> keys) {
        return builder.addCall(
                new AggregateCall(new Column("grouping", SqlType.INTEGER), "grouping", keys, false, null, List.of()));
    }
}
