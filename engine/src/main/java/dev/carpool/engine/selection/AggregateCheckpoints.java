package dev.carpool.engine.selection;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Lists;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.compute.AggregateDescription;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the aggregates across restarts. A loaded revision names its inputs like any other, so it is read only if it can
 * move to the reader's version. It is thread-safe.
 */
public final class AggregateCheckpoints {
    private static final Logger LOG = LoggerFactory.getLogger(AggregateCheckpoints.class);

    /** Reads wait for a load, which is far cheaper than their scans of the rows, until it has read nothing for this long. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private static final int LOAD_CONCURRENCY = 4;

    private final Catalog catalog;
    private final MaterializedAggregates aggregates;
    private final AggregateFiles files;
    private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    private final CompletableFuture<List<Load>> loads = new CompletableFuture<>();
    private final AtomicReference<List<AggregateDescription>> savedDescriptions = new AtomicReference<>(List.of());
    private volatile boolean isClosed;

    /** The load of one saved aggregate. {@code ended} completes also after a failure. */
    private static final class Load {
        final AggregateFiles.Entry entry;
        final AtomicBoolean isStarted = new AtomicBoolean();
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        volatile boolean isAwaited;

        Load(AggregateFiles.Entry entry) {
            this.entry = entry;
        }
    }

    public AggregateCheckpoints(
            Catalog catalog, MaterializedAggregates aggregates, WorkerPool workers, Path directory) {
        this.catalog = catalog;
        this.aggregates = aggregates;
        files = new AggregateFiles(directory, workers);
    }

    /**
     * Loads the saved aggregates in the background, first those that reads await, and otherwise the most valuable. Call it once.
     *
     * @param getInputs returns the inputs of a table at any version
     */
    public void startLoading(Function<String, Inputs> getInputs) {
        Thread.ofVirtual().name("aggregate-loader").start(() -> {
            try {
                loadAggregates(getInputs);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot load the saved aggregates, so they will be built again: {}", e.toString());
            } finally {
                loads.complete(List.of());
                loaded.complete(true);
            }
        });
    }

    /** Blocks until all aggregates are loaded, or the load has stalled. */
    public void awaitLoad() {
        awaitWhileReading(loaded, () -> {});
    }

    /**
     * Blocks until the matching aggregates are loaded, or the load has stalled.
     *
     * @param checkCancellation throws if the caller no longer waits
     */
    public void awaitAggregates(Predicate<AggregateDescription> filter, Runnable checkCancellation) {
        awaitWhileReading(loads, checkCancellation);
        List<Load> awaited = loads.getNow(List.of()).stream()
                .filter(load -> !load.ended.isDone() && filter.test(load.entry.description()))
                .toList();
        awaited.forEach(load -> load.isAwaited = true);
        awaited.forEach(load -> awaitWhileReading(load.ended, checkCancellation));
    }

    public boolean isLoading() {
        return !loaded.isDone();
    }

    /** Returns, once, the saved aggregates that were in use, so that those that could not be loaded or moved are built again. */
    public List<AggregateDescription> takeSavedDescriptions() {
        return isLoading() ? List.of() : Objects.requireNonNull(savedDescriptions.getAndSet(List.of()));
    }

    /**
     * Saves the most valuable aggregates that fit maxBytes. It blocks, and calls must not overlap. The earlier files stay
     * until the first version after the restart has been reached.
     *
     * @param isStopped tells whether the remaining aggregates keep their previous revisions
     */
    public void saveAggregates(long maxBytes, BooleanSupplier isStopped) throws IOException {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        var current = aggregates.listByValue().stream()
                .filter(aggregate -> aggregate.getFormat().getDefinition().isCurrent(snapshot))
                .toList();
        // The aggregates are cleared after close, which must not delete their files.
        if (!isClosed
                && !isLoading()
                && Objects.requireNonNull(savedDescriptions.get()).isEmpty()) {
            files.saveAggregates(current, snapshot.computeId(), maxBytes, () -> isClosed || isStopped.getAsBoolean());
        }
    }

    public void close() {
        isClosed = true;
    }

    private void loadAggregates(Function<String, Inputs> getInputs) throws IOException {
        long startNanos = System.nanoTime();
        List<AggregateFiles.Entry> entries =
                files.readEntries(catalog.getSnapshot().computeId());
        savedDescriptions.set(entries.stream()
                .map(AggregateFiles.Entry::description)
                .filter(description -> description.idleMillis() < MaterializedAggregates.MAINTENANCE_TIMEOUT.toMillis())
                .toList());
        List<Load> allLoads = Lists.map(entries, Load::new);
        loads.complete(allLoads);
        long loadedCount = Stream.generate(() -> allLoads)
                .limit(LOAD_CONCURRENCY)
                .gather(Gatherers.mapConcurrent(LOAD_CONCURRENCY, shared -> runLoads(shared, getInputs)))
                .reduce(0L, Long::sum);
        if (!entries.isEmpty()) {
            LOG.info(
                    "Loaded the saved aggregates: savedCount={}, loadedCount={}, byteCount={}, millis={}",
                    entries.size(),
                    loadedCount,
                    aggregates.getByteCount(),
                    (System.nanoTime() - startNanos) / 1_000_000);
        }
    }

    /** Runs loads that no other thread has started until there is none, and returns how many have succeeded. */
    private long runLoads(List<Load> shared, Function<String, Inputs> getInputs) {
        long loadedCount = 0;
        for (Optional<Load> next = claimNextLoad(shared); next.isPresent(); next = claimNextLoad(shared)) {
            try {
                loadedCount += tryLoad(next.get().entry, getInputs) ? 1 : 0;
            } finally {
                next.get().ended.complete(true);
            }
        }
        return loadedCount;
    }

    private static Optional<Load> claimNextLoad(List<Load> shared) {
        for (boolean requiresReader : List.of(true, false)) {
            for (Load load : shared) {
                if ((load.isAwaited || !requiresReader) && !load.isStarted.getAndSet(true)) {
                    return Optional.of(load);
                }
            }
        }
        return Optional.empty();
    }

    private void awaitWhileReading(CompletableFuture<?> future, Runnable checkCancellation) {
        while (!future.isDone() && isLoading() && files.hasReadWithin(STALL_TIMEOUT)) {
            checkCancellation.run();
            future.thenApply(_ -> true)
                    .completeOnTimeout(false, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }

    private boolean tryLoad(AggregateFiles.Entry entry, Function<String, Inputs> getInputs) {
        AggregateDescription description = entry.description();
        ScanSource.StoredRows table = getInputs
                .apply(((Source.Table) description.definition().source()).name())
                .moveTo(entry.version())
                .table();
        if (isClosed || !description.getShape(table.date()).canLookUp(table.context())) {
            return false;
        }
        try {
            aggregates.addAggregate(files.loadAggregate(entry, table));
            return true;
        } catch (UnsupportedAggregationException | CarpoolException e) {
            LOG.warn("Cannot load a saved aggregate, so it will be built again: {}", e.getMessage());
            return false;
        }
    }
}
