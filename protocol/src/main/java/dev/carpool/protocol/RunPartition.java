package dev.carpool.protocol;

import dev.carpool.core.query.PartitionedResidual;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs one step of a {@link PartitionedResidual} on one partition of its inputs. The merge hub sends it to each hub
 * that holds some of these inputs.
 *
 * @param inputs one for each input of the step
 * @param partialResults for each input, the aggregate rows of this partition
 */
public record RunPartition(
        long term,
        long windowId,

        PartitionedResidual.Step step,
        List<RunQuery.Input> inputs,
        List<String> referenceTables,
        List<List<PartialResult>> partialResults) {
    public static final RpcMethod<RunPartition, Reply> METHOD =
            new RpcMethod<>(MethodId.RUN_PARTITION, RunPartition.class, Reply.class, Priority.BULK);

    /** The step's rows, unless it failed. */
    public record Reply(List<byte[]> chunks, @Nullable Failure failure) {}
}
