package dev.carpool.protocol;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/**
 * Reads columns of a table file from one coordinator's disk. Hubs and other coordinators call it.
 *
 * @param columnIndexes empty for all columns
 */
public record ReadTableFile(UUID fileId, List<Integer> columnIndexes) {
    public static final RpcMethod<ReadTableFile, Reply> METHOD =
            new RpcMethod<>(MethodId.READ_TABLE_FILE, ReadTableFile.class, Reply.class, Priority.BULK);

    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    /** A coordinator that has not replied by then may be paused, so the next one is asked too. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(300);

    /** {@code chunks} has one chunk for each column. It is empty if the coordinator lacks the file. */
    public record Reply(List<byte[]> chunks) {}

    /** The chunks, and the coordinator that has sent them. */
    public record Result(String coordinatorName, List<byte[]> chunks) {}

    /** Sends a request to one coordinator. */
    @FunctionalInterface
    public interface Sender {
        CompletableFuture<Reply> sendRequest(String coordinatorName, ReadTableFile request, Duration timeout);
    }

    /** Asks the coordinators in order until one has the file. Throws IO_ERROR if none that replies has it. */
    public Result readFromAny(List<String> coordinatorNames, Sender sender) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        List<CompletableFuture<?>> attempts = new ArrayList<>();
        List<String> failedNames = new CopyOnWriteArrayList<>();
        for (Iterator<String> names = coordinatorNames.iterator(); names.hasNext() && !result.isDone(); ) {
            String name = names.next();
            attempts.add(sender.sendRequest(name, this, TIMEOUT)
                    .handle((reply, error) -> error != null
                            ? failedNames.add(name)
                            : !reply.chunks().isEmpty() && result.complete(new Result(name, reply.chunks()))));
            CompletableFuture.anyOf(result, attempts.getLast())
                    .completeOnTimeout(false, HEDGE_DELAY.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
        CompletableFuture.anyOf(result, CompletableFuture.allOf(attempts.toArray(CompletableFuture<?>[]::new)))
                .join();
        if (!result.isDone()) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR,
                    "No reachable coordinator has a file of a saved or temporary table: file_id=%s, unreachable=%s"
                            .formatted(fileId, failedNames));
        }
        return result.join();
    }
}
