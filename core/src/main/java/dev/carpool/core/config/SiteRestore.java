package dev.carpool.core.config;

/** One restore of a site that awaits a confirmation, with its {@link RestoreDetector#readRestoreId}. */
public record SiteRestore(int siteId, long restoreId) {}
