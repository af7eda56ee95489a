package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.View;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.session.SessionStatement.CreateView;
import dev.carpool.gateway.session.SessionStatement.DropViews;
import dev.carpool.gateway.session.SessionStatement.ViewStatement;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.parser.SqlParser;
import java.util.List;
import java.util.stream.Stream;

/** Turns CREATE VIEW and DROP VIEW into changes of the cluster's views. */
public final class ViewCommands {
    private ViewCommands() {}

    /** Binds a new view's query as the requester, who therefore cannot name anything that it may not read. */
    public static ViewChange createChange(
            QueryService service, Requester requester, String timeZone, long nowMicros, ViewStatement statement) {
        return switch (statement) {
            case DropViews drop -> drop.change();
            case CreateView create ->
                new ViewChange.Create(
                        describeView(service, requester, timeZone, nowMicros, create), create.allowsReplacement());
        };
    }

    public static String getTag(ViewStatement statement) {
        return statement instanceof CreateView ? "CREATE VIEW" : "DROP VIEW";
    }

    private static View describeView(
            QueryService service, Requester requester, String timeZone, long nowMicros, CreateView create) {
        String sql = create.query().sql();
        // The service would accept an EXPLAIN prefix.
        var _ = SqlParser.parse(sql);
        service.synchronizeWithLeader();
        QueryDescription description =
                service.describeQuery(requester, sql, new QueryContext(nowMicros, timeZone, List.of()));
        if (!description.parameterTypes().isEmpty()) {
            throw fail(ErrorCode.UNDEFINED_PARAMETER, "a view cannot have parameters");
        }
        if (description.inputs().keySet().stream().anyMatch(requester.temporaryTables()::containsKey)) {
            throw fail(ErrorCode.FEATURE_NOT_SUPPORTED, "a view cannot read a temporary table");
        }
        View view = new View(
                create.name(),
                requester.user().name(),
                sql,
                ColumnLists.renameColumns(description.declaredColumns(), create.columnNames()),
                description.inputs(),
                timeZone,
                nowMicros);
        for (String name : Stream.concat(Stream.of(view.name()), view.getColumnNames().stream())
                .toList()) {
            if (CatalogDatabase.isReservedName(name)) {
                throw fail(ErrorCode.RESERVED_NAME, "the name \"%s\" is reserved for the system catalogs", name);
            }
        }
        return view;
    }
}
