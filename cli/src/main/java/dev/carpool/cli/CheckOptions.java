package dev.carpool.cli;

import dev.carpool.bench.check.HistoryChecker;
import picocli.CommandLine.Option;

/** The options of the history check. */
final class CheckOptions {
    @Option(
            names = "--sample",
            paramLabel = "FRACTION",
            description =
                    "The share of answers to compare with the oracle, besides one of each template. The other checks cover every answer.")
    private double sampleFraction = 1;

    @Option(
            names = "--clock-tolerance-ms",
            paramLabel = "N",
            description = "The largest difference between the clocks of the replay and the coordinators.")
    private long clockToleranceMs = HistoryChecker.Options.DEFAULT_CLOCK_TOLERANCE_MS;

    @Option(names = "--sample-seed", paramLabel = "N", description = "Chooses the sampled answers.")
    private long sampleSeed = 1;

    @Option(
            names = "--max-rows",
            paramLabel = "N",
            description =
                    "The oracle's row budget. Of a larger chain it generates only the rows that the sampled queries can read, and skips the queries that do not fit.")
    private long maxRowCount = HistoryChecker.Options.DEFAULT_MAX_ROW_COUNT;

    HistoryChecker.Options toCheckerOptions(boolean isLastRunOnly) {
        return new HistoryChecker.Options(sampleFraction, clockToleranceMs, isLastRunOnly, sampleSeed, maxRowCount);
    }
}
