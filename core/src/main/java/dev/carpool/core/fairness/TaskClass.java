package dev.carpool.core.fairness;

/** The classes of one user's tasks in a {@link FairQueue}, in their order. */
public enum TaskClass {
    /** Work outside a burst, and all work in a queue that has only one class. */
    INTERACTIVE,
    /** The steps of a burst that are known to take milliseconds, which is all that its cheap queries need. */
    SHORT,
    /** The other work of a burst. */
    BULK
}
