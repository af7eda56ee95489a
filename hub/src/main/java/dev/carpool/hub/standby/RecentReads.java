package dev.carpool.hub.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.Json;
import dev.carpool.core.fairness.Share;
import dev.carpool.hub.store.BlockingTasks;
import dev.carpool.hub.store.StoreClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a hub's most frequent reads of columns, and repeats them after a restart until a query reads. The wait for the leader and
 * the sites then warms the page cache, the JIT and the engine's caches. It is thread-safe.
 */
public final class RecentReads {
    /** The interval at which the owner calls {@link #saveReads}. */
    public static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

    private static final Logger LOG = LoggerFactory.getLogger(RecentReads.class);
    private static final Duration MIN_CPU_TIME = Duration.ofMillis(5);
    private static final int MAX_BYTES = 4 << 20;

    /** A larger request has the keys of one query, and so does not recur. */
    private static final int MAX_REQUEST_BYTES = 32 << 10;

    private static final Duration MAX_REPEAT_DURATION = Duration.ofMinutes(1);

    private final Path file;
    private final StoreClock clock;

    /** Each request as JSON, by the hash of its read. A collision only omits a read. */
    private final Cache<Integer, byte[]> requests = Caffeine.newBuilder()
            .maximumWeight(MAX_BYTES)
            .weigher((Integer _, byte[] json) -> json.length)
            .executor(Runnable::run)
            .build();

    private final AtomicBoolean hasChanged = new AtomicBoolean();
    private volatile boolean isStopped;

    public RecentReads(Path file, StoreClock clock) {
        this.clock = clock;
        this.file = file;
    }

    /** Ends {@link #repeatSavedReads}. */
    public void stopRepeating() {
        isStopped = true;
    }

    public void recordRead(ColumnRead read, long cpuNanos) {
        int hash = Objects.hash(read.slice(), read.use());
        if (requests.getIfPresent(hash) == null && cpuNanos >= MIN_CPU_TIME.toNanos()) {
            try {
                byte[] json = Json.MAPPER.writeValueAsBytes(read.createRequest(Share.BACKGROUND, false));
                if (json.length <= MAX_REQUEST_BYTES) {
                    requests.put(hash, json);
                    hasChanged.set(true);
                }
            } catch (IOException e) {
                LOG.debug("Cannot encode a read: {}", e.toString());
            }
        }
    }

    /** Writes one request on each line, the most frequent first, if a read was added since the last call. */
    public void saveReads() {
        if (!hasChanged.getAndSet(false)) {
            return;
        }
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (byte[] json : requests.policy()
                .eviction()
                .orElseThrow()
                .hottest(Integer.MAX_VALUE)
                .values()) {
            lines.writeBytes(json);
            lines.write('\n');
        }
        try {
            DurableFiles.replaceFile(file, lines.toByteArray());
        } catch (IOException e) {
            LOG.debug("Cannot save the recent reads: path={}, cause={}", file, e.toString());
        }
    }

    /**
     * Evaluates the saved requests, and returns their number once they have ended. It deletes the file first, so that a read that ends the process
     * is not repeated again.
     */
    public int repeatSavedReads(StandbyEvaluator evaluator) {
        long startNanos = clock.getNanos();
        BooleanSupplier isOver = () -> isStopped || clock.getNanos() - startNanos > MAX_REPEAT_DURATION.toNanos();
        Queue<String> lines = new ConcurrentLinkedQueue<>(takeSavedLines());
        Supplier<Integer> repeatReads = () -> {
            int readCount = 0;
            for (String line; !isOver.getAsBoolean() && (line = lines.poll()) != null; ) {
                readCount += repeatRead(line, evaluator, isOver) ? 1 : 0;
            }
            return readCount;
        };
        List<CompletableFuture<Integer>> tasks = Stream.generate(() -> BlockingTasks.startTask(repeatReads))
                .limit(Math.ceilDiv(evaluator.workers().getWorkerCount(), 2))
                .toList();
        int readCount = tasks.stream().mapToInt(CompletableFuture::join).sum();
        if (readCount > 0) {
            LOG.info("Repeated the saved reads: read_count={}, remaining_count={}", readCount, lines.size());
        }
        return readCount;
    }

    private List<String> takeSavedLines() {
        try {
            List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
            Files.deleteIfExists(file);
            return lines;
        } catch (IOException e) {
            LOG.info("Cannot load the recent reads: path={}, cause={}", file, e.toString());
            return List.of();
        }
    }

    /** The file has no format version, since a request that another release or schema cannot evaluate is only skipped. */
    private static boolean repeatRead(String line, StandbyEvaluator evaluator, BooleanSupplier isCancelled) {
        try {
            return evaluator.evaluateStored(Json.MAPPER.readValue(line, EvaluateFragment.class), isCancelled);
        } catch (IOException | RuntimeException e) {
            LOG.debug("Cannot repeat a saved read: {}", e.toString());
            return false;
        }
    }
}
