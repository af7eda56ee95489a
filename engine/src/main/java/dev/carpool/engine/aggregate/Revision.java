package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.scan.ReferenceVersions;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.columnar.ColumnBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The rows of a {@link MaterializedAggregate} at one state of its inputs. Successive revisions share most of their pieces.
 *
 * @param version the version of the reference tables, and of every site that had reached it
 * @param dates the dates on which the sum of the pieces is exact
 */
public record Revision(
        long version,
        List<ShardRows.SiteVersion> sites,
        ReferenceVersions references,
        IntRanges dates,
        List<Piece> pieces) {
    /**
     * Aggregate rows, of which only those on some dates count. A key may occur in several pieces.
     *
     * @param isSigned whether the rows may subtract from those of other pieces
     */
    public record Piece(ColumnBlock rows, IntRanges dates, boolean isSigned) {
        public int countRows(IntRanges selectedDates) {
            return dates.intersects(selectedDates) ? rows.getDateRuns().countRows(dates.intersect(selectedDates)) : 0;
        }
    }

    /** Returns the pieces that have rows on some dates, restricted to those. */
    static List<Piece> selectDates(List<Piece> pieces, IntRanges selectedDates) {
        List<Piece> selected = new ArrayList<>();
        for (Piece piece : pieces) {
            if (selectedDates.containsAll(piece.dates)) {
                selected.add(piece);
            } else if (piece.countRows(selectedDates) > 0) {
                selected.add(new Piece(piece.rows, piece.dates.intersect(selectedDates), piece.isSigned));
            }
        }
        return selected;
    }

    public static long countRows(List<Piece> pieces) {
        return pieces.stream()
                .mapToLong(piece -> piece.countRows(IntRanges.ALL))
                .sum();
    }

    /** Returns whether this revision has the rows of those of some snapshots whose sites it includes. */
    boolean hasSites(Map<Integer, SiteSnapshot> snapshots) {
        for (ShardRows.SiteVersion site : sites) {
            SiteSnapshot snapshot = snapshots.get(site.siteId());
            if (snapshot != null
                    && (snapshot.version() != site.version() || snapshot.incarnation() != site.incarnation())) {
                return false;
            }
        }
        return true;
    }

    Revision withPieces(IntRanges newDates, List<Piece> newPieces) {
        return new Revision(version, sites, references, newDates, newPieces);
    }
}
