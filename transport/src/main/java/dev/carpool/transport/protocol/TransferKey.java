package dev.carpool.transport.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import java.util.List;

/**
 * Determines the content of an aggregate transfer from one incarnation of a site.
 *
 * @param fromVersion 0 for the aggregate rows at toVersion; otherwise the aggregate rows that differ between the two versions
 */
public record TransferKey(
        AggregateDefinition definition, IntRanges dates, long fromVersion, long toVersion, ReferenceStamp stamp) {

    /**
     * Lets a site decide, without a round trip, whether its reference replica is current for a transfer.
     *
     * @param incarnation that of site 0
     * @param lastChangeVersions for each {@link ReferenceProjection} of the definition, the version of its last change
     *     up to the transfer's later version
     */
    public record ReferenceStamp(long incarnation, List<Long> lastChangeVersions) {
        public static final ReferenceStamp NONE = new ReferenceStamp(0, List.of());
    }

    public boolean isDiff() {
        return fromVersion != 0;
    }

    public long getEarlierVersion() {
        return isDiff() ? Math.min(fromVersion, toVersion) : toVersion;
    }

    public long getLaterVersion() {
        return Math.max(fromVersion, toVersion);
    }
}
