package dev.carpool.sql.interpret;

import static dev.carpool.sql.interpret.UnsupportedSqlException.require;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.interpret.Plan.Field;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.rewrite.Predicates;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Parses and plans the forms of SELECT that {@code RelationWriter} generates, except subqueries in expressions. */
final class SelectPlanner {
    private static final Plan SINGLE_ROW = new Plan(_ -> new Rows(1, List.of()), List.of(), false);

    private final SqlCursor cursor;
    private final Map<String, List<Column>> tables;

    SelectPlanner(SqlCursor cursor, Map<String, List<Column>> tables) {
        this.cursor = cursor;
        this.tables = tables;
    }

    Plan planQuery() {
        if (cursor.accept("with")) {
            String name = cursor.expectLabel();
            cursor.expect("as", "materialized");
            Plan definition = cursor.parseParenthesized(this::planQuery);
            cursor.expect("from");
            require(cursor.expectLabel().equals(name), "a common table that is not read at once");
            return definition;
        }
        if (cursor.accept("values")) {
            return createUnion(cursor.parseList(this::planValuesRow));
        }
        if (cursor.accept("select")) {
            return planSelect();
        }
        List<Plan> inputs = new ArrayList<>();
        do {
            inputs.add(cursor.parseParenthesized(this::planQuery));
        } while (cursor.accept("union", "all"));
        return createUnion(inputs);
    }

    private Plan planValuesRow() {
        List<Scalar> values = cursor.parseParenthesizedList(new ExpressionPlanner(cursor, SINGLE_ROW)::planScalar);
        return createProjection(SINGLE_ROW, values, Collections.nCopies(values.size(), ""));
    }

    private static Plan createUnion(List<Plan> inputs) {
        require(
                inputs.stream()
                                .map(input ->
                                        input.fields().stream().map(Field::type).toList())
                                .distinct()
                                .count()
                        == 1,
                "an implicit cast in a union");
        return inputs.getFirst()
                .withOperator(Operator.createUnionAll(
                        inputs.stream().map(Plan::operator).toList()))
                .markFailingIf(inputs.stream().anyMatch(Plan::canFail));
    }

    private static Plan createProjection(Plan input, List<Scalar> items, List<String> names) {
        require(items.stream().noneMatch(Scalar::isUntyped), "an untyped item");
        return new Plan(
                Operator.createProjection(input.operator(), items),
                IntStream.range(0, items.size())
                        .mapToObj(index ->
                                new Field("", names.get(index), items.get(index).type()))
                        .toList(),
                input.canFail() || items.stream().anyMatch(Scalar::canFail));
    }

    private Plan planSelect() {
        SqlCursor selectList = cursor.skipSelectList();
        Plan input = cursor.accept("from") ? planJoins() : SINGLE_ROW;
        ExpressionPlanner clauses = new ExpressionPlanner(cursor, input);
        if (cursor.accept("where")) {
            Scalar predicate = Logic.requireBoolean(clauses.planScalar());
            input = input.requireInfallible()
                    .withOperator(Operator.createFilter(input.operator(), predicate))
                    .markFailingIf(predicate.canFail());
        }
        List<List<Integer>> groupingSets = planGroupingSets(clauses);

        ExpressionPlanner itemPlanner = new ExpressionPlanner(selectList, input);
        List<Scalar> items = new ArrayList<>();
        List<String> names = new ArrayList<>();
        planItems(selectList, itemPlanner, input, items, names);
        if (!groupingSets.isEmpty() || !itemPlanner.getAggregateCalls().isEmpty()) {
            require(itemPlanner.getWindowCalls().isEmpty(), "a window function over groups");
            input = input.withOperator(new AggregateOperator(
                    input.operator(),
                    groupingSets.isEmpty() ? List.of(List.of()) : groupingSets,
                    itemPlanner.getAggregateCalls()));
        } else if (!itemPlanner.getWindowCalls().isEmpty()) {
            input = input.withOperator(new WindowOperator(input.operator(), itemPlanner.getWindowCalls()));
        }
        return createProjection(planSort(input, clauses, items, names), items, names);
    }

    private static void planItems(
            SqlCursor selectList, ExpressionPlanner planner, Plan input, List<Scalar> items, List<String> names) {
        do {
            if (selectList.accept("*")) {
                for (int index = 0; index < input.fields().size(); index++) {
                    items.add(input.getColumn(index));
                    names.add(input.fields().get(index).name());
                }
            } else {
                Scalar item = planner.planExpression();
                items.add(item);
                names.add(selectList.accept("as") ? selectList.expectLabel() : getDefaultName(item, input));
            }
        } while (selectList.accept(","));
        selectList.expectEnd();
    }

    private static String getDefaultName(Scalar item, Plan input) {
        return item.form() instanceof Scalar.Reference(int index, boolean isAggregate) && !isAggregate
                ? input.fields().get(index).name()
                : "";
    }

    private List<List<Integer>> planGroupingSets(ExpressionPlanner planner) {
        if (!cursor.accept("group", "by")) {
            return List.of();
        }
        if (!cursor.accept("grouping", "sets")) {
            return List.of(cursor.parseList(planner::planColumnIndex));
        }
        return cursor.parseParenthesizedList(
                () -> cursor.accept("(", ")") ? List.of() : cursor.parseParenthesizedList(planner::planColumnIndex));
    }

    /** The sort runs before the projection of items. */
    private Plan planSort(Plan input, ExpressionPlanner planner, List<Scalar> items, List<String> names) {
        List<SortOperator.Key> keys = planner.planOrder();
        int limit = cursor.accept("limit") ? cursor.expectInteger() : Integer.MAX_VALUE;
        int offset = cursor.accept("offset") ? cursor.expectInteger() : 0;
        boolean isLimited = limit < Integer.MAX_VALUE || offset > 0;
        if (keys.isEmpty() && !isLimited) {
            return input;
        }
        for (int index = 0; index < items.size(); index++) {
            String name = names.get(index);
            require(
                    name.equals(getDefaultName(items.get(index), input))
                            || input.fields().stream()
                                    .noneMatch(field -> field.name().equalsIgnoreCase(name)),
                    "an alias that ORDER BY would prefer to an input column");
            require(!isLimited || !items.get(index).canFail(), "an item that can fail beside a limit");
        }
        Plan sorted = input.withOperator(new SortOperator(input.operator(), keys, limit, offset))
                .markFailingIf(keys.stream().anyMatch(key -> key.value().canFail()));
        return keys.isEmpty() || limit == 0 ? sorted.requireInfallible() : sorted;
    }

    private Plan planJoins() {
        Plan left = planTable();
        while (cursor.peek().isAnyOf("inner", "left", "full")) {
            JoinKind kind = JoinKind.valueOf(cursor.next().text().toUpperCase(Locale.ROOT));
            cursor.expect("join");
            Plan right = planTable();
            cursor.expect("on");
            Plan joined = new Plan(left.operator(), Predicates.concat(left.fields(), right.fields()), false);
            Scalar condition = Logic.requireBoolean(new ExpressionPlanner(cursor, joined).planScalar());
            require(!condition.canFail(), "a join condition that can fail");
            left = joined.withOperator(JoinOperator.create(
                    kind,
                    left.requireInfallible().operator(),
                    left.fields().size(),
                    right.requireInfallible().operator(),
                    condition));
        }
        return left;
    }

    private Plan planTable() {
        Plan plan = cursor.peek().is("(") ? cursor.parseParenthesized(this::planQuery) : planScan(cursor.expectLabel());
        String alias = cursor.accept("as") ? cursor.expectLabel() : "";
        List<Field> fields = plan.fields();
        List<String> names = cursor.peek().is("(")
                ? cursor.parseParenthesizedList(cursor::expectLabel)
                : fields.stream().map(Field::name).toList();
        require(names.size() == fields.size(), "a partial list of column aliases");
        return new Plan(
                plan.operator(),
                IntStream.range(0, fields.size())
                        .mapToObj(index -> new Field(
                                alias, names.get(index), fields.get(index).type()))
                        .toList(),
                plan.canFail());
    }

    private Plan planScan(String name) {
        List<Column> columns = tables.get(name);
        if (columns == null) {
            throw new UnsupportedSqlException("the table " + name);
        }
        return new Plan(
                execution -> execution.getTable(name),
                columns.stream()
                        .map(column -> new Field(
                                name,
                                column.name(),
                                DuckDbValues.findRepresentation(column.type()).orElse(null)))
                        .toList(),
                false);
    }
}
