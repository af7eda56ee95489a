package dev.carpool.core;

/** How much the planner shares. All modes use the same push-down and encoding. */
public enum SharingMode {
    /** Every query is planned alone. */
    NONE,
    /** Queries of one window share transfers. */
    WINDOW,
    /** Transfers are also retained on hubs and brought up to date with deltas. */
    FULL
}
