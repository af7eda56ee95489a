package dev.carpool.hub.execute;

import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.memory.ChunkBudget;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.List;
import java.util.function.Function;

/** Runs SQL on announced partial results, once the memory for the large ones is reserved. */
record InputLoader(MemoryPool memory, WorkerPool workers) {
    /** The output is assumed to be as large as the input. */
    private static final int MEMORY_PER_INPUT_BYTE = 2;

    /** Blocks until {@code statement} has run, on a worker, on the chunks of each input. */
    <T> T runOnChunks(
            HubWindow window,
            Task<?> task,
            List<List<PartialResultData>> inputs,
            Function<List<List<byte[]>>, T> statement) {
        long requiredBytes = MEMORY_PER_INPUT_BYTE
                * inputs.stream()
                        .flatMap(List::stream)
                        .filter(PartialResultData::isAnnouncement)
                        .mapToLong(PartialResultData::byteCount)
                        .sum();
        try (MemoryPool.Reservation _ = requiredBytes == 0
                        ? null
                        : task.reserve(memory, memory.chooseFragmentPurpose(requiredBytes), requiredBytes);
                ChunkBudget.Account account = ChunkBudget.PROCESS.openAccount()) {
            List<List<byte[]>> chunks = task.await(window.fetcher.loadChunks(inputs, account));
            return workers.callUnbounded(
                    chunks.stream().mapToLong(ChunkCodec::getRowCount).sum(), () -> {
                        if (task.result.isDone()) {
                            throw Replies.createReleasedError();
                        }
                        return statement.apply(chunks);
                    });
        }
    }
}
