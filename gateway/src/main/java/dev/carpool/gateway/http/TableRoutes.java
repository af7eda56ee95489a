package dev.carpool.gateway.http;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.access.ViewCommitter;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.gateway.session.AccessStatements;
import dev.carpool.gateway.session.SessionStatement;
import dev.carpool.gateway.session.SessionStatement.ViewStatement;
import dev.carpool.gateway.session.StatementAudit;
import dev.carpool.gateway.session.StatementParser;
import dev.carpool.gateway.session.ViewCommands;
import dev.carpool.sql.parser.Keywords;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/tables} and {@code /v1/views} resources. */
public final class TableRoutes {
    private final QueryService service;
    private final AuditLog auditLog;

    /** {@code kind} is "site table", "reference table", "saved table" or "view". The last two have an owner, and a view has a definition. */
    record Table(
            String name,
            String kind,
            List<Column> columns,
            List<String> primaryKey,
            @Nullable String owner,
            @Nullable String definition) {}

    /** {@code identifier} is the name as a query must spell it. */
    record Column(String name, String identifier, String type) {}

    record ViewRequest(@Nullable String sql) {}

    public TableRoutes(QueryService service, AuditLog auditLog) {
        this.service = service;
        this.auditLog = auditLog;
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/tables", Access.QUERY, this::listTables)
                .add("POST", "/v1/views", Access.QUERY, this::changeViews);
    }

    private HttpResponse listTables(HttpRequest request) {
        service.synchronizeWithLeader();
        VisibleSchema schema = service.getNamespaces().getVisibleSchema(Requester.of(request.getUser()));
        Stream<Table> tables = schema.tables().stream()
                .map(table -> new Table(
                        table.name(),
                        table.isReference() ? "reference table" : "site table",
                        describeColumns(table.columns()),
                        table.primaryKey(),
                        null,
                        null));
        Stream<Table> views = schema.views().stream()
                .map(view -> new Table(
                        view.name(),
                        view.isTable() ? "saved table" : "view",
                        describeColumns(VisibleSchema.toTableSchema(view).columns()),
                        VisibleSchema.toTableSchema(view).primaryKey(),
                        view.ownerName(),
                        view.sql().isEmpty() ? null : view.sql()));
        return HttpResponse.json(
                200,
                Stream.concat(tables, views)
                        .sorted(Comparator.comparing(Table::name))
                        .toList());
    }

    private HttpResponse changeViews(HttpRequest request) {
        List<SessionStatement> statements = StatementParser.parseAll(
                Objects.toString(request.readJson(ViewRequest.class).sql(), ""));
        if (statements.size() != 1
                || !(statements.getFirst() instanceof ViewStatement
                        || statements.getFirst() instanceof SessionStatement.ChangeAccess)) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "sql must be one CREATE VIEW, CREATE SCHEMA, CREATE ROLE, ALTER, COMMENT, DROP, GRANT or REVOKE statement");
        }
        StatementAudit audit = new StatementAudit(auditLog, HistoryRoutes.getActor(request));
        try {
            Requester requester = Requester.of(request.getUser());
            List<ViewChange> changes;
            String tag;
            if (statements.getFirst() instanceof ViewStatement statement) {
                changes =
                        ViewCommands.createChange(service, requester, "UTC", service.getNowMicros(), statement).stream()
                                .toList();
                tag = statement.tag();
            } else {
                service.synchronizeWithLeader();
                AccessStatements.Parsed parsed = AccessStatements.parse(
                        (SessionStatement.ChangeAccess) statements.getFirst(),
                        service.getNamespaces().getRelations(requester));
                changes = List.of(parsed.change());
                tag = parsed.tag();
            }
            if (changes.stream().anyMatch(ViewChange::isTemporary)) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED, "a temporary view needs a PostgreSQL session");
            }
            ViewCommitter committer = service.getViewCommitter();
            audit.recordViewChanges(
                    changes,
                    committer
                            .commitChanges(
                                    requester.withViewChanges(changes), committer.createStagedFiles(request.getUser()))
                            .dependentNames());
            return HttpResponse.json(200, Map.of("command", tag));
        } catch (CarpoolException e) {
            audit.recordError(e);
            throw e;
        }
    }

    private static List<Column> describeColumns(List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> new Column(
                        column.name(),
                        Keywords.quoteIfNeeded(column.name()),
                        column.type().getPostgresName()))
                .toList();
    }
}
