package dev.carpool.sql.decompose;

import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.AggregateCall;
import dev.carpool.sql.plan.Relation.Assignment;
import dev.carpool.sql.plan.Relation.Filter;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.WindowCall;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.SelectBlock;
import dev.carpool.sql.write.RelationWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the reduction of a query that returns the first groups by a sum. Each site reports its best groups and its
 * worst one. These bound the total of every group, including the groups that no site reports, whatever the signs.
 * The sites whose columns the hubs hold are summed instead, and count as one site that reports all of its groups.
 */
final class TopNFinder {
    /** A site reports this many groups for each requested row, and some more. journal/top-n.md has the sweep. */
    private static final int SITE_ROWS_PER_ROW = 3;

    private static final int EXTRA_SITE_ROW_COUNT = 32;
    private static final long MAX_ROW_COUNT = KeySet.MAX_SIZE / 4;

    private final Decomposer decomposer;
    private final Catalog catalog;
    private final ColumnAllocator allocator;

    /** The decomposer has decomposed the relation that {@link #findReduction} gets. */
    TopNFinder(Decomposer decomposer) {
        this.decomposer = decomposer;
        this.catalog = decomposer.getCatalog();
        this.allocator = decomposer.getAllocator();
    }

    /** A sum or count that is added to the score, or subtracted from it. */
    private record Term(AggregateCall call, boolean isNegated) {}

    /** The groups of one scan, by a key and by values that are constant at a site. */
    private record Grouping(SiteRows rows, ScanKey key, List<Expression> siteValues, List<Term> terms) {}

    Optional<Reduction> findReduction(Relation relation) {
        if (relation instanceof Sort sort && sort.limit() > 0 && !sort.keys().isEmpty()) {
            Optional<Reduction> reduction = findGrouping(sort).flatMap(grouping -> createReduction(sort, grouping));
            if (reduction.isPresent()) {
                return reduction;
            }
        }
        return Relations.getInputs(relation).stream()
                .flatMap(input -> findReduction(input).stream())
                .findFirst();
    }

    private Optional<Grouping> findGrouping(Sort sort) {
        SelectBlock output = SelectBlock.of(sort.input());
        if (sort.limit() > MAX_ROW_COUNT - sort.offset()
                || !output.conjuncts().isEmpty()
                || !(output.base() instanceof Aggregate aggregate)
                || !Relations.isPlainGroupBy(aggregate)) {
            return Optional.empty();
        }
        SelectBlock input = SelectBlock.of(aggregate.input());
        SiteRows rows =
                decomposer.getLocality().findSiteRows(input.getFilteredBase()).orElse(null);
        SortKey order = sort.keys().getFirst();
        List<AggregateCall> calls = aggregate.calls().stream()
                .filter(call -> !call.isDistinct()
                        && (call.name().equals("count") || call.name().equals("sum")))
                .map(call -> Relations.mapOperands(call, input.getInlining()))
                .toList();
        List<Term> terms = new ArrayList<>();
        List<Expression> keys = input.getInlining().applyAll(Relations.getValues(aggregate.keys()));
        if (rows == null
                || !(rows.base() instanceof Scan scan)
                || !collectTerms(output.getInlining().apply(order.value()), !order.isDescending(), calls, terms)
                || !terms.stream()
                        .flatMap(term -> Relations.streamOperands(term.call()))
                        .allMatch(rows::isSafe)
                || !keys.stream().allMatch(key -> rows.isSafe(key) && Predicates.hasExactEquality(key.type()))) {
            return Optional.empty();
        }
        List<Expression> siteValues = keys.stream()
                .filter(key ->
                        rows.siteColumns().stream().anyMatch(site -> Predicates.dependsOnlyOn(key, site, catalog)))
                .toList();
        return Predicates.subtract(keys, siteValues).stream()
                .filter(key -> keys.stream()
                        .allMatch(other -> siteValues.contains(other)
                                || other.equals(key)
                                || (Predicates.isFunctionOf(other, List.of(key)) && !looksUpSiteTable(other))))
                .flatMap(key -> ScanKey.trace(scan, key, catalog).stream())
                .findFirst()
                .map(key -> new Grouping(rows, key, siteValues, terms));
    }

    private boolean looksUpSiteTable(Expression value) {
        return Expressions.streamLookups(value)
                .anyMatch(lookup -> !catalog.getTable(lookup.table()).isReference());
    }

    /** Returns whether the value is an exact sum or difference of calls, which it adds to terms. */
    private static boolean collectTerms(
            Expression original, boolean isNegated, List<AggregateCall> calls, List<Term> terms) {
        Expression value = Casts.removeWidening(original);
        if (!value.type().isExactNumber()) {
            return false;
        }
        if (!(value instanceof Call call)) {
            return calls.stream()
                    .filter(candidate -> candidate.output().equals(value))
                    .findFirst()
                    .map(candidate -> terms.add(new Term(candidate, isNegated)))
                    .isPresent();
        }
        List<Expression> operands = call.arguments();
        return switch (call.name()) {
            case "negate" -> collectTerms(operands.getFirst(), !isNegated, calls, terms);
            case "+", "-" ->
                operands.size() == 2
                        && collectTerms(operands.getFirst(), isNegated, calls, terms)
                        && collectTerms(
                                operands.getLast(), isNegated != call.name().equals("-"), calls, terms);
            default -> false;
        };
    }

    private Optional<Reduction> createReduction(Sort sort, Grouping grouping) {
        ScanKey key = grouping.key();
        List<Integer> fragmentIndexes = decomposer.getFragmentBuilder().findExclusiveFragments(key.scan());
        // A site has too few dates for a round to pay.
        if (fragmentIndexes.isEmpty() || key.isDateColumn(catalog)) {
            return Optional.empty();
        }
        SortKey order = sort.keys().getFirst();
        long rowCount = sort.limit() + sort.offset();
        Reduction.TopN basis =
                new Reduction.TopN(rowCount, SITE_ROWS_PER_ROW * rowCount + EXTRA_SITE_ROW_COUNT, order.isDescending());
        Decomposer keyDecomposer = new Decomposer(catalog, allocator);
        RelationWriter writer = new RelationWriter(catalog);
        String aggregateRowsSql = toAggregateRowsSql(
                rankGroups(grouping, basis.siteRowCount(), order.isNullsFirst(), keyDecomposer),
                sumGroups(grouping, keyDecomposer),
                grouping.siteValues().size(),
                writer);
        String rowsSql = toCandidatesSql(
                aggregateRowsSql,
                rowCount,
                order.isNullsFirst(),
                key.value().type().isInteger());
        return Optional.of(new Reduction(
                basis,
                fragmentIndexes,
                key.toFragmentKey(decomposer),
                false,
                KeyQueries.createQuery(keyDecomposer.getFragments(), rowsSql, writer)));
    }

    /**
     * The aggregate rows are the site, its values of the other group keys, the key, the score, whether the score is NULL, and
     * whether the aggregate row is the last of the site's best. A site without such an aggregate row has reported all
     * of its groups.
     */
    private static String toCandidatesSql(
            String aggregateRowsSql, long rowCount, boolean isNullsFirst, boolean hasRanges) {
        String keysSql = """
            SELECT k FROM "$groups" WHERE high >= coalesce((FROM "$cutoff"), high) OR (%b AND may_be_null)""".formatted(isNullsFirst);
        return """
            WITH "$cells"(site, site_group, k, score, is_null, is_last) AS MATERIALIZED (%1$s),
            "$sites" AS (
              SELECT site, site_group, max(score) FILTER (WHERE is_last) AS last_score,
                greatest(coalesce(max(score) FILTER (WHERE is_last), 0), 0) AS high,
                CASE WHEN bool_or(is_last) THEN least(min(score), 0) ELSE 0 END AS low
              FROM "$cells" GROUP BY site, site_group),
            "$totals" AS (
              SELECT site_group, sum(high) AS high, sum(low) AS low,
                CASE WHEN max(last_score) > 0 THEN sum(high) ELSE max(last_score) END AS unreported_high
              FROM "$sites" GROUP BY site_group),
            "$groups" AS (
              SELECT c.k, sum(c.score - s.high) + min(t.high) AS high, sum(c.score - s.low) + min(t.low) AS low,
                bool_and(c.is_null) AS may_be_null
              FROM "$cells" c JOIN "$sites" s ON s.site = c.site AND s.site_group = c.site_group
                JOIN "$totals" t ON t.site_group = c.site_group
              GROUP BY c.site_group, c.k),
            "$cutoff" AS (SELECT low FROM "$groups" WHERE NOT may_be_null ORDER BY low DESC LIMIT 1 OFFSET %2$d)
            (%4$s) UNION ALL SELECT NULL, NULL, NULL
            WHERE EXISTS (FROM "$totals" WHERE unreported_high >= coalesce((FROM "$cutoff"), unreported_high))
              OR EXISTS (FROM "$cells" WHERE %3$b AND is_null AND is_last)""".formatted(aggregateRowsSql, rowCount - 1, isNullsFirst, KeyQueries.toSetSql(keysSql, hasRanges));
    }

    /** Unites two relations of the site, its values of the other group keys, and the further columns of an aggregate row. */
    private String toAggregateRowsSql(Relation ranked, Relation summed, int siteValueCount, RelationWriter writer) {
        List<Column> columns = ranked.getOutput().stream()
                .map(column -> allocator.createColumn(column.type()))
                .toList();
        Expression siteGroup = Partials.createCall(
                IntStream.range(0, siteValueCount)
                        .mapToObj(index -> (index == 0 ? "ORDER BY {" : ", {") + index + "}")
                        .collect(Collectors.joining("", "dense_rank() OVER (", ")")),
                SqlType.BIGINT,
                columns.subList(1, 1 + siteValueCount).toArray(Expression[]::new));
        return writer.toQuerySql(
                Relations.createUnionAll(List.of(ranked, summed), columns, allocator),
                Predicates.concat(
                        List.of(columns.getFirst(), siteGroup), columns.subList(1 + siteValueCount, columns.size())),
                List.of());
    }

    /** Returns the aggregate rows of all groups, summed over the sites under the id of the reference site. */
    private Relation sumGroups(Grouping grouping, Decomposer keyDecomposer) {
        List<Assignment> keys = toAssignments(
                Predicates.concat(grouping.siteValues(), List.of(grouping.key().value())));
        List<Expression> values = new ArrayList<>();
        values.add(new Literal(Integer.toString(SiteLink.REFERENCE_SITE_ID), SqlType.INTEGER));
        keys.forEach(key -> values.add(key.output()));
        values.addAll(List.of(createScore(grouping.terms()), isScoreNull(grouping.terms()), ExpressionFactory.FALSE));
        return new Project(
                new AggregateDecomposer(keyDecomposer).decompose(createGroups(grouping, keys)), toAssignments(values));
    }

    /** Returns the aggregate rows of each site's best groups and of its worst one. */
    private Relation rankGroups(Grouping grouping, long siteRowCount, boolean isNullsFirst, Decomposer keyDecomposer) {
        SiteRows rows = grouping.rows();
        Column key = allocator.createColumn(grouping.key().value().type());
        Relation groups = createGroups(
                grouping, List.of(new Assignment(key, grouping.key().value())));
        Expression score = createScore(grouping.terms());
        Expression isNull = isScoreNull(grouping.terms());
        // The key breaks ties, so that the aggregate rows are a function of the snapshot.
        WindowCall rank = new WindowCall(
                allocator.createColumn(SqlType.BIGINT),
                "row_number() OVER (ORDER BY " + (isNullsFirst ? "{2} DESC, " : "") + "{0} DESC, {1})",
                List.of(score, key, isNull));
        WindowCall reverseRank = new WindowCall(
                allocator.createColumn(SqlType.BIGINT), "row_number() OVER (ORDER BY {0}, {1})", List.of(score, key));
        Expression limit = new Literal(Long.toString(siteRowCount), SqlType.BIGINT);
        Relation reported = new Filter(
                new Window(groups, List.of(rank, reverseRank)),
                Partials.createCall(
                        "({0} <= {1} OR {2} = 1)", SqlType.BOOLEAN, rank.output(), limit, reverseRank.output()));
        List<Assignment> values =
                toAssignments(List.of(key, score, isNull, ExpressionFactory.compare("=", rank.output(), limit)));
        // The limit removes no row, but gives the planner the size.
        Relation source = new Project(new Sort(reported, List.of(), siteRowCount + 1, 0), values);

        Column site = allocator.createColumn(SqlType.INTEGER);
        Set<Column> siteColumns = Set.copyOf(Predicates.concat(rows.siteColumns(), List.of(site)));
        List<Expression> keys =
                Predicates.concat(Predicates.concat(List.of(site), grouping.siteValues()), source.getOutput());
        PartialRows aggregateRows = keyDecomposer
                .getFragmentBuilder()
                .build(new SiteRows(source, siteColumns, List.of()), PartialRequest.ofKeys(keys));
        return new Project(
                aggregateRows.relation(),
                toAssignments(keys.stream().map(aggregateRows::getKey).toList()));
    }

    private List<Assignment> toAssignments(List<Expression> values) {
        return values.stream()
                .map(value -> new Assignment(allocator.createColumn(value.type()), value))
                .toList();
    }

    private static Aggregate createGroups(Grouping grouping, List<Assignment> keys) {
        return Relations.createAggregate(
                Relations.createFilter(grouping.rows().base(), grouping.rows().conjuncts()),
                keys,
                grouping.terms().stream().map(Term::call).distinct().toList());
    }

    private static Expression isScoreNull(List<Term> terms) {
        return ExpressionFactory.or(terms.stream()
                .map(term -> ExpressionFactory.isNull(term.call().output()))
                .toList());
    }

    /** Returns a site's share of the score, with NULL read as 0. The best group has the greatest score. */
    private static Expression createScore(List<Term> terms) {
        int scale = terms.stream()
                .mapToInt(term -> term.call().output().type().scale())
                .max()
                .orElseThrow();
        SqlType type = SqlType.numeric(SqlType.MAX_PRECISION, scale);
        String template = IntStream.range(0, terms.size())
                .mapToObj(index -> (terms.get(index).isNegated() ? " - " : " + ") + "coalesce({" + index + "}, 0)")
                .collect(Collectors.joining("", "CAST(0", " AS " + type.getDuckDbType() + ")"));
        return Partials.createCall(
                template, type, terms.stream().map(term -> term.call().output()).toArray(Expression[]::new));
    }
}
