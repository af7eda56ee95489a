package dev.carpool.sql.decompose;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.TimestampBounds;
import dev.carpool.core.query.TimestampDays;
import dev.carpool.sql.function.ExpressionFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Finds the {@link TimestampBounds} of a compiled query. */
public final class TimestampBoundFinder {
    /** A fragment with so few dates gains too little from a day query. */
    private static final int MAX_UNPRUNED_DATE_COUNT = 3;

    private TimestampBoundFinder() {}

    /** The bounds of one fragment, before their day query is chosen. */
    private record Candidate(
            int fragmentIndex,
            Fragment fragment,
            TableSchema table,
            ColumnSchema timestamp,
            List<Expression> conjuncts,
            IntRanges certainDays,
            IntRanges possibleDays) {
        boolean isDateTimestamp() {
            return table.findDateTimestamp().equals(Optional.of(timestamp));
        }

        boolean canShareDayQuery(Candidate other) {
            return table.name().equals(other.table.name())
                    && timestamp.equals(other.timestamp)
                    && fragment.siteFilter().equals(other.fragment.siteFilter())
                    && fragment.dateFilter().equals(other.fragment.dateFilter());
        }
    }

    /** Returns whether a derived source of the query reads a timestamp of its dated table, and so may bound it. */
    public static boolean hasDerivedTimestamp(CompiledQuery query, Catalog catalog) {
        return query.fragments().stream()
                .anyMatch(fragment -> fragment.definition().source() instanceof Source.Derived derived
                        && derived.findDatedTable().stream()
                                .anyMatch(table -> derived.inputs().getOrDefault(table, List.of()).stream()
                                        .anyMatch(column -> catalog.getTable(table)
                                                .getColumn(column)
                                                .type()
                                                .isTimestamp())));
    }

    /**
     * Returns the query and its key queries with their bounds. Those on the timestamp of a hidden date need no day query, and
     * are applied. The filters of the fragments must be final.
     *
     * @param scanConjuncts conjuncts that the query's only scan of a site table applies, which a derived source has in its SQL
     */
    public static CompiledQuery addBounds(CompiledQuery query, List<Expression> scanConjuncts, Catalog catalog) {
        CompiledQuery result = query;
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < query.fragments().size(); index++) {
            Candidate candidate = findCandidate(index, query.fragments().get(index), scanConjuncts, catalog)
                    .orElse(null);
            if (candidate != null && candidate.isDateTimestamp()) {
                result = TimestampBounds.splitFragment(
                        result,
                        index,
                        candidate.conjuncts,
                        candidate.possibleDays,
                        IntRanges.ALL.subtract(candidate.certainDays));
            } else if (candidate != null && candidate.fragment.dates().getSize() > MAX_UNPRUNED_DATE_COUNT) {
                candidates.add(candidate);
            }
        }
        return result.mapKeyQueries(keyQuery -> addBounds(keyQuery, List.of(), catalog))
                .withTimestampBounds(candidates.stream()
                        .map(candidate -> new TimestampBounds(
                                candidate.fragmentIndex,
                                candidate.conjuncts,
                                candidate.certainDays,
                                candidate.possibleDays,
                                createDayQuery(candidate, candidates)))
                        .toList());
    }

    /** Of several bounded columns, it chooses that of a hidden date, or else the one with the fewest days. */
    private static Optional<Candidate> findCandidate(
            int index, Fragment fragment, List<Expression> scanConjuncts, Catalog catalog) {
        Source source = fragment.definition().source();
        List<Expression> conjuncts =
                source instanceof Source.Table ? fragment.definition().predicate() : scanConjuncts;
        return source.findDatedTable()
                .filter(_ -> !conjuncts.isEmpty())
                .map(catalog::getTable)
                .filter(table -> table.findDateColumn().isPresent())
                .flatMap(table -> table.columns().stream()
                        .filter(column -> column.type().isTimestamp())
                        .flatMap(column -> solveConjuncts(index, fragment, conjuncts, table, column).stream())
                        .min(Comparator.comparingLong(
                                candidate -> candidate.isDateTimestamp() ? 0 : candidate.possibleDays.getSize())));
    }

    private static Optional<Candidate> solveConjuncts(
            int index, Fragment fragment, List<Expression> allConjuncts, TableSchema table, ColumnSchema timestamp) {
        DatePredicateSolver solver = new DatePredicateSolver(timestamp);
        List<Expression> conjuncts = allConjuncts.stream()
                .filter(conjunct -> solver.findDates(conjunct).isPresent())
                .toList();
        if (conjuncts.isEmpty()) {
            return Optional.empty();
        }
        Expression predicate = ExpressionFactory.and(conjuncts);
        IntRanges possibleDays = solver.findPossibleDates(predicate).orElseThrow();
        // A derived source keeps its conjuncts on every date.
        IntRanges certainDays = fragment.definition().source() instanceof Source.Table
                ? solver.findDates(predicate).orElseThrow()
                : IntRanges.EMPTY;
        return possibleDays.containsAll(IntRanges.range(DateRanges.FIRST_DATE, Integer.MAX_VALUE))
                ? Optional.empty()
                : Optional.of(new Candidate(index, fragment, table, timestamp, conjuncts, certainDays, possibleDays));
    }

    private static CompiledQuery createDayQuery(Candidate candidate, List<Candidate> candidates) {
        IntRanges dates = candidates.stream()
                .filter(candidate::canShareDayQuery)
                .map(other -> other.fragment.dates())
                .reduce(IntRanges.EMPTY, IntRanges::union);
        return TimestampDays.createQuery(
                candidate.fragment.withDates(dates),
                candidate.table.findDateColumn().orElseThrow(),
                new Column(candidate.timestamp.name(), candidate.timestamp.type()));
    }
}
