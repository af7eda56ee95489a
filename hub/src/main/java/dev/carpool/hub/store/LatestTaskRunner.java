package dev.carpool.hub.store;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;

/** Runs tasks one at a time, and skips a task once a later one is ready, so that slow tasks form no backlog. */
final class LatestTaskRunner {
    private final AtomicLong createdCount = new AtomicLong();
    private final AtomicLong latestReadyIndex = new AtomicLong();
    private final ReentrantLock lock = new ReentrantLock();

    /** Returns a task that supersedes those of earlier calls when it is run. It blocks while another runs. */
    Runnable createTask(Runnable work) {
        long index = createdCount.incrementAndGet();
        return () -> {
            latestReadyIndex.accumulateAndGet(index, Math::max);
            lock.lock();
            try {
                if (latestReadyIndex.get() == index) {
                    work.run();
                }
            } finally {
                lock.unlock();
            }
        };
    }
}
