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
        boolean canShareDayQuery(Candidate other) {
            return table.name().equals(other.table.name())
                    && timestamp.equals(other.timestamp)
                    && fragment.siteFilter().equals(other.fragment.siteFilter())
                    && fragment.dateFilter().equals(other.fragment.dateFilter());
        }
    }

    /** Returns the query and its key queries with their bounds. The filters of its fragments must be final. */
    public static CompiledQuery addBounds(CompiledQuery query, Catalog catalog) {
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < query.fragments().size(); index++) {
            findCandidate(index, query.fragments().get(index), catalog).ifPresent(candidates::add);
        }
        return query.mapKeyQueries(keyQuery -> addBounds(keyQuery, catalog))
                .withTimestampBounds(candidates.stream()
                        .map(candidate -> new TimestampBounds(
                                candidate.fragmentIndex,
                                candidate.conjuncts,
                                candidate.certainDays,
                                candidate.possibleDays,
                                createDayQuery(candidate, candidates)))
                        .toList());
    }

    /** Of several bounded columns, it chooses the one with the fewest days. */
    private static Optional<Candidate> findCandidate(int index, Fragment fragment, Catalog catalog) {
        if (!(fragment.definition().source() instanceof Source.Table(String tableName))
                || fragment.definition().predicate().isEmpty()
                || fragment.dates().getSize() <= MAX_UNPRUNED_DATE_COUNT) {
            return Optional.empty();
        }
        TableSchema table = catalog.getTable(tableName);
        return table.columns().stream()
                .filter(column ->
                        column.type().isTimestamp() && table.findDateColumn().isPresent())
                .flatMap(column -> solveConjuncts(index, fragment, table, column).stream())
                .min(Comparator.comparingLong(candidate -> candidate.possibleDays.getSize()));
    }

    private static Optional<Candidate> solveConjuncts(
            int index, Fragment fragment, TableSchema table, ColumnSchema timestamp) {
        DatePredicateSolver solver = new DatePredicateSolver(timestamp);
        List<Expression> conjuncts = fragment.definition().predicate().stream()
                .filter(conjunct -> solver.findDates(conjunct).isPresent())
                .toList();
        if (conjuncts.isEmpty()) {
            return Optional.empty();
        }
        Expression predicate = ExpressionFactory.and(conjuncts);
        IntRanges possibleDays = solver.findPossibleDates(predicate).orElseThrow();
        return possibleDays.containsAll(IntRanges.range(DateRanges.FIRST_DATE, Integer.MAX_VALUE))
                ? Optional.empty()
                : Optional.of(new Candidate(
                        index,
                        fragment,
                        table,
                        timestamp,
                        conjuncts,
                        solver.findDates(predicate).orElseThrow(),
                        possibleDays));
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
