package dev.carpool.sql.bind;

import static dev.carpool.core.ErrorCode.AMBIGUOUS_COLUMN;
import static dev.carpool.core.ErrorCode.DUPLICATE_ALIAS;
import static dev.carpool.core.ErrorCode.INVALID_COLUMN_REFERENCE;
import static dev.carpool.core.ErrorCode.UNDEFINED_COLUMN;
import static dev.carpool.sql.function.ExpressionFactory.cast;
import static dev.carpool.sql.function.ExpressionFactory.coalesce;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.RelationName;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Conditionals;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.TableFunctions;
import dev.carpool.sql.parser.FromItem;
import dev.carpool.sql.parser.Node;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
    /** A relation, the columns that it makes visible, and its order if it is a subquery with ORDER BY. */
    record Input(Relation relation, List<Field> fields, List<SortKey> order) {}

    private final QueryBinder queries;
    private final BindContext context;
    private final @Nullable Scope outer;

    FromBinder(QueryBinder queries, @Nullable Scope outer) {
        this.queries = queries;
        this.context = queries.getContext();
        this.outer = outer;
    }

    Input bind(List<FromItem> items) {
        return items.stream()
                .reduce((left, right) ->
                        new FromItem.Join(FromItem.JoinType.INNER, left, right, false, List.of(), null))
                .map(item -> bindItem(item, outer))
                .orElseGet(() -> new Input(Plan.SINGLE_ROW, List.of(), List.of()));
    }

    /** The lateral scope adds the items on the left to the outer scope. */
    private Input bindItem(FromItem item, @Nullable Scope lateral) {
        return context.runNested(() -> switch (item) {
            case FromItem.Table table -> bindTable(table);
            case FromItem.Derived derived ->
                expose(
                        queries.bind(derived.query(), derived.isLateral() ? lateral : outer)
                                .project(context),
                        derived.alias(),
                        List.of());
            case FromItem.FunctionTable function -> bindFunction(function, lateral);
            case FromItem.Join join -> bindJoin(join, lateral);
            case FromItem.AliasedJoin aliased -> {
                Input join = bindItem(aliased.join(), lateral);
                List<Field> fields = Lists.filter(join.fields(), field -> !field.isMerged());
                yield expose(
                        new Plan(join.relation(), Lists.map(fields, Field::name), Lists.map(fields, Field::value)),
                        aliased.alias(),
                        List.of());
            }
        });
    }

    private static Input expose(Plan plan, FromItem.Alias alias, List<Expression> primaryKey) {
        return expose(plan, alias, primaryKey, RelationName.PUBLIC_SCHEMA);
    }

    private static Input expose(Plan plan, FromItem.Alias alias, List<Expression> primaryKey, String schemaName) {
        List<String> names = plan.rename(alias.name(), alias.columnNames()).names();
        return new Input(
                plan.relation(),
                IntStream.range(0, names.size())
                        .mapToObj(index -> new Field(
                                alias.name(),
                                names.get(index),
                                plan.values().get(index),
                                false,
                                primaryKey,
                                null,
                                false,
                                schemaName))
                        .toList(),
                plan.order());
    }

    private Input bindTable(FromItem.Table table) {
        List<String> parts = table.nameParts();
        FromItem.Alias alias =
                Objects.requireNonNullElse(table.alias(), new FromItem.Alias(parts.getLast(), List.of()));
        Optional<Plan> commonTable = parts.size() == 1 ? queries.findCommonTable(parts.getFirst()) : Optional.empty();
        if (commonTable.isPresent()) {
            return expose(commonTable.get(), alias, List.of());
        }
        TableBinder.Reference reference = queries.getTables().bindName(parts);
        return expose(reference.plan(), alias, reference.primaryKey(), reference.schemaName());
    }

    private Input bindFunction(FromItem.FunctionTable function, @Nullable Scope lateral) {
        String name = function.call().name();
        FromItem.Alias alias = Objects.requireNonNullElse(function.alias(), new FromItem.Alias(name, List.of()));
        if (context.findSystemObjects()
                .filter(objects -> objects.views().containsKey(name + "()"))
                .isPresent()) {
            return bindTable(new FromItem.Table(List.of(name + "()"), alias));
        }
        boolean returnsSet = TableFunctions.isTableFunction(name);
        Stage stage = new Stage(true);
        ExpressionBinder binder =
                new ExpressionBinder(queries, new Scope(lateral, List.of()), stage, "functions in FROM");
        List<Expression> values;
        if (returnsSet) {
            TableFunction rows = TableFunctions.create(
                    name, Lists.map(function.call().arguments(), binder::bind), context::createColumn);
            stage.addTableFunction(rows);
            values = List.copyOf(rows.output());
        } else {
            values = List.of(binder.bind(function.call()), cast(literal(1), SqlType.BIGINT));
        }
        List<String> names = new ArrayList<>(returnsSet ? TableFunctions.getColumnNames(name) : List.of());
        if (names.isEmpty()) {
            names.addAll(Collections.nCopies(values.size() - 1, values.size() == 2 ? alias.name() : name));
        }
        if (function.hasOrdinality()) {
            names.add("ordinality");
        }
        Plan plan = new Plan(stage.attachTo(Plan.SINGLE_ROW), names, values.subList(0, names.size()));
        Input input = expose(plan.project(context), alias, List.of());
        return names.size() == 1
                ? new Input(input.relation(), List.of(input.fields().getFirst().toFunctionValue()), input.order())
                : input;
    }

    private Input bindJoin(FromItem.Join join, @Nullable Scope lateral) {
        boolean isFull = join.type() == FromItem.JoinType.FULL;
        Input left = addRowMarkers(bindItem(join.left(), lateral), isFull || join.type() == FromItem.JoinType.RIGHT);
        Scope leftScope = new Scope(lateral, left.fields());
        Input right = addRowMarkers(bindItem(join.right(), leftScope), isFull || join.type() == FromItem.JoinType.LEFT);
        boolean isLateral = !leftScope.getResolvedFields().isEmpty();
        if (isLateral && (join.type() == FromItem.JoinType.RIGHT || join.type() == FromItem.JoinType.FULL)) {
            throw fail(
                    INVALID_COLUMN_REFERENCE, "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
        }
        Set<String> leftTables = left.fields().stream()
                .map(Field::table)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        for (Field field : right.fields()) {
            if (leftTables.contains(field.table())) {
                throw fail(
                        DUPLICATE_ALIAS, "table name \"%s\" specified more than once", String.valueOf(field.table()));
            }
        }
        List<Field> fields = new ArrayList<>(left.fields());
        fields.addAll(right.fields());
        context.countSteps(fields.size() / 16);
        boolean isSwapped = join.type() == FromItem.JoinType.RIGHT;
        JoinKind kind = isSwapped ? JoinKind.LEFT : JoinKind.valueOf(join.type().name());
        JoinBuilder builder = new JoinBuilder(kind, isSwapped ? right : left, isSwapped ? left : right, isLateral);
        List<String> using = join.isNatural() ? findCommonNames(left, right) : join.using();
        List<Field> merged = Lists.map(
                using,
                name -> mergeColumn(
                        join.type(),
                        findUsingField(left, name, "left"),
                        findUsingField(right, name, "right"),
                        builder));
        fields.replaceAll(field -> using.contains(field.name()) ? field.toMerged() : field);
        fields.addAll(0, merged);
        Node condition = join.condition();
        if (condition != null) {
            for (Node conjunct :
                    condition instanceof Node.Construct(Node.Form form, List<Node> operands) && form == Node.Form.AND
                            ? operands
                            : List.of(condition)) {
                Scope scope = new Scope(outer, fields);
                Stage stage = new Stage(false);
                builder.addCondition(
                        new ExpressionBinder(queries, scope, stage, "JOIN conditions")
                                .bindPredicate(conjunct, "JOIN/ON"),
                        stage,
                        scope.getResolvedFields());
            }
        }
        return new Input(builder.build(), fields, List.of());
    }

    /** Gives the fields of an outer join's nullable input a {@link Field#rowMarker}. An unused one is pruned later. */
    private Input addRowMarkers(Input input, boolean isNullable) {
        if (!isNullable) {
            return input;
        }
        Column marker = context.createColumn(SqlType.BOOLEAN);
        List<Field> fields = Lists.map(
                input.fields(),
                field -> field.rowMarker() != null
                        ? field
                        : field.withRowMarker(
                                field.primaryKey().isEmpty()
                                        ? marker
                                        : field.primaryKey().getFirst()));
        if (fields.stream().noneMatch(field -> field.table() != null && marker.equals(field.rowMarker()))) {
            return new Input(input.relation(), fields, input.order());
        }
        List<Assignment> added = List.of(new Assignment(marker, ExpressionFactory.TRUE));
        return new Input(
                input.relation() instanceof Relation.Project project
                        ? new Relation.Project(project.input(), Predicates.concat(project.assignments(), added))
                        : Relations.addColumns(input.relation(), added),
                fields,
                input.order());
    }

    private static List<String> findCommonNames(Input left, Input right) {
        Scope rightScope = new Scope(null, right.fields());
        return left.fields().stream()
                .filter(field -> !field.isMerged())
                .map(Field::name)
                .filter(rightScope::hasColumn)
                .toList();
    }

    private static Field findUsingField(Input input, String name, String side) {
        List<Field> matches = Lists.filter(
                input.fields(), field -> !field.isMerged() && field.name().equals(name));
        if (matches.isEmpty()) {
            throw fail(
                    UNDEFINED_COLUMN, "column \"%s\" specified in USING clause does not exist in %s table", name, side);
        }
        if (matches.size() > 1) {
            throw fail(AMBIGUOUS_COLUMN, "common column name \"%s\" appears more than once in %s table", name, side);
        }
        return matches.getFirst();
    }

    private static Field mergeColumn(FromItem.JoinType type, Field left, Field right, JoinBuilder builder) {
        List<Expression> values = Conditionals.convertToCommonType("JOIN/USING", List.of(left.value(), right.value()));
        builder.addCondition(compare("=", left.value(), right.value()), new Stage(false), List.of());
        return switch (type) {
            case INNER, LEFT -> new Field(null, left.name(), values.getFirst(), false, left.primaryKey());
            case RIGHT -> new Field(null, left.name(), values.getLast(), false, right.primaryKey());
            case FULL ->
                new Field(
                        null,
                        left.name(),
                        BindingSession.recordModifierSources(coalesce(values), List.of(left.value(), right.value())),
                        false,
                        List.of());
        };
    }
}
