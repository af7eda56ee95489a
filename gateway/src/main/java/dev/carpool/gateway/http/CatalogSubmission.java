package dev.carpool.gateway.http;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.catalog.CatalogQuery;
import dev.carpool.gateway.catalog.CatalogRoles;
import dev.carpool.gateway.catalog.ClusterActivity;
import dev.carpool.gateway.session.Session;
import dev.carpool.gateway.session.SessionStatement;
import dev.carpool.gateway.session.StatementParser;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A catalog query as an ordinary one. Every HTTP query needs a durable id and a stored result, so the coordinator runs
 * the catalog query at once and submits a query that returns its rows.
 */
record CatalogSubmission(Requester requester, String sql) {
    private static final String TABLE_NAME = "catalog_rows";
    private static final int MAX_VALUE_COUNT = 100_000;

    /** Returns any other query unchanged. */
    static CatalogSubmission translate(
            QueryService service, CatalogDatabase catalog, Requester requester, String sql, ClusterActivity activity) {
        Supplier<VisibleSchema> schema = () -> service.getNamespaces().getVisibleSchema(requester);
        QueryRequest.checkSqlLength(sql);
        if (!catalog.isCatalogQuery(sql, schema)) {
            return new CatalogSubmission(requester, sql);
        }
        service.synchronizeWithLeader();
        List<SessionStatement> statements = StatementParser.parseAll(sql);
        if (statements.size() != 1 || !(statements.getFirst() instanceof SessionStatement.Query query)) {
            throw new CarpoolException(ErrorCode.SYNTAX_ERROR, "a query must be a single SELECT statement");
        }
        CatalogDatabase.Answer answer = catalog.executeQuery(new CatalogQuery(
                query.sql(),
                List.of(),
                requester.roleName(),
                0,
                Session.getDefaultSettings(requester.user()),
                new QueryContext(service.getNowMicros(), "UTC", List.of()),
                schema.get(),
                CatalogRoles.createTables(sql, () -> service.getNamespaces().getRelations(requester)),
                activity));
        String selectList = IntStream.range(0, answer.fields().size())
                .mapToObj(index -> "c" + index + " AS "
                        + SqlText.quoteIdentifier(answer.fields().get(index).name()))
                .collect(Collectors.joining(", "));
        // The comment identifies the request in the history, and for the check of its idempotency key.
        String comment = sql.lines().collect(Collectors.joining("\n-- ", "-- ", "\n"));
        return new CatalogSubmission(
                requester.withInlineTables(Map.of(TABLE_NAME, createTable(answer))),
                comment + "SELECT " + selectList + " FROM " + TABLE_NAME + " t ORDER BY t.row_index");
    }

    private static InlineTable createTable(CatalogDatabase.Answer answer) {
        List<ResultColumn> columns = new ArrayList<>();
        answer.fields()
                .forEach(field -> columns.add(
                        new ResultColumn("c" + columns.size(), field.type().toSqlType())));
        columns.add(new ResultColumn("row_index", SqlType.INTEGER));
        if ((long) answer.rows().size() * columns.size() > MAX_VALUE_COUNT) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "over HTTP, a catalog query returns at most %d values".formatted(MAX_VALUE_COUNT));
        }
        List<List<@Nullable String>> rows = new ArrayList<>();
        for (List<@Nullable String> values : answer.rows()) {
            List<@Nullable String> row = new ArrayList<>(values);
            row.add(Integer.toString(rows.size()));
            rows.add(row);
        }
        return new InlineTable(columns, rows);
    }
}
