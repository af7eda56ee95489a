package dev.carpool.protocol;

import dev.carpool.core.fairness.Share;
import java.util.Map;

/** The users whose turn the fragments and the queries of a request take. The maps omit those of the {@code common} user. */
public record WindowShares(Share common, Map<Integer, Share> byFragmentIndex, Map<String, Share> byResultId) {}
