package dev.carpool.coordinator.log;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit: the commands that arrive during one request to the leader form the next request. A request costs more CPU
 * time than ten commands, so under load the requests are also a few milliseconds apart.
 */
final class CommandBatcher implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommandBatcher.class);
    private static final int MAX_QUEUE_LENGTH = 100_000;
    /** With one command of the maximum size on top, an entry stays below Ratis's limit of 4 MiB. */
    private static final int TARGET_ENTRY_BYTES = 512 << 10;

    private static final int FULL_BATCH_SIZE = 128;
    private static final int MAX_COMMAND_BYTES = 3 << 20;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);
    private static final Duration INTERVAL_PER_QUERY = Duration.ofNanos(20_000);
    private static final Duration MAX_INTERVAL = Duration.ofMillis(8);

    private final BlockingQueue<PendingCommand> queue = new LinkedBlockingQueue<>(MAX_QUEUE_LENGTH);
    private final RaftNode raft;
    private final Sender sender;
    private final IntSupplier activeQueryCount;
    private final Thread thread;

    /** Sends one request, which is an append or a read, and returns its log index. */
    interface Sender {
        CompletableFuture<RaftNode.LogIndex> send(String leaderName, byte[] entry, List<Attachment> attachments);
    }

    private static final class PendingCommand {
        final CompletableFuture<Long> index = new CompletableFuture<>();
        final byte[] bytes;

        final @Nullable Attachment attachment;

        PendingCommand(byte[] bytes, @Nullable Attachment attachment) {
            this.bytes = bytes;
            this.attachment = attachment;
        }

        int getByteCount() {
            return bytes.length + (attachment == null ? 0 : attachment.bytes().length);
        }
    }

    CommandBatcher(RaftNode raft, String threadName, IntSupplier activeQueryCount, Sender sender) {
        this.activeQueryCount = activeQueryCount;
        this.raft = raft;
        this.sender = sender;
        thread = Thread.ofPlatform().daemon().name(threadName).start(this::appendBatches);
    }

    /** Returns the log index at which the command committed. It is retried through leader changes until the caller cancels the future. */
    CompletableFuture<Long> append(Command command, @Nullable Attachment attachment) {
        PendingCommand pending;
        try {
            pending = new PendingCommand(LogFormat.encodeCommand(command), attachment);
        } catch (UncheckedIOException e) {
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.INVALID_TEXT_REPRESENTATION,
                    "The query log cannot hold a text with an unpaired surrogate",
                    e));
        }
        if (pending.bytes.length > MAX_COMMAND_BYTES) {
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The query takes %d bytes in the log; the limit is %d"
                            .formatted(pending.bytes.length, MAX_COMMAND_BYTES)));
        }
        if (!queue.offer(pending)) {
            return CompletableFuture.failedFuture(new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "%d commands are waiting for the query log".formatted(queue.size())));
        }
        return pending.index;
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void appendBatches() {
        List<PendingCommand> batch = new ArrayList<>();
        try {
            while (true) {
                fillBatch(batch);
                long sentAtNanos = System.nanoTime();
                if (tryAppend(batch)) {
                    awaitInterval(sentAtNanos);
                } else {
                    Thread.sleep(RETRY_INTERVAL);
                }
            }
        } catch (InterruptedException e) {
            queue.drainTo(batch);
            CarpoolException error = new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The coordinator is stopping");
            batch.forEach(command -> command.index.completeExceptionally(error));
        }
    }

    /** A long queue fills an entry without a wait. */
    private void awaitInterval(long sentAtNanos) throws InterruptedException {
        if (queue.size() < FULL_BATCH_SIZE) {
            long intervalNanos =
                    Math.min(MAX_INTERVAL.toNanos(), INTERVAL_PER_QUERY.toNanos() * activeQueryCount.getAsInt());
            TimeUnit.NANOSECONDS.sleep(sentAtNanos + intervalNanos - System.nanoTime());
        }
    }

    /** Replaces the committed and cancelled commands of the batch with queued ones. */
    private void fillBatch(List<PendingCommand> batch) throws InterruptedException {
        batch.removeIf(command -> command.index.isDone());
        long byteCount = batch.stream().mapToLong(PendingCommand::getByteCount).sum();
        while (byteCount < TARGET_ENTRY_BYTES) {
            PendingCommand next = batch.isEmpty() ? queue.take() : queue.poll();
            if (next == null) {
                return;
            }
            if (!next.index.isDone()) {
                batch.add(next);
                byteCount += next.getByteCount();
            }
        }
    }

    private boolean tryAppend(List<PendingCommand> batch) throws InterruptedException {
        Optional<String> leader = raft.findLeader();
        if (leader.isEmpty()) {
            return false;
        }
        byte[] entry = LogFormat.encodeEntry(
                batch.stream().map(command -> command.bytes).toList());
        CompletableFuture<RaftNode.LogIndex> reply = sender.send(
                leader.get(),
                entry,
                batch.stream()
                        .flatMap(command -> Stream.ofNullable(command.attachment))
                        .toList());
        // A paused or partitioned leader never replies, so the wait ends as soon as this node stops following it.
        while (raft.findLeader().equals(leader)) {
            try {
                long index = reply.get(RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                        .index();
                batch.forEach(command -> command.index.complete(index));
                return true;
            } catch (TimeoutException e) {
                LOG.trace("Still waiting for {}", leader.get());
            } catch (ExecutionException e) {
                LOG.debug("Append through {} failed", leader.get(), e);
                return false;
            }
        }
        reply.cancel(false);
        return false;
    }
}
