package dev.carpool.hub.standby;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.query.FragmentUse;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.util.List;
import java.util.Map;

/**
 * Evaluates a fragment from another replica's columns. That hub contacts no site for it.
 *
 * @param incarnations by site id, those that the caller has read
 * @param returnsRows false if the caller only wants the replica to keep the result
 */
public record EvaluateFragment(
        Slice slice, FragmentUse use, long version, Map<Integer, Long> incarnations, Share share, boolean returnsRows) {
    public static final RpcMethod<EvaluateFragment, Reply> METHOD =
            new RpcMethod<>(MethodId.STORE_EVALUATE_FRAGMENT, EvaluateFragment.class, Reply.class, Priority.BULK);

    EvaluateFragment withVersion(long newVersion) {
        return new EvaluateFragment(slice, use, newVersion, incarnations, share, returnsRows);
    }

    public enum Status {
        EVALUATED,
        /** The replica has no idle worker, or has yet to reach the version. */
        NOT_READY,
        /** The replica lacks some input, or the rows are too many for a reply. */
        REFUSED
    }

    /** {@code cpuNanos} is the replica's CPU time. */
    public record Reply(Status status, List<byte[]> chunks, long cpuNanos) {
        static Reply withoutRows(Status status) {
            return new Reply(status, List.of(), 0);
        }
    }
}
