package dev.carpool.engine.selection;

import dev.carpool.core.CarpoolException;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the aggregates across restarts. A loaded revision names its inputs like any other, so it is read only if it can
 * move to the reader's version. It is thread-safe.
 */
public final class AggregateCheckpoints {
    private static final Logger LOG = LoggerFactory.getLogger(AggregateCheckpoints.class);

    /** Reads wait this long for the load, which is far cheaper than their scans of the rows. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(20);

    private static final int LOAD_CONCURRENCY = 4;

    private final Catalog catalog;
    private final MaterializedAggregates aggregates;
    private final AggregateFiles files;
    private final CompletableFuture<Boolean> loaded = new CompletableFuture<>();
    private final CompletableFuture<Boolean> loadedOrTimedOut =
            loaded.copy().completeOnTimeout(false, LOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    private final AtomicReference<List<AggregateDescription>> savedDescriptions = new AtomicReference<>(List.of());
    private volatile boolean isClosed;

    public AggregateCheckpoints(
            Catalog catalog, MaterializedAggregates aggregates, WorkerPool workers, Path directory) {
        this.catalog = catalog;
        this.aggregates = aggregates;
        files = new AggregateFiles(directory, workers);
    }

    /**
     * Loads the saved aggregates in the background, the most valuable first. Call it once.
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
                loaded.complete(true);
            }
        });
    }

    /** Blocks until the load has ended, or {@link #LOAD_TIMEOUT} has passed since its start. */
    public void awaitLoad() {
        loadedOrTimedOut.join();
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
        long loadedCount = entries.stream()
                .gather(Gatherers.mapConcurrent(LOAD_CONCURRENCY, entry -> tryLoad(entry, getInputs)))
                .filter(isLoaded -> isLoaded)
                .count();
        if (!entries.isEmpty()) {
            LOG.info(
                    "Loaded the saved aggregates: savedCount={}, loadedCount={}, byteCount={}, millis={}",
                    entries.size(),
                    loadedCount,
                    aggregates.getByteCount(),
                    (System.nanoTime() - startNanos) / 1_000_000);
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
