package dev.carpool.hub.link;

import dev.carpool.core.DurableFiles;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.transport.protocol.LinkProtocol.AdmittedCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the leader's {@link CopyOrder}, and delays the use of a site's copy of its source until that has a barrier for it.
 * Thus a hub that holds data of a copy can restore its barrier after a loss of the query log. It is thread-safe.
 */
final class CopyAdmission {
    private static final int FORMAT_VERSION = 1;

    private final Path path;
    private final RecoverableFile<Content> file;

    /** Serializes the writes, so that a slow disk does not block {@link #createReport}. */
    private final Object writeLock = new Object();

    private final Map<Integer, PendingCopy> pendingCopiesBySite = new HashMap<>();
    private volatile CopyOrder order;

    record Content(int formatVersion, CopyOrder order) {}

    private record PendingCopy(long id, CompletableFuture<AdmittedCopy> admission) {}

    CopyAdmission(Path directory) {
        path = directory.resolve("copy-order.json");
        file = new RecoverableFile<>(path, Content.class);
        order = file.readContent().map(Content::order).orElse(CopyOrder.INITIAL);
    }

    /** Returns a future that succeeds once the hub may read the copy. It is cancelled if the site reports another copy first. */
    synchronized CompletableFuture<AdmittedCopy> requestAdmission(int siteId, long copyId) {
        PendingCopy copy = pendingCopiesBySite.get(siteId);
        if (copy == null || copy.id() != copyId) {
            if (copy != null) {
                copy.admission().cancel(false);
            }
            copy = new PendingCopy(copyId, new CompletableFuture<>());
            pendingCopiesBySite.put(siteId, copy);
        }
        if (tryAdmit(siteId, copy)) {
            pendingCopiesBySite.remove(siteId);
        }
        return copy.admission();
    }

    /** See {@link SiteGateway#reportCopies}. */
    synchronized CopyReport createReport(CopyOrder.Revision expectedRevision) {
        Map<Integer, Long> newCopyIds = new HashMap<>();
        pendingCopiesBySite.forEach((siteId, copy) -> newCopyIds.put(siteId, copy.id()));
        return new CopyReport(newCopyIds, order.getRevision().equals(expectedRevision) ? null : order);
    }

    /** Ignores an order that does not cover the stored one. The leader then gets that with the next report. */
    void storeOrder(CopyOrder newOrder) {
        synchronized (writeLock) {
            if (!newOrder.covers(order.getRevision())) {
                return;
            }
            try {
                file.markDirty();
                file.writeIfDirty(() -> new Content(FORMAT_VERSION, newOrder));
            } catch (IOException e) {
                throw DurableFiles.translate(e, path);
            }
            applyOrder(newOrder);
        }
    }

    private synchronized void applyOrder(CopyOrder newOrder) {
        order = newOrder;
        pendingCopiesBySite.entrySet().removeIf(entry -> tryAdmit(entry.getKey(), entry.getValue()));
    }

    private boolean tryAdmit(int siteId, PendingCopy copy) {
        if (!order.hasBarrier(siteId, copy.id())) {
            return false;
        }
        copy.admission().complete(new AdmittedCopy(copy.id(), order.getBarrierVersion(siteId)));
        return true;
    }
}
