package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.cluster.ClusterState;
import dev.carpool.coordinator.cluster.ClusterStatus;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.protocol.Failure;
import java.util.ArrayList;
import java.util.List;

/** Explains why a query has timed out. */
final class TimeoutErrors {
    private TimeoutErrors() {}

    static CarpoolException createError(PendingQuery query, ClusterState cluster) {
        String prefix = "Query timed out after timeout_ms="
                + query.request.requestedTimeout().toMillis();
        if (cluster.getLiveHubs().isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". No hub is reachable");
        }
        ClusterStatus status = cluster.getStatus();
        IntRanges sites = query.requiredSites
                .subtract(status.getPartiallyStalledSites())
                .union(query.retries.getUnavailableSites());
        IntRanges missingSites = sites.subtract(cluster.getConnectedSites()).subtract(status.getStalledSites());
        List<String> causes = new ArrayList<>();
        if (!missingSites.isEmpty()) {
            causes.add(Failure.ofUnavailableSites(missingSites, 0).message());
        }
        status.describeStalls(sites).ifPresent(causes::add);
        if (!cluster.getLiveStalledHubs().isEmpty()) {
            causes.add("Disks have stalled: hubs=" + cluster.getLiveStalledHubs());
        }
        if (!causes.isEmpty()) {
            return new CarpoolException(ErrorCode.CONNECTION_FAILURE, prefix + ". " + String.join(". ", causes));
        }
        Failure failure = query.retries.findLastFailure().orElse(null);
        return new CarpoolException(
                ErrorCode.QUERY_CANCELED,
                failure == null ? prefix : prefix + ". Its last failed attempt reported: " + failure.message());
    }
}
