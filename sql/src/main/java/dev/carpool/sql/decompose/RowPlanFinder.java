package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.rewrite.CaseBranch;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Translates a relation of filters, equijoins, subqueries with an equality, groupings and limits to a {@link RowPlan}. */
final class RowPlanFinder {
    private final Catalog catalog;
    private final Map<String, Map<Column, Expression>> fragmentKeys;
    private int columnCount;

    /** A plan, the columns that it returns, and the value of each column of the relation over those. */
    private record Translation(RowPlan plan, Set<Column> columns, Map<Column, Expression> values) {
        Substitution getInlining() {
            return Substitution.of(values);
        }
    }

    private RowPlanFinder(Catalog catalog, Map<String, Map<Column, Expression>> fragmentKeys) {
        this.catalog = catalog;
        this.fragmentKeys = fragmentKeys;
    }

    /** Translates a site-local relation. Returns null if it has another operator. */
    static RowPlan.@Nullable Query findSiteQuery(Relation relation, Catalog catalog) {
        return findQuery(relation, catalog, Map.of());
    }

    /**
     * Returns null if the relation has another operator, or scans a reference table.
     *
     * @param fragmentKeys by the name of each fragment, the columns of its only scan that are its keys, with those keys
     */
    static RowPlan.@Nullable Query findQuery(
            Relation relation, Catalog catalog, Map<String, Map<Column, Expression>> fragmentKeys) {
        boolean isSupported = Relations.streamNodes(relation)
                .flatMap(Relations::streamExpressions)
                .allMatch(expression -> !Expressions.canFail(expression)
                        && Expressions.streamLookups(expression)
                                .allMatch(lookup ->
                                        catalog.getTable(lookup.table()).isReference()));
        Translation result =
                isSupported ? new RowPlanFinder(catalog, fragmentKeys).translateBlock(SelectBlock.of(relation)) : null;
        return result == null
                ? null
                : new RowPlan.Query(result.plan(), result.getInlining().applyAll(relation.getOutput()));
    }

    private @Nullable Translation translateBlock(SelectBlock block) {
        Translation base = translateOperator(block.base(), block.conjuncts());
        if (base == null
                || !base.values()
                        .keySet()
                        .containsAll(Relations.getColumns(
                                Predicates.concat(block.conjuncts(), Relations.getValues(block.assignments()))))) {
            return null;
        }
        Map<Column, Expression> values = new HashMap<>();
        base.getInlining()
                .applyToValues(block.assignments())
                .forEach(assignment -> values.put(assignment.output(), assignment.value()));
        List<Expression> conjuncts = base.getInlining().applyAll(block.conjuncts());
        return new Translation(
                conjuncts.isEmpty() ? base.plan() : new RowPlan.Filter(base.plan(), conjuncts), base.columns(), values);
    }

    /** {@code laterConjuncts} filter the operator's rows. */
    private @Nullable Translation translateOperator(Relation relation, List<Expression> laterConjuncts) {
        return switch (relation) {
            case Scan scan -> translateScan(scan);
            case Join join
            when join.kind() != JoinKind.FULL && !join.isLateral() ->
                translateJoin(
                        join.kind() == JoinKind.INNER ? RowPlan.JoinKind.INNER : RowPlan.JoinKind.LEFT,
                        translateBlock(SelectBlock.of(join.left())),
                        translateBlock(SelectBlock.of(join.right())),
                        Predicates.splitConjuncts(join.condition()),
                        null);
            case Apply apply when apply.kind() == ApplyKind.SCALAR -> translateScalarSubquery(apply, laterConjuncts);
            case Apply apply -> translateSubquery(apply, laterConjuncts);
            case Sort sort
            when sort.limit() >= 0 && sort.offset() == 0 && fragmentKeys.isEmpty() -> translateLimit(sort);
            case Aggregate aggregate when Relations.isPlainGroupBy(aggregate) -> translateAggregate(aggregate);
            default -> null;
        };
    }

    private @Nullable Translation translateScan(Scan scan) {
        boolean isFragment = fragmentKeys.containsKey(scan.name());
        if (!isFragment && !Relations.readsSiteTable(scan, catalog)) {
            return null;
        }
        Map<Column, Expression> keys = fragmentKeys.getOrDefault(scan.name(), Map.of());
        Map<Column, Expression> values = new HashMap<>();
        List<String> storedNames = new ArrayList<>();
        List<Column> outputs = new ArrayList<>();
        for (ScanColumn column : scan.columns()) {
            if (!isFragment
                    && column.storedName().equals(catalog.getTable(scan.name()).siteColumn())) {
                values.put(column.output(), SourceBinding.toStoredColumns(column.output(), scan, catalog));
            } else {
                storedNames.add(column.storedName());
                outputs.add(createColumn(
                        keys.get(column.output()) instanceof Column key ? key.name() : column.storedName(),
                        column.output().type()));
                values.put(column.output(), outputs.getLast());
            }
        }
        return new Translation(new RowPlan.Input(scan.name(), storedNames, outputs), Set.copyOf(outputs), values);
    }

    /** ANY is NULL where its comparison is, which differs from false unless a filter requires it to be true. */
    private @Nullable Translation translateSubquery(Apply apply, List<Expression> laterConjuncts) {
        SelectBlock subquery = SelectBlock.of(apply.subquery());
        List<Expression> comparisons =
                Predicates.splitConjuncts(Stream.ofNullable(apply.comparison()).toList());
        Nullability nullability = Nullability.of(
                new Join(JoinKind.INNER, apply.input(), apply.subquery(), ExpressionFactory.TRUE, true), catalog);
        if (!laterConjuncts.contains(apply.output())
                && !comparisons.stream()
                        .allMatch(comparison -> comparison.isCall("=")
                                && comparison.getChildren().stream().allMatch(nullability::isNeverNull))) {
            return null;
        }
        List<Expression> ownConjuncts = new ArrayList<>(subquery.conjuncts());
        List<Expression> correlated = Predicates.extract(
                ownConjuncts,
                conjunct -> !Predicates.usesOnly(conjunct, subquery.base().getOutput()));
        return translateJoin(
                RowPlan.JoinKind.MARK,
                translateOuterRows(apply, laterConjuncts),
                translateBlock(new SelectBlock(
                        subquery.base(), Relations.toIdentity(subquery.base().getOutput()), ownConjuncts)),
                Predicates.concat(correlated, subquery.getInlining().applyAll(comparisons)),
                apply.output());
    }

    private @Nullable Translation translateOuterRows(Apply apply, List<Expression> laterConjuncts) {
        return apply.input() instanceof Apply
                ? translateOperator(apply.input(), laterConjuncts)
                : translateBlock(SelectBlock.of(apply.input()));
    }

    /** Joins the groups of an aggregate by those of its columns that must equal the outer row's. */
    private @Nullable Translation translateScalarSubquery(Apply apply, List<Expression> laterConjuncts) {
        SelectBlock subquery = SelectBlock.of(apply.subquery());
        if (!(subquery.base() instanceof Aggregate aggregate)
                || !aggregate.groupingSets().equals(List.of(List.of()))
                || !subquery.conjuncts().isEmpty()) {
            return null;
        }
        SelectBlock rows = SelectBlock.of(aggregate.input());
        List<Column> columns = rows.base().getOutput();
        List<Expression> ownConjuncts = new ArrayList<>(rows.conjuncts());
        List<Expression> correlated =
                Predicates.extract(ownConjuncts, conjunct -> !Predicates.usesOnly(conjunct, columns));
        List<Column> keys = new ArrayList<>();
        for (Expression conjunct : correlated) {
            List<Expression> operands = conjunct.getChildren().stream()
                    .filter(operand -> Predicates.usesAny(operand, columns))
                    .toList();
            if (!conjunct.isCall("=")
                    || operands.size() != 1
                    || !(operands.getFirst() instanceof Column key)
                    || !conjunct.getChildren().stream()
                            .allMatch(operand ->
                                    operand instanceof Column other && KeyQueries.haveSameKeyType(key, other))) {
                return null;
            }
            keys.add(key);
        }

        Translation joined = translateJoin(
                RowPlan.JoinKind.LEFT,
                translateOuterRows(apply, laterConjuncts),
                translateAggregate(Relations.createAggregate(
                        Relations.createFilter(rows.base(), ownConjuncts),
                        Relations.toIdentity(keys.stream().distinct().toList()),
                        aggregate.calls().stream()
                                .map(call -> Relations.mapOperands(call, rows.getInlining()))
                                .toList())),
                correlated,
                null);
        Expression value = subquery.assignments().getFirst().value();
        if (joined == null || !joined.values().keySet().containsAll(Relations.getColumns(List.of(value)))) {
            return null;
        }
        Map<Column, Expression> values = new HashMap<>(joined.values());
        aggregate.calls().stream()
                .filter(call -> call.name().equals("count"))
                .forEach(call -> values.compute(
                        call.output(),
                        (_, count) -> ExpressionFactory.coalesce(List.of(
                                Objects.requireNonNull(count),
                                new Literal("0", call.output().type())))));
        values.put(apply.output(), Substitution.of(values).apply(value));
        return new Translation(joined.plan(), joined.columns(), values);
    }

    /** The engine reads a later key only for ties, so only the first decides whether a site's own DuckDB tables are faster. */
    private static boolean isSortable(SqlType type) {
        return type.isExactNumber()
                || type.isTimestamp()
                || List.of(SqlType.DATE, SqlType.BOOLEAN, SqlType.TEXT).contains(type);
    }

    private @Nullable Translation translateLimit(Sort sort) {
        Translation input = translateBlock(SelectBlock.of(sort.input()));
        if (input == null
                || !sort.keys().stream()
                        .limit(1)
                        .allMatch(key -> isSortable(key.value().type()))
                || !input.values()
                        .keySet()
                        .containsAll(Relations.getColumns(
                                Relations.streamExpressions(sort).toList()))) {
            return null;
        }
        List<RowPlan.SortKey> keys = sort.keys().stream()
                .map(key -> new RowPlan.SortKey(
                        input.getInlining().apply(key.value()), key.isDescending(), key.isNullsFirst()))
                .toList();
        return new Translation(new RowPlan.Limit(input.plan(), keys, sort.limit()), input.columns(), input.values());
    }

    /** {@code mark} is the relation's column for the result of a MARK join. */
    private @Nullable Translation translateJoin(
            RowPlan.JoinKind kind,
            @Nullable Translation left,
            @Nullable Translation right,
            List<Expression> condition,
            @Nullable Column mark) {
        if (left == null || right == null) {
            return null;
        }
        Map<Column, Expression> values = new HashMap<>(left.values());
        values.putAll(right.values());
        if (!values.keySet().containsAll(Relations.getColumns(condition))) {
            return null;
        }
        List<Expression> conjuncts = new ArrayList<>(Substitution.of(values).applyAll(condition));
        List<Column> leftKeys = new ArrayList<>();
        List<Column> rightKeys = new ArrayList<>();
        for (Predicates.Equality equality : Predicates.findEqualities(List.copyOf(conjuncts))) {
            if (equality.left() instanceof Column first && equality.right() instanceof Column second) {
                boolean isKey = left.columns().contains(first)
                        && right.columns().contains(second)
                        && KeyQueries.haveSameKeyType(first, second);
                if (isKey) {
                    leftKeys.add(first);
                    rightKeys.add(second);
                }
                if (isKey || (first.equals(AggregateRows.SITE) && second.equals(first))) {
                    conjuncts.remove(equality.conjunct());
                }
            }
        }
        Column isMatched = createColumn("$matched", SqlType.BOOLEAN);
        Set<Column> columns = new HashSet<>(left.columns());
        columns.add(isMatched);
        if (mark != null) {
            values.keySet().retainAll(left.values().keySet());
            values.put(mark, isMatched);
        } else {
            columns.addAll(right.columns());
        }
        if (kind == RowPlan.JoinKind.LEFT) {
            right.values()
                    .forEach((column, value) -> values.put(
                            column,
                            isNullWithoutPartner(value, right.columns())
                                    ? value
                                    : CaseBranch.createGuard(isMatched, value)));
        }
        return leftKeys.isEmpty()
                ? null
                : new Translation(
                        new RowPlan.Join(kind, left.plan(), right.plan(), leftKeys, rightKeys, conjuncts, isMatched),
                        columns,
                        values);
    }

    private static boolean isNullWithoutPartner(Expression value, Set<Column> rightColumns) {
        return value instanceof Lookup lookup
                ? lookup.key().stream().anyMatch(key -> isNullWithoutPartner(key, rightColumns))
                : rightColumns.contains(value);
    }

    private @Nullable Translation translateAggregate(Aggregate aggregate) {
        Translation input = translateBlock(SelectBlock.of(aggregate.input()));
        if (input == null
                || !input.values()
                        .keySet()
                        .containsAll(Relations.getColumns(
                                Relations.streamExpressions(aggregate).toList()))) {
            return null;
        }
        Nullability nullability = Nullability.of(aggregate.input(), catalog);
        GroupingFinder.Grouped grouped = GroupingFinder.findGrouped(
                aggregate, new Source.Table(""), List.of(), input.getInlining(), nullability::isNeverNull);
        if (grouped == null) {
            return null;
        }
        List<Column> stored = AggregateRows.getColumns(grouped.definition());
        List<Column> outputs = new ArrayList<>();
        for (Column column : stored) {
            Expression key = outputs.size() < grouped.definition().keys().size()
                    ? grouped.definition().keys().get(outputs.size())
                    : column;
            outputs.add(createColumn(
                    key instanceof Column copied
                            ? RowPlan.getCopiedColumn(copied).name()
                            : column.name(),
                    column.type()));
        }
        Map<Column, Expression> values = new HashMap<>(grouped.values());
        values.replaceAll((_, value) -> Substitution.of(stored, outputs).apply(value));
        return new Translation(
                new RowPlan.Aggregate(input.plan(), grouped.definition(), outputs), Set.copyOf(outputs), values);
    }

    private Column createColumn(String copiedName, SqlType type) {
        return RowPlan.createColumn(columnCount++, copiedName, type);
    }
}
