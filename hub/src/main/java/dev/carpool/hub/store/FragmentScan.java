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
 * @param source the cover, and the roll-ups derived from it
 * @param references null if the roll-up has no lookups
 */
record FragmentScan(
        DerivedRollups source,
        Rollup rollup,
        List<Segment> segments,
        IntRanges dates,
        @Nullable ReferenceSnapshot references) {
    CellTable getTable() {
        return source.getCoverTable();
    }

    FragmentScan withSegments(boolean isBase) {
        return new FragmentScan(
                source,
                rollup,
                segments.stream().filter(segment -> segment.isBase() == isBase).toList(),
                dates,
                references);
    }

    /** Returns whether signed rows roll up without consolidation, and the results of any split of them add up. */
    boolean isLinear() {
        return getTable().definition.isAdditive() && rollup.target().isAdditive();
    }

    long estimateRows() {
        return getTable().estimateRows(segments, dates);
    }

    /** Returns a SELECT of the fragment's cells, which include empty ones. */
    String toSql(Catalog catalog) {
        String inputSql = isLinear()
                ? CellSql.selectRows(getTable(), segments, dates)
                : CellSql.selectCells(getTable(), segments, dates);
        return rollup.toSql(inputSql, catalog, DefinitionInputs.getTableSql(references));
    }
}
