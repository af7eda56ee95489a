package dev.carpool.bench.baseline;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.workload.TraceQuery;
import java.nio.file.Path;
import java.util.List;

/**
 * What the baselines of one comparison have in common.
 *
 * @param directory receives the results, and holds each baseline's files while it runs
 * @param trace in time order
 * @param sampleSize the queries that a stateless baseline runs after its pilot; 0 replays the whole trace
 * @param concurrency the sampled queries or the encodings that run at once
 * @param keepsCluster whether all Carpool baselines use one cluster, which stays in the directory
 */
public record BenchSpec(
        Path directory,
        Path dataDirectory,
        Chain chain,
        List<TraceQuery> trace,
        long durationMs,
        ReplayOptions replay,
        HistoryChecker.Options check,
        int sampleSize,
        int concurrency,
        boolean keepsCluster) {
    /** The default of snapshot.interval_ms, at which deltas are counted. */
    static final long SNAPSHOT_INTERVAL_MS = 10_000;

    public BenchSpec {
        Arguments.checkRange("--extrapolate-from", sampleSize, 0, 1_000_000);
        Arguments.checkRange("--concurrency", concurrency, 1, 1024);
        if (trace.isEmpty()) {
            throw Arguments.createError("The trace has no query that the chosen baselines can run");
        }
    }
}
