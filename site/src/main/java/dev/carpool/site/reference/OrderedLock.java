package dev.carpool.site.reference;

import java.util.PriorityQueue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/** A non-reentrant lock that passes to the waiting thread with the lowest rank. */
final class OrderedLock {
    private final ReentrantLock stateLock = new ReentrantLock();
    private final Condition released = stateLock.newCondition();
    private final PriorityQueue<Integer> waitingRanks = new PriorityQueue<>();
    private boolean isLocked;

    void lock(int rank) {
        stateLock.lock();
        try {
            waitingRanks.add(rank);
            while (isLocked || waitingRanks.element() < rank) {
                released.awaitUninterruptibly();
            }
            waitingRanks.remove();
            isLocked = true;
        } finally {
            stateLock.unlock();
        }
    }

    void unlock() {
        stateLock.lock();
        try {
            isLocked = false;
            released.signalAll();
        } finally {
            stateLock.unlock();
        }
    }
}
