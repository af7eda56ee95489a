package dev.carpool.storage.version;

/**
 * A commit at the external source.
 *
 * @param commitMicros the source's commit time, in microseconds since the Unix epoch
 * @param minVersion the commit version is greater than this
 * @param sourcePosition where the source's stream resumes after this commit
 */
public record ReplicatedCommit(long commitMicros, long minVersion, String sourcePosition) {}
