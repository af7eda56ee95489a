package dev.carpool.bench.baseline;

import dev.carpool.bench.Arguments;

/** The strategies and systems whose bytes are compared. */
public enum Baseline {
    FULL,
    NONE,
    /** NONE behind a result cache of 60 s. */
    CACHE,

    WINDOW,
    CENTRAL_COPY,
    CLICKHOUSE,
    POSTGRES_FDW;

    public boolean isPeer() {
        return this == CLICKHOUSE || this == POSTGRES_FDW;
    }

    @Override
    public String toString() {
        return Arguments.toLabel(this);
    }
}
