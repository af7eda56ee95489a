package dev.carpool.hub.store;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.core.query.FragmentFilter.Domain;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.Cover;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.hub.store.AggregateStore.FragmentCells;
import dev.carpool.storage.FilterQuery;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Measures a hub's aggregate store at full size without a cluster. Every site has one store's cells of the widest cover,
 * and every fragment of a trace that this cover serves reads it. docs/retention.md has the command.
 */
public final class TestingRollupBenchmark {
    private static final long VERSION_INTERVAL_MS = 10_000;

    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final TestingChain chain;
    private final AggregateDefinition cover;
    private final HubAggregateStore store;
    private long version = 1;

    private record Read(long timeMs, Slice fragment) {}

    private record Answer(long waitNanos, int keyCount, FragmentCells cells) {}

    private TestingRollupBenchmark(Path data, Path directory, Settings settings) throws IOException {
        Metrics.addRegistry(meters);
        chain = new TestingChain(data, directory, (int) settings.getLong("site_count", 32));
        cover = chain.cover;
        store = new HubAggregateStore(
                new StoreContext(chain.catalog, StoreSettings.from(settings), directory, chain.database, chain, chain));
    }

    /** The arguments are the data directory, a work directory, a burst, a mixed trace, and settings as key=value. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Map<String, String> settings = new HashMap<>();
        Arrays.stream(arguments)
                .skip(4)
                .map(pair -> pair.split("=", 2))
                .forEach(pair -> settings.put(pair[0], pair[1]));
        new TestingRollupBenchmark(Path.of(arguments[0]), Path.of(arguments[1]), new Settings(settings))
                .runPhases(Path.of(arguments[2]), Path.of(arguments[3]));
    }

    private void runPhases(Path burstTrace, Path mixedTrace) throws IOException, InterruptedException {
        List<Read> burst = readTrace(burstTrace).stream()
                .map(read -> new Read(0, read.fragment()))
                .toList();
        List<Read> mixed = readTrace(mixedTrace);
        runPhase("load", List.of(new Read(0, new Slice(cover, chain.getConnectedSites(), IntRanges.of(0)))));
        runPhase("cold burst", burst);
        for (int repetition = 1; repetition <= 3; repetition++) {
            version++;
            runPhase("repetition " + repetition, burst);
        }
        chain.moveProduct(++version);
        runPhase("product moved", burst);
        runPhase("mixed", mixed);
        store.close();
    }

    private void runPhase(String name, List<Read> reads) throws InterruptedException {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        meters.clear();
        Metrics.globalRegistry.clear();
        long startCpuNanos = system.getProcessCpuTime();
        long startNanos = System.nanoTime();
        long firstVersion = version;
        List<CompletableFuture<Answer>> pending = new ArrayList<>();
        for (Read read : reads) {
            long dueNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(read.timeMs());
            TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
            if (version < firstVersion + read.timeMs() / VERSION_INTERVAL_MS) {
                version++;
                Thread.startVirtualThread(store.getMaintenance()::run);
            }
            Slice slice = new Slice(cover, chain.getConnectedSites(), IntRanges.ALL);
            CoverLease lease = store.acquire(
                            List.of(new AggregateStore.CoverDemand(new Cover(slice, List.of(1L), 0), List.of())),
                            version)
                    .getFirst();
            pending.add(lease.read(new WindowPlan.FragmentPlan(read.fragment(), 0))
                    .thenApply(cells -> new Answer(
                            System.nanoTime() - dueNanos,
                            read.fragment().definition().keys().size(),
                            cells))
                    .whenComplete((_, _) -> lease.close()));
        }
        List<Answer> answers = pending.stream().map(CompletableFuture::join).toList();
        store.getMaintenance().run();
        double cpuSeconds = (system.getProcessCpuTime() - startCpuNanos) / 1e9;
        long[] waits = answers.stream().mapToLong(Answer::waitNanos).sorted().toArray();
        System.out.printf(
                "%-13s fragments=%d cpu=%.1fs (%.2f ms each) p50=%.3fs p99=%.3fs cover=%.0fM derived=%.0fM statements=%.0f"
                        + " sql=%.0f held=%dMiB load=%.0f digest=%x%n",
                name,
                reads.size(),
                cpuSeconds,
                1000 * cpuSeconds / reads.size(),
                waits[waits.length / 2] / 1e9,
                waits[waits.length * 99 / 100] / 1e9,
                meters.counter("carpool.store.scanned.cells", "source", "cover").count() / 1e6,
                meters.counter("carpool.store.scanned.cells", "source", "derived")
                                .count()
                        / 1e6,
                meters.counter("carpool.columnar.statements").count(),
                meters.counter("carpool.store.sql.rollups").count(),
                store.getMaintenance().getHeldBytes() >> 20,
                system.getSystemLoadAverage(),
                answers.stream()
                        .flatMapToLong(answer -> answer.cells().chunks().stream()
                                .mapToLong(chunk -> computeDigest(ChunkCodec.decode(chunk), answer.keyCount())))
                        .sum());
    }

    /** Returns the fragments that the cover serves. */
    private List<Read> readTrace(Path trace) throws IOException {
        List<String> lines = Files.readAllLines(trace);
        List<Read> reads = new ArrayList<>();
        Map<FragmentFilter, IntRanges> selections = new HashMap<>();
        for (String line : lines.subList(1, lines.size())) {
            JsonNode query = Json.MAPPER.readTree(line);
            for (Fragment fragment : chain.compile(query.get("sql").asText())) {
                IntRanges sites = selections.computeIfAbsent(
                        new FragmentFilter(Domain.SITES, fragment.siteFilter()), this::evaluateFilter);
                IntRanges dates = selections.computeIfAbsent(
                        new FragmentFilter(Domain.DATES, fragment.dateFilter()), this::evaluateFilter);
                if (!sites.isEmpty()
                        && Rollup.fromCells(cover, fragment.definition(), chain.catalog)
                                .isPresent()) {
                    reads.add(new Read(
                            query.get("time_ms").asLong(),
                            new Slice(fragment.definition(), sites, dates.intersect(fragment.dates()))));
                }
            }
        }
        return reads;
    }

    private IntRanges evaluateFilter(FragmentFilter filter) {
        return FilterQuery.evaluate(chain.database, chain.catalog, filter, chain.getConnectedSites(), table -> table);
    }

    /** Returns a hash that ignores the order of rows and the division of a cell, so that two builds can be compared. */
    private static long computeDigest(ColumnBatch batch, int keyCount) {
        long digest = 0;
        for (int row = 0; row < batch.rowCount(); row++) {
            long hash = 1;
            for (int index = 0; index < batch.columns().size(); index++) {
                long value = switch (batch.columns().get(index)) {
                    case ColumnVector.Longs longs -> longs.isNull(row) ? -1 : longs.get(row);
                    case ColumnVector.Texts texts -> Objects.hashCode(texts.get(row));
                };
                hash = Long.rotateLeft((hash + (index < keyCount ? value : 1)) * 0x9E3779B97F4A7C15L, 29);
                digest += index < keyCount ? 0 : hash * value;
            }
        }
        return digest;
    }
}
