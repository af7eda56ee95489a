package dev.carpool.cli;

import dev.carpool.bench.planning.PlanningSimulation;
import dev.carpool.bench.planning.SimulatedChain;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.core.config.PlannerSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.planner.share.Mechanism;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the compiler and the planner on a trace, without a cluster. */
@Command(
        name = "simulate",
        description = "Plans a workload without a cluster, and prints planning times and estimated bytes.",
        showDefaultValues = true)
final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--data", required = true, paramLabel = "DATA_DIR", description = "A generated chain.")
    private Path dataDirectory = Path.of("");

    @Option(names = "--sites", paramLabel = "N", description = "Plans for N sites, by copying the generated ones.")
    private int siteCount;

    @Option(names = "--link-mbit", paramLabel = "N")
    private double linkMbit = 100;

    @Option(names = "--sharing", split = ",", paramLabel = "MODE", description = "One pass for each mode, in order.")
    private List<String> sharingModes = List.of("none", "window", "full");

    @Option(names = "--window-ms", paramLabel = "N")
    private long windowMs = 1000;

    @Option(names = "--budget-ms", split = ",", paramLabel = "N", description = "The search's time limits.")
    private List<Long> budgetsMs = List.of(700L);

    @Option(
            names = "--without",
            split = ",",
            paramLabel = "MECHANISM",
            description = "Leaves out some of: ${COMPLETION-CANDIDATES}.")
    private List<Mechanism> omittedMechanisms = List.of();

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Override
    public Integer call() throws IOException {
        List<TraceQuery> trace = workload.generateTrace(dataDirectory);
        try (SimulatedChain chain = new SimulatedChain(dataDirectory, siteCount, linkMbit)) {
            Set<Mechanism> mechanisms = EnumSet.allOf(Mechanism.class);
            omittedMechanisms.forEach(mechanisms::remove);
            for (String mode : sharingModes) {
                for (long budgetMs : budgetsMs) {
                    PlanningSimulation.Report report = createSimulation(chain, trace, budgetMs)
                            .run(new Settings(Map.of("sharing", mode)).get(PlannerSettings.SHARING), mechanisms);
                    System.out.printf(
                            "sharing=%s budget_ms=%d: slowest window %d ms (compile %d, plan %d); %d transfers; estimated kB %d, by hour %s%n",
                            mode,
                            budgetMs,
                            report.maxWindowMs(),
                            report.maxCompilationMs(),
                            report.maxPlanningMs(),
                            report.transferCount(),
                            report.getTotalBytes() / 1000,
                            report.hourlyBytes().stream()
                                    .map(bytes -> bytes / 1000)
                                    .toList());
                }
            }
        }
        return 0;
    }

    private PlanningSimulation createSimulation(SimulatedChain chain, List<TraceQuery> trace, long budgetMs) {
        return new PlanningSimulation(chain, trace, Math.max(1, windowMs), Duration.ofMillis(budgetMs));
    }
}
