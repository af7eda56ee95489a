package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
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

    /** Records each committed change of a relation that is not temporary, and each one that CASCADE has dropped. */
    public void recordViewChanges(List<ViewChange> changes, List<String> dependentNames) {
        changes.stream().filter(change -> !change.isTemporary()).forEach(this::recordViewChange);
        dependentNames.stream()
                .filter(name -> !name.startsWith(RelationName.toKey(RelationName.TEMPORARY_SCHEMA, "")))
                .forEach(name -> recordEvent("view_dropped", name));
    }

    private void recordViewChange(ViewChange change) {
        switch (change) {
            case ViewChange.Create(View view, boolean _) ->
                recordEvent(view.getKindName() + "_created", view.name() + (view.isTable() ? "" : " AS " + view.sql()));
            case ViewChange.Drop drop ->
                recordEvent(
                        drop.views().getFirst().getKindName() + "_dropped",
                        formatDrop(Lists.map(drop.views(), View::name), drop.allowsMissing(), drop.isCascade()));
            case ViewChange.Rename(View view, String schemaName, String localName) ->
                recordEvent(
                        view.getKindName() + "_changed",
                        view.name() + " RENAME TO " + RelationName.toKey(schemaName, localName));
            case ViewChange.RenameColumn(View view, String oldName, String newName) ->
                recordEvent(view.getKindName() + "_changed", view.name() + " RENAME " + oldName + " TO " + newName);
            case ViewChange.Comment comment ->
                recordEvent(
                        comment.view().getKindName() + "_changed",
                        comment.view().name() + " COMMENT");
            case ViewChange.ChangeRows rows ->
                recordEvent(
                        "table_written",
                        "%s%s: %+d rows"
                                .formatted(
                                        rows.table().name(),
                                        rows.isTruncation() ? " TRUNCATE" : "",
                                        TableFile.countRows(rows.addedFiles())
                                                - TableFile.countRows(rows.removedFiles())));
            case ViewChange.ChangeAccess access -> recordEvent("access_changed", access.description());
            case ViewChange.SetRole _, ViewChange.Discard _ -> {}
            case ViewChange.CreateSchema create ->
                recordEvent(
                        "schema_created",
                        (create.allowsExisting() ? "IF NOT EXISTS " : "")
                                + create.schema().name());
            case ViewChange.DropSchemas drop ->
                recordEvent("schema_dropped", formatDrop(drop.names(), drop.allowsMissing(), drop.isCascade()));
            case ViewChange.RenameSchema(String oldName, String newName) ->
                recordEvent("schema_altered", oldName + " RENAME TO " + newName);
            case ViewChange.CommentSchema comment -> recordEvent("schema_altered", comment.name() + " COMMENT");
        }
    }

    private void recordEvent(String event, String detail) {
        log.recordEvent(actor, event, detail);
    }

    private static String formatDrop(List<String> names, boolean allowsMissing, boolean isCascade) {
        return (allowsMissing ? "IF EXISTS " : "") + String.join(", ", names) + (isCascade ? " CASCADE" : "");
    }
}
