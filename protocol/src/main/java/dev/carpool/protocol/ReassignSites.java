package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import java.util.Map;

/**
 * Moves the sites of failed hubs within an open window. The receiver requests the partial results that it still lacks from their
 * new hubs. A hub that has been replaced never gets sites again, so following the replacements ends.
 *
 * @param replacements for each hub that has failed so far, the new assignment of the sites that it had then
 */
public record ReassignSites(long term, long windowId, Map<String, Map<String, IntRanges>> replacements) {}
