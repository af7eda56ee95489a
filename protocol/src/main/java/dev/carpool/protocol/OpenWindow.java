package dev.carpool.protocol;

import dev.carpool.core.query.WindowPlan;
import java.util.Map;

/**
 * One hub's part of a window's plan. The hub starts to acquire the covers at once.
 *
 * @param covers by their index in the plan, restricted to the sites that this hub reads
 * @param fragments by their index in the plan, restricted likewise
 */
public record OpenWindow(
        long term,
        long windowId,
        long version,
        Map<Integer, WindowPlan.Cover> covers,
        Map<Integer, WindowPlan.FragmentPlan> fragments) {}
