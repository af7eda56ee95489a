package dev.carpool.engine.scan;

import dev.carpool.engine.aggregate.Revision;
import dev.carpool.storage.columnar.AggregationPlan;
import java.util.List;

/** A part of the input of a definition, which one task reads. */
public sealed interface Scan {
    /** Returns the estimated cost, in scanned rows. */
    long cost();

    /** Returns a plan whose aggregate rows have the columns and dictionaries of this scan's. */
    AggregationPlan plan();

    /** Returns false, without adding anything, if only DuckDB can compute the aggregate rows. */
    boolean addRows(PartialAggregateRows output);

    /** The blocks of one site. */
    record OfSite(FragmentScan scan, SiteBlocks blocks, long cost) implements Scan {
        @Override
        public AggregationPlan plan() {
            return scan.directPlan;
        }

        @Override
        public boolean addRows(PartialAggregateRows output) {
            return scan.scanSite(blocks, output);
        }
    }

    /** Pieces of a materialized aggregate. {@code isSigned} tells whether any piece of the same read is. */
    record OfPieces(AggregationPlan plan, List<Revision.Piece> pieces, boolean isSigned, long cost) implements Scan {
        @Override
        public boolean addRows(PartialAggregateRows output) {
            ComputeMetrics.MATERIALIZED_ROWS.increment((double) Revision.countRows(pieces));
            pieces.forEach(piece -> output.addBlock(plan, piece.rows(), piece.dates(), isSigned));
            return true;
        }
    }
}
