package dev.carpool.hub.execute;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.link.ReferenceStore;
import dev.carpool.hub.store.AggregateStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Brings the hub's sites and reference tables to each version that the leader announces, before queries use it. It is thread-safe. */
final class VersionAdvancer {
    private final AggregateStore store;
    private final ReferenceStore references;
    private final AtomicLong announcedVersion = new AtomicLong();
    private volatile long reachedVersion;

    VersionAdvancer(AggregateStore store, ReferenceStore references) {
        this.store = store;
        this.references = references;
    }

    /** Returns at once. A failure is ignored, since a query that needs the site repeats the request and reports it. */
    void announceVersion(long version, IntRanges sites) {
        if (version != 0 && announcedVersion.getAndSet(version) != version) {
            var _ = CompletableFuture.completedFuture(version)
                    .thenComposeAsync(
                            _ -> CompletableFuture.allOf(references.open(version), store.advanceSites(sites, version)),
                            Thread::startVirtualThread)
                    .whenComplete((_, _) -> {
                        if (announcedVersion.get() == version) {
                            reachedVersion = version;
                        }
                    });
        }
    }

    long getReachedVersion() {
        return reachedVersion;
    }
}
