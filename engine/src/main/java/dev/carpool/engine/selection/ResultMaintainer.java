package dev.carpool.engine.selection;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.engine.aggregate.Inputs;
import dev.carpool.engine.aggregate.MaterializedAggregate;
import dev.carpool.engine.compute.WorkerPool;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the kept results that are likely to be read again to each version, so that a burst does not pay for the changes
 * since the previous one. No version waits for it. It is thread-safe.
 */
public final class ResultMaintainer {
    private static final Logger LOG = LoggerFactory.getLogger(ResultMaintainer.class);
    private static final int MAX_RESULT_COUNT = 4000;

    /** A move may cost this many times the read that it saves, since it uses idle workers. */
    private static final int MOVE_COST_FACTOR = 4;

    /** Most results never recur, and a move has a fixed cost, so one that has not yet recurred moves in only some passes. */
    private static final int NEW_RESULT_PASS_INTERVAL = 4;

    private final MaterializedAggregates aggregates;
    private final WorkerPool workers;
    private final AtomicLong passCount = new AtomicLong();
    private final AtomicBoolean isRunning = new AtomicBoolean();

    /** The keys are weak and never iterated, so an evicted result leaves the heap. */
    private final Cache<MaterializedAggregate, Use> uses = Caffeine.newBuilder()
            .weakKeys()
            .maximumSize(MAX_RESULT_COUNT)
            .expireAfterWrite(MaterializedAggregates.MAINTENANCE_TIMEOUT)
            .executor(Runnable::run)
            .build();

    /** {@code readCost} is the cost of the result's fragment without it, in scanned rows. */
    private record Use(long readCost, boolean hasRecurred) {}

    ResultMaintainer(MaterializedAggregates aggregates, WorkerPool workers) {
        this.aggregates = aggregates;
        this.workers = workers;
    }

    /** Maintains a result for the next {@link MaterializedAggregates#MAINTENANCE_TIMEOUT}. */
    public void addResult(MaterializedAggregate result, long readCost, boolean hasRecurred) {
        uses.put(result, new Use(readCost, hasRecurred));
    }

    /** Calls {@link #moveResults} in the background, unless the call for an earlier version is still running. */
    void startMoving(Function<String, Inputs> getInputs, BooleanSupplier isStopped) {
        if (uses.estimatedSize() > 0 && isRunning.compareAndSet(false, true)) {
            Thread.ofVirtual()
                    .name("result-maintainer")
                    .inheritInheritableThreadLocals(false)
                    .start(() -> {
                        try {
                            moveResults(getInputs, isStopped);
                        } catch (RuntimeException e) {
                            LOG.debug("The results were not moved: {}", e.toString());
                        } finally {
                            isRunning.set(false);
                        }
                    });
        }
    }

    boolean isRunning() {
        return isRunning.get();
    }

    /** Moves the results on a quarter of the workers, the dearest first. It blocks. */
    void moveResults(Function<String, Inputs> getInputs, BooleanSupplier isStopped) {
        long startNanos = System.nanoTime();
        boolean movesAll = passCount.getAndIncrement() % NEW_RESULT_PASS_INTERVAL == 0;
        List<Map.Entry<MaterializedAggregate, Use>> entries = aggregates
                .streamResults()
                .flatMap(result -> Stream.ofNullable(uses.getIfPresent(result)).map(use -> Map.entry(result, use)))
                .filter(entry -> movesAll || entry.getValue().hasRecurred())
                .sorted(Comparator.comparingLong(entry -> -entry.getValue().readCost()))
                .toList();
        long movedCount = workers
                .callEach(
                        entries,
                        Math.ceilDiv(workers.getWorkerCount(), 4),
                        entry -> !isStopped.getAsBoolean()
                                && moveResult(entry.getKey(), entry.getValue().readCost(), getInputs))
                .stream()
                .filter(isMoved -> isMoved)
                .count();
        LOG.debug(
                "Moved the results: resultCount={}, movedCount={}, millis={}",
                entries.size(),
                movedCount,
                (System.nanoTime() - startNanos) / 1_000_000);
    }

    private boolean moveResult(MaterializedAggregate result, long readCost, Function<String, Inputs> getInputs) {
        if (result.getDates().isEmpty()) {
            uses.invalidate(result);
            return false;
        }
        return result.findRevision(getInputs.apply(result.getTable()), () -> MOVE_COST_FACTOR * readCost) != null;
    }
}
