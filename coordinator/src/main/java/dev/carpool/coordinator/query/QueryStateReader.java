package dev.carpool.coordinator.query;

import dev.carpool.coordinator.access.RoleService;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.membership.CatalogService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.core.config.User.UserRole;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** Reads and awaits the states of the queries that a user may see, from this replica of the query log. */
final class QueryStateReader {
    private static final Duration ISOLATION_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final QueryLog log;
    private final CatalogService catalog;
    private final RoleService roles;

    QueryStateReader(QueryLog log, CatalogService catalog, RoleService roles) {
        this.roles = roles;
        this.log = log;
        this.catalog = catalog;
    }

    /** Returns a query, or throws UNDEFINED_OBJECT if it does not exist, has expired or is not visible to the user, and INSUFFICIENT_PRIVILEGE after a revocation. */
    QueryRecord getQuery(User user, long queryId) {
        QueryService.checkQueryPrivilege(user);
        Predicate<QueryRecord> isVisible = found -> user.role() == UserRole.OPERATOR
                || (found.getUserName().equals(user.name())
                        && queryId >= log.getTable().getFirstQueryId(user));
        if (!log.hasCaughtUp() || log.getTable().findQuery(queryId).isEmpty()) {
            catalog.synchronizeWithLeader();
        }
        QueryRecord query = log.getTable()
                .findQuery(queryId)
                .filter(isVisible)
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_OBJECT, "Query %d does not exist or has expired".formatted(queryId)));
        roles.checkResult(user, query);
        return query;
    }

    QueryRecord awaitQuery(User user, long queryId, Duration maxWait) {
        QueryRecord query = getQuery(user, queryId);
        if (query instanceof QueryRecord.Finished) {
            return query;
        }
        boolean hasFinished = log.findWatch(queryId)
                .map(watch -> awaitCompletion(watch, maxWait))
                .orElse(true);
        if (!hasFinished && log.findLeader().isEmpty()) {
            // A node that is cut off would report the query as active for ever. This waits for a leader, or throws.
            catalog.synchronizeWithLeader();
        }
        return getQuery(user, queryId);
    }

    QueryRecord awaitLatestState(User user, long queryId, Duration maxWait) {
        QueryRecord query = awaitQuery(user, queryId, maxWait);
        if (query instanceof QueryRecord.Finished) {
            return query;
        }
        catalog.synchronizeWithLeader();
        return getQuery(user, queryId);
    }

    /** Returns false after maxWait. Throws CANNOT_CONNECT_NOW once this node is isolated, since it would learn of no outcome. */
    private boolean awaitCompletion(QueryLog.Watch watch, Duration maxWait) {
        Duration remaining = maxWait;
        do {
            if (watch.awaitCompletion(Collections.min(List.of(remaining, ISOLATION_CHECK_INTERVAL)))) {
                return true;
            }
            log.findIsolationError().ifPresent(error -> {
                throw error;
            });
            remaining = remaining.minus(ISOLATION_CHECK_INTERVAL);
        } while (remaining.isPositive());
        return false;
    }
}
