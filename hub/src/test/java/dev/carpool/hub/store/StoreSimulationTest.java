package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.aggregate.ShardReader.FragmentAggregateRows;
import dev.carpool.hub.aggregate.ShardReader.SharedAggregateLease;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.StoreSettings.Materialization;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares concurrent reads of two hubs at several versions with recomputation. Meanwhile sources change, go offline and
 * start new incarnations, and the hubs copy from each other and restart with damaged, mixed and old files.
 */
class StoreSimulationTest {
    private static final int ROUND_COUNT = Integer.getInteger("carpool.test.rounds", 60);

    private record Read(
            Slice sharedAggregate,
            Slice fragment,
            long version,
            SharedAggregateLease lease,
            CompletableFuture<FragmentAggregateRows> aggregateRows) {}

    @TempDir
    private Path directory;

    static Stream<Arguments> createCases() {
        Duration hour = Duration.ofHours(1);
        List<StoreSettings> cases = List.of(
                TestingHub.ADAPTIVE,
                TestingHub.COLUMNS,
                TestingHub.AGGREGATES,
                TestingHub.NOT_RETAINING,
                TestingHub.createSettings(Materialization.ADAPTIVE, 40 << 10, hour),
                TestingHub.createSettings(Materialization.ADAPTIVE, Long.MAX_VALUE, Duration.ZERO),
                TestingHub.createSettings(Materialization.ALWAYS, Long.MAX_VALUE, Duration.ZERO));
        return IntStream.range(0, Integer.getInteger("simulation.count", cases.size()))
                .map(index -> index + Integer.getInteger("simulation.seed", 0))
                .mapToObj(seed -> Arguments.of(seed, cases.get(seed % cases.size())));
    }

    @ParameterizedTest
    @MethodSource("createCases")
    void everyReadEqualsRecomputation(int seed, StoreSettings settings) throws IOException {
        Random random = new Random(seed);
        TestingSources sources = new TestingSources(seed, TestingHub.SITES, 400);
        TestingHub[] hubs = new TestingHub[2];
        Arrays.setAll(hubs, index -> new TestingHub(sources, settings, directory.resolve("hub-" + index)));
        long firstVersion = 1;
        int answerCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            commitChanges(sources, random);
            int index = random.nextInt(4) / 3;
            switch (random.nextInt(24)) {
                case 0 -> {
                    sources.restore(random.nextInt(1, 4));
                    firstVersion = sources.getVersion();
                }
                case 1 -> hubs[index].gateway.oldestVersion = sources.getVersion() - 3;
                case 2, 3, 4, 5, 6 -> {
                    hubs[index].close();
                    damageFiles(directory.resolve("hub-" + index), directory.resolve("backup-" + index), random);
                    hubs[index] = new TestingHub(sources, settings, directory.resolve("hub-" + index));
                }
                case 7, 8, 9, 10, 11, 12 -> hubs[1 - index].copyFrom(hubs[index]);
                default -> {}
            }
            TestingHub hub = hubs[index];
            hub.gateway.connectedSites = TestingHub.SITES.subtract(IntRanges.of(random.nextInt(20)));
            long minVersion = firstVersion;
            List<Read> reads = Stream.generate(() -> startRead(hub, sources, minVersion, random))
                    .limit(5)
                    .toList();
            if (random.nextInt(4) == 0 && hub.gateway.connectedSites.equals(TestingHub.SITES)) {
                hub.copyFrom(hubs[1 - index]);
            }
            if (random.nextInt(4) > 0) {
                hub.runMaintenance();
            }
            for (Read read : reads) {
                answerCount += verifyRead(hub, read, minVersion) ? 1 : 0;
            }
            hub.nanos.addAndGet(TimeUnit.SECONDS.toNanos(random.nextInt(50)));
        }
        Arrays.stream(hubs).forEach(TestingHub::close);
        assertThat(answerCount).isGreaterThan(ROUND_COUNT * 3);
    }

    /** Truncates, alters or deletes some files, brings back those of earlier crashes, or leaves all as they are. */
    private static void damageFiles(Path hubDirectory, Path backupDirectory, Random scenario) throws IOException {
        // The number of files depends on the threads' timing, so it must not affect the rest of the scenario.
        Random random = new Random(scenario.nextLong());
        int kind = random.nextInt(4);
        List<Path> backups = listFiles(Files.createDirectories(backupDirectory));
        for (Path file : listFiles(Files.createDirectories(hubDirectory))) {
            Path backup = backupDirectory.resolve(hubDirectory.relativize(file));
            byte[] bytes = Files.readAllBytes(file);
            if (kind != 1 || !Files.exists(backup)) {
                Files.createDirectories(backup.getParent());
                Files.write(backup, bytes);
            }
            switch (kind == 0 && bytes.length > 0 ? random.nextInt(10) : -1) {
                case 0 -> Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
                case 1 -> Files.delete(file);
                case 2, 3 -> {
                    bytes[random.nextInt(bytes.length)] ^= 4;
                    Files.write(file, bytes);
                }
                default -> {}
            }
        }
        for (Path backup : kind == 1 ? backups : List.<Path>of()) {
            if (random.nextInt(4) > 0) {
                Files.copy(
                        backup,
                        hubDirectory.resolve(backupDirectory.relativize(backup)),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(Files::isRegularFile).toList();
        }
    }

    private static void commitChanges(TestingSources sources, Random random) {
        for (int count = random.nextInt(8); count > 0; count--) {
            int siteId = random.nextInt(1, 4);
            switch (random.nextInt(16)) {
                case 0 -> sources.moveProduct();
                case 1, 2, 3, 4, 5 -> sources.change(siteId, random.nextBoolean());
                case 6 -> sources.insert(siteId, random.nextInt(TestingSources.DAY_COUNT));
                default -> sources.insert(siteId, TestingSources.DAY_COUNT - 1);
            }
        }
    }

    private static Read startRead(TestingHub hub, TestingSources sources, long minVersion, Random random) {
        List<AggregateDefinition> family =
                TestingDefinitions.FAMILIES.get(Math.max(0, random.nextInt(-4, TestingDefinitions.FAMILIES.size())));
        boolean hasDateKey = family.getFirst().keys().contains(TestingDefinitions.DAY);
        IntRanges dates = hasDateKey
                ? chooseSubset(random, TestingSources.DAY_COUNT, 0)
                : IntRanges.range(4 * random.nextInt(2), 99);
        Slice fragment = new Slice(family.get(random.nextInt(family.size())), chooseSubset(random, 3, 1), dates);
        Slice sharedAggregate = new Slice(
                family.getFirst(),
                fragment.sites().union(chooseSubset(random, 3, 1)),
                hasDateKey ? dates.union(IntRanges.range(10, Integer.MAX_VALUE)) : dates);
        long version = Math.max(minVersion, sources.getVersion() - Math.max(0, random.nextInt(-20, 12)));
        SharedAggregateLease lease = hub.acquire(
                sharedAggregate,
                random.nextBoolean() ? List.of(fragment) : List.of(fragment, sharedAggregate),
                version);
        return new Read(
                sharedAggregate, fragment, version, lease, lease.read(new WindowPlan.FragmentPlan(fragment, 0)));
    }

    /** Returns whether the read was answered, at its version or at the older one that the store named. */
    private static boolean verifyRead(TestingHub hub, Read read, long minVersion) {
        try (SharedAggregateLease _ = read.lease()) {
            try {
                hub.verifyAggregateRows(read.aggregateRows(), read.fragment(), read.version());
                return true;
            } catch (SitesUnavailableException e) {
                assertThat(read.fragment().sites().containsAll(e.getSites())).isTrue();
                assertThat(e.getReadableVersion()).isLessThan(read.version());
                // The sources cannot recompute the versions of an earlier incarnation.
                if (e.getReadableVersion() < minVersion) {
                    return false;
                }
                hub.verifyRead(read.sharedAggregate(), read.fragment(), e.getReadableVersion());
                return true;
            }
        }
    }

    private static IntRanges chooseSubset(Random random, int size, int first) {
        return IntRanges.from(random.ints(size, first, first + size));
    }
}
