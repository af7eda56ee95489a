package dev.carpool.planner.share;

/** The parts of sharing=full that a simulation can leave out, to measure what each gains. Clusters use all. */
public enum Mechanism {
    /** Fragments of one window share covers. */
    WINDOW_SHARING,

    /** A fragment takes different dates from different covers. */
    SPLITTING
}
