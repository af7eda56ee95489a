package dev.carpool.gateway.catalog;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.types.Argument;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A query on the catalog, with the session state that it can read.
 *
 * @param userName the current role
 * @param settings by display name
 * @param sessionContext supplies only now(), and the zone and the time of literals
 * @param roleTables see {@link CatalogRoles}
 * @param activity as the session's user may see it
 */
public record CatalogQuery(
        String sql,
        List<Argument> arguments,
        String userName,
        int processId,
        Map<String, String> settings,
        QueryContext sessionContext,
        VisibleSchema schema,
        Map<String, InlineTable> roleTables,
        ClusterActivity activity) {
    /** Creates a query whose user is the only role. */
    public CatalogQuery(
            String sql,
            List<Argument> arguments,
            String userName,
            int processId,
            Map<String, String> settings,
            QueryContext sessionContext,
            VisibleSchema schema) {
        this(
                sql,
                arguments,
                userName,
                processId,
                settings,
                sessionContext,
                schema,
                CatalogRoles.EMPTY_TABLES,
                ClusterActivity.NONE);
    }

    /** The session state is in inline tables, which the catalog's functions and views read. */
    QueryContext toContext() {
        InlineTable session = new InlineTable(
                List.of(new ResultColumn("user_name", SqlType.TEXT), new ResultColumn("process_id", SqlType.INTEGER)),
                List.of(createRow(userName, Integer.toString(processId))));
        InlineTable sessionSettings = new InlineTable(
                List.of(new ResultColumn("name", SqlType.TEXT), new ResultColumn("setting", SqlType.TEXT)),
                settings.entrySet().stream()
                        .map(setting -> createRow(setting.getKey(), setting.getValue()))
                        .toList());
        Map<String, InlineTable> tables = new HashMap<>(roleTables);
        tables.putAll(Map.of("pg_session", session, "pg_session_settings", sessionSettings));
        return new QueryContext(
                sessionContext.nowMicros(),
                Objects.requireNonNull(settings.get("TimeZone")),
                arguments.stream().map(Argument::toParameter).toList(),
                new Namespace(Privileges.ALL, 0, Map.of(), tables),
                sessionContext.literalTimeZone(),
                sessionContext.literalMicros(),
                "escape".equals(settings.get("bytea_output")));
    }

    private static List<@Nullable String> createRow(String first, String second) {
        return new ArrayList<>(List.of(first, second));
    }
}
