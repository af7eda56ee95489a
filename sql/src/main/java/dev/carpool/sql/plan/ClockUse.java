package dev.carpool.sql.plan;

/** How much of the context's time a plan contains, in ascending order. */
public enum ClockUse {
    NONE,
    /** Only {@code current_date}. */
    DATE,
    INSTANT
}
