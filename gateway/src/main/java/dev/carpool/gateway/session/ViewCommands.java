package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.session.SessionStatement.AlterRelation;
import dev.carpool.gateway.session.SessionStatement.ChangeSchemas;
import dev.carpool.gateway.session.SessionStatement.CreateIndex;
import dev.carpool.gateway.session.SessionStatement.CreateView;
import dev.carpool.gateway.session.SessionStatement.DropRelations;
import dev.carpool.gateway.session.SessionStatement.RelationKind;
import dev.carpool.gateway.session.SessionStatement.Target;
import dev.carpool.gateway.session.SessionStatement.ViewStatement;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.parser.SqlParser;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Turns the statements that define views, tables and schemas into changes. */
public final class ViewCommands {
    private ViewCommands() {}

    /**
     * Returns nothing if the statement has no effect. It binds a new view's query as the requester, who therefore cannot
     * name anything that it may not read.
     */
    public static Optional<ViewChange> createChange(
            QueryService service, Requester requester, String timeZone, long nowMicros, ViewStatement statement) {
        service.synchronizeWithLeader();
        RelationSet relations = service.getNamespaces().getRelations(requester);
        return switch (statement) {
            case CreateView create -> {
                String sql = create.query().sql();
                // The service would accept an EXPLAIN prefix.
                var _ = SqlParser.parse(sql);
                QueryDescription description =
                        service.describeQuery(requester, sql, new QueryContext(nowMicros, timeZone, List.of()));
                yield Optional.of(new ViewChange.Create(
                        createView(relations, create, description, timeZone, nowMicros), create.allowsReplacement()));
            }
            case DropRelations drop -> {
                List<View> views = drop.targets().stream()
                        .flatMap(target -> findTarget(relations, target).stream())
                        .toList();
                yield views.isEmpty()
                        ? Optional.empty()
                        : Optional.of(new ViewChange.Drop(
                                views, drop.targets().getFirst().allowsMissing(), drop.isCascade()));
            }
            case AlterRelation alter -> findTarget(relations, alter.target()).map(alter.createChange());
            case ChangeSchemas change -> Optional.of(change.createChange().apply(relations.getCreatorName()));
            case CreateIndex index -> {
                View table = getTable(relations, index.tableName());
                relations.checkOwner(table);
                var _ = ColumnLists.getIndexes(table.getColumnNames(), index.columnNames());
                yield Optional.empty();
            }
        };
    }

    /** Returns the saved or temporary table of a name. */
    static View getTable(RelationSet relations, RelationName name) {
        return AmbiguousNames.requireUnambiguous(
                relations,
                findTarget(relations, new Target(RelationKind.TABLE, name, false))
                        .orElseThrow());
    }

    private static Optional<View> findTarget(RelationSet relations, Target target) {
        Optional<View> found = relations.findRelation(target.name());
        boolean isSourceTable = found.isEmpty()
                && (relations.isSourceTable(target.name())
                        || CatalogDatabase.isReservedName(target.name().localName()));
        if (found.isEmpty() && !isSourceTable) {
            if (target.allowsMissing()) {
                return found;
            }
            throw fail(
                    ErrorCode.UNDEFINED_TABLE,
                    "%s \"%s\" does not exist",
                    target.kind() == RelationKind.VIEW ? "view" : "relation",
                    target.name());
        }
        if (target.kind() == (found.map(View::isTable).orElse(true) ? RelationKind.VIEW : RelationKind.TABLE)) {
            throw fail(
                    ErrorCode.WRONG_OBJECT_TYPE,
                    "\"%s\" is not a %s",
                    target.name().localName(),
                    target.kind().name().toLowerCase(Locale.ROOT));
        }
        if (isSourceTable) {
            throw fail(
                    ErrorCode.READ_ONLY_SQL_TRANSACTION,
                    "cannot change \"%s\", which is no view or saved table",
                    target.name());
        }
        return found;
    }

    /** As in PostgreSQL, a view that reads a temporary relation is temporary. */
    private static View createView(
            RelationSet relations, CreateView create, QueryDescription description, String timeZone, long nowMicros) {
        if (!description.parameterTypes().isEmpty()) {
            throw fail(ErrorCode.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        RelationName name = create.name();
        boolean readsTemporary = description.inputs().keySet().stream()
                .anyMatch(key -> key.startsWith(RelationName.toKey(RelationName.TEMPORARY_SCHEMA, "")));
        if (readsTemporary && name.schemaName() != null && !name.schemaName().equals(RelationName.TEMPORARY_SCHEMA)) {
            throw fail(ErrorCode.INVALID_TABLE_DEFINITION, "cannot create temporary relation in non-temporary schema");
        }
        return new View(
                        name.localName(),
                        relations.getCreatorName(),
                        create.query().sql(),
                        ColumnLists.renameColumns(description.declaredColumns(), create.columnNames()),
                        description.inputs(),
                        timeZone,
                        nowMicros)
                .withName(
                        readsTemporary ? RelationName.TEMPORARY_SCHEMA : relations.chooseSchema(name),
                        name.localName());
    }
}
