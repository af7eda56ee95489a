package dev.carpool.engine.compute;

/**
 * The sizes at which a request is divided. They affect only its speed.
 *
 * @param maxImmediateRows the greatest cost of a request that runs ahead of the queued tasks
 * @param minTaskRows the least cost for which an idle worker gets a task
 * @param maxTaskRows the cost of a task, which bounds the wait of a small one behind it
 * @param partitionAggregateRows the aggregate rows that one task merges, so that their groups fit a core's cache
 * @param maxFlushBytes the size of the groups at which a task passes them on after a block
 * @param maxSharedBytes the size of the groups at which a task passes them on after a site
 */
public record TaskSizes(
        long maxImmediateRows,
        long minTaskRows,
        long maxTaskRows,
        int partitionAggregateRows,
        long maxFlushBytes,
        long maxSharedBytes) {

    static final TaskSizes DEFAULT = new TaskSizes(300_000, 1_500_000, 24_000_000, 100_000, 32 << 20, 3 << 20);

    /** Returns the number of tasks for work of a cost that has some indivisible parts. */
    public int countTasks(long cost, int partCount, int idleWorkerCount) {
        long idleTaskCount = cost < 2 * minTaskRows ? 1 : Math.min(cost / minTaskRows, idleWorkerCount);
        return Math.clamp(Math.max(Math.ceilDiv(cost, maxTaskRows), idleTaskCount), 1, Math.max(1, partCount));
    }
}
