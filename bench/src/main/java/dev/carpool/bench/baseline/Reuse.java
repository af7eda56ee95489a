package dev.carpool.bench.baseline;

import dev.carpool.bench.workload.TraceQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How a query relates to the earlier queries of its trace that have the same text. */
enum Reuse {
    FIRST,
    /** The text was last computed more than CACHE_TTL_MS earlier. */
    EXPIRED,
    CACHED;

    private static final long CACHE_TTL_MS = 60_000;

    /** Returns the reuse of each query of a trace in time order. A hit does not extend the life of a cached result. */
    static List<Reuse> classifyQueries(List<TraceQuery> trace) {
        Map<String, Long> computedAtMs = new HashMap<>();
        List<Reuse> reuses = new ArrayList<>();
        for (TraceQuery query : trace) {
            Long previousMs = computedAtMs.get(query.sql());
            if (previousMs != null && query.timeMs() - previousMs <= CACHE_TTL_MS) {
                reuses.add(CACHED);
            } else {
                reuses.add(previousMs == null ? FIRST : EXPIRED);
                computedAtMs.put(query.sql(), query.timeMs());
            }
        }
        return reuses;
    }

    /** Whether such a query fetches its whole aggregates under a baseline that plans each query alone. */
    boolean isTransferred(Baseline baseline) {
        return switch (this) {
            case FIRST, EXPIRED -> true;
            case CACHED -> baseline != Baseline.CACHE;
        };
    }
}
