package dev.carpool.bench.planning;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.Reduction;
import dev.carpool.planner.ReductionAdvisor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The key queries of a simulation. No data is read, so each one is assumed to succeed, and its keys are made up. */
final class SimulatedRounds {
    private final SimulatedChain chain;
    private final ReductionAdvisor advisor;

    SimulatedRounds(SimulatedChain chain, ReductionAdvisor advisor) {
        this.chain = chain;
        this.advisor = advisor;
    }

    /** Returns the queries without a reduction, then the key queries, then the restricted queries. */
    List<List<CompiledQuery>> splitWindow(List<CompiledQuery> queries) {
        List<CompiledQuery> unreduced = new ArrayList<>();
        List<CompiledQuery> keyQueries = new ArrayList<>();
        List<CompiledQuery> restricted = new ArrayList<>();
        for (CompiledQuery query : queries) {
            List<Slice> slices = query.reductions().isEmpty() ? List.of() : chain.resolveAllFragments(query);
            ReductionAdvisor.Choice choice =
                    advisor.findChoice(query, slices, chain.getView()).orElse(null);
            if (choice == null) {
                unreduced.add(query);
            } else {
                advisor.recordChoice(choice, slices, chain.getView());
                Reduction reduction = choice.reduction();
                keyQueries.add(reduction.keyQuery());
                restricted.add(reduction.restrictQuery(query, createKeys(reduction), choice.maxListSize()));
            }
        }
        return Stream.of(unreduced, keyQueries, restricted)
                .filter(round -> !round.isEmpty())
                .toList();
    }

    /** Equal key queries get equal keys. */
    private static KeySet createKeys(Reduction reduction) {
        long first = reduction.keyQuery().hashCode() & 0xFFFFF;
        if (reduction.basis() instanceof Reduction.SemiJoin semiJoin && semiJoin.findsDates()) {
            IntRanges dates = reduction.keyQuery().fragments().getFirst().dates();
            KeySet.Range range =
                    new KeySet.Range(dates.getStart(0) - 1L, dates.bounds().getLast(), 1);
            return new KeySet(List.of(range), List.of(), false, true);
        }
        if (reduction.isDateColumn() || reduction.key().equals(Cells.SITE) || !reduction.hasRanges()) {
            return KeySet.UNKNOWN;
        }
        List<KeySet.Range> ranges = switch (reduction.basis()) {
            case Reduction.TopN topN ->
                LongStream.range(0, topN.rowCount())
                        .mapToObj(index -> new KeySet.Range(first + 2 * index, first + 2 * index, 1))
                        .toList();
            case Reduction.SemiJoin _ -> List.of(new KeySet.Range(first, first + 99, 100));
        };
        return new KeySet(ranges, List.of(), false, true);
    }
}
