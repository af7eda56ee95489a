package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.core.ErrorCode.TOO_MANY_COLUMNS;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.function.AggregateExpander;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.QueryBody;
import dev.carpool.sql.parser.WindowSpecification;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.Predicates;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT, clause by clause in PostgreSQL's order, which decides the types of parameters. */
final class SelectBinder {
    private static final int MAX_OUTPUT_COLUMNS = 1664;

    private final QueryBinder queries;
    private final BindContext context;
    private final QueryBody.Select select;
    private final Ordering ordering;
    private final List<Node> items = new ArrayList<>();
    private final BitSet derivedNameIndexes = new BitSet();
    private final List<String> names = new ArrayList<>();

    SelectBinder(QueryBinder queries, QueryBody.Select select, Ordering ordering) {
        this.queries = queries;
        this.context = queries.getContext();
        this.select = select;
        this.ordering = ordering;
    }

    Plan bind(@Nullable Scope outer) {
        FromBinder.Input input = new FromBinder(queries, outer).bind(select.from());
        Scope scope = new Scope(outer, input.fields());
        expandItems(scope);
        if (select.groupingSets().stream()
                .flatMap(List::stream)
                .map(key -> findItemIndex(key, scope).map(items::get).orElse(key))
                .anyMatch(context::containsUntypedParameter)) {
            inferParameterTypes(scope);
        }
        Aggregation aggregation = isAggregating(scope) ? bindGroupBy(scope, input.order()) : null;
        BiFunction<Stage, String, ExpressionBinder> createBinder = (stage, clause) -> aggregation == null
                ? new ExpressionBinder(queries, scope, stage, clause)
                : aggregation.createBinder(stage, clause);
        List<SortKey> inputOrder = aggregation == null ? input.order() : List.of();
        Stage windowStage = new Stage(false);
        WindowCalls windowCalls = new WindowCalls(context);
        Stage outputStage = new Stage(true);
        ExpressionBinder binder = createBinder
                .apply(outputStage, "the select list")
                .withWindows(new WindowBinder(
                        createBinder.apply(windowStage, "window functions"),
                        select.windows(),
                        windowCalls,
                        inputOrder));
        List<Expression> values = Lists.map(
                items,
                item -> Optional.ofNullable(aggregation)
                        .flatMap(grouping -> grouping.findItemKey(item))
                        .orElseGet(() -> binder.bind(item)));
        derivedNameIndexes.stream()
                .forEach(index -> names.set(index, context.getColumnNames().derive(items.get(index))));
        Stage whereStage = new Stage(false);
        Relation relation = whereStage.filter(
                input.relation(),
                new ExpressionBinder(queries, scope, whereStage, "WHERE").bindPredicate(select.where(), "WHERE"));
        Stage havingStage = new Stage(false);
        Expression having = createBinder.apply(havingStage, "HAVING").bindPredicate(select.having(), "HAVING");
        List<SortKey> sortKeys = Lists.map(
                ordering.getItems(),
                item -> new SortKey(
                        bindKey(item.value(), values, binder, "ORDER BY"), item.isDescending(), item.isNullsFirst()));
        List<Expression> distinctKeys =
                Lists.map(select.distinctOn(), key -> bindKey(key, values, binder, "DISTINCT ON"));

        relation = havingStage.filter(aggregation == null ? relation : aggregation.attachTo(relation), having);
        relation = windowCalls.attachTo(windowStage.attachTo(relation));
        if (select.isDistinct()) {
            return removeDuplicates(new Plan(outputStage.attachTo(relation), names, values), sortKeys);
        }
        // PostgreSQL evaluates set-returning functions after ORDER BY and DISTINCT ON, unless one is part of a key.
        Optional<Stage> expansion = sortKeys.isEmpty()
                ? Optional.empty()
                : outputStage.extractTableFunctions(
                        Predicates.concat(distinctKeys, Lists.map(sortKeys, SortKey::value)));
        relation = outputStage.attachTo(relation);
        if (!distinctKeys.isEmpty()) {
            relation = keepFirstRows(relation, distinctKeys, sortKeys, inputOrder);
        }
        return new Plan(
                expansion.isEmpty()
                        ? ordering.sort(relation, sortKeys, List.of())
                        : sortExpanded(relation, expansion.get(), sortKeys),
                names,
                values);
    }

    /** Keeps the rows that the functions return for one input row adjacent, and in their order. */
    private Relation sortExpanded(Relation input, Stage expansion, List<SortKey> sortKeys) {
        WindowCalls windows = new WindowCalls(context);
        Expression rowNumber =
                windows.add("row_number", List.of(), new WindowCalls.Over(List.of(), List.of(), null), SqlType.BIGINT);
        return ordering.sort(
                expansion.attachTo(windows.attachTo(input)),
                sortKeys,
                List.of(new SortKey(rowNumber, false, false), new SortKey(expansion.getOrdinality(), false, false)));
    }

    /** Returns the expressions that PostgreSQL analyzes before GROUP BY, in its order. */
    private Stream<Node> streamExpressions() {
        return Stream.of(
                        items.stream(),
                        Stream.ofNullable(select.where()),
                        Stream.ofNullable(select.having()),
                        ordering.getItems().stream().map(Node.SortItem::value))
                .flatMap(Function.identity());
    }

    /** Grouping keys are bound first here, so the clauses that precede them in PostgreSQL are bound ungrouped before. */
    private void inferParameterTypes(Scope scope) {
        Stage stage = new Stage(true);
        ExpressionBinder binder = new ExpressionBinder(queries, scope, stage, "the select list")
                .withAggregation(new Aggregation(queries, scope, List.of(), List.of(List.of()), false));
        ExpressionBinder windowedBinder =
                binder.withWindows(new WindowBinder(binder, select.windows(), new WindowCalls(context), List.of()));
        streamExpressions().forEach(node -> context.inferParameterTypes(() -> windowedBinder.bind(node)));
    }

    private void expandItems(Scope scope) {
        for (QueryBody.SelectItem item : select.items()) {
            if (item.value() instanceof Node.Star(List<String> qualifier)) {
                Scope level = qualifier.isEmpty()
                        ? scope
                        : scope.findLevel(List.of(Predicates.concat(qualifier, List.of("*"))))
                                .orElse(scope);
                for (int index : level.expandStar(qualifier)) {
                    String name = level.getFields().get(index).name();
                    items.add(
                            level.equals(scope)
                                    ? new Node.FieldReference(index)
                                    : new Node.Name(Predicates.concat(qualifier, List.of(name))));
                    names.add(name);
                }
            } else {
                derivedNameIndexes.set(items.size(), item.alias() == null);
                items.add(item.value());
                names.add(
                        item.alias() != null
                                ? item.alias()
                                : context.getColumnNames().derive(item.value()));
            }
            if (items.size() > MAX_OUTPUT_COLUMNS) {
                throw fail(TOO_MANY_COLUMNS, "target lists can have at most %d entries", MAX_OUTPUT_COLUMNS);
            }
        }
    }

    private boolean isAggregating(Scope scope) {
        return !select.groupingSets().isEmpty()
                || select.having() != null
                || Stream.of(
                                items.stream(),
                                select.distinctOn().stream(),
                                ordering.getItems().stream().map(Node.SortItem::value),
                                select.windows().values().stream().flatMap(WindowSpecification::streamKeys))
                        .flatMap(Function.identity())
                        .anyMatch(child -> containsAggregate(child, scope));
    }

    private boolean containsAggregate(Node node, Scope scope) {
        return context.runNested(() -> {
            if (node instanceof Node.FunctionCall call) {
                WindowSpecification window = call.window();
                if (window == null
                        ? AggregateExpander.isAggregate(call.name())
                                && scope.findOuterLevel(call).isEmpty()
                        : window.streamKeys().anyMatch(child -> containsAggregate(child, scope))) {
                    return true;
                }
            }
            return Lists.anyMatch(node.getChildren(), child -> containsAggregate(child, scope));
        });
    }

    /** In GROUP BY, an input column takes precedence over an output column of the same name. */
    private Optional<Integer> findItemIndex(Node key, Scope scope) {
        return key instanceof Node.Name(List<String> parts) && scope.hasColumn(parts.getFirst())
                ? Optional.empty()
                : Ordering.findOutput(key, names, items, "GROUP BY");
    }

    private Aggregation bindGroupBy(Scope scope, List<SortKey> inputOrder) {
        Set<Integer> itemIndexes = new TreeSet<>();
        UnaryOperator<Node> resolveKey = key -> {
            Optional<Integer> itemIndex = findItemIndex(key, scope);
            itemIndex.ifPresent(itemIndexes::add);
            return itemIndex.map(items::get).orElse(key);
        };
        List<List<Node>> sets = Lists.map(select.groupingSets(), set -> Lists.map(set, resolveKey));
        Aggregation aggregation = new Aggregation(
                queries, scope, inputOrder, sets.isEmpty() ? List.of(List.of()) : sets, select.isGroupByDistinct());
        itemIndexes.forEach(index -> aggregation.checkNotRepeated(items.get(index), items.subList(0, index)));
        return aggregation;
    }

    private Expression bindKey(Node key, List<Expression> values, ExpressionBinder binder, String clause) {
        return Ordering.findOutput(key, names, values, clause)
                .or(() -> Optional.of(items.indexOf(key)).filter(index -> index >= 0))
                .map(values::get)
                .orElseGet(() -> binder.bind(key));
    }

    private Plan removeDuplicates(Plan plan, List<SortKey> sortKeys) {
        Plan distinct = GroupBuilder.removeDuplicates(context, plan);
        List<SortKey> keys = new ArrayList<>();
        for (SortKey key : sortKeys) {
            int index = plan.values().indexOf(key.value());
            if (index < 0) {
                throw fail(
                        INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            keys.add(new SortKey(distinct.values().get(index), key.isDescending(), key.isNullsFirst()));
        }
        return new Plan(ordering.sort(distinct.relation(), keys, List.of()), names, distinct.values());
    }

    /** Implements DISTINCT ON. The inputOrder of a sorted subquery decides between rows with equal sortKeys. */
    private Relation keepFirstRows(
            Relation input, List<Expression> distinctKeys, List<SortKey> sortKeys, List<SortKey> inputOrder) {
        List<Expression> leadingKeys = sortKeys.stream()
                .map(SortKey::value)
                .takeWhile(distinctKeys::contains)
                .toList();
        if (leadingKeys.size() < sortKeys.size() && !leadingKeys.containsAll(distinctKeys)) {
            throw fail(
                    INVALID_COLUMN_REFERENCE, "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        WindowCalls windows = new WindowCalls(context);
        Expression number = windows.add(
                "row_number",
                List.of(),
                new WindowCalls.Over(distinctKeys, Predicates.concat(sortKeys, inputOrder), null),
                SqlType.BIGINT);
        return new Relation.Filter(windows.attachTo(input), compare("=", number, literal(1)));
    }
}
