package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.RunQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The queries of a window that this hub merges, and their outcomes until the leader has taken them. It is thread-safe. */
final class WindowQueries {
    /** By result id. A finished one stays, since its leader may fail before it commits the outcome. */
    @GuardedBy("this")
    private final Map<String, QueryExecution> executions = new HashMap<>();

    @GuardedBy("this")
    private final Set<String> cancelledIds = new HashSet<>();

    @GuardedBy("this")
    private final Map<String, RunQuery.Reply> outcomes = new HashMap<>();

    @GuardedBy("this")
    private int runningCount;

    /** Starts a query, unless it is cancelled. A repeated one does not run again, but reports its outcome again. */
    void startQuery(String resultId, QueryExecution execution) {
        QueryExecution known;
        synchronized (this) {
            if (cancelledIds.contains(resultId)) {
                return;
            }
            known = executions.putIfAbsent(resultId, execution);
            runningCount++;
        }
        var _ = (known == null ? execution.start() : known.getOutcome())
                .whenComplete((outcome, error) ->
                        addOutcome(resultId, error == null ? outcome : new RunQuery.Failed(Replies.toFailure(error))));
    }

    /** A cancellation may overtake its query. */
    void cancelQueries(List<String> resultIds) {
        List<QueryExecution> cancelled = new ArrayList<>();
        synchronized (this) {
            cancelledIds.addAll(resultIds);
            for (String resultId : resultIds) {
                Optional.ofNullable(executions.get(resultId)).ifPresent(cancelled::add);
            }
        }
        cancelled.forEach(QueryExecution::cancel);
    }

    /** Blocks until no query is running, or for {@code linger} after the first unreported outcome. */
    synchronized Map<String, RunQuery.Reply> takeOutcomes(Duration linger) throws InterruptedException {
        while (outcomes.isEmpty() && runningCount > 0) {
            wait();
        }
        long deadlineNanos = System.nanoTime() + linger.toNanos();
        while (runningCount > 0 && deadlineNanos - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        }
        Map<String, RunQuery.Reply> taken = Map.copyOf(outcomes);
        outcomes.clear();
        return taken;
    }

    synchronized QueryExecution getExecution(String resultId) {
        return Optional.ofNullable(executions.get(resultId)).orElseThrow(Replies::createReleasedError);
    }

    synchronized List<QueryExecution> getExecutions() {
        return List.copyOf(executions.values());
    }

    private synchronized void addOutcome(String resultId, RunQuery.Reply outcome) {
        runningCount--;
        outcomes.put(resultId, outcome);
        if (outcomes.size() == 1 || runningCount == 0) {
            notifyAll();
        }
    }
}
