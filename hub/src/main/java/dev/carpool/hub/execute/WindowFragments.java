package dev.carpool.hub.execute;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.WindowPlan;
import dev.carpool.protocol.FragmentGroup;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The fragments of a window that the leader has sent to this hub. It is thread-safe. */
final class WindowFragments {
    /** How long a message waits for the leader's request that it has overtaken. */
    static final Duration ARRIVAL_TIMEOUT = Duration.ofSeconds(10);

    private final Map<Integer, FragmentGroup> groups = new ConcurrentHashMap<>();
    private final Map<Integer, CompletableFuture<FragmentGroup.Task>> tasks = new ConcurrentHashMap<>();
    private volatile @Nullable CarpoolException arrivalError;

    /** Returns the groups that were not known yet. */
    List<FragmentGroup> addGroups(List<FragmentGroup> received) {
        List<FragmentGroup> added = received.stream()
                .filter(group -> groups.putIfAbsent(group.sharedAggregateIndex(), group) == null)
                .toList();
        added.forEach(group ->
                group.tasks().forEach(task -> getFuture(task.fragmentIndex()).complete(task)));
        return added;
    }

    Collection<FragmentGroup> getGroups() {
        return groups.values();
    }

    FragmentGroup getGroup(int sharedAggregateIndex) {
        return Objects.requireNonNull(groups.get(sharedAggregateIndex));
    }

    /** Blocks until the fragment has arrived. Throws CANNOT_CONNECT_NOW after {@link #ARRIVAL_TIMEOUT}. */
    FragmentGroup.Task getTask(int fragmentIndex) {
        CompletableFuture<FragmentGroup.Task> task = getFuture(fragmentIndex);
        Optional.ofNullable(arrivalError).ifPresent(task::completeExceptionally);
        return awaitArrival(task);
    }

    /** Fails the present and future waits for fragments that have not arrived. */
    void failArrivals(CarpoolException error) {
        arrivalError = error;
        tasks.values().forEach(task -> task.completeExceptionally(error));
    }

    /** Blocks like {@link #getTask}. */
    WindowPlan.FragmentPlan getFragment(int fragmentIndex) {
        return getTask(fragmentIndex).fragment();
    }

    /** Blocks until {@code future} has what the leader sends. Throws CANNOT_CONNECT_NOW after {@link #ARRIVAL_TIMEOUT}. */
    static <T> T awaitArrival(CompletableFuture<T> future) {
        if (future.isDone()) {
            return future.join();
        }
        return Optional.ofNullable(future.copy()
                        .completeOnTimeout(
                                null, ARRIVAL_TIMEOUT.toMillis() * CpuStarvation.getFactor(), TimeUnit.MILLISECONDS)
                        .join())
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW, "The hub has not received the window's tasks"));
    }

    private CompletableFuture<FragmentGroup.Task> getFuture(int fragmentIndex) {
        return tasks.computeIfAbsent(fragmentIndex, _ -> new CompletableFuture<>());
    }
}
