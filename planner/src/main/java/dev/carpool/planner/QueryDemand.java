package dev.carpool.planner;

import dev.carpool.core.aggregate.Slice;
import java.util.List;

/** A query of a window, with its fragments resolved at the window's snapshot version. */
public record QueryDemand(long queryId, List<Slice> fragments) {}
