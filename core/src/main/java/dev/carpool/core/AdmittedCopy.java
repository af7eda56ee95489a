package dev.carpool.core;

/** A site's copy of its source. From {@code barrierVersion} on, each site is read only with its commits from before the copy. */
public record AdmittedCopy(long copyId, long barrierVersion) {}
