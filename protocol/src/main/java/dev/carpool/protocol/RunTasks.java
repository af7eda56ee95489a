package dev.carpool.protocol;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A hub's part of a window. The hub starts all of it at once: it computes its sites' partial results of each fragment, pushes
 * them to the fragment's merge hubs, and runs the queries that it merges. Without a failure, a hub gets one such request.
 *
 * <p>Requests may arrive in any order, and a repeated fragment or query has no further effect. A request with queries returns
 * like {@link AwaitOutcomes}, and any other at once.
 *
 * <p>All ages and confirmations of a window are relative to its <i>dispatch</i>, when the leader sent its first request.
 *
 * @param isPast whether the queries have an as_of_version, and so read the sites instead of the retained data
 * @param isBurst whether the work of other windows overtakes this one's
 * @param elapsedNanos the time from the dispatch until this request was sent
 * @param dispatchedAt an instant on the receiver's clock that is not after the dispatch; null if the leader knows none
 * @param siteAssignment the sites that each of the window's hubs read at the dispatch. It must not change once it is sent.
 * @param replacements for each hub that has failed since, the new assignment of the sites that it had then. A replaced hub never
 *     gets sites again, so following the replacements ends.
 * @param fragmentGroups lists of {@link FragmentGroup}, from {@link FragmentGroupCodec}. Each is encoded once for all its hubs.
 */
public record RunTasks(
        long term,
        long windowId,
        long version,
        boolean isPast,
        boolean isBurst,
        long elapsedNanos,
        @Nullable ClockReading dispatchedAt,

        @JsonSerialize(converter = SiteAssignmentCodec.Encoder.class)
        @JsonDeserialize(converter = SiteAssignmentCodec.Decoder.class)
        Map<String, IntRanges> siteAssignment,

        Map<String, Map<String, IntRanges>> replacements,
        List<byte[]> fragmentGroups,
        List<RunQuery> queries,
        WindowShares shares) {
    /** The outcomes that no earlier reply has had, by result id. */
    public record Reply(Map<String, RunQuery.Reply> outcomes) {}
}
