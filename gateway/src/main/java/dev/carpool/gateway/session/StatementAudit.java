package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Set;

/** Records the statements of one client that the query history does not have. */
public record StatementAudit(AuditLog log, AuditLog.Actor actor) {
    /** A relation or column that a user may not read does not exist for it, so these errors include every such attempt. */
    private static final Set<ErrorCode> AUDITED_ERRORS =
            Set.of(ErrorCode.UNDEFINED_TABLE, ErrorCode.UNDEFINED_COLUMN, ErrorCode.INSUFFICIENT_PRIVILEGE);

    public void recordError(CarpoolException error) {
        if (AUDITED_ERRORS.contains(error.getCode())) {
            log.recordRefusal(actor, "statement_refused", error.getMessage());
        }
    }

    /** Records each committed change, and each dependent view that CASCADE has dropped. */
    public void recordViewChanges(List<ViewChange> changes, List<String> dependentNames) {
        changes.forEach(this::recordViewChange);
        dependentNames.forEach(name -> log.recordEvent(actor, "view_dropped", name));
    }

    private void recordViewChange(ViewChange change) {
        switch (change) {
            case ViewChange.Create create ->
                log.recordEvent(
                        actor,
                        "view_created",
                        create.view().name() + " AS " + create.view().sql());
            case ViewChange.Drop drop ->
                log.recordEvent(
                        actor,
                        "view_dropped",
                        (drop.allowsMissing() ? "IF EXISTS " : "")
                                + String.join(", ", drop.names())
                                + (drop.isCascade() ? " CASCADE" : ""));
        }
    }
}
