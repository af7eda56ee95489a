package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.decompose.DatePeriods.Period;
import dev.carpool.sql.decompose.MeasureNormalizer.Term;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.function.Casts;
import dev.carpool.sql.function.ExpressionFactory;
import dev.carpool.sql.function.Literals;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.rewrite.ColumnAllocator;
import dev.carpool.sql.rewrite.Nullability;
import dev.carpool.sql.rewrite.Predicates;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import dev.carpool.sql.value.Types;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers requests on site rows with canonical fragments, and numbers the distinct fragments of one query. */
final class FragmentBuilder {
    /** Doubles represent all decimals of at most this many digits distinctly. */
    private static final int MAX_DOUBLE_DIGITS = 15;

    static final Set<String> WHOLE_DAY_TRUNCATIONS =
            Set.of("date_trunc_week", "date_trunc_month", "date_trunc_quarter", "date_trunc_year");

    private final Catalog catalog;
    private final ColumnAllocator allocator;
    private final List<Fragment> fragments = new ArrayList<>();

    /** For each fragment, the scans and site-local subplans that read it. */
    private final Map<Fragment, Set<Relation>> readers = new HashMap<>();

    FragmentBuilder(Catalog catalog, ColumnAllocator allocator) {
        this.catalog = catalog;
        this.allocator = allocator;
    }

    List<Fragment> getFragments() {
        return List.copyOf(fragments);
    }

    /** Returns the indexes of the fragments through which a scan is read, unless another part of the query shares one. */
    List<Integer> findExclusiveFragments(Scan scan) {
        boolean isShared = readers.values().stream()
                .anyMatch(bases -> !bases.equals(Set.of(scan))
                        && bases.stream().flatMap(Relations::streamNodes).anyMatch(scan::equals));
        return isShared
                ? List.of()
                : IntStream.range(0, fragments.size())
                        .filter(index -> Set.of(scan).equals(readers.get(fragments.get(index))))
                        .boxed()
                        .toList();
    }

    /** No expression of the request may fail. With a distinct count, two aggregate rows of one site and period differ in a requested key. */
    PartialRows build(SiteRows rows, PartialRequest request) {
        SourceBinding binding = SourceBinding.of(
                rows,
                Relations.getColumns(Predicates.concat(
                        rows.conjuncts(), request.streamExpressions().toList())),
                catalog,
                allocator);
        Substitution toColumns = Substitution.of(binding.columns());
        UnaryOperator<Expression> toHiddenDate = HiddenDates.createRewrite(binding.source(), catalog);
        UnaryOperator<Expression> toSource = value -> toHiddenDate.apply(toColumns.apply(value));
        List<Expression> conjuncts = Predicates.splitConjuncts(
                Predicates.concat(rows.conjuncts().stream().map(toSource).toList(), binding.outerConjuncts()));
        Set<Column> nonNullColumns =
                Relations.getColumns(toColumns.applyAll(rows.getNullability(catalog).nonNullColumns().stream()
                        .filter(binding.columns()::containsKey)
                        .toList()));
        MeasureNormalizer normalizer = new MeasureNormalizer(new Nullability(catalog, nonNullColumns, conjuncts));
        PartialRequest sourceRequest = request.map(toSource);
        List<Period> periods = binding.source() instanceof Source.Table(String table) && BindingSession.usesPeriods()
                ? catalog.getTable(table)
                        .findDateColumn()
                        .map(date -> new DatePeriods(date, normalizer).findPeriods(sourceRequest))
                        .orElse(List.of())
                : List.of();
        BiFunction<PartialRequest, IntRanges, PartialRows> builder =
                (part, dates) -> build(rows.base(), binding, conjuncts, part, dates, normalizer);
        return (periods.isEmpty()
                        ? builder.apply(sourceRequest, IntRanges.ALL)
                        : unitePeriods(sourceRequest, periods, builder))
                .unmap(request, toSource);
    }

    private PartialRows unitePeriods(
            PartialRequest request, List<Period> periods, BiFunction<PartialRequest, IntRanges, PartialRows> builder) {
        List<PartialRows> inputs = new ArrayList<>();
        for (Period period : periods) {
            PartialRows rows = builder.apply(period.mapRequest(request), period.dates());
            if (!Relations.isEmpty(rows.relation()) || (inputs.isEmpty() && period.equals(periods.getLast()))) {
                inputs.add(PartialRows.create(
                        rows.relation(),
                        request,
                        key -> rows.getKey(Objects.requireNonNull(period.keys().get(key))),
                        rows.weight(),
                        measure -> Partials.cast(
                                rows.getMeasure(
                                        Objects.requireNonNull(period.measures().get(measure))),
                                measure.getType())));
            }
        }
        return inputs.size() == 1 ? inputs.getFirst() : PartialRows.unite(inputs, request, allocator);
    }

    private PartialRows build(
            Relation base,
            SourceBinding binding,
            List<Expression> rowConjuncts,
            PartialRequest request,
            IntRanges periodDates,
            MeasureNormalizer normalizer) {
        List<Expression> conjuncts = rowConjuncts;
        List<Expression> implied = List.of();
        List<List<Expression>> filters = request.measures().stream()
                .flatMap(measure -> normalizer.normalize(measure).stream())
                .map(term -> term.measure().filter())
                .toList();
        if (!request.needsAllRows() && request.keys().isEmpty() && !filters.isEmpty()) {
            // A null check stays in its measure, where any cover with that count can answer it.
            List<Expression> common = Predicates.findCommonConjuncts(filters).stream()
                    .filter(conjunct -> !conjunct.isCall("is_not_null"))
                    .toList();
            conjuncts = Predicates.concat(conjuncts, common);
            implied = List.of(ExpressionFactory.or(
                    filters.stream().map(ExpressionFactory::and).toList()));
        }
        AggregateRowColumns aggregateRows = new AggregateRowColumns(splitLabels(request), conjuncts);
        PartialRows rows = PartialRows.create(
                Relations.createEmpty(List.of()),
                request,
                aggregateRows.keyValues,
                aggregateRows.rowCount,
                measure -> aggregateRows.combineTerms(normalizer.normalize(measure), measure.getType()));

        FragmentFilter filter = FragmentFilter.of(
                conjuncts,
                implied,
                binding.source()
                        .findDatedTable()
                        .flatMap(table -> catalog.getTable(table).findDateColumn())
                        .orElse(null),
                catalog);
        AggregateDefinition definition = new AggregateDefinition(
                binding.source(),
                filter.predicate(),
                List.copyOf(aggregateRows.keys.keySet()),
                List.copyOf(aggregateRows.measures.keySet()));
        List<Column> outputs = Stream.of(
                        definition.keys().stream().map(aggregateRows.keys::get),
                        Stream.of(aggregateRows.rowCount),
                        definition.measures().stream().map(aggregateRows.measures::get))
                .flatMap(Function.identity())
                .toList();
        IntRanges dates = filter.dates().intersect(periodDates);
        if (dates.isEmpty() || Predicates.isContradiction(conjuncts)) {
            return rows.withRelation(Relations.createEmpty(outputs));
        }
        Fragment fragment = new Fragment(definition, filter.siteFilter(), dates, filter.dateFilter());
        if (!fragments.contains(fragment)) {
            fragments.add(fragment);
        }
        readers.computeIfAbsent(fragment, _ -> new HashSet<>()).add(base);
        List<Column> stored = AggregateRows.getColumns(definition);
        return rows.withRelation(new Scan(
                CompiledQuery.getFragmentName(fragments.indexOf(fragment)),
                IntStream.range(0, outputs.size())
                        .mapToObj(index -> new ScanColumn(
                                outputs.get(index), stored.get(index).name()))
                        .toList()));
    }

    /**
     * Returns the request's keys, with each concatenation of attributes replaced by those. They share aggregates with other
     * queries, and the residual joins them once for each group. Without measures, the text may be needed as a partition key.
     */
    private static List<Expression> splitLabels(PartialRequest request) {
        if (request.measures().isEmpty()
                || request.measures().stream().anyMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)) {
            return request.keys();
        }
        return request.keys().stream()
                .flatMap(key -> {
                    List<Expression> parts = Concatenations.getParts(key);
                    return parts.stream().allMatch(part -> isAttribute(part, key)) ? parts.stream() : Stream.of(key);
                })
                .toList();
    }

    /** Rejects a part of a label that is likely to identify a transaction or a customer. */
    private static boolean isAttribute(Expression part, Expression label) {
        return Predicates.hasExactEquality(part.type())
                && (!(part instanceof Column)
                        || part.type().isString()
                        || part.type().equals(SqlType.DATE)
                        || part.equals(AggregateRows.SITE)
                        || Expressions.streamLookups(label)
                                .anyMatch(lookup -> lookup.key().contains(part)));
    }

    /** Removes the conversions that keep distinct values distinct, which BI tools add around keys. */
    private static Expression removeInjectiveCasts(Expression key) {
        Expression value = Casts.removeWidening(key);
        if (!(value instanceof Call call)
                || !(call.name().equals("cast") || call.name().equals("to_text"))) {
            return value;
        }
        Expression input = call.arguments().getFirst();
        SqlType source = input.type();
        boolean isInjective = switch (call.type().kind()) {
            case TEXT, VARCHAR ->
                Predicates.hasExactEquality(source) && call.name().equals("to_text");
            case DOUBLE -> source.isExactNumber() && source.getIntegerDigits() + source.scale() <= MAX_DOUBLE_DIGITS;
            case TIMESTAMP -> source.equals(SqlType.DATE);
            case TIMESTAMPTZ -> DatePredicateSolver.isNativeCast(call);
            case DATE -> input instanceof Call truncation && WHOLE_DAY_TRUNCATIONS.contains(truncation.name());
            default -> false;
        };
        return isInjective ? removeInjectiveCasts(input) : value;
    }

    /** The keys and measures of one fragment, with the residual's column for each. */
    private final class AggregateRowColumns {
        private final Map<Expression, Column> keys = new LinkedHashMap<>();
        private final Map<Measure, Column> measures = new LinkedHashMap<>();
        private final Column rowCount = allocator.createColumn(SqlType.BIGINT);
        private final Substitution keyValues = Substitution.of(keys);
        private final List<Expression> conjuncts;

        /** Leaves out each key that the residual can compute from the others, such as a product's name. */
        AggregateRowColumns(List<Expression> requestedKeys, List<Expression> conjuncts) {
            this.conjuncts = conjuncts;
            requestedKeys.stream()
                    .map(FragmentBuilder::removeInjectiveCasts)
                    .sorted(Comparator.comparingLong(key -> key.streamNodes().count()))
                    .forEachOrdered(key -> {
                        if (!isComputable(key)) {
                            keys.put(key, allocator.createColumn(key.type()));
                        }
                    });
        }

        Expression combineTerms(List<Term> terms, SqlType type) {
            return terms.stream()
                    .map(term -> {
                        Expression value = getValue(term.measure());
                        return term.coefficient().compareTo(BigDecimal.ONE) == 0
                                ? Partials.cast(value, type)
                                : Partials.multiply(value, Literals.of(term.coefficient(), Types.NUMERIC), type);
                    })
                    .reduce(Partials::add)
                    .orElse(new Literal(null, type));
        }

        private Expression getValue(Measure measure) {
            List<Expression> filter = new ArrayList<>(Predicates.subtract(measure.filter(), conjuncts));
            List<Expression> guard = keyValues.applyAll(Predicates.extract(filter, this::isComputable));
            Measure stored = new Measure(measure.kind(), measure.arguments(), filter);
            boolean isDerived = measure.kind() != Measure.Kind.COUNT_DISTINCT
                    && stored.streamExpressions().allMatch(this::isComputable);
            return Partials.guard(
                    guard,
                    isDerived
                            ? Partials.evaluate(Partials.map(stored, keyValues), rowCount)
                            : measures.computeIfAbsent(stored, _ -> allocator.createColumn(stored.getType())));
        }

        private boolean isComputable(Expression value) {
            if (keys.containsKey(value)) {
                return true;
            }
            boolean needsSite = value instanceof Column
                    || (value instanceof Lookup lookup
                            && !catalog.getTable(lookup.table()).isReference());
            return !needsSite && value.getChildren().stream().allMatch(this::isComputable);
        }
    }
}
