package dev.carpool.coordinator.query;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** Hands out the oldest task of each user in turn. Thread-safe. */
final class FairTaskQueue {
    private final SequencedMap<String, Queue<Runnable>> tasksByUser = new LinkedHashMap<>();

    synchronized void addTask(String userName, Runnable task) {
        tasksByUser.computeIfAbsent(userName, _ -> new ArrayDeque<>()).add(task);
    }

    /** The queue must not be empty. */
    synchronized Runnable removeTask() {
        Map.Entry<String, Queue<Runnable>> user = tasksByUser.pollFirstEntry();
        Runnable task = user.getValue().remove();
        if (!user.getValue().isEmpty()) {
            tasksByUser.putLast(user.getKey(), user.getValue());
        }
        return task;
    }
}
