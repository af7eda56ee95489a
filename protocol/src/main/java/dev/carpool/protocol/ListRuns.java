package dev.carpool.protocol;

import java.util.List;

/** A new leader's request for the runs of earlier leaders whose answers it can take over. */
public record ListRuns(long term) {
    /** A running or finished {@link RunQuery}. */
    public record Run(long term, long windowId, String resultId, long version, RunQuery.Handover handover) {}

    /** The runs that this hub merges. */
    public record Reply(List<Run> runs) {}
}
