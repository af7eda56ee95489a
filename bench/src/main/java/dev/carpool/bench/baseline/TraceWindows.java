package dev.carpool.bench.baseline;

import dev.carpool.bench.workload.TraceQuery;
import java.util.ArrayList;
import java.util.List;

/** Splits a trace as the scheduler does with sharing=window and the default settings. */
final class TraceWindows {
    static final long GAP_MS = 250;
    static final long MAX_LENGTH_MS = 1000;

    private TraceWindows() {}

    static List<List<TraceQuery>> splitTrace(List<TraceQuery> trace) {
        List<List<TraceQuery>> windows = new ArrayList<>();
        for (TraceQuery query : trace) {
            if (windows.isEmpty()
                    || query.timeMs() - windows.getLast().getLast().timeMs() > GAP_MS
                    || query.timeMs() - windows.getLast().getFirst().timeMs() > MAX_LENGTH_MS) {
                windows.add(new ArrayList<>());
            }
            windows.getLast().add(query);
        }
        return windows;
    }
}
