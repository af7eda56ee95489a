package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Measure.Kind;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.core.query.WindowPlan.Cover;
import dev.carpool.hub.store.AggregateStore.CoverLease;
import dev.carpool.hub.store.AggregateStore.FragmentCells;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An aggregate store over {@link TestingSources}, without background work. */
final class TestingHub implements AutoCloseable {
    static final IntRanges SITES = IntRanges.range(1, 4);
    static final StoreSettings RETAINING = createSettings(true, Long.MAX_VALUE, Duration.ofHours(1));

    final TestingGateway gateway;
    final StoreContext context;
    final HubAggregateStore store;
    private final TestingSources sources;
    private final Database database = Database.openInMemory();

    TestingHub(TestingSources sources, StoreSettings settings, Path directory) {
        this.sources = sources;
        gateway = new TestingGateway(sources, SITES);
        context = new StoreContext(TestingDefinitions.CATALOG, settings, directory, database, gateway, gateway);
        store = new HubAggregateStore(context);
    }

    static StoreSettings createSettings(boolean isRetaining, long budgetBytes, Duration timeout) {
        return new StoreSettings(isRetaining, 3, budgetBytes, 64 << 20, 1 << 20, timeout, timeout, 20);
    }

    CoverLease acquire(Slice cover, long version) {
        return store.acquire(
                        List.of(new AggregateStore.CoverDemand(new Cover(cover, List.of(1L), 0), List.of())), version)
                .getFirst();
    }

    /** Reads a slice as its own cover, and compares the cells with a recomputation. */
    FragmentCells verifyRead(Slice slice, long version) {
        return verifyRead(slice, slice, version);
    }

    FragmentCells verifyRead(Slice cover, Slice fragment, long version) {
        try (CoverLease lease = acquire(cover, version)) {
            return verifyCells(lease.read(new WindowPlan.FragmentPlan(fragment, 0)), fragment, version);
        }
    }

    FragmentCells verifyCells(CompletableFuture<FragmentCells> read, Slice fragment, long version) {
        FragmentCells result = StoreWorkers.await(read.orTimeout(60, TimeUnit.SECONDS));
        Map<List<Long>, List<Long>> cells = new HashMap<>();
        int keyCount = fragment.definition().keys().size();
        for (byte[] chunk : result.chunks()) {
            ColumnBatch batch = ChunkCodec.decode(chunk);
            IntStream.range(0, batch.rowCount()).forEach(row -> {
                List<Long> values = batch.columns().stream()
                        .map(column -> column.isNull(row) ? null : (Long) ((ColumnVector.Longs) column).get(row))
                        .toList();
                assertThat(values.get(keyCount)).as("row count").isPositive();
                cells.merge(
                        values.subList(0, keyCount),
                        values.subList(keyCount, values.size()),
                        (first, second) -> combineValues(fragment.definition(), first, second));
            });
        }
        assertThat(cells).as("%s at version %d", fragment, version).isEqualTo(sources.aggregate(fragment, version));
        return result;
    }

    /** Combines the row counts and measures of two partial cells, as a residual query does. */
    private static List<Long> combineValues(AggregateDefinition definition, List<Long> first, List<Long> second) {
        return IntStream.range(0, first.size())
                .mapToObj(index -> Stream.of(first.get(index), second.get(index))
                        .filter(Objects::nonNull)
                        .reduce(
                                switch (index == 0
                                        ? Kind.COUNT
                                        : definition.measures().get(index - 1).kind()) {
                                    case MIN -> Long::min;
                                    case MAX -> Long::max;
                                    default -> Long::sum;
                                })
                        .orElse(null))
                .toList();
    }

    @Override
    public void close() {
        store.close();
        database.close();
    }
}
