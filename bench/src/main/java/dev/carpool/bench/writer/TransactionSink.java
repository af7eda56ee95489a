package dev.carpool.bench.writer;

import dev.carpool.bench.history.RecordedChange;
import java.util.List;

/** Where the live writer commits. */
@FunctionalInterface
public interface TransactionSink {
    /** Commits the changes at the site, after minVersion, and returns the commit version. */
    long commitChanges(int siteId, long minVersion, List<RecordedChange> changes) throws InterruptedException;
}
