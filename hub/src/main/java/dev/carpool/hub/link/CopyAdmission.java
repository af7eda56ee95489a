package dev.carpool.hub.link;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Delays the use of a site's copy of its source until the leader has logged a barrier for it. Thus the query log knows
 * every copy from which a hub holds data. It is thread-safe.
 */
final class CopyAdmission {
    private final Map<Integer, Copy> copiesBySite = new HashMap<>();
    private final Map<Integer, Long> reportedCopyIds = new HashMap<>();
    private long term;

    private record Copy(long id, CompletableFuture<Boolean> isAdmitted) {}

    /** Returns a future that is true once the hub may read the copy, or false if the site reports another copy first. */
    synchronized CompletableFuture<Boolean> requestAdmission(int siteId, long copyId) {
        Copy previous = copiesBySite.get(siteId);
        if (previous != null && previous.id() == copyId) {
            return previous.isAdmitted();
        }
        if (previous != null) {
            previous.isAdmitted().complete(false);
        }
        Copy copy = new Copy(copyId, new CompletableFuture<>());
        copiesBySite.put(siteId, copy);
        reportedCopyIds.put(siteId, copyId);
        return copy.isAdmitted();
    }

    /** See {@link SiteGateway#admitCopies}. Each term learns of all copies again, since its log may have been restored. */
    synchronized Map<Integer, Long> admitCopies(long leaderTerm, Map<Integer, Long> copyIdsBySite) {
        if (leaderTerm != term) {
            term = leaderTerm;
            copiesBySite.forEach((siteId, copy) -> reportedCopyIds.put(siteId, copy.id()));
        }
        copyIdsBySite.forEach((siteId, copyId) -> {
            Copy copy = copiesBySite.get(siteId);
            if (copy != null && reportedCopyIds.remove(siteId, copyId)) {
                copy.isAdmitted().complete(true);
            }
        });
        return Map.copyOf(reportedCopyIds);
    }
}
