package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.transport.codec.ColumnBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as a roll-up of pinned segments of its cover.
 *
 * @param version the version of {@code references}
 * @param references null if the roll-up has no lookups
 */
record FragmentScan(
        CellTable table,
        Rollup rollup,
        List<Segment> segments,
        IntRanges dates,
        long version,
        @Nullable ReferenceSnapshot references) {
    FragmentScan selectSegments(boolean isBase) {
        return withSegments(
                table,
                segments.stream().filter(segment -> segment.isBase() == isBase).toList());
    }

    FragmentScan withSegments(CellTable otherTable, List<Segment> otherSegments) {
        return new FragmentScan(otherTable, rollup, otherSegments, dates, version, references);
    }

    FragmentScan withDates(IntRanges otherDates) {
        return new FragmentScan(table, rollup, segments, otherDates, version, references);
    }

    FragmentScan withReferences(long otherVersion, ReferenceSnapshot otherReferences) {
        return new FragmentScan(table, rollup, segments, dates, otherVersion, otherReferences);
    }

    /** Returns whether signed rows roll up without consolidation, and the results of any split of them add up. */
    boolean isLinear() {
        return table.definition.isAdditive() && rollup.target().isAdditive();
    }

    /** Returns whether the results of disjoint dates combine. Those of disjoint sites always do. */
    boolean isSeparableByDate() {
        return table.dateKey != null
                && rollup.terms().stream()
                        .noneMatch(term -> term.kind() == Measure.Kind.COUNT_DISTINCT && term.partial() == null);
    }

    /** Returns the last change of the columns that the hub looks up. Segments reflect those that sites look up. */
    long getReferenceVersion() {
        return DefinitionInputs.getLastChangeVersion(
                DefinitionInputs.findLookups(rollup.streamExpressions()), references);
    }

    long estimateRows() {
        return table.estimateRows(segments, dates);
    }

    /** Returns the fragment's cells. It belongs on a worker thread. */
    List<ColumnBatch> compute(StoreContext store) {
        return new PreparedRollup(store, rollup, table.layout, references).compute(selectInput(store));
    }

    /** Returns the fragment's cells, encoded. It belongs on a worker thread. */
    List<byte[]> computeChunks(StoreContext store) {
        return new PreparedRollup(store, rollup, table.layout, references).computeChunks(selectInput(store));
    }

    private List<BlockRange> selectInput(StoreContext store) {
        return isLinear() ? table.selectRows(segments, dates) : store.patchedCells.selectCells(table, segments, dates);
    }
}
