package dev.carpool.coordinator.cluster;

import dev.carpool.protocol.ExitCause;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/** The progress and the restarts of one hub's process, from its heartbeat replies. Only the scheduler's loop uses it. */
final class HubProcess {
    private static final int MAX_RESTART_COUNT = 64;

    boolean hasReplied;
    long reachedVersion;
    long recoveryCount;
    /** 0 until the first link report. */
    long processId;
    /** When the request for the latest link report was sent. */
    long seenAtNanos;

    private final Deque<Restart> restarts = new ArrayDeque<>();

    private record Restart(long observedAtNanos, ExitCause cause) {}

    void observeProcess(long newProcessId, ExitCause previousExit, long sentAtNanos, long nowNanos) {
        if (processId != 0 && processId != newProcessId) {
            restarts.addLast(new Restart(nowNanos, previousExit));
            if (restarts.size() > MAX_RESTART_COUNT) {
                restarts.removeFirst();
            }
        }
        processId = newProcessId;
        seenAtNanos = sentAtNanos;
    }

    /** Returns the cause that the first process which was observed after an instant has reported. */
    Optional<ExitCause> findExitCause(long nanos) {
        return restarts.stream()
                .filter(restart -> restart.observedAtNanos - nanos > 0)
                .findFirst()
                .map(Restart::cause);
    }
}
