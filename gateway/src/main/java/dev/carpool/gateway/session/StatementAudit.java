package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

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
    public void recordViewChanges(List<ViewChange> changes, List<List<String>> dependentNamesByChange) {
        List<CompletableFuture<?>> events = new ArrayList<>();
        BiConsumer<String, String> recorder = (action, detail) -> events.add(log.queueEvent(actor, action, detail));
        for (int index = 0; index < changes.size(); index++) {
            if (!changes.get(index).isTemporary()) {
                recordViewChange(changes.get(index), recorder);
            }
            dependentNamesByChange.get(index).stream()
                    .filter(name -> !name.startsWith(RelationName.toKey(RelationName.TEMPORARY_SCHEMA, "")))
                    .forEach(name -> recorder.accept("view_dropped", name));
        }
        AuditLog.awaitEvents(events);
    }

    private static void recordViewChange(ViewChange change, BiConsumer<String, String> recorder) {
        switch (change) {
            case ViewChange.Create(View view, boolean _) ->
                recorder.accept(
                        view.getKindName() + "_created", view.name() + (view.isTable() ? "" : " AS " + view.sql()));
            case ViewChange.Drop drop ->
                recorder.accept(
                        drop.views().getFirst().getKindName() + "_dropped",
                        formatDrop(Lists.map(drop.views(), View::name), drop.allowsMissing(), drop.isCascade()));
            case ViewChange.Rename(View view, String schemaName, String localName) ->
                recorder.accept(
                        view.getKindName() + "_changed",
                        view.name() + " RENAME TO " + RelationName.toKey(schemaName, localName));
            case ViewChange.RenameColumn(View view, String oldName, String newName) ->
                recorder.accept(view.getKindName() + "_changed", view.name() + " RENAME " + oldName + " TO " + newName);
            case ViewChange.Comment comment ->
                recorder.accept(
                        comment.view().getKindName() + "_changed",
                        comment.view().name() + " COMMENT");
            case ViewChange.ChangeRows rows ->
                recorder.accept(
                        "table_written",
                        "%s%s: %+d rows"
                                .formatted(
                                        rows.table().name(),
                                        rows.isTruncation() ? " TRUNCATE" : "",
                                        TableFile.countRows(rows.addedFiles())
                                                - TableFile.countRows(rows.removedFiles())));
            case ViewChange.ChangeAccess access -> recorder.accept("access_changed", access.description());
            case ViewChange.SetRole _, ViewChange.Discard _ -> {}
            case ViewChange.CreateSchema create ->
                recorder.accept(
                        "schema_created",
                        (create.allowsExisting() ? "IF NOT EXISTS " : "")
                                + create.schema().name());
            case ViewChange.DropSchemas drop ->
                recorder.accept("schema_dropped", formatDrop(drop.names(), drop.allowsMissing(), drop.isCascade()));
            case ViewChange.RenameSchema(String oldName, String newName) ->
                recorder.accept("schema_altered", oldName + " RENAME TO " + newName);
            case ViewChange.CommentSchema comment -> recorder.accept("schema_altered", comment.name() + " COMMENT");
        }
    }

    private static String formatDrop(List<String> names, boolean allowsMissing, boolean isCascade) {
        return (allowsMissing ? "IF EXISTS " : "") + String.join(", ", names) + (isCascade ? " CASCADE" : "");
    }
}
