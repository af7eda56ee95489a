package dev.carpool.cli;

import dev.carpool.bench.check.CheckResult;
import dev.carpool.bench.check.HistoryChecker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks a recorded history offline. */
@Command(
        name = "check-history",
        description =
                "Checks a replay's history against the oracle and Carpool's promises. Exits with 1 on a violation.",
        showDefaultValues = true)
final class CheckHistoryCommand implements Callable<Integer> {
    @Option(names = "--history", required = true, paramLabel = "FILE")
    private Path historyFile = Path.of("");

    @Option(
            names = "--data",
            required = true,
            paramLabel = "DATA_DIR",
            description =
                    "The generated chain. Sites that it lacks are generated into it, unless the chain exceeds --max-rows.")
    private Path dataDirectory = Path.of("");

    @Option(names = "--last-run", description = "Checks only the queries of the last replay in the file.")
    private boolean isLastRunOnly;

    @Mixin
    private CheckOptions check = new CheckOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        CheckResult result =
                HistoryChecker.checkHistory(historyFile, dataDirectory, check.toCheckerOptions(isLastRunOnly));
        System.out.println(result.toText());
        return result.violations().isEmpty() ? 0 : 1;
    }
}
