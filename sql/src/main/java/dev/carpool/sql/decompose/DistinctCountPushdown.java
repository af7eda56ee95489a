package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Moves each distinct count of a residual's aggregate onto the scan of its fragment, where the hubs compute it without
 * SQL. The aggregate then adds up the counts, which is exact only if no two groups of the scan fall into one of its own.
 *
 * @param fragmentKeys returns the columns of a scan that are keys of its fragment, with those keys and in their order
 */
record DistinctCountPushdown(ColumnAllocator allocator, Function<Scan, Map<Column, Expression>> fragmentKeys) {

    /** One scan of the aggregate's input. {@code values} has an expression over it for each column of that input. */
    private record Branch(Scan scan, List<Expression> values) {}

    /**
     * Returns a relation with the rows of the aggregate.
     *
     * @param toStep replaces a distinct count over a scan by rows with the same columns, whose counts add up to its own
     */
    Optional<Relation> rewriteAggregate(Aggregate aggregate, Function<Aggregate, Optional<Relation>> toStep) {
        List<AggregateCall> distinctCalls =
                aggregate.calls().stream().filter(AggregateCall::isDistinct).toList();
        List<Column> columns = aggregate.input().getOutput();
        List<Branch> branches = new ArrayList<>();
        if (distinctCalls.isEmpty()
                || distinctCalls.stream().anyMatch(call -> !call.name().equals("count"))
                || aggregate.calls().stream().anyMatch(call -> call.arguments().size() != 1)
                || !collectBranches(aggregate.input(), List.copyOf(columns), branches)) {
            return Optional.empty();
        }
        List<Relation> inputs = new ArrayList<>();
        List<Branch> otherBranches = new ArrayList<>(branches);
        for (AggregateCall count : distinctCalls) {
            Optional<Relation> counts = findOwnBranch(aggregate, count, branches)
                    .flatMap(branch -> {
                        otherBranches.remove(branch);
                        return countOnScan(aggregate, count, branch)
                                .flatMap(partial -> toStep.apply(partial)
                                        .map(rows -> projectCounts(
                                                branch,
                                                partial,
                                                rows,
                                                distinctCalls.indexOf(count),
                                                distinctCalls.size())));
                    });
            if (counts.isEmpty()) {
                return Optional.empty();
            }
            inputs.add(counts.get());
        }
        otherBranches.forEach(
                other -> inputs.add(projectBranch(other.scan(), other.values(), listNullCounts(distinctCalls.size()))));
        return Optional.of(sumCounts(aggregate, distinctCalls, inputs));
    }

    /** Returns the only branch that a count reads, if no other call reads it and no other branch has its fragment. */
    private static Optional<Branch> findOwnBranch(Aggregate aggregate, AggregateCall count, List<Branch> branches) {
        List<Column> columns = aggregate.input().getOutput();
        List<Branch> counted = branches.stream()
                .filter(branch -> readsBranch(count, columns, branch))
                .toList();
        return counted.stream()
                .filter(branch -> counted.size() == 1
                        && branches.stream()
                                        .filter(other -> other.scan()
                                                .name()
                                                .equals(branch.scan().name()))
                                        .count()
                                == 1
                        && aggregate.calls().stream()
                                .noneMatch(call -> !call.equals(count) && readsBranch(call, columns, branch)))
                .findFirst();
    }

    /** Returns whether the aggregate can be rewritten, and has only keys whose values the reference tables or the calendar bound. */
    boolean hasFewGroups(Aggregate aggregate) {
        return rewriteAggregate(
                        aggregate,
                        partial -> Optional.<Relation>of(partial)
                                .filter(_ -> fragmentKeys.apply((Scan) partial.input()).entrySet().stream()
                                        .allMatch(key -> !partial.getOutput().contains(key.getKey())
                                                || hasFewValues(key.getValue()))))
                .isPresent();
    }

    private static boolean hasFewValues(Expression key) {
        return key instanceof Expression.Lookup
                || key.equals(AggregateRows.SITE)
                || key.type().equals(SqlType.DATE)
                || key.type().equals(SqlType.BOOLEAN)
                || isWholeDayTruncation(key);
    }

    private static boolean isWholeDayTruncation(Expression key) {
        return key instanceof Call call && FragmentBuilder.WHOLE_DAY_TRUNCATIONS.contains(call.name());
    }

    /** Returns false if the relation has other operators than scans, projections and UNION ALL. */
    private static boolean collectBranches(Relation relation, List<Expression> values, List<Branch> branches) {
        return switch (relation) {
            case Scan scan -> branches.add(new Branch(scan, values));
            case Relation.Project project ->
                collectBranches(
                        project.input(), Substitution.of(project.assignments()).applyAll(values), branches);
            case Relation.SetOperation union
            when union.kind() == Relation.SetKind.UNION && union.isAll() ->
                Relations.getInputs(union).stream()
                        .allMatch(input -> collectBranches(
                                input,
                                Substitution.of(union.output(), input.getOutput())
                                        .applyAll(values),
                                branches));
            default -> false;
        };
    }

    private static boolean readsBranch(AggregateCall call, List<Column> columns, Branch branch) {
        return !Literals.isNull(
                Substitution.of(columns, branch.values()).apply(call.arguments().getFirst()));
    }

    private Optional<Aggregate> countOnScan(Aggregate aggregate, AggregateCall count, Branch branch) {
        Scan scan = branch.scan();
        Substitution toScan = Substitution.of(aggregate.input().getOutput(), branch.values());
        List<Expression> keys = toScan.applyAll(Relations.getValues(aggregate.keys()));
        Map<Column, Expression> scanKeys = fragmentKeys.apply(scan);
        List<Column> groupColumns = findGroupColumns(keys, scanKeys);
        if (!(Casts.removeWidening(toScan.apply(count.arguments().getFirst())) instanceof Column value)
                || !scanKeys.containsKey(value)
                || !value.type().isInteger()
                || groupColumns.contains(value)
                || !groupColumns.containsAll(Relations.getColumns(keys))
                || (count.filter() != null && !toScan.apply(count.filter()).equals(ExpressionFactory.TRUE))) {
            return Optional.empty();
        }
        return Optional.of(Relations.createAggregate(
                scan,
                Relations.toIdentity(groupColumns),
                List.of(new AggregateCall(
                        allocator.createColumn(SqlType.BIGINT), "count", List.of(value), true, null, List.of()))));
    }

    /** Returns the columns among a scan's fragment keys that one of some grouping keys determines. */
    static List<Column> findGroupColumns(List<Expression> keys, Map<Column, Expression> scanKeys) {
        return scanKeys.entrySet().stream()
                .filter(entry -> keys.stream().anyMatch(key -> isInjective(key, entry.getKey(), entry.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether the values of a key are equal exactly if those of a column are identical in a chunk. */
    private static boolean isInjective(Expression key, Column column, Expression fragmentKey) {
        if (key.isCall("cast") && (key.type().equals(SqlType.DATE) || key.type().kind() == SqlType.Kind.TIMESTAMPTZ)) {
            // Different results of these truncations are at least a week apart.
            return key.getChildren().equals(List.of(column)) && isWholeDayTruncation(fragmentKey);
        }
        return Casts.removeWidening(key).equals(column) && isGroupType(column.type());
    }

    private static boolean isGroupType(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, TIMESTAMP, TIMESTAMPTZ -> true;
            default -> KeyQueries.isKeyType(type);
        };
    }

    /** The scan's other columns become NULL, since the aggregate no longer reads them. */
    private Relation projectCounts(Branch branch, Aggregate partial, Relation rows, int countIndex, int countCount) {
        Map<Expression, Expression> replacements = new HashMap<>();
        branch.scan().getOutput().forEach(column -> replacements.put(column, ExpressionFactory.nullOf(column.type())));
        for (int index = 0; index < partial.keys().size(); index++) {
            replacements.put(partial.keys().get(index).value(), rows.getOutput().get(index));
        }
        List<Expression> counts = listNullCounts(countCount);
        counts.set(countIndex, rows.getOutput().getLast());
        return projectBranch(rows, Substitution.of(replacements).applyAll(branch.values()), counts);
    }

    private static List<Expression> listNullCounts(int count) {
        return new ArrayList<>(Collections.nCopies(count, ExpressionFactory.nullOf(SqlType.BIGINT)));
    }

    private Relation projectBranch(Relation rows, List<Expression> values, List<Expression> counts) {
        return new Relation.Project(
                rows,
                Predicates.concat(values, counts).stream()
                        .map(value -> new Assignment(allocator.createColumn(value.type()), value))
                        .toList());
    }

    /** Each input has the columns of the aggregate's input, and then a partial count or NULL for each distinct call. */
    private Relation sumCounts(Aggregate aggregate, List<AggregateCall> distinctCalls, List<Relation> inputs) {
        List<Column> columns = new ArrayList<>(aggregate.input().getOutput());
        List<AggregateCall> calls = new ArrayList<>(aggregate.calls());
        Map<Column, Expression> totals = new HashMap<>();
        for (AggregateCall count : distinctCalls) {
            columns.add(allocator.createColumn(SqlType.BIGINT));
            AggregateCall sum = new AggregateCall(
                    allocator.createColumn(SqlType.BIGINT), "sum", List.of(columns.getLast()), false, null, List.of());
            calls.set(calls.indexOf(count), sum);
            totals.put(count.output(), Partials.createCall("coalesce({0}, 0)", SqlType.BIGINT, sum.output()));
        }
        return new Relation.Project(
                Relations.createAggregate(
                        Relations.createUnionAll(inputs, columns, allocator), aggregate.keys(), calls),
                aggregate.getOutput().stream()
                        .map(column -> new Assignment(column, totals.getOrDefault(column, column)))
                        .toList());
    }
}
