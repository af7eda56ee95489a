package dev.carpool.hub.standby;

import dev.carpool.core.IntRanges;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The other replicas of a hub's shards. */
public interface Standbys {
    /** Divides {@code sites} into those of each primary. There are several parts only while this hub reads for another. */
    List<IntRanges> groupByPrimary(IntRanges sites);

    /** Returns another hub that is a replica of all of {@code sites}. */
    Optional<String> findStandby(IntRanges sites);

    /** Cancelling the returned future cancels the evaluation. */
    CompletableFuture<EvaluateFragment.Reply> evaluateFragment(String hub, EvaluateFragment request);
}
