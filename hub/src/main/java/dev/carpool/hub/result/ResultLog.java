package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import dev.carpool.protocol.ResultPage;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A hub's result pages, appended to segment files. One thread writes every waiting page and then calls fsync once. A
 * segment is deleted when its last page has expired; a full log refuses pages instead of dropping unexpired ones.
 */
public final class ResultLog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResultLog.class);
    private static final String SUFFIX = ".pages";
    private static final int MAX_WAITING_PAGES = 16_384;
    private static final long MAX_SEGMENT_BYTES = 64 << 20;
    /** Space is freed by whole segments, so a small log has small ones. */
    private static final int MIN_SEGMENT_COUNT = 8;

    private static final Duration MAX_SEGMENT_AGE = Duration.ofMinutes(5);
    private static final long SCRUB_BYTES_PER_CALL = 8 << 20;
    private static final long SCRUB_BYTES_PER_READ = 4096;
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);

    private final Options options;
    private final LongSupplier nanoClock;
    private final BlockingQueue<Append> appends = new ArrayBlockingQueue<>(MAX_WAITING_PAGES);
    private final Map<ResultPage.Key, ResultSegment.Location> index = new ConcurrentHashMap<>();
    private final Deque<Segment> segments = new ArrayDeque<>();
    private final WriteTracker writes;
    private final ResultSpace space;
    private final Thread writer =
            Thread.ofPlatform().daemon().name("result-log").unstarted(this::runWriter);
    private @Nullable FileChannel channel;
    private final AtomicLong discardedCount = new AtomicLong();
    private Iterator<ResultPage.Key> scrubbedKeys = Collections.emptyIterator();
    private long channelOpenedAtNanos;
    private long nextSegmentNumber;
    private long totalBytes;
    private volatile boolean isClosed;
    private volatile @Nullable String writeFailure;

    /** Pages stay readable for at least {@code retention}. */
    public record Options(Path directory, Duration retention, long maxBytes) {}

    private record Append(ResultPage page, CompletableFuture<Void> durable) {}

    private static final class Segment {
        final Path file;
        long byteCount;
        long writtenAtNanos;
        /** Whether the wall clock said at the start that the segment has expired. That clock may be wrong. */
        boolean looksExpired;

        Segment(Path file, long byteCount, long writtenAtNanos) {
            this.file = file;
            this.byteCount = byteCount;
            this.writtenAtNanos = writtenAtNanos;
        }
    }

    private ResultLog(Options options, LongSupplier nanoClock, WriteTracker writes) {
        this.options = options;
        this.nanoClock = nanoClock;
        this.writes = writes;
        this.space = new ResultSpace(options, nanoClock);
    }

    /** Opens or creates a log, and indexes the pages that it holds. */
    public static ResultLog open(Options options, LongSupplier nanoClock) {
        return open(options, nanoClock, new WriteTracker());
    }

    static ResultLog open(Options options, LongSupplier nanoClock, WriteTracker writes) {
        ResultLog log = new ResultLog(options, nanoClock, writes);
        try (Stream<Path> files = Files.list(DurableFiles.createDirectories(options.directory))) {
            for (Path file : files.filter(path -> path.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList()) {
                log.recoverSegment(file);
            }
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "Cannot open results: directory=%s: %s".formatted(options.directory, e), e);
        }
        log.space.setFileBytes(log.totalBytes);
        log.writer.start();
        return log;
    }

    /** Returns a future that completes, on the writer's thread, once the page is durable. */
    public CompletableFuture<Void> appendPage(ResultPage page) {
        Append append = new Append(page, new CompletableFuture<>());
        if (isClosed || !appends.offer(append)) {
            append.durable.completeExceptionally(new CarpoolException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "Result log accepts no pages: waiting_page_count=%d, closed=%b"
                            .formatted(appends.size(), isClosed)));
        }
        return append.durable;
    }

    public Optional<String> findStall() {
        return writes.findStall();
    }

    ResultSpace getSpace() {
        return space;
    }

    Set<ResultPage.Key> getKeys() {
        return Set.copyOf(index.keySet());
    }

    Duration getRetention() {
        return options.retention;
    }

    boolean hasPage(ResultPage.Key key) {
        return index.containsKey(key);
    }

    /** Throws UNDEFINED_OBJECT if the page has expired or was lost. The reader verifies the page's checksum. */
    public ResultPage readPage(ResultPage.Key key) {
        ResultSegment.Location location = index.get(key);
        String description = "result_id=%s, page_index=%d".formatted(key.resultId(), key.pageIndex());
        if (location == null) {
            throw new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "Result has expired or was lost: " + description);
        }
        try {
            return ResultSegment.read(key, location);
        } catch (CarpoolException e) {
            discardPage(key, location, e);
            throw e;
        } catch (IOException e) {
            if (e instanceof EOFException || e instanceof NoSuchFileException) {
                discardPage(key, location, e);
            }
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot read result: %s: %s".formatted(description, e), e);
        }
    }

    /** Returns the number of pages that were found to be corrupt or missing. The log no longer lists them. */
    long getDiscardedCount() {
        return discardedCount.get();
    }

    /** Reads the next pages in turn, so that a corrupt copy is found while the other is intact. One thread calls it. */
    void scrubPages() {
        if (!scrubbedKeys.hasNext()) {
            scrubbedKeys = index.keySet().iterator();
        }
        for (long byteCount = 0;
                byteCount < SCRUB_BYTES_PER_CALL && scrubbedKeys.hasNext();
                byteCount += SCRUB_BYTES_PER_READ) {
            try {
                byteCount += readPage(scrubbedKeys.next()).payload().length;
            } catch (CarpoolException e) {
                LOG.debug("Cannot scrub a result page", e);
            }
        }
    }

    private void discardPage(ResultPage.Key key, ResultSegment.Location location, Exception cause) {
        if (index.remove(key, location)) {
            LOG.warn(
                    "Discarding a result page of {}; its other copy replaces it: {}",
                    location.file(),
                    cause.toString());
            discardedCount.incrementAndGet();
        }
    }

    /** Returns the latest error of the disk. */
    public Optional<String> findWriteFailure() {
        return Optional.ofNullable(writeFailure);
    }

    @Override
    public void close() {
        isClosed = true;
        try {
            writer.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The retention starts again, because only monotonic time can be trusted to delete a result. */
    private void recoverSegment(Path file) throws IOException {
        long ageMs =
                System.currentTimeMillis() - Files.getLastModifiedTime(file).toMillis();
        Segment segment = new Segment(file, Files.size(file), nanoClock.getAsLong());
        segment.looksExpired = ageMs > options.retention.toMillis();
        index.putAll(ResultSegment.scan(file));
        segments.addLast(segment);
        totalBytes += segment.byteCount;
        nextSegmentNumber = Long.parseLong(file.getFileName().toString().replace(SUFFIX, "")) + 1;
    }

    private void runWriter() {
        while (!isClosed || !appends.isEmpty()) {
            List<Append> batch = new ArrayList<>();
            try {
                Append first = appends.poll(IDLE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
                if (first != null) {
                    batch.add(first);
                    appends.drainTo(batch);
                }
                try (var _ = writes.beginWrite()) {
                    rotateSegments();
                    space.setFileBytes(totalBytes);
                    if (!batch.isEmpty()) {
                        writeBatch(batch);
                    }
                }
            } catch (IOException | InterruptedException | RuntimeException e) {
                LOG.error("Result log write failed: directory={}", options.directory, e);
                // After a failed write or fsync the file's tail is unknown, so later pages go to a new segment.
                closeChannel();
                CarpoolException error = new CarpoolException(ErrorCode.IO_ERROR, "Cannot store result: " + e, e);
                writeFailure = error.getMessage();
                batch.forEach(append -> append.durable.completeExceptionally(error));
            }
        }
        closeChannel();
    }

    private void writeBatch(List<Append> batch) throws IOException {
        FileChannel output = openChannel();
        Segment segment = segments.getLast();
        Map<ResultPage.Key, ResultSegment.Location> written = new HashMap<>();
        for (Append append : batch) {
            if (!space.tryAddPage(append.page.key().resultId(), append.page.payload().length)) {
                append.durable.completeExceptionally(new CarpoolException(
                        ErrorCode.DISK_FULL,
                        "Unexpired results fill the hub's limit: result.disk_mib=" + (options.maxBytes >> 20)));
            } else {
                written.put(append.page.key(), ResultSegment.append(output, segment.file, append.page));
                totalBytes += output.position() - segment.byteCount;
                space.setFileBytes(totalBytes);
                segment.byteCount = output.position();
                segment.writtenAtNanos = nanoClock.getAsLong();
            }
        }
        output.force(false);
        index.putAll(written);
        batch.forEach(append -> append.durable.complete(null));
    }

    private FileChannel openChannel() throws IOException {
        if (channel == null) {
            Path file = options.directory.resolve(String.format(Locale.ROOT, "%019d%s", nextSegmentNumber++, SUFFIX));
            channelOpenedAtNanos = nanoClock.getAsLong();
            segments.addLast(new Segment(file, 0, channelOpenedAtNanos));
            channel = ResultSegment.create(file);
        }
        return channel;
    }

    private void rotateSegments() throws IOException {
        long now = nanoClock.getAsLong();
        if (channel != null
                && (segments.getLast().byteCount >= Math.min(MAX_SEGMENT_BYTES, options.maxBytes / MIN_SEGMENT_COUNT)
                        || now - channelOpenedAtNanos >= MAX_SEGMENT_AGE.toNanos())) {
            closeChannel();
        }
        while (segments.size() > (channel == null ? 0 : 1)
                && (now - segments.getFirst().writtenAtNanos > options.retention.toNanos()
                        || (segments.getFirst().looksExpired && totalBytes > options.maxBytes * 3 / 4))) {
            Segment expired = segments.removeFirst();
            index.values().removeIf(location -> location.file().equals(expired.file));
            totalBytes -= expired.byteCount;
            Files.deleteIfExists(expired.file);
        }
    }

    private void closeChannel() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close result file: directory={}", options.directory, e);
        }
        channel = null;
    }
}
