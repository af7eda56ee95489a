package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.standby.EvaluateFragment;
import dev.carpool.hub.standby.Standbys;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** Calls the standby of a {@link TestingHub} directly. There is none until {@link #standby} is set. */
final class TestingStandbys implements Standbys {
    final List<CompletableFuture<EvaluateFragment.Reply>> calls = new CopyOnWriteArrayList<>();
    volatile TestingHub standby;

    volatile IntRanges takenOverSites = IntRanges.EMPTY;

    @Override
    public List<IntRanges> groupByPrimary(IntRanges sites) {
        return Stream.of(sites.subtract(takenOverSites), sites.intersect(takenOverSites))
                .filter(group -> !group.isEmpty())
                .toList();
    }

    @Override
    public Optional<String> findStandby(IntRanges sites) {
        return Optional.ofNullable(standby).map(_ -> "hub-2");
    }

    @Override
    public CompletableFuture<EvaluateFragment.Reply> evaluateFragment(String hub, EvaluateFragment request) {
        CompletableFuture<EvaluateFragment.Reply> call =
                standby.store.createStandbyEvaluator().startEvaluation(request);
        calls.add(call);
        return call;
    }
}
