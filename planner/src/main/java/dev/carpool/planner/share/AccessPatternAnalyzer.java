package dev.carpool.planner.share;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.planner.cost.CostModel;
import dev.carpool.planner.cost.DefinitionCache;
import dev.carpool.planner.cost.TableProfile;
import dev.carpool.planner.share.AccessPattern.CandidateGroup;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the access pattern of a fragment, and builds cover definitions from keys and measures. */
final class AccessPatternAnalyzer {
    private static final int MAX_INTERNED_PATTERNS = 50_000;

    private final CostModel costModel;
    private final PushDown pushDown;
    private final DefinitionCache<Optional<AccessPattern>> patterns = new DefinitionCache<>(this::analyze);
    private final Map<AccessPattern, AccessPattern> internedPatterns = new HashMap<>();
    private final Set<Source> sourcesWithViolation = new HashSet<>();

    AccessPatternAnalyzer(CostModel costModel, PushDown pushDown) {
        this.costModel = costModel;
        this.pushDown = pushDown;
    }

    /** Returns empty for a fragment whose cover cannot be widened. */
    Optional<AccessPattern> findPattern(Request request) {
        if (internedPatterns.size() > MAX_INTERNED_PATTERNS) {
            invalidate();
        }
        return patterns.get(request.fragment.definition());
    }

    void invalidate() {
        patterns.clear();
        internedPatterns.clear();
    }

    /** Stops assuming that distinct counts over this source add across any key. */
    void rejectDeterminedKeys(Source source) {
        sourcesWithViolation.add(source);
        invalidate();
    }

    /** Builds the widened cover of a candidate group, with the date column as a key if isDated is set. */
    AggregateDefinition createDefinition(
            CandidateGroup candidateGroup,
            Collection<Expression> attributes,
            Collection<Measure> measures,
            boolean isDated) {
        List<Expression> keys = new ArrayList<>(attributes);
        Column dateColumn = costModel.getProfile(candidateGroup.source()).getDateColumn();
        if (isDated && dateColumn != null) {
            keys.add(dateColumn);
        }
        List<Expression> widenedKeys = pushDown.reduceKeys(keys);
        List<Expression> allKeys = Stream.concat(candidateGroup.keys().stream(), widenedKeys.stream())
                .toList();
        return new AggregateDefinition(
                candidateGroup.source(),
                candidateGroup.predicate(),
                allKeys,
                pushDown.reduceMeasures(measures, allKeys),
                candidateGroup.hasDistinctCount()
                        ? widenedKeys
                        : widenedKeys.stream()
                                .filter(key ->
                                        candidateGroup.source() instanceof Source.Derived && key.equals(dateColumn))
                                .toList());
    }

    private Optional<AccessPattern> analyze(AggregateDefinition fragment) {
        if (fragment.source() instanceof Source.Derived derived && !isSliceable(derived, fragment)) {
            return Optional.empty();
        }
        Set<Measure.Kind> nonAdditiveKinds = fragment.measures().stream()
                .filter(measure -> !measure.isAdditive())
                .map(measure -> measure.kind() == Measure.Kind.MAX ? Measure.Kind.MIN : measure.kind())
                .collect(Collectors.toSet());
        boolean hasDistinctCount = nonAdditiveKinds.contains(Measure.Kind.COUNT_DISTINCT);
        // A join with a site table would make every commit to that table cost a diff of the whole wide cover.
        Predicate<Expression> isWidenable =
                hasDistinctCount ? getDeterminedTest(fragment) : expression -> !pushDown.hasSiteJoin(expression);
        Column dateColumn = costModel.getProfile(fragment.source()).getDateColumn();
        if (dateColumn != null && !isWidenable.test(dateColumn)) {
            return Optional.empty();
        }

        Set<Expression> attributes = new LinkedHashSet<>();
        List<Expression> groupKeys = new ArrayList<>();
        List<Expression> groupPredicate = new ArrayList<>();
        for (Expression key : pushDown.reduceKeys(fragment.keys())) {
            (isWidenable.test(key) ? attributes : groupKeys).add(key);
        }
        for (Expression conjunct : fragment.predicate()) {
            if (isWidenable.test(conjunct)) {
                streamAttributes(conjunct).forEach(attributes::add);
            } else if (conjunct instanceof Call call
                    && call.name().equals("=")
                    && call.arguments().getLast() instanceof Literal) {
                groupKeys.add(call.arguments().getFirst());
            } else {
                groupPredicate.add(conjunct);
            }
        }
        Set<Measure> measures = new LinkedHashSet<>();
        for (Measure measure : fragment.measures()) {
            List<Expression> keptFilter =
                    measure.filter().stream().filter(isWidenable.negate()).toList();
            measure.filter().stream()
                    .filter(isWidenable)
                    .flatMap(AccessPatternAnalyzer::streamAttributes)
                    .forEach(attributes::add);
            if (measure.kind() != Measure.Kind.COUNT || !keptFilter.isEmpty()) {
                List<Expression> arguments =
                        hasDistinctCount ? measure.arguments() : factorOutLookup(measure, attributes);
                measures.add(new Measure(measure.kind(), arguments, keptFilter));
            }
        }
        attributes.removeIf(pushDown::isSiteConstant);
        CandidateGroup candidateGroup = new CandidateGroup(
                fragment.source(), groupPredicate, Expressions.toCanonicalList(groupKeys), nonAdditiveKinds);
        return Optional.of(internedPatterns.computeIfAbsent(
                new AccessPattern(candidateGroup, attributes, measures), pattern -> pattern));
    }

    /** Returns whether the statistics show that each transaction of a derived source has one date. */
    private boolean isSliceable(Source.Derived source, AggregateDefinition fragment) {
        Source.DatedInput input = source.datedInput();
        TableProfile profile = costModel.getProfile(source);
        Column dateColumn = profile.getDateColumn();
        return input != null
                && dateColumn != null
                && !input.transactionKey().isEmpty()
                && !sourcesWithViolation.contains(source)
                && fragment.measures().stream().noneMatch(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                && profile.findStatistics()
                        .filter(statistics -> input.transactionKey().containsAll(statistics.determinant())
                                && statistics.determinedColumns().contains(dateColumn.name()))
                        .isPresent();
    }

    /** SUM(quantity * price) needs only SUM(quantity), if the looked-up price is an attribute. */
    private static List<Expression> factorOutLookup(Measure measure, Set<Expression> attributes) {
        if (measure.kind() == Measure.Kind.SUM
                && measure.arguments().getFirst() instanceof Call call
                && call.name().equals("*")) {
            for (int index = 0; index < 2; index++) {
                if (call.arguments().get(index) instanceof Lookup factor
                        && call.arguments().get(1 - index) instanceof Column column) {
                    attributes.add(factor);
                    return List.of(column);
                }
            }
        }
        return measure.arguments();
    }

    /** Returns a test for expressions that the statistics show to be constant for each distinctly counted value. */
    private Predicate<Expression> getDeterminedTest(AggregateDefinition fragment) {
        Set<String> determinedColumns = new HashSet<>();
        costModel.getProfile(fragment.source()).findStatistics().ifPresent(statistics -> {
            boolean countsDeterminant = fragment.measures().stream()
                    .filter(measure -> measure.kind() == Measure.Kind.COUNT_DISTINCT)
                    .allMatch(measure -> measure.arguments().stream()
                            .map(argument -> argument instanceof Column column ? column.name() : "")
                            .toList()
                            .containsAll(statistics.determinant()));
            if (countsDeterminant && !sourcesWithViolation.contains(fragment.source())) {
                determinedColumns.addAll(statistics.determinedColumns());
            }
        });
        return expression -> Expressions.streamColumns(expression)
                .allMatch(column -> column.equals(AggregateRows.SITE) || determinedColumns.contains(column.name()));
    }

    /**
     * Returns what a cover must group by, so that a hub can apply the conjunct with any constants. A null test, or a
     * comparison of an amount with 0, is its own attribute: it has two values where its operand has thousands.
     */
    private static Stream<Expression> streamAttributes(Expression conjunct) {
        if (conjunct instanceof Call call && call.type().equals(SqlType.BOOLEAN)) {
            boolean isNullTest = call.name().equals("is_null") || call.name().equals("is_not_null");
            boolean isSignTest = call.arguments().getLast() instanceof Literal(String text, SqlType type)
                    && type.kind() == SqlType.Kind.NUMERIC
                    && text != null
                    && text.matches("[0.]+");
            if (!isNullTest && !isSignTest) {
                return call.arguments().stream().flatMap(AccessPatternAnalyzer::streamAttributes);
            }
        }
        return Stream.of(conjunct);
    }
}
