package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.hub.link.SitesUnavailableException;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.hub.store.AggregateStore.FragmentCells;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares concurrent reads at several versions with recomputation, while sources change and sites go offline. */
class RandomHistoryTest {
    private static final int ROUND_COUNT = Integer.getInteger("carpool.test.rounds", 60);

    private record Read(
            Slice cover, Slice fragment, long version, CoverLease lease, CompletableFuture<FragmentCells> cells) {}

    @ParameterizedTest
    @CsvSource({
        "1, true, 99999, 3600",
        "2, true, 99999, 3600",
        "3, true, 100, 3600",
        "4, true, 99999, 0",
        "5, false, 0, 0"
    })
    void everyReadEqualsRecomputation(
            long seed, boolean isRetaining, long budgetKib, int historySeconds, @TempDir Path directory) {
        Random random = new Random(seed);
        TestingSources sources = new TestingSources(seed, TestingHub.SITES, 600);
        StoreSettings settings =
                TestingHub.createSettings(isRetaining, budgetKib << 10, Duration.ofSeconds(historySeconds));
        int answerCount = 0;
        try (TestingHub hub = new TestingHub(sources, settings, directory)) {
            for (int round = 0; round < ROUND_COUNT; round++) {
                commitChanges(sources, random);
                hub.gateway.connectedSites = TestingHub.SITES.subtract(IntRanges.of(random.nextInt(20)));
                if (random.nextInt(25) == 0) {
                    hub.gateway.oldestVersion = sources.getVersion() - 3;
                }
                List<Read> reads = Stream.generate(() -> startRead(hub, sources, random))
                        .limit(5)
                        .toList();
                hub.store.getMaintenance().run();
                if (round % 3 == 0) {
                    hub.context.memory.spillUntil(0);
                }
                for (Read read : reads) {
                    answerCount += verifyRead(hub, read) ? 1 : 0;
                }
            }
        }
        assertThat(answerCount).isGreaterThan(ROUND_COUNT * 4);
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

    private static Read startRead(TestingHub hub, TestingSources sources, Random random) {
        List<AggregateDefinition> family =
                TestingDefinitions.FAMILIES.get(Math.max(0, random.nextInt(-4, TestingDefinitions.FAMILIES.size())));
        boolean hasDateKey = family.getFirst().keys().contains(TestingDefinitions.DAY);
        IntRanges dates = hasDateKey
                ? chooseSubset(random, TestingSources.DAY_COUNT, 0)
                : IntRanges.range(4 * random.nextInt(2), 99);
        Slice fragment = new Slice(family.get(random.nextInt(family.size())), chooseSubset(random, 3, 1), dates);
        Slice cover = new Slice(
                family.getFirst(),
                fragment.sites().union(chooseSubset(random, 3, 1)),
                hasDateKey ? dates.union(IntRanges.range(10, Integer.MAX_VALUE)) : dates);
        long version = Math.max(1, sources.getVersion() - Math.max(0, random.nextInt(-20, 12)));
        CoverLease lease = hub.acquire(cover, version);
        return new Read(cover, fragment, version, lease, lease.read(new WindowPlan.FragmentPlan(fragment, 0)));
    }

    /** Returns whether the read was answered, at its version or at the older one that the store offered. */
    private static boolean verifyRead(TestingHub hub, Read read) {
        try (CoverLease _ = read.lease()) {
            try {
                hub.verifyCells(read.cells(), read.fragment(), read.version());
                return true;
            } catch (SitesUnavailableException e) {
                assertThat(read.fragment().sites().containsAll(e.getSites())).isTrue();
                assertThat(e.getReadableVersion()).isLessThan(read.version());
                if (e.getReadableVersion() == 0) {
                    return false;
                }
                hub.verifyRead(read.cover(), read.fragment(), e.getReadableVersion());
                return true;
            }
        }
    }

    private static IntRanges chooseSubset(Random random, int size, int first) {
        return IntRanges.from(random.ints(size, first, first + size));
    }
}
