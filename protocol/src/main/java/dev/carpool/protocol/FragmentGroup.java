package dev.carpool.protocol;

import dev.carpool.core.query.WindowPlan;
import java.util.List;

/**
 * A shared aggregate of a window with all the fragments that read it. A hub that takes over sites therefore requests the same
 * transfers as the failed one, which the sites have spooled.
 */
public record FragmentGroup(int sharedAggregateIndex, WindowPlan.SharedAggregate sharedAggregate, List<Task> tasks) {
    /**
     * A fragment.
     *
     * @param mergeHubs the hubs to which its partial results are pushed without a request
     * @param queryIds its queries if the group's fragments differ in their sites; otherwise empty
     */
    public record Task(
            int fragmentIndex, WindowPlan.FragmentPlan fragment, List<String> mergeHubs, List<Long> queryIds) {}
}
