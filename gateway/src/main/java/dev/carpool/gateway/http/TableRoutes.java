package dev.carpool.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.catalog.ClusterActivity;
import dev.carpool.gateway.session.Notice;
import dev.carpool.gateway.session.Result;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.SessionStatement;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.TableStatement;
import dev.carpool.gateway.session.SessionStatement.ViewStatement;
import dev.carpool.gateway.session.StatementAudit;
import dev.carpool.gateway.session.StatementParser;
import dev.carpool.gateway.session.StatementSource;
import dev.carpool.sql.parser.Keywords;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@code /v1/tables} and {@code /v1/statements} resources. {@code /v1/views} is the earlier name of the latter. */
public final class TableRoutes {
    private final QueryService service;
    private final CatalogDatabase catalog;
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

    /** {@code data} is the input of COPY FROM STDIN. */
    record StatementRequest(@Nullable String sql, @Nullable String data) {}

    record StatementResponse(
            String command,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {}

    public TableRoutes(QueryService service, CatalogDatabase catalog, AuditLog auditLog) {
        this.catalog = catalog;
        this.service = service;
        this.auditLog = auditLog;
    }

    public void addTo(Routes routes) {
        routes.add("GET", "/v1/tables", Access.QUERY, this::listTables)
                .add("POST", "/v1/statements", Access.QUERY, this::runStatements)
                .add("POST", "/v1/views", Access.QUERY, this::runStatements);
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

    /** Runs the statements as one transaction of a new session, and returns the command tag of the last. */
    private HttpResponse runStatements(HttpRequest request) {
        StatementRequest body = request.readJson(StatementRequest.class);
        List<StatementSource> sources = StatementParser.parseSources(Objects.toString(body.sql(), ""));
        List<SessionStatement> statements = Lists.map(sources, StatementSource::statement);
        if (!statements.stream()
                .allMatch(statement -> statement instanceof ViewStatement
                        || statement instanceof TableStatement
                        || statement instanceof SessionStatement.ChangeAccess)) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "sql must have only statements that change views, tables, schemas, roles or grants");
        }
        if (statements.stream().filter(CopyFrom.class::isInstance).count() != (body.data() == null ? 0 : 1)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "data must be given if and only if sql has one COPY FROM STDIN");
        }
        StatementAudit audit = new StatementAudit(auditLog, HistoryRoutes.getActor(request));
        try (Session session = new Session(
                service,
                catalog,
                new Session.Client(
                        request.getUser(),
                        0,
                        Map.of("timezone", "UTC"),
                        () -> false,
                        (format, _) -> new ArrayDeque<>(
                                List.of(encodeData(Objects.toString(body.data(), ""), format.charset())))::poll,
                        audit,
                        _ -> ClusterActivity.NONE))) {
            List<Result> results = Lists.map(sources, source -> {
                session.startStatement(source);
                return session.executeStatement(source.statement(), List.of());
            });
            List<String> warnings = results.stream()
                    .flatMap(result -> result.notices().stream())
                    .filter(Notice::isWarning)
                    .map(Notice::message)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (session.hasTemporaryRelations()) {
                warnings.add("the temporary tables and views were dropped, since each request is a session of its own");
            }
            session.commitImplicitTransaction();
            return HttpResponse.json(
                    200, new StatementResponse(results.getLast().tag().apply(0L), warnings));
        } catch (CarpoolException e) {
            audit.recordError(e);
            return switch (e.getCode()) {
                case INVALID_GRANT_OPERATION, INVALID_SCHEMA_NAME -> HttpResponse.error(400, e);
                case CONFIGURATION_LIMIT_EXCEEDED, OBJECT_IN_USE, QUERY_CANCELED, SNAPSHOT_TOO_OLD ->
                    HttpResponse.error(409, e);
                default -> throw e;
            };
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

    /** {@code data} is already text, so COPY must get it in the charset in which it decodes its input. */
    private static ByteBuffer encodeData(String data, Charset charset) {
        try {
            return charset.newEncoder().encode(CharBuffer.wrap(data));
        } catch (CharacterCodingException e) {
            throw new CarpoolException(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE,
                    "data has an unpaired surrogate, or a character that encoding \"%s\" lacks; ENCODING is not needed over HTTP"
                            .formatted(charset),
                    e);
        }
    }
}
