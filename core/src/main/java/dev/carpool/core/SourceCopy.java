package dev.carpool.core;

/**
 * A replacement of a site's rows by a copy of its database or by a recovery. The rows have lost their min_version.
 *
 * @param version the first version that has the rows
 * @param ageNanos the time since the site began to load them
 */
public record SourceCopy(long version, long ageNanos) {}
