package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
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

    FragmentScan withReferences(long otherVersion, ReferenceSnapshot otherReferences) {
        return new FragmentScan(table, rollup, segments, dates, otherVersion, otherReferences);
    }

    /** Returns whether signed rows roll up without consolidation, and the results of any split of them add up. */
    boolean isLinear() {
        return table.definition.isAdditive() && rollup.target().isAdditive();
    }

    /** Returns the last change of the columns that the hub looks up. Segments reflect those that sites look up. */
    long getReferenceVersion() {
        return DefinitionInputs.getLastChangeVersion(
                DefinitionInputs.findLookups(rollup.streamExpressions()), references);
    }

    long estimateRows() {
        return table.estimateRows(segments, dates);
    }

    /** Returns a SELECT of the fragment's cells, which include empty ones. */
    String toSql(Catalog catalog) {
        String inputSql =
                isLinear() ? CellSql.selectRows(table, segments, dates) : CellSql.selectCells(table, segments, dates);
        return rollup.toSql(inputSql, catalog, DefinitionInputs.getTableSql(references));
    }
}
