package dev.carpool.hub.link;

import dev.carpool.core.AdmittedCopy;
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

    private record Copy(long id, CompletableFuture<AdmittedCopy> admission) {}

    /** Returns a future that succeeds once the hub may read the copy. It is cancelled if the site reports another copy first. */
    synchronized CompletableFuture<AdmittedCopy> requestAdmission(int siteId, long copyId) {
        Copy previous = copiesBySite.get(siteId);
        if (previous != null && previous.id() == copyId) {
            return previous.admission();
        }
        if (previous != null) {
            previous.admission().cancel(false);
        }
        Copy copy = new Copy(copyId, new CompletableFuture<>());
        copiesBySite.put(siteId, copy);
        reportedCopyIds.put(siteId, copyId);
        return copy.admission();
    }

    /** See {@link SiteGateway#admitCopies}. Each term learns of all copies again, since its log may have been restored. */
    synchronized Map<Integer, Long> admitCopies(long leaderTerm, Map<Integer, AdmittedCopy> admittedCopies) {
        if (leaderTerm != term) {
            term = leaderTerm;
            copiesBySite.forEach((siteId, copy) -> reportedCopyIds.put(siteId, copy.id()));
        }
        admittedCopies.forEach((siteId, admitted) -> {
            Copy copy = copiesBySite.get(siteId);
            if (copy != null && reportedCopyIds.remove(siteId, admitted.copyId())) {
                copy.admission().complete(admitted);
            }
        });
        return Map.copyOf(reportedCopyIds);
    }
}
