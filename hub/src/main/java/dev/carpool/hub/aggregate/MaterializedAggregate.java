package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.storage.segment.Segment;
import java.util.stream.Stream;

/**
 * The stored rows of one aggregate, on some dates and at one version: the unit that a hub saves, replicates and evicts.
 *
 * <ul>
 *   <li>It is immutable. An update creates another instance, which may share segments with this one.
 *   <li>Its rows are exactly the definition's result at the version, within one incarnation of each source. An instance
 *       that is pinned for an older query is exact only on the dates of its pin.
 *   <li>Any subset of its dates can be read if the date is a key. Otherwise it is read whole.
 *   <li>It can be computed again from the sites, so removing it never changes an answer.
 * </ul>
 */
public interface MaterializedAggregate {
    AggregateDefinition getDefinition();

    /** Returns the dates of the source rows that are aggregated. */
    IntRanges getDates();

    long getVersion();

    /** Returns all segments from which it can be restored, starting with its description. */
    Stream<Segment> streamSegments();
}
