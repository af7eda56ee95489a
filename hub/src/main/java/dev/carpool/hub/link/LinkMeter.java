package dev.carpool.hub.link;

import dev.carpool.transport.protocol.SiteRequest;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;

/**
 * Publishes the payload bytes of site links by kind, and for one site the time during which it has spooled bytes that
 * the hub lacks. The bytes downloaded, over that time and the link's rate, are the link's utilization.
 */
final class LinkMeter {
    private final Counter downloadedBytes;
    private final Counter busySeconds;
    private boolean isBusy;
    private long updatedAtNanos;

    LinkMeter(String siteName) {
        downloadedBytes = Metrics.counter("carpool.link.download.bytes", "site", siteName);
        busySeconds = Metrics.counter("carpool.link.download.seconds", "site", siteName);
    }

    static void addPayload(String kind, long byteCount) {
        Metrics.counter("carpool.link.payload.bytes", "kind", kind).increment((double) byteCount);
    }

    static void addReply(SiteRequest request, long byteCount) {
        String kind = switch (request) {
            case SiteRequest.Fetch fetch -> fetch.key().isDiff() ? "diffs" : "cells";
            case SiteRequest.ReadDictionary _ -> "cells";
            case SiteRequest.FetchColumns _ -> "columns";
            case SiteRequest.Advance _ -> "change_log";
            case SiteRequest.CopyReferenceTables _ -> "reference_tables";
            default -> "statistics";
        };
        addPayload(kind, byteCount);
    }

    void addSegment(int byteCount) {
        downloadedBytes.increment(byteCount);
    }

    /** Counts the time since the last call if the link was busy then. */
    void setBusy(boolean isBusyNow) {
        long now = System.nanoTime();
        if (isBusy) {
            busySeconds.increment((now - updatedAtNanos) / 1e9);
        }
        isBusy = isBusyNow;
        updatedAtNanos = now;
    }
}
