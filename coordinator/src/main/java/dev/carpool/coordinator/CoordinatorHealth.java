package dev.carpool.coordinator;

import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.audit.QueryHistory;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.table.TableFileService;
import dev.carpool.core.Node;
import java.util.Optional;

/** Tells whether a coordinator has what its reachable peers have, so that one of those can be replaced next. */
final class CoordinatorHealth {
    private final QueryLog log;
    private final QueryHistory history;
    private final AuditLog audit;
    private final TableFileService tableFiles;
    private volatile boolean hasRefilled;

    CoordinatorHealth(QueryLog log, QueryHistory history, AuditLog audit, TableFileService tableFiles) {
        this.log = log;
        this.history = history;
        this.audit = audit;
        this.tableFiles = tableFiles;
    }

    /** Returns what this node lacks now. */
    Optional<String> findRefillReason() {
        Optional<String> reason = log.findUnavailableReason()
                .or(tableFiles::findRefillReason)
                .or(() -> history.isCopying() || audit.isCopying()
                        ? Optional.of(Node.REFILL_REASON + " the query history and the audit log")
                        : Optional.empty());
        if (reason.isEmpty()) {
            hasRefilled = true;
        }
        return reason;
    }

    /** Only the first refill after a start counts: a later one must not take a node that serves out of a load balancer. */
    Optional<String> findUnhealthyReason() {
        return hasRefilled ? log.findUnavailableReason() : findRefillReason();
    }
}
