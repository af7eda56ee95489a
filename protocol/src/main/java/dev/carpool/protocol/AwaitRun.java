package dev.carpool.protocol;

/** Waits for a run of an earlier leader. The reply's confirmation includes the handover's. Cancelling the call interrupts the run. */
public record AwaitRun(long term, long runTerm, long windowId, String resultId) {}
