package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.RunTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** Redirects a window's calls to the hubs that the leader has put in the place of failed ones. It is thread-safe. */
final class HubFailover {
    /** A hub often loses a peer shortly before the leader does, so a failed call waits this long for a reassignment. */
    private static final Duration REASSIGNMENT_TIMEOUT = Duration.ofSeconds(1);

    @GuardedBy("this")
    private final Map<String, Map<String, IntRanges>> replacements = new HashMap<>();

    @GuardedBy("this")
    private final Set<Call> calls = new HashSet<>();

    /** {@code decision} completes with the new assignment of the hub's sites, or empty if the call's own outcome stands. */
    private record Call(String hub, CompletableFuture<Optional<Map<String, IntRanges>>> decision) {}

    /** Returns the outcome of {@code caller}, unless the hub is replaced first: then that of {@code fallback} on its sites' new assignment. */
    <T> CompletableFuture<T> callHub(
            String hub,
            Supplier<CompletableFuture<T>> caller,
            Function<Map<String, IntRanges>, CompletableFuture<T>> fallback) {
        Call call = new Call(hub, new CompletableFuture<>());
        Map<String, IntRanges> assignment;
        synchronized (this) {
            assignment = replacements.get(hub);
            if (assignment == null) {
                calls.add(call);
            }
        }
        if (assignment != null) {
            return fallback.apply(assignment);
        }
        CompletableFuture<T> outcome = caller.get();
        var _ = outcome.whenComplete((_, error) -> {
            if (error == null || CarpoolException.from(error) instanceof Replies.FailureException) {
                call.decision().complete(Optional.empty());
            } else {
                var _ = call.decision()
                        .completeOnTimeout(Optional.empty(), REASSIGNMENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            }
        });
        return call.decision().thenCompose(decision -> {
            synchronized (this) {
                calls.remove(call);
            }
            return decision.isPresent() ? fallback.apply(decision.get()) : outcome;
        });
    }

    /** Applies the replacements of a {@link RunTasks}. */
    void reassignSites(Map<String, Map<String, IntRanges>> newReplacements) {
        List<Runnable> redirections = new ArrayList<>();
        synchronized (this) {
            replacements.putAll(newReplacements);
            for (Call call : calls) {
                Map<String, IntRanges> assignment = replacements.get(call.hub());
                if (assignment != null) {
                    redirections.add(() -> call.decision().complete(Optional.of(assignment)));
                }
            }
        }
        redirections.forEach(Runnable::run);
    }
}
