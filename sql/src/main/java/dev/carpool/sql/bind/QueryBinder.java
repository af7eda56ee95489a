package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.DUPLICATE_ALIAS;
import static dev.carpool.core.ErrorCode.INVALID_RECURSION;
import static dev.carpool.core.ErrorCode.SYNTAX_ERROR;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.Lists;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.QueryBody;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.SetKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds queries. An instance knows the common table expressions that are visible at one point of the statement. */
final class QueryBinder {
    private final BindContext context;
    private final TableBinder tableBinder;

    /** Each supplier returns a projected plan with new column names. */
    private final Map<String, Supplier<Plan>> commonTables;

    QueryBinder(BindContext context, TableBinder tableBinder) {
        this(context, tableBinder, Map.of());
    }

    private QueryBinder(BindContext context, TableBinder tableBinder, Map<String, Supplier<Plan>> commonTables) {
        this.tableBinder = tableBinder;
        this.context = context;
        this.commonTables = commonTables;
    }

    BindContext getContext() {
        return context;
    }

    TableBinder getTables() {
        return tableBinder;
    }

    Optional<Plan> findCommonTable(String name) {
        return Optional.ofNullable(commonTables.get(name)).map(Supplier::get);
    }

    Plan bind(Query query, @Nullable Scope outer) {
        return context.runNested(() -> bindWithCommonTables(query, outer, binder -> binder.bindBody(query, outer)));
    }

    private Plan bindBody(Query query, @Nullable Scope outer) {
        Ordering ordering = new Ordering(this, query, outer);
        return switch (query.body()) {
            case QueryBody.Select select -> new SelectBinder(this, select, ordering).bind(outer);
            case QueryBody.ValuesList values -> ordering.sortOutput(bindValues(values.rows(), outer));
            case Query nested -> ordering.sortOutput(bind(nested, outer));
            case QueryBody.SetOperation operation ->
                ordering.sortOutput(new SetOperations(context).bind(operation, operand -> bind(operand, outer)));
        };
    }

    QueryBinder withoutCommonTables() {
        return new QueryBinder(context, tableBinder);
    }

    private QueryBinder withTable(String name, Supplier<Plan> table) {
        Map<String, Supplier<Plan>> tables = new HashMap<>(commonTables);
        tables.put(name, table);
        return new QueryBinder(context, tableBinder, tables);
    }

    private Plan bindWithCommonTables(Query query, @Nullable Scope outer, Function<QueryBinder, Plan> bodyBinding) {
        QueryBinder binder =
                query.isRecursive() ? new QueryBinder(context, tableBinder, new HashMap<>(commonTables)) : this;
        Map<String, CommonTable> tables = new LinkedHashMap<>();
        List<CommonTable> boundTables = new ArrayList<>();
        for (Query.CommonTable syntax : query.with()) {
            context.countSteps(binder.commonTables.size() / 16 + 1);
            QueryBinder visible = binder;
            CommonTable table = new CommonTable(
                    context,
                    () -> (query.isRecursive()
                                    ? visible.bindRecursive(syntax, outer)
                                    : visible.bind(syntax.query(), outer).rename(syntax.name(), syntax.columnNames()))
                            .mapRelation(
                                    syntax.isMaterialized() ? OptimizationFences::addFence : UnaryOperator.identity()),
                    boundTables::add);
            if (tables.put(syntax.name(), table) != null) {
                throw fail(DUPLICATE_ALIAS, "WITH query name \"%s\" specified more than once", syntax.name());
            }
            if (query.isRecursive()) {
                binder.commonTables.put(syntax.name(), table::bindReference);
            } else {
                binder = binder.withTable(syntax.name(), table::bindReference);
            }
        }
        if (!tableBinder.isInView()) {
            tables.values().forEach(table -> context.inferParameterTypes(table::bindDefinition));
        }

        Plan plan = bodyBinding.apply(binder);
        Relation relation = plan.relation();
        for (CommonTable table : boundTables.reversed()) {
            relation = table.attachTo(relation);
        }
        return new Plan(relation, plan.names(), plan.values(), plan.order());
    }

    private Plan bindRecursive(Query.CommonTable table, @Nullable Scope outer) {
        Query query = table.query();
        QueryBinder nonRecursive = withTable(table.name(), () -> {
            throw fail(
                    INVALID_RECURSION,
                    "recursive query \"%s\" does not have the form non-recursive-term UNION [ALL] recursive-term",
                    table.name());
        });
        if (!(query.body() instanceof QueryBody.SetOperation union) || union.kind() != SetKind.UNION) {
            return nonRecursive.bind(query, outer).rename(table.name(), table.columnNames());
        }
        Plan seed = nonRecursive.bindWithCommonTables(query, outer, binder -> binder.bind(union.left(), outer));
        RecursiveUnion recursion =
                new RecursiveUnion(context, table.name(), seed.rename(table.name(), table.columnNames()));
        Plan step = withTable(table.name(), () -> recursion.scanWorkingTable().project(context))
                .bindWithCommonTables(query, outer, binder -> binder.bind(union.right(), outer));
        if (!recursion.isReferenced()) {
            return new Ordering(this, query, outer)
                    .sortOutput(new SetOperations(context).combine(SetKind.UNION, union.isAll(), List.of(seed, step)))
                    .rename(table.name(), table.columnNames());
        }
        if (!query.orderBy().isEmpty() || query.limit() != null || query.offset() != null) {
            throw unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
        }
        return recursion.complete(step, union.isAll());
    }

    private Plan bindValues(List<List<Node>> rowNodes, @Nullable Scope outer) {
        Stage stage = new Stage(false);
        ExpressionBinder binder = new ExpressionBinder(this, new Scope(outer, List.of()), stage, "VALUES");
        int width = rowNodes.getFirst().size();
        if (rowNodes.stream().anyMatch(row -> row.size() != width)) {
            throw fail(SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        List<List<Expression>> sources = IntStream.range(0, width)
                .mapToObj(index -> Lists.map(rowNodes, row -> binder.bind(row.get(index))))
                .toList();
        List<List<Expression>> columns = Lists.map(sources, values -> Conditionals.convertToOneType("VALUES", values));
        List<List<Expression>> rows = IntStream.range(0, rowNodes.size())
                .mapToObj(index ->
                        columns.stream().map(column -> column.get(index)).toList())
                .toList();
        List<String> names = IntStream.rangeClosed(1, width)
                .mapToObj(number -> "column" + number)
                .toList();
        if (rows.size() == 1) {
            return new Plan(stage.attachTo(Plan.SINGLE_ROW), names, rows.getFirst());
        }
        List<Column> output = rows.getFirst().stream()
                .map(value -> context.createColumn(value.type()))
                .toList();
        IntStream.range(0, width)
                .forEach(index -> BindingSession.recordModifierSources(output.get(index), sources.get(index)));
        Relation values = new Relation.Values(rows, output);
        return new Plan(
                stage.isEmpty()
                        ? values
                        : new Relation.Join(
                                JoinKind.INNER, stage.attachTo(Plan.SINGLE_ROW), values, ExpressionFactory.TRUE, true),
                names,
                List.copyOf(output));
    }
}
