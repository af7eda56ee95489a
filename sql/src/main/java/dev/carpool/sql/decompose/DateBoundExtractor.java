package dev.carpool.sql.decompose;

import dev.carpool.core.aggregate.DateBound;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.ApplyKind;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.JoinKind;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.rewrite.ColumnPruner;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.write.RelationWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Turns comparisons of a date column with subqueries over reference tables into {@link DateBound}s on the scan. Derived
 * sources have no date slices, so they keep their subqueries.
 */
final class DateBoundExtractor {
    private static final Map<String, String> MIRRORED_OPERATORS =
            Map.of("=", "=", "<>", "<>", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

    private final Catalog catalog;
    private final SiteLocality locality;
    private final boolean hasDateKeys;

    DateBoundExtractor(Catalog catalog, SiteLocality locality) {
        this.catalog = catalog;
        this.locality = locality;
        hasDateKeys = catalog.tables().stream().anyMatch(table -> table.dateKey() != null);
    }

    static boolean containsBound(Relation relation) {
        return Relations.streamNodes(relation).anyMatch(DateBoundExtractor::hasBound);
    }

    static boolean hasBound(Relation operator) {
        return operator instanceof Filter filter
                && filter.predicate()
                        .streamNodes()
                        .anyMatch(node -> DateBound.fromConjunct(node).isPresent());
    }

    /** Returns a relation with the same output and rows, or relation itself if it has no such comparison. */
    Relation extractBounds(Relation relation) {
        if (Relations.streamNodes(relation)
                .noneMatch(node -> node instanceof Filter filter
                        && Predicates.splitConjuncts(filter.predicate()).stream()
                                .anyMatch(this::isCandidate))) {
            return relation;
        }
        Relation result = rewrite(relation);
        return containsBound(result) ? ColumnPruner.pruneTo(result, relation.getOutput()) : relation;
    }

    private Relation rewrite(Relation relation) {
        if (isDerivedSource(relation)) {
            return relation;
        }
        Relation result = Relations.mapInputs(relation, this::rewrite);
        if (!(result instanceof Filter filter)) {
            return result;
        }
        Relation input = filter.input();
        List<Expression> remaining = new ArrayList<>();
        for (Expression conjunct : Predicates.splitConjuncts(filter.predicate())) {
            Optional<Relation> bounded =
                    isCandidate(conjunct) ? applyComparison(input, (Call) conjunct) : Optional.empty();
            if (bounded.isPresent()) {
                input = bounded.get();
            } else {
                remaining.add(conjunct);
            }
        }
        return addConjuncts(input, remaining);
    }

    private boolean isDerivedSource(Relation relation) {
        if (relation instanceof Sort sort && sort.limit() >= 0) {
            return locality.findSiteRows(SelectBlock.of(sort.input()).getFilteredBase())
                    .isPresent();
        }
        return locality.findSiteRows(relation)
                .filter(rows -> !(rows.base() instanceof Scan))
                .isPresent();
    }

    private boolean isCandidate(Expression conjunct) {
        return conjunct instanceof Call call
                && MIRRORED_OPERATORS.containsKey(call.name())
                && call.arguments().stream()
                        .anyMatch(argument -> findDateColumn(argument).isPresent())
                && call.arguments().stream().noneMatch(Expression.Literal.class::isInstance);
    }

    /** Matches a column that may be a date column, or its conversion to a wider integer or a timestamp at midnight. */
    private Optional<Column> findDateColumn(Expression value) {
        if (value.type().isInteger()) {
            return hasDateKeys
                            && Casts.removeWidening(value) instanceof Column column
                            && column.type().isInteger()
                    ? Optional.of(column)
                    : Optional.empty();
        }
        Expression operand = value instanceof Call call
                        && call.name().equals("cast")
                        && DatePredicateSolver.isNativeCast(call)
                        && (call.type().equals(SqlType.TIMESTAMP) || call.type().kind() == SqlType.Kind.TIMESTAMPTZ)
                ? call.arguments().getFirst()
                : value;
        return operand instanceof Column column && column.type().equals(SqlType.DATE)
                ? Optional.of(column)
                : Optional.empty();
    }

    private Optional<Relation> applyComparison(Relation input, Call comparison) {
        Expression left = comparison.arguments().getFirst();
        Expression right = comparison.arguments().getLast();
        return applyBound(input, left, comparison.name(), right)
                .or(() -> applyBound(
                        input, right, Objects.requireNonNull(MIRRORED_OPERATORS.get(comparison.name())), left));
    }

    private Optional<Relation> applyBound(Relation input, Expression date, String operator, Expression value) {
        return findDateColumn(date)
                .flatMap(column ->
                        createBound(input, operator, value).flatMap(bound -> addToScan(input, column, bound)));
    }

    private Optional<DateBound> createBound(Relation input, String operator, Expression value) {
        Set<Column> missingColumns = new HashSet<>(Relations.getColumns(List.of(value)));
        Relation row = new Relation.Values(List.of(List.of()), List.of());
        for (Relation node = input;
                node instanceof Apply || node instanceof Filter || node instanceof Project;
                node = Relations.getInputs(node).getFirst()) {
            if (node instanceof Apply apply
                    && apply.kind() == ApplyKind.SCALAR
                    && missingColumns.remove(apply.output())) {
                row = new Apply(row, apply.kind(), apply.subquery(), null, apply.output());
            }
        }
        if (!missingColumns.isEmpty()
                || Relations.readsSiteTable(row, catalog)
                || Relations.getScannedNames(row).stream()
                        .anyMatch(name -> catalog.findTable(name).isEmpty())
                || !Relations.getCorrelatedColumns(row).isEmpty()) {
            return Optional.empty();
        }
        RelationWriter writer = new RelationWriter(catalog);
        String sql = writer.toQuerySql(row, List.of(value), List.of());
        List<Lookup> inputs = new ArrayList<>();
        writer.getStoredColumns().forEach((name, columns) -> {
            TableSchema table = catalog.getTable(name);
            (columns.isEmpty() ? List.of(table.columns().getFirst().name()) : columns)
                    .forEach(column -> inputs.add(new Lookup(
                            name, column, List.of(), table.getColumn(column).type())));
        });
        return inputs.isEmpty()
                        || CompiledQuery.isVolatile(sql)
                        || inputs.stream()
                                .anyMatch(lookup ->
                                        !catalog.getTable(lookup.table()).isReference())
                ? Optional.empty()
                : Optional.of(new DateBound(operator, sql, inputs, value.type().isInteger()));
    }

    /** Follows a column down to its scan, through the operators that commute with a filter on it. */
    private Optional<Relation> addToScan(Relation relation, Column date, DateBound bound) {
        if (isDerivedSource(relation) || !relation.getOutput().contains(date)) {
            return Optional.empty();
        }
        return switch (relation) {
            case Scan scan ->
                catalog.findTable(scan.name())
                        .flatMap(TableSchema::findDateColumn)
                        .flatMap(column -> Relations.findScanColumn(scan, column.name()))
                        .filter(date::equals)
                        .map(_ -> new Filter(scan, bound.toConjunct(date)));
            case Filter filter ->
                addToScan(filter.input(), date, bound).map(input -> addConjuncts(input, List.of(filter.predicate())));
            case Project project ->
                Substitution.of(project.assignments()).apply(date) instanceof Column source
                        ? addToScan(project.input(), source, bound)
                                .map(input -> new Project(input, project.assignments()))
                        : Optional.empty();
            case Apply apply ->
                addToScan(apply.input(), date, bound)
                        .map(input ->
                                new Apply(input, apply.kind(), apply.subquery(), apply.comparison(), apply.output()));
            case Join join
            when join.kind() != JoinKind.FULL ->
                addToScan(join.left(), date, bound)
                        .<Relation>map(
                                left -> new Join(join.kind(), left, join.right(), join.condition(), join.isLateral()))
                        .or(() -> addToScan(join.right(), date, bound)
                                .filter(_ -> join.kind() == JoinKind.INNER)
                                .map(right ->
                                        new Join(join.kind(), join.left(), right, join.condition(), join.isLateral())));
            default -> Optional.empty();
        };
    }

    private static Relation addConjuncts(Relation input, List<Expression> conjuncts) {
        return input instanceof Filter filter
                ? Relations.createFilter(
                        filter.input(),
                        Predicates.splitConjuncts(Predicates.concat(List.of(filter.predicate()), conjuncts)))
                : Relations.createFilter(input, conjuncts);
    }
}
