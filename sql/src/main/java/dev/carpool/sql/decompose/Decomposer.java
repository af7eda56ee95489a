package dev.carpool.sql.decompose;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.query.Reduction;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Apply;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Join;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.SetKind;
import dev.carpool.sql.plan.Relation.SetOperation;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.rewrite.Substitution;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Replaces the site tables of one normalized query with fragments. Each operator asks its inputs for partial
 * aggregates, so every scan of a site table ends in a fragment, at worst one that counts equal rows.
 */
public final class Decomposer {
    /** The branches of an aggregate repeat its input, so nested aggregates can multiply the size of a plan. */
    private static final int MAX_OPERATOR_COUNT = 10_000;

    private final Catalog catalog;
    private final ColumnAllocator allocator;
    private final SiteLocality locality;
    private final FragmentBuilder fragmentBuilder;
    private final List<PercentileInput> percentileInputs = new ArrayList<>();
    private int operatorCount;

    public Decomposer(Catalog catalog, ColumnAllocator allocator) {
        this.catalog = catalog;
        this.allocator = allocator;
        this.locality = new SiteLocality(catalog);
        this.fragmentBuilder = new FragmentBuilder(catalog, allocator);
    }

    /** Returns a relation with the same output and rows that reads only reference tables and {@link #getFragments}. */
    public Relation decompose(Relation relation) {
        return rewrite(new DateBoundExtractor(catalog, locality).extractBounds(relation), true);
    }

    /** Returns the optional first rounds of a relation that {@link #decompose} has decomposed. */
    public List<Reduction> findReductions(Relation relation) {
        return getFragments().isEmpty()
                ? List.of()
                : Predicates.concat(
                        new SemiJoinFinder(this).findReductions(relation),
                        new TopNFinder(this).findReduction(relation).stream().toList());
    }

    public List<Fragment> getFragments() {
        return fragmentBuilder.getFragments();
    }

    /** Returns the list to which the aggregates add. */
    List<PercentileInput> getPercentileInputs() {
        return percentileInputs;
    }

    Catalog getCatalog() {
        return catalog;
    }

    ColumnAllocator getAllocator() {
        return allocator;
    }

    SiteLocality getLocality() {
        return locality;
    }

    FragmentBuilder getFragmentBuilder() {
        return fragmentBuilder;
    }

    boolean readsSiteTable(Relation relation) {
        return Relations.readsSiteTable(relation, catalog);
    }

    /** Unless keepsDuplicates is set, the result can repeat a row any positive number of times. */
    Relation rewrite(Relation relation, boolean keepsDuplicates) {
        if (!readsSiteTable(relation)) {
            return relation;
        }
        SelectBlock block = SelectBlock.of(relation);
        return project(
                aggregatePartially(block.getFilteredBase(), PartialRequest.ofKeys(findSiteValues(block))),
                block,
                keepsDuplicates);
    }

    PartialRows aggregatePartially(Relation relation, PartialRequest request) {
        if (++operatorCount > MAX_OPERATOR_COUNT) {
            throw new CarpoolException(
                    ErrorCode.STATEMENT_TOO_COMPLEX,
                    "the query's plan has more than %d operators".formatted(MAX_OPERATOR_COUNT));
        }
        if (Relations.isEmpty(relation)) {
            // The request can have lookups of site tables, which the residual cannot evaluate.
            return PartialRows.create(
                    relation,
                    request,
                    key -> ExpressionFactory.nullOf(key.type()),
                    Partials.ONE,
                    measure -> ExpressionFactory.nullOf(measure.getType()));
        }
        if (!readsSiteTable(relation)) {
            return PartialRows.ofRows(relation, request);
        }
        if (!isAggregatable(relation)) {
            return PartialRows.ofRows(rewriteOperator(relation), request);
        }
        RequestSplit split = new RequestSplit(request, List.of(Relations.getOutputSet(relation)));
        PartialRows rows = pushRequest(relation, split.getRequest(0));
        return split.combine(rows.relation(), List.of(rows));
    }

    /** Returns whether a request can pass the top operator, or become a fragment there. */
    boolean isAggregatable(Relation relation) {
        return switch (relation) {
            case Scan _, Filter _, Project _, Join _, Apply _ -> true;
            case SetOperation operation -> operation.kind() == SetKind.UNION && operation.isAll();
            default -> locality.findSiteRows(relation).isPresent();
        };
    }

    /** No expression of the request can fail or is correlated. */
    private PartialRows pushRequest(Relation relation, PartialRequest request) {
        Optional<SiteRows> siteRows = locality.findSiteRows(relation);
        if (siteRows.isPresent()) {
            return fragmentBuilder.build(siteRows.get(), request);
        }
        return switch (relation) {
            case Project _, Filter _ -> pushThroughBlock(SelectBlock.of(relation), request);
            case Join join -> new JoinAggregator(this).aggregateJoin(join, request);
            case Apply apply -> new JoinAggregator(this).aggregateApply(apply, request);
            case SetOperation union -> pushThroughUnion(union, request);
            default -> throw new IllegalArgumentException("The operator is not aggregatable: " + relation);
        };
    }

    private PartialRows pushThroughBlock(SelectBlock block, PartialRequest request) {
        List<Expression> conjuncts = new ArrayList<>(block.conjuncts());
        Relation input = locality.findSiteRows(block.base())
                .map(rows -> Relations.createFilter(block.base(), Predicates.extract(conjuncts, rows::isSafe)))
                .orElse(block.base());
        Expression predicate = ExpressionFactory.and(conjuncts);
        Substitution inlining = block.getInlining();
        PartialRows rows = aggregatePartially(input, request.map(inlining).addKeys(List.of(predicate)));
        return rows.withRelation(
                        Relations.createFilter(rows.relation(), Predicates.splitConjuncts(rows.getKey(predicate))))
                .unmap(request, inlining);
    }

    private PartialRows pushThroughUnion(SetOperation union, PartialRequest request) {
        List<PartialRows> inputs = new ArrayList<>();
        for (Relation input : Relations.getInputs(union)) {
            Substitution renaming = Substitution.of(union.output(), input.getOutput());
            inputs.add(aggregatePartially(input, request.map(renaming)).unmap(request, renaming));
        }
        return PartialRows.unite(inputs, request, allocator);
    }

    /** Evaluates the top operator in the residual, on its original input rows. */
    private Relation rewriteOperator(Relation relation) {
        return switch (relation) {
            case Aggregate aggregate -> new AggregateDecomposer(this).decompose(aggregate);
            case Sort sort ->
                new Sort(
                        limitAtSites(sort).orElseGet(() -> rewrite(sort.input(), true)),
                        sort.keys(),
                        sort.limit(),
                        sort.offset());
            case SetOperation operation -> Relations.mapInputs(operation, input -> rewrite(input, operation.isAll()));
            default -> Relations.mapInputs(relation, input -> rewrite(input, true));
        };
    }

    /** Returns the input of sort, reduced to the first rows of each site. */
    private Optional<Relation> limitAtSites(Sort sort) {
        SelectBlock block = SelectBlock.of(sort.input());
        List<SortKey> keys = new ArrayList<>(Relations.mapSortKeys(sort.keys(), block.getInlining()));
        Set<Column> columns = Relations.getOutputSet(block.base());
        long rowLimit = sort.limit() + sort.offset();
        if (sort.limit() < 0
                || rowLimit < 0
                || DateBoundExtractor.containsBound(sort)
                || !keys.stream().allMatch(key -> Predicates.isSafeOver(key.value(), columns))) {
            return Optional.empty();
        }
        return locality.findSiteRows(block.getFilteredBase()).map(rows -> {
            // A total order makes the rows a function of the snapshot, which deltas and retries rely on.
            List<Expression> values = findSiteValues(block);
            values.forEach(value -> keys.add(new SortKey(value, false, false)));
            values.stream()
                    .filter(value -> value.type().hasDistinctEqualValues())
                    .forEach(value ->
                            keys.add(new SortKey(SourceBinding.castWithoutFailure(value, SqlType.TEXT), false, false)));
            keys.removeIf(key -> Predicates.usesOnly(key.value(), List.of()));
            Relation limited =
                    new Sort(block.getFilteredBase(), keys.stream().distinct().toList(), rowLimit, 0);
            SiteRows limitedRows = new SiteRows(limited, rows.siteColumns(), List.of());
            return project(fragmentBuilder.build(limitedRows, PartialRequest.ofKeys(values)), block, true);
        });
    }

    private Relation project(PartialRows rows, SelectBlock block, boolean keepsDuplicates) {
        Relation input = keepsDuplicates ? Partials.expand(rows, allocator) : rows.relation();
        return Relations.createProject(input, Substitution.of(rows.keys()).applyToValues(block.assignments()));
    }

    /** Returns the columns and site table lookups from which the residual can compute the block's output. */
    private List<Expression> findSiteValues(SelectBlock block) {
        Set<Column> columns = Relations.getOutputSet(block.base());
        return Relations.getValues(block.assignments()).stream()
                .flatMap(value -> streamSiteValues(value, columns))
                .distinct()
                .toList();
    }

    private Stream<Expression> streamSiteValues(Expression value, Set<Column> columns) {
        boolean isSiteValue = (value instanceof Column column && columns.contains(column))
                || (value instanceof Lookup lookup
                        && !catalog.getTable(lookup.table()).isReference());
        return isSiteValue
                ? Stream.of(value)
                : value.getChildren().stream().flatMap(child -> streamSiteValues(child, columns));
    }
}
