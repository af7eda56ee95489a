package dev.carpool.bench.writer;

import dev.carpool.bench.history.Change;
import java.util.List;

/** Where the live writer commits. */
@FunctionalInterface
public interface TransactionSink {
    /** Commits the changes at the site, after minVersion, and returns the commit version. */
    long commitChanges(int siteId, long minVersion, List<Change> changes) throws InterruptedException;
}
