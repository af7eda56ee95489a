package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Reduction;
import dev.carpool.core.query.TableScan;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.Values;
import dev.carpool.sql.rewrite.ColumnPruner;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.write.RelationWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the joins and subqueries in which the keys of one input can restrict the fragments of the other. */
final class SemiJoinFinder {
    /** Each reduction costs the compilation of its key query. */
    private static final int MAX_REDUCTION_COUNT = 8;

    /** A larger saved table is assumed to have most values of a key, unless the query filters it. */
    private static final long MAX_SELECTIVE_ROW_COUNT = 100_000;

    private static final Map<String, String> MIRRORED_OPERATORS =
            Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private final Decomposer decomposer;
    private final Catalog catalog;
    private final List<Reduction> reductions = new ArrayList<>();

    /** The decomposer has decomposed the relation that {@link #findReductions} gets. */
    SemiJoinFinder(Decomposer decomposer) {
        this.decomposer = decomposer;
        this.catalog = decomposer.getCatalog();
    }

    List<Reduction> findReductions(Relation root) {
        visitRelation(root, List.of());
        return reductions.stream().distinct().toList();
    }

    /** {@code conjuncts} are those of a filter directly above the relation, or above its chain of subqueries. */
    private void visitRelation(Relation relation, List<Expression> conjuncts) {
        if (relation instanceof Filter filter) {
            visitRelation(filter.input(), Predicates.splitConjuncts(filter.predicate()));
        } else if (relation instanceof Apply apply) {
            visitApply(apply, conjuncts);
            visitRelation(apply.input(), conjuncts);
            visitRelation(apply.subquery(), List.of());
        } else {
            if (relation instanceof Join join && !join.isLateral() && join.kind() != JoinKind.FULL) {
                List<Expression> condition = Predicates.splitConjuncts(join.condition());
                addReductions(join.right(), join.left(), condition, false);
                if (join.kind() == JoinKind.INNER) {
                    addReductions(join.left(), join.right(), condition, false);
                }
            }
            Relations.getInputs(relation).forEach(input -> visitRelation(input, List.of()));
        }
    }

    private void visitApply(Apply apply, List<Expression> conjuncts) {
        Relation input = apply.input();
        Relation subquery = apply.subquery();
        boolean needsMatch = apply.kind() != ApplyKind.SCALAR && conjuncts.contains(apply.output());

        // The rows that fail a correlated condition for every outer row are not needed, whatever reads the result.
        Relation filtered = subquery;
        while (filtered instanceof Project || filtered instanceof Aggregate) {
            filtered = Relations.getInputs(filtered).getFirst();
        }
        if (filtered instanceof Filter filter) {
            addReductions(filter.input(), input, Predicates.splitConjuncts(filter.predicate()), false);
        }

        SelectBlock block = SelectBlock.of(subquery);
        List<Expression> comparison = Predicates.splitConjuncts(block.getInlining()
                .applyAll(Stream.ofNullable(apply.comparison()).toList()));
        if (needsMatch) {
            List<Expression> condition = new ArrayList<>(Predicates.concat(block.conjuncts(), comparison));
            List<Expression> ownConjuncts = Predicates.extract(
                    condition,
                    conjunct -> Predicates.usesOnly(conjunct, block.base().getOutput()));
            addReductions(input, Relations.createFilter(block.base(), ownConjuncts), condition, false);
            addReductions(block.base(), input, comparison, false);
        } else if (apply.kind() == ApplyKind.SCALAR) {
            Relation oneRow = new Values(List.of(List.of()), List.of());
            addReductions(input, new Apply(oneRow, ApplyKind.SCALAR, subquery, null, apply.output()), conjuncts, false);
        } else if (apply.comparison() instanceof Call call
                && call.name().equals("=")
                && Predicates.usesOnly(call.arguments().getFirst(), input.getOutput())
                && Nullability.of(input, catalog).isNeverNull(call.arguments().getFirst())) {
            // NOT IN tells a NULL in the subquery from no match, and an outer NULL depends on any row of it.
            addReductions(block.base(), input, comparison, true);
        }
    }

    /** Adds reductions of target, whose rows matter only if all conjuncts hold with some row of source. */
    private void addReductions(Relation target, Relation source, List<Expression> conjuncts, boolean keepsNull) {
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Call call && MIRRORED_OPERATORS.containsKey(call.name())) {
                Expression left = Casts.removeWidening(call.arguments().getFirst());
                Expression right = Casts.removeWidening(call.arguments().getLast());
                String mirrored = Objects.requireNonNull(MIRRORED_OPERATORS.get(call.name()));
                addReduction(target, source, new Comparison(left, call.name(), right), keepsNull);
                addReduction(target, source, new Comparison(right, mirrored, left), keepsNull);
            }
        }
    }

    private record Comparison(Expression targetValue, String operator, Expression sourceValue) {}

    private void addReduction(Relation target, Relation source, Comparison comparison, boolean keepsNull) {
        Expression sourceValue = comparison.sourceValue();
        if (reductions.size() >= MAX_REDUCTION_COUNT
                || !KeyQueries.haveSameKeyType(comparison.targetValue(), sourceValue)
                || !Predicates.usesOnly(sourceValue, source.getOutput())
                || !Predicates.usesAny(sourceValue, source.getOutput())) {
            return;
        }
        ScanKey key = ScanKey.trace(target, comparison.targetValue(), catalog).orElse(null);
        List<Integer> fragmentIndexes =
                key == null ? List.of() : decomposer.getFragmentBuilder().findExclusiveFragments(key.scan());
        if (key == null
                || fragmentIndexes.isEmpty()
                || !(comparison.operator().equals("=") || key.isDateColumn(catalog))
                || isBoundedByHub(key, source, fragmentIndexes)
                || !Relations.getCorrelatedColumns(source).isEmpty()
                || !Relations.streamNodes(source).allMatch(this::isRepeatable)
                || !Relations.streamNodes(source).anyMatch(SemiJoinFinder::dropsRows)) {
            return;
        }
        Reduction.SemiJoin basis = new Reduction.SemiJoin(
                !(SelectBlock.of(source).base() instanceof Scan scan && Relations.readsSiteTable(scan, catalog)),
                false);
        boolean isDateColumn = key.isDateColumn(catalog);
        createKeyQuery(source, comparison, isDateColumn, keepsNull)
                .ifPresent(query -> reductions.add(
                        new Reduction(basis, fragmentIndexes, key.toFragmentKey(decomposer), isDateColumn, query)));

        Column dateColumn =
                new Source.Table(key.scan().name()).findDateColumn(catalog).orElse(null);
        boolean isTransactionKey = key.scan().columns().stream()
                .anyMatch(column -> column.output().equals(key.value())
                        && decomposer.getLocality().isTransactionKey(key.scan(), column));
        if (dateColumn != null && isTransactionKey && !keepsNull) {
            Column date = decomposer.getAllocator().createColumn(dateColumn.type());
            Relation matches = new Join(
                    JoinKind.INNER,
                    source,
                    scanDates(target, key.scan(), new ScanColumn(date, dateColumn.name())),
                    ExpressionFactory.compare("=", sourceValue, key.value()),
                    false);
            boolean isNullable = catalog.getTable(key.scan().name())
                    .getColumn(dateColumn.name())
                    .isNullable();
            createKeyQuery(matches, new Comparison(date, "=", date), true, isNullable)
                    .ifPresent(query -> reductions.add(new Reduction(
                            new Reduction.SemiJoin(basis.hasResidualFilter(), true),
                            fragmentIndexes,
                            dateColumn,
                            true,
                            query)));
        }
    }

    /** Matches a comparison that has become a {@link DateBound}, which selects the same dates without a round. */
    private boolean isBoundedByHub(ScanKey key, Relation source, List<Integer> fragmentIndexes) {
        return key.isDateColumn(catalog)
                && !decomposer.readsSiteTable(source)
                && decomposer.getFragments().get(fragmentIndexes.getFirst()).dateFilter().stream()
                        .anyMatch(conjunct -> DateBound.fromConjunct(conjunct).isPresent());
    }

    /** Returns the scan with its date, and only with its conditions on sites and dates, so that many queries share it. */
    private Relation scanDates(Relation target, Scan scan, ScanColumn date) {
        List<Column> sliceColumns = Stream.of(catalog.getTable(scan.name()).siteColumn(), date.storedName())
                .flatMap(name -> Relations.findScanColumn(scan, name).stream())
                .toList();
        List<Expression> conjuncts = Relations.streamNodes(target)
                .filter(node -> node instanceof Filter filter && filter.input().equals(scan))
                .flatMap(node -> SelectBlock.of(node).conjuncts().stream())
                .filter(conjunct ->
                        sliceColumns.stream().anyMatch(column -> Predicates.dependsOnlyOn(conjunct, column, catalog)))
                .toList();
        return Relations.createFilter(
                new Scan(scan.name(), Predicates.concat(scan.columns(), List.of(date))), conjuncts);
    }

    private Optional<CompiledQuery> createKeyQuery(
            Relation source, Comparison comparison, boolean isDateColumn, boolean keepsNull) {
        Column value =
                decomposer.getAllocator().createColumn(comparison.sourceValue().type());
        Relation values =
                Relations.createAggregate(source, List.of(new Assignment(value, comparison.sourceValue())), List.of());
        Decomposer keyDecomposer = new Decomposer(catalog, decomposer.getAllocator());
        RelationWriter writer = new RelationWriter(catalog);
        String keysSql = writer.toQuerySql(
                keyDecomposer.decompose(ColumnPruner.pruneTo(values, List.of(value))),
                List.of(KeyQueries.toReportedValue(value, isDateColumn)),
                List.of());
        String rowsSql = toRowsSql(
                keysSql, comparison.operator(), isDateColumn || value.type().isInteger(), keepsNull);
        return CompiledQuery.isVolatile(rowsSql)
                ? Optional.empty()
                : Optional.of(KeyQueries.createQuery(keyDecomposer.getFragments(), rowsSql, writer));
    }

    private static String toRowsSql(String keysSql, String operator, boolean hasRanges, boolean keepsNull) {
        String valuesSql = "SELECT k FROM (%s) AS t(k) WHERE k IS NOT NULL".formatted(keysSql);
        if (operator.equals("=")) {
            return KeyQueries.toSetSql(valuesSql + (keepsNull ? " UNION ALL SELECT NULL" : ""), hasRanges);
        }
        String rangeSql = operator.startsWith(">") ? "min(k), " + Integer.MAX_VALUE : Integer.MIN_VALUE + ", max(k)";
        return "SELECT %s, count(*) FROM (%s) HAVING count(*) > 0".formatted(rangeSql, valuesSql);
    }

    private static boolean dropsRows(Relation operator) {
        return operator instanceof Filter
                || operator instanceof Values
                || (operator instanceof Scan scan
                        && TableScan.isScanName(scan.name())
                        && TableScan.countRows(scan.name()) <= MAX_SELECTIVE_ROW_COUNT)
                || (operator instanceof Sort sort && sort.limit() >= 0);
    }

    /** Returns whether an operator gives the same rows in the key query and in the query itself. */
    private boolean isRepeatable(Relation operator) {
        return switch (operator) {
            case Scan scan -> catalog.findTable(scan.name()).isPresent() || TableScan.isScanName(scan.name());
            case Filter _, Project _, Join _, Apply _, Values _ -> true;
            case SetOperation operation -> operation.output().stream().allMatch(SemiJoinFinder::hasExactEquality);
            case Aggregate aggregate ->
                aggregate.calls().stream().allMatch(Relations::isDeterministic)
                        && aggregate.getOutput().stream().allMatch(SemiJoinFinder::hasExactEquality);
            case Sort sort -> !Relations.isLimited(sort) || hasTotalOrder(sort);
            default -> false;
        };
    }

    private static boolean hasExactEquality(Column column) {
        return Predicates.hasExactEquality(column.type());
    }

    /** Matches groups that are ordered by values that determine all of their keys. */
    private static boolean hasTotalOrder(Sort sort) {
        SelectBlock block = SelectBlock.of(sort.input());
        if (!(block.base() instanceof Aggregate aggregate) || !Relations.isPlainGroupBy(aggregate)) {
            return false;
        }
        List<Expression> sortValues = block.getInlining()
                .applyAll(sort.keys().stream().map(SortKey::value).toList());
        Substitution inlining = SelectBlock.of(aggregate.input()).getInlining();
        List<Expression> sortedKeys = aggregate.keys().stream()
                .filter(key -> sortValues.contains(key.output()))
                .map(key -> inlining.apply(key.value()))
                .toList();
        return aggregate.keys().stream()
                .allMatch(key -> Predicates.isFunctionOf(inlining.apply(key.value()), sortedKeys));
    }
}
