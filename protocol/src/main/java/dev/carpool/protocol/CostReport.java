package dev.carpool.protocol;

import dev.carpool.core.fairness.Cost;
import java.util.Map;

/** What the work of an open window has cost at one hub and its sites since that hub's previous report. Small amounts are held back. */
public record CostReport(
        long windowId,
        Map<Integer, Cost> bySharedAggregateIndex,
        Map<Integer, Cost> byFragmentIndex,
        Map<String, Cost> byResultId) {}
