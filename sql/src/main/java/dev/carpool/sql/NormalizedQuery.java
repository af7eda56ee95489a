package dev.carpool.sql;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.sql.decompose.Decomposer;
import dev.carpool.sql.decompose.ResidualPartitioner;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.TextFormat;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.write.RelationWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that the decomposition reads besides the catalog, so that equal values have equal decompositions.
 *
 * @param keys the order of the answer
 * @param settings the session's context without its timestamps, parameters and namespace, which only the binder reads
 */
record NormalizedQuery(
        Relation relation, List<Column> output, List<SortKey> keys, List<ResultColumn> columns, QueryContext settings) {
    /** Bounds the size of a sort key. */
    private static final int MAX_TIE_BREAKER_COUNT = 32;

    NormalizedQuery withRelation(Relation newRelation) {
        return new NormalizedQuery(newRelation, output, keys, columns, settings);
    }

    /** Returns about as many characters as the query would have as text. */
    long estimateLength() {
        return Relations.streamNodes(relation)
                .flatMap(Relations::streamExpressions)
                .flatMap(Expression::streamNodes)
                .mapToLong(node -> node instanceof Expression.Literal(String text, SqlType _) && text != null
                        ? Long.BYTES + text.length()
                        : Long.BYTES)
                .sum();
    }

    /** Call this in a {@link BindingSession}. {@code allocator} has created the columns of relation. */
    CompiledQuery decompose(Catalog catalog, ColumnAllocator allocator) {
        Decomposer decomposer = new Decomposer(catalog, allocator);
        Relation residual = decomposer.decompose(relation);
        RelationWriter writer = new RelationWriter(catalog);
        List<Expression> values = output.stream()
                .map(column -> TextFormat.toText(column, settings))
                .toList();
        List<SortKey> order = decomposer.getFragments().isEmpty() ? keys : addTieBreakers();
        String suffix = order.isEmpty() && !decomposer.getFragments().isEmpty() && isUnordered(relation, catalog)
                ? CompiledQuery.UNORDERED_SUFFIX
                : "";
        String residualSql = writer.toQuerySql(residual, values, order) + suffix;
        return new CompiledQuery(
                decomposer.getFragments(),
                residualSql,
                writer.getStoredColumns(),
                columns,
                keepsEveryRow(residual) && !columns.isEmpty(),
                decomposer.findReductions(relation),
                new ResidualPartitioner(decomposer)
                        .partitionResidual(
                                residual,
                                part -> new RelationWriter(catalog).toQuerySql(part, values, order) + suffix));
    }

    /**
     * The order of the fragments' rows depends on the hubs, but a lost result must be computed again with the same pages. So the
     * output columns order the rows that the query does not, unless those stream without a sort or an aggregation.
     */
    private List<SortKey> addTieBreakers() {
        if (keys.isEmpty() && !isGrouped(relation)) {
            return keys;
        }
        return Stream.concat(
                        keys.stream(),
                        output.stream()
                                .distinct()
                                .limit(MAX_TIE_BREAKER_COUNT)
                                .map(column -> new SortKey(column, false, false)))
                .toList();
    }

    private static boolean isGrouped(Relation relation) {
        return switch (relation) {
            case Relation.Aggregate aggregate -> !aggregate.keys().isEmpty();
            case Relation.SetOperation operation ->
                !operation.isAll() || (isGrouped(operation.left()) && isGrouped(operation.right()));
            case Relation.Project project -> isGrouped(project.input());
            case Relation.Filter filter -> isGrouped(filter.input());
            case Relation.Window window -> isGrouped(window.input());
            case Relation.Apply apply -> isGrouped(apply.input());
            default -> false;
        };
    }

    /** Returns whether the rows follow those of a site table. Users expect the order of UNION ALL, windows, VALUES and functions. */
    private static boolean isUnordered(Relation relation, Catalog catalog) {
        return switch (relation) {
            case Relation.Scan scan ->
                catalog.findTable(scan.name())
                        .filter(table -> !table.isReference())
                        .isPresent();
            case Relation.Project project -> isUnordered(project.input(), catalog);
            case Relation.Filter filter -> isUnordered(filter.input(), catalog);
            case Relation.Apply apply -> isUnordered(apply.input(), catalog);
            case Relation.Sort sort -> sort.keys().isEmpty() && isUnordered(sort.input(), catalog);
            case Relation.Join join ->
                !hasOrderedInput(join)
                        && Stream.of(join.left(), join.right())
                                .anyMatch(input -> isGrouped(input) || isUnordered(input, catalog));
            default -> false;
        };
    }

    /** Returns whether an input has an order that users may expect {@code join} to keep. */
    private static boolean hasOrderedInput(Relation.Join join) {
        return Relations.streamNodes(join)
                .anyMatch(node -> node instanceof Relation.TableFunction
                        || node instanceof Relation.Values
                        || node instanceof Relation.Sort
                        || node instanceof Relation.Recursive);
    }

    private static boolean keepsEveryRow(Relation relation) {
        return switch (relation) {
            case Relation.Scan _ -> true;
            case Relation.Project project -> keepsEveryRow(project.input());
            case Relation.Window window -> keepsEveryRow(window.input());
            default -> false;
        };
    }
}
