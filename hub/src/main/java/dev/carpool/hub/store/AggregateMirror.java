package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.AggregateDescription;
import dev.carpool.engine.compute.FragmentEvaluator;
import dev.carpool.engine.compute.ReplicaSource;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;

/**
 * Has this hub build the materialized aggregates that the other replicas of its shards use, so that a standby that takes
 * over, and a restarted hub, need not learn them from a burst. Only their descriptions cross the network.
 */
record AggregateMirror(FragmentEvaluator evaluator, ReplicaSource replicas) {
    static final Duration INTERVAL = Duration.ofSeconds(15);

    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(10);

    private static final RpcMethod<Request, Listing> LIST_AGGREGATES =
            new RpcMethod<>(MethodId.STORE_LIST_AGGREGATES, Request.class, Listing.class, Priority.BULK);

    /** Asks for the aggregates within some sites. */
    record Request(IntRanges sites) {}

    record Listing(List<AggregateDescription> aggregates) {}

    void registerMethods(RpcHandlers hubHandlers) {
        hubHandlers.register(
                LIST_AGGREGATES, (request, _) -> new Listing(evaluator.describeAggregates(request.sites())));
    }

    /** Asks another replica of some sites. It blocks for the call, but not for the builds. */
    void followReplica(RpcCaller peer, IntRanges sites) {
        evaluator.requestAggregates(
                replicas,
                WorkerPool.await(peer.call(LIST_AGGREGATES, new Request(sites), LIST_TIMEOUT))
                        .aggregates());
    }
}
