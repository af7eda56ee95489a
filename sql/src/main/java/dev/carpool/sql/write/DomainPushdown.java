package dev.carpool.sql.write;

import static dev.carpool.sql.function.ExpressionFactory.and;
import static dev.carpool.sql.function.ExpressionFactory.compare;
import static dev.carpool.sql.function.ExpressionFactory.literal;
import static dev.carpool.sql.function.ExpressionFactory.nullOf;
import static dev.carpool.sql.function.ExpressionFactory.or;
import static dev.carpool.sql.rewrite.Predicates.concat;
import static dev.carpool.sql.write.Decorrelator.createJoin;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.AggregateFunctions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.TableFunction;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Restates each operator of a correlated subquery so that it computes its result for every row of a domain. */
record DomainPushdown(Decorrelator decorrelator, Domain domain) {
    private static final Pattern OVER_CLAUSE_START = Pattern.compile(" OVER \\((PARTITION BY )?");

    DomainRows pushDomain(Relation relation) {
        if (isIndependent(relation)) {
            return joinIndependent(JoinKind.INNER, scanDomain(), relation, ExpressionFactory.TRUE);
        }
        return switch (relation) {
            case Filter filter
            when isIndependent(filter.input()) ->
                joinIndependent(JoinKind.INNER, scanDomain(), filter.input(), filter.predicate());
            case Join join when !join.isLateral() -> pushIntoJoin(join);
            case SetOperation operation -> {
                DomainRows left = pushDomain(operation.left());
                yield left.withRelation(new SetOperation(
                        operation.kind(),
                        operation.isAll(),
                        left.selectColumns(operation.left().getOutput()),
                        pushDomain(operation.right())
                                .selectColumns(operation.right().getOutput()),
                        concat(operation.output(), left.keys())));
            }
            case Values values -> pushIntoValues(values);
            case TableFunction function -> {
                DomainRows rows = scanDomain();
                yield rows.withRelation(
                        Decorrelator.expandFunction(rows.relation(), function, domain.createSubstitution(rows.keys())));
            }
            case Recursive recursive -> pushIntoRecursive(recursive);
            case With with -> pushIntoWith(with);
            default -> {
                DomainRows input = pushDomain(Relations.getInputs(relation).getFirst());
                yield input.withRelation(applyOperator(relation, input));
            }
        };
    }

    private Relation applyOperator(Relation operator, DomainRows input) {
        Substitution outerValues = domain.createSubstitution(input.keys());
        return switch (operator) {
            case Filter filter -> new Filter(input.relation(), outerValues.apply(filter.predicate()));
            case Project project ->
                new Project(
                        input.relation(),
                        concat(outerValues.applyToValues(project.assignments()), Relations.toIdentity(input.keys())));
            case Aggregate aggregate -> applyAggregate(aggregate, input, outerValues);
            case Window window ->
                new Window(
                        input.relation(),
                        window.calls().stream()
                                .map(call -> addPartitionKeys(
                                        new WindowCall(
                                                call.output(), call.template(), outerValues.applyAll(call.operands())),
                                        input.keys()))
                                .toList());
            case Sort sort -> Relations.isLimited(sort) ? applyLimit(sort, input, outerValues) : input.relation();
            default -> decorrelator.attachSubquery(operator, input.relation(), outerValues);
        };
    }

    private static boolean isIndependent(Relation relation) {
        return Relations.getCorrelatedColumns(relation).isEmpty();
    }

    private DomainRows scanDomain() {
        Scan scan = new Scan(
                domain.table().name(),
                domain.table().columns().stream()
                        .map(column -> new ScanColumn(
                                decorrelator.createColumn(column.output().type()), column.storedName()))
                        .toList());
        return new DomainRows(scan, scan.getOutput());
    }

    private DomainRows joinIndependent(JoinKind kind, DomainRows left, Relation right, Expression condition) {
        return left.withRelation(createJoin(
                kind,
                left.relation(),
                decorrelator.rewrite(right),
                List.of(domain.createSubstitution(left.keys()).apply(condition))));
    }

    private DomainRows pushIntoJoin(Join join) {
        if (join.kind() != JoinKind.FULL && isIndependent(join.right())) {
            return joinIndependent(join.kind(), pushDomain(join.left()), join.right(), join.condition());
        }
        if (join.kind() == JoinKind.INNER && isIndependent(join.left())) {
            return joinIndependent(join.kind(), pushDomain(join.right()), join.left(), join.condition());
        }
        DomainRows left = pushDomain(join.left());
        DomainRows right = pushDomain(join.right());
        Relation joined = createJoin(
                join.kind(),
                left.relation(),
                right.relation(),
                concat(
                        Domain.matchIdentities(left.keys(), right.keys()),
                        List.of(domain.createSubstitution(left.keys()).apply(join.condition()))));
        if (join.kind() != JoinKind.FULL) {
            return left.withRelation(joined);
        }
        List<Column> keys = decorrelator.createColumns(left.keys());
        List<Call> values = IntStream.range(0, keys.size())
                .mapToObj(index -> new Call(
                        "coalesce",
                        "coalesce({0}, {1})",
                        List.of(left.keys().get(index), right.keys().get(index)),
                        keys.get(index).type(),
                        false))
                .toList();
        return new DomainRows(Relations.addColumns(joined, Relations.toAssignments(keys, values)), keys);
    }

    private DomainRows pushIntoValues(Values values) {
        Column rowIndex = decorrelator.createColumn(SqlType.INTEGER);
        int rowCount = values.rows().size();
        Relation indexes = new Values(
                IntStream.range(0, rowCount)
                        .mapToObj(index -> List.<Expression>of(literal(index)))
                        .toList(),
                List.of(rowIndex));
        DomainRows rows = pushDomain(indexes);
        String template = IntStream.range(0, rowCount)
                .mapToObj(index -> " WHEN %d THEN {%d}".formatted(index, index + 1))
                .collect(Collectors.joining("", "(CASE {0}", " END)"));
        List<Call> choices = IntStream.range(0, values.output().size())
                .mapToObj(index -> new Call(
                        "$choose",
                        template,
                        concat(
                                List.of(rowIndex),
                                values.rows().stream()
                                        .map(row -> row.get(index))
                                        .toList()),
                        values.output().get(index).type(),
                        false))
                .toList();
        return rows.withRelation(
                applyOperator(new Project(indexes, Relations.toAssignments(values.output(), choices)), rows));
    }

    /** The working table holds the rows of all domain rows, so its scan becomes a correlated filter. */
    private DomainRows pushIntoRecursive(Recursive recursive) {
        DomainRows seed = pushDomain(recursive.seed());
        List<Column> keys = decorrelator.createColumns(seed.keys());
        DomainRows step = pushDomain(filterWorkingTable(recursive.step(), recursive.name(), keys));
        return new DomainRows(
                new Recursive(
                        recursive.name(),
                        recursive.isAll(),
                        seed.selectColumns(recursive.seed().getOutput()),
                        step.selectColumns(recursive.step().getOutput()),
                        concat(recursive.output(), keys)),
                keys);
    }

    private DomainRows pushIntoWith(With with) {
        if (isIndependent(with.definition())) {
            DomainRows body = pushDomain(with.body());
            return body.withRelation(new With(with.name(), decorrelator.rewrite(with.definition()), body.relation()));
        }
        DomainRows definition = pushDomain(with.definition());
        DomainRows body = pushDomain(filterWorkingTable(with.body(), with.name(), definition.keys()));
        return body.withRelation(
                new With(with.name(), definition.selectColumns(with.definition().getOutput()), body.relation()));
    }

    private Relation filterWorkingTable(Relation relation, String name, List<Column> storedKeys) {
        if (!(relation instanceof Scan scan) || !scan.name().equals(name)) {
            return Relations.mapInputs(relation, input -> filterWorkingTable(input, name, storedKeys));
        }
        List<ScanColumn> keys = storedKeys.stream()
                .map(key -> new ScanColumn(decorrelator.createColumn(key.type()), key.name()))
                .toList();
        List<Expression> conjuncts = Domain.matchIdentities(
                domain.outerColumns().stream().map(Domain::toIdentity).toList(),
                keys.stream().map(ScanColumn::output).toList());
        return new Project(
                Relations.createFilter(new Scan(name, concat(scan.columns(), keys)), conjuncts),
                Relations.toIdentity(scan.getOutput()));
    }

    private Relation applyAggregate(Aggregate aggregate, DomainRows input, Substitution outerValues) {
        List<Assignment> ownKeys = outerValues.applyToValues(aggregate.keys());
        List<Assignment> domainKeys = Relations.toIdentity(input.keys());
        List<Integer> domainIndexes = IntStream.range(ownKeys.size(), ownKeys.size() + domainKeys.size())
                .boxed()
                .toList();
        List<List<Integer>> sets = aggregate.groupingSets().stream()
                .map(set -> concat(set, domainIndexes))
                .toList();
        List<AggregateCall> calls = aggregate.calls().stream()
                .map(call -> Relations.mapOperands(call, outerValues))
                .collect(Collectors.toCollection(ArrayList::new));
        if (!aggregate.groupingSets().contains(List.of())) {
            return new Aggregate(input.relation(), concat(ownKeys, domainKeys), sets, calls);
        }

        // The empty grouping set has a row even for an empty input. So each domain row gets a padding row, which the
        // calls ignore, and the groups that consist of only that row are dropped from the other grouping sets.
        Column isInputRow = decorrelator.createColumn(SqlType.BOOLEAN);
        calls.replaceAll(call -> call.name().equals("grouping")
                ? call
                : new AggregateCall(
                        call.output(),
                        call.name(),
                        call.arguments(),
                        call.isDistinct(),
                        and(concat(
                                List.of(isInputRow),
                                Stream.ofNullable(call.filter()).toList())),
                        call.orderBy()));
        List<Assignment> keys = concat(
                ownKeys.stream()
                        .map(key -> new Assignment(key.output(), CaseBranch.createGuard(isInputRow, key.value())))
                        .toList(),
                domainKeys);
        Relation padded = addPaddingRows(input, isInputRow);
        if (ownKeys.isEmpty()) {
            return new Aggregate(padded, keys, sets, calls);
        }
        Column hasInputRow = decorrelator.createColumn(SqlType.BOOLEAN);
        calls.add(new AggregateCall(hasInputRow, "bool_or", List.of(isInputRow), false, null, List.of()));
        List<Expression> omissions = new ArrayList<>();
        for (Assignment key : ownKeys) {
            Column grouping = decorrelator.createColumn(SqlType.INTEGER);
            calls.add(new AggregateCall(grouping, "grouping", List.of(key.output()), false, null, List.of()));
            omissions.add(compare("=", grouping, literal(1)));
        }
        return new Filter(new Aggregate(padded, keys, sets, calls), or(List.of(hasInputRow, and(omissions))));
    }

    private Relation addPaddingRows(DomainRows input, Column isInputRow) {
        List<Column> columns = concat(Relations.getOutputSet(input.relation()), List.of(isInputRow));
        DomainRows padding = scanDomain();
        Map<Column, Expression> paddingValues = new HashMap<>();
        columns.forEach(column -> paddingValues.put(
                column,
                input.keys().contains(column)
                        ? padding.keys().get(input.keys().indexOf(column))
                        : nullOf(column.type())));
        paddingValues.put(isInputRow, ExpressionFactory.FALSE);
        List<Assignment> identity = Relations.toIdentity(columns);
        return new SetOperation(
                SetKind.UNION,
                true,
                new Project(
                        input.relation(),
                        Substitution.of(Map.of(isInputRow, ExpressionFactory.TRUE))
                                .applyToValues(identity)),
                new Project(padding.relation(), Substitution.of(paddingValues).applyToValues(identity)),
                columns);
    }

    private Relation applyLimit(Sort sort, DomainRows input, Substitution outerValues) {
        List<Expression> operands = new ArrayList<>();
        String orderSql = AggregateFunctions.toOrderSql(sort.keys(), value -> {
            operands.add(outerValues.apply(value));
            return "{" + (operands.size() - 1) + "}";
        });
        Column number = decorrelator.createColumn(SqlType.BIGINT);
        WindowCall call = new WindowCall(
                number, "row_number() OVER (" + (orderSql.isEmpty() ? "" : "ORDER BY " + orderSql) + ")", operands);
        return new Filter(
                new Window(input.relation(), List.of(addPartitionKeys(call, input.keys()))),
                and(List.of(
                        compare(">", number, literal(sort.offset())),
                        sort.limit() < 0
                                ? ExpressionFactory.TRUE
                                : compare("<=", number, literal(sort.offset() + sort.limit())))));
    }

    private static WindowCall addPartitionKeys(WindowCall call, List<Column> keys) {
        int startIndex = call.operands().size();
        String partitionSql =
                " OVER (PARTITION BY " + Expressions.joinPlaceholders(startIndex, startIndex + keys.size(), ", ");
        return new WindowCall(
                call.output(),
                OVER_CLAUSE_START
                        .matcher(call.template())
                        .replaceAll(start -> partitionSql + (start.group(1) == null ? " " : ", ")),
                concat(call.operands(), keys));
    }
}
