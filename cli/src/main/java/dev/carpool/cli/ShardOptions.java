package dev.carpool.cli;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.shard.Phase;
import dev.carpool.bench.shard.ScheduleSpec;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.WorkloadSpec;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the data and the traffic of {@code bench-shard}. */
final class ShardOptions {
    private static final int STORES_PER_WAREHOUSE = 16;

    @Option(
            names = "--short",
            description =
                    "Changes the defaults to --stores 8 --gap 30 --period 60 --one-store-queries 20000 --peer-phases new-burst,classes.")
    private boolean isShort;

    @Option(names = "--stores", paramLabel = "N", description = "Default: 32.")
    private @Nullable Integer storeCount;

    @Option(names = "--warehouses", paramLabel = "N", description = "Default: one for 16 stores.")
    private @Nullable Integer warehouseCount;

    @Option(names = "--days", paramLabel = "N")
    private int dayCount = 430;

    @Option(names = "--lines-per-day", paramLabel = "N", description = "Mean receipt lines per store and day.")
    private int linesPerDay = 25_000;

    @Option(names = "--products", paramLabel = "N")
    private int productCount = 40_000;

    @Option(names = "--data-seed", paramLabel = "N")
    private long dataSeed = 1;

    @Option(
            names = "--seed",
            paramLabel = "N",
            description = "Chooses the queries, the commits and the compared answers.")
    private long seed = 1;

    @Option(names = "--workload", paramLabel = "KIND", description = "A workload with recurring bursts.")
    private WorkloadSpec.Kind workload = WorkloadSpec.Kind.DASHBOARDS;

    @Option(names = "--templates", paramLabel = "GROUP", description = "One of ${COMPLETION-CANDIDATES}.")
    private QueryTemplate.Group templates = QueryTemplate.Group.STANDARD;

    @Option(
            names = "--other-templates",
            paramLabel = "GROUP",
            description = "The templates of other-dashboards and high-load. Default: --templates.")
    private QueryTemplate.@Nullable Group otherTemplates;

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Queries per hour. A burst has 2,000 at the default, and scales with it.")
    private int queriesPerHour = WorkloadSpec.PEAK_QUERIES_PER_HOUR;

    @Option(names = "--phases", split = ",", paramLabel = "NAME", description = "Any of ${COMPLETION-CANDIDATES}.")
    private Set<Phase> phases = EnumSet.complementOf(EnumSet.of(Phase.HIGH_LOAD));

    @Option(names = "--high-load", description = "Adds high-load to --phases.")
    private boolean hasHighLoad;

    @Option(
            names = "--peer-phases",
            split = ",",
            paramLabel = "NAME",
            description =
                    "The phases whose bursts the central DuckDB runs. Default: new-burst,period,other-dashboards,classes.")
    private @Nullable Set<Phase> peerPhases;

    @Option(names = "--skip-peer", description = "Does not run the central DuckDB.")
    private boolean skipsPeer;

    @Option(
            names = "--gap",
            paramLabel = "SECONDS",
            description = "The ordinary traffic before each later or repeated burst. Default: 120.")
    private @Nullable Integer gapSeconds;

    @Option(
            names = "--period",
            paramLabel = "SECONDS",
            description = "The ordinary traffic of the phase period. Default: 900.")
    private @Nullable Integer periodSeconds;

    @Option(
            names = "--one-store-queries",
            paramLabel = "N",
            description = "The queries of one-store, of which a fifth warm up. Default: 40000.")
    private @Nullable Integer oneStoreQueryCount;

    ChainSpec toChainSpec() {
        int stores = Objects.requireNonNullElse(storeCount, isShort ? 8 : 32);
        ChainSpec chain = new ChainSpec(
                stores,
                Objects.requireNonNullElse(warehouseCount, Math.ceilDiv(stores, STORES_PER_WAREHOUSE)),
                dayCount,
                productCount,
                linesPerDay,
                ChainSpec.DEFAULT_END_DATE,
                dataSeed,
                GenerateCommand.computeLargestStoreSize(stores),
                GenerateCommand.DEFAULT_SHIPMENT_DAY_COUNT);
        Arguments.checkRange("--warehouses", chain.warehouseCount(), 1, 1000);
        return chain;
    }

    ScheduleSpec toScheduleSpec() {
        Set<Phase> selected = new TreeSet<>(phases);
        if (hasHighLoad) {
            selected.add(Phase.HIGH_LOAD);
        }
        return new ScheduleSpec(
                selected,
                workload,
                templates,
                Objects.requireNonNullElse(otherTemplates, templates),
                queriesPerHour,
                Objects.requireNonNullElse(gapSeconds, isShort ? 30 : 120),
                Objects.requireNonNullElse(periodSeconds, isShort ? 60 : ScheduleSpec.FULL_PERIOD_SECONDS),
                Objects.requireNonNullElse(oneStoreQueryCount, isShort ? 20_000 : 40_000),
                seed);
    }

    Set<Phase> getPeerPhases() {
        Set<Phase> defaults = isShort
                ? Set.of(Phase.NEW_BURST, Phase.CLASSES)
                : Set.of(Phase.NEW_BURST, Phase.PERIOD, Phase.OTHER_DASHBOARDS, Phase.CLASSES);
        return skipsPeer ? Set.of() : Objects.requireNonNullElse(peerPhases, defaults);
    }
}
