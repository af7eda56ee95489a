package dev.carpool.bench.oracle;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataSubset.Slice;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.core.Json;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the sites and days whose rows can affect a query, with DuckDB's parser and none of Carpool's. For each use of a
 * site table, it runs the conjuncts that name only the table's site id or date, and the table of sites or dates, on
 * every site id or date. A constant bound on sold_at also bounds sale_date. Any other conjunct is dropped, so the result
 * can only be too large.
 */
public final class ReadSetAnalyzer implements AutoCloseable {
    private static final Map<String, String> DATE_COLUMNS = Map.of(
            "sales", "sale_date",
            "stock", "",
            "stock_daily", "stock_date",
            "shipments", "ship_date",
            "deliveries", "delivery_date");
    private static final Set<String> DIMENSION_TABLES = Set.of("sites", "calendar");

    private final ChainSpec spec;
    private final Oracle database;
    private final Map<String, BitSet> indexesByProbe = new HashMap<>();

    private record TableUse(String table, String alias) {}

    /** Tables whose joined rows reach the query only if they satisfy all the conjuncts. */
    private record Scope(List<TableUse> tables, List<JsonNode> conjuncts) {}

    /**
     * Loads the reference tables from referenceDirectory. Every row that the changes write is added to them, so that a
     * read set holds at every version.
     */
    public ReadSetAnalyzer(ChainSpec spec, Path referenceDirectory, List<RecordedChange> changes)
            throws IOException, SQLException {
        this.spec = spec;
        database = new Oracle(BodegaSchema.SQL, referenceDirectory, referenceDirectory);
        database.addRowVersions(changes.stream()
                .filter(change -> DIMENSION_TABLES.contains(change.table()))
                .toList());
    }

    /** Returns one slice for each use of a site table. A query that cannot be parsed has none. */
    public List<Slice> findSlices(String sql) throws SQLException {
        JsonNode tree = parseQuery(sql);
        boolean isTableShadowed = tree.findValues("cte_map").stream()
                .flatMap(map -> map.findValuesAsText("key").stream())
                .anyMatch(name -> DIMENSION_TABLES.contains(normalize(name)));
        List<Scope> scopes = new ArrayList<>();
        collectScopes(tree, scopes);
        List<Slice> slices = new ArrayList<>();
        for (Scope scope : scopes) {
            for (TableUse use : scope.tables) {
                if (DATE_COLUMNS.containsKey(use.table)) {
                    slices.add(findSlice(use, isTableShadowed ? new Scope(List.of(use), List.of()) : scope));
                }
            }
        }
        return slices;
    }

    @Override
    public void close() throws IOException, SQLException {
        database.close();
    }

    private static void collectScopes(JsonNode node, List<Scope> scopes) {
        if (node.has("from_table")) {
            addScope(node.path("from_table"), node.path("where_clause"), scopes);
        }
        node.forEach(child -> collectScopes(child, scopes));
    }

    private static void addScope(JsonNode fromItem, @Nullable JsonNode condition, List<Scope> scopes) {
        Scope scope = new Scope(new ArrayList<>(), new ArrayList<>());
        scopes.add(scope);
        addConjuncts(condition, scope);
        addFromItem(fromItem, scope, scopes);
    }

    private static void addFromItem(JsonNode item, Scope scope, List<Scope> scopes) {
        String type = item.path("type").asText();
        if (type.equals("BASE_TABLE")) {
            String table = normalize(item.path("table_name").asText());
            String alias = normalize(item.path("alias").asText());
            TableUse use = new TableUse(table, alias.isEmpty() ? table : alias);
            if (item.path("column_name_alias").isEmpty()) {
                scope.tables.add(use);
            } else {
                scopes.add(new Scope(List.of(use), List.of()));
            }
        } else if (type.equals("JOIN")) {
            String joinType = item.path("join_type").asText();
            boolean isPlain = item.path("alias").asText().isEmpty()
                    && Set.of("REGULAR", "CROSS").contains(item.path("ref_type").asText());
            if (isPlain && joinType.equals("INNER")) {
                addConjuncts(item.path("condition"), scope);
                addFromItem(item.path("left"), scope, scopes);
                addFromItem(item.path("right"), scope, scopes);
            } else if (isPlain && joinType.equals("LEFT")) {
                // Without a right row the left row is padded with NULLs, so WHERE cannot exclude a right row.
                addFromItem(item.path("left"), scope, scopes);
                addScope(item.path("right"), item.path("condition"), scopes);
            } else {
                addScope(item.path("left"), null, scopes);
                addScope(item.path("right"), null, scopes);
            }
        }
    }

    private static void addConjuncts(@Nullable JsonNode condition, Scope scope) {
        if (condition == null || !condition.isObject()) {
            return;
        }
        if (condition.path("type").asText().equals("CONJUNCTION_AND")) {
            condition.path("children").forEach(child -> addConjuncts(child, scope));
        } else if (condition.findValue("subquery") == null) {
            scope.conjuncts.add(condition);
        }
    }

    private Slice findSlice(TableUse use, Scope scope) throws SQLException {
        String firstDateSql = "DATE '%s'".formatted(spec.getFirstDate());
        return new Slice(
                use.table,
                findIndexes(use, "site_id", "index", spec.getLastSiteId() + 1, "sites", scope),
                findIndexes(
                        use,
                        Objects.requireNonNull(DATE_COLUMNS.get(use.table)),
                        firstDateSql + " + index",
                        spec.dayCount(),
                        "calendar",
                        scope));
    }

    /** Returns the indexes below indexCount for which the column, set to valueSql, can satisfy the conjuncts. */
    private BitSet findIndexes(
            TableUse use, String column, String valueSql, int indexCount, String dimensionTable, Scope scope)
            throws SQLException {
        List<TableUse> dimensions = scope.tables.stream()
                .filter(other -> other.table.equals(dimensionTable))
                .limit(1)
                .toList();
        List<String> conditions = new ArrayList<>();
        for (JsonNode conjunct : scope.conjuncts) {
            if (conjunct.findValues("column_names").stream()
                    .allMatch(names -> isColumnOf(names, use, List.of(column))
                            || dimensions.stream()
                                    .anyMatch(dimension -> isColumnOf(
                                            names,
                                            dimension,
                                            BodegaSchema.getTable(dimensionTable)
                                                    .columnNames())))) {
                conditions.add(formatCondition(conjunct));
            } else if (column.equals("sale_date")) {
                conditions.addAll(deriveDateBounds(conjunct, use));
            }
        }
        BitSet indexes = new BitSet();
        indexes.set(0, indexCount);
        if (conditions.isEmpty() || column.isEmpty()) {
            return indexes;
        }
        String probeSql = """
                SELECT DISTINCT probe_index
                FROM (SELECT index AS probe_index, %s AS %s
                      FROM (SELECT CAST(range AS INTEGER) AS index FROM range(%d))) %s %s
                WHERE %s""".formatted(
                        valueSql,
                        column,
                        indexCount,
                        SqlText.quoteIdentifier(use.alias),
                        dimensions.stream()
                                .map(dimension ->
                                        ", %s %s".formatted(dimension.table, SqlText.quoteIdentifier(dimension.alias)))
                                .collect(Collectors.joining()),
                        String.join(" AND ", conditions));
        return indexesByProbe.computeIfAbsent(probeSql, _ -> runProbe(probeSql, indexes));
    }

    /** Returns the conditions on sale_date that follow from a comparison of sold_at with constants. */
    private List<String> deriveDateBounds(JsonNode conjunct, TableUse use) throws SQLException {
        JsonNode names = conjunct.path(conjunct.has("input") ? "input" : "left").path("column_names");
        if (conjunct.findValues("column_names").size() != 1 || !isColumnOf(names, use, List.of("sold_at"))) {
            return List.of();
        }
        return switch (conjunct.path("type").asText()) {
            case "COMPARE_GREATERTHAN", "COMPARE_GREATERTHANOREQUALTO" ->
                List.of(formatDateBound(">=", conjunct.path("right")));
            case "COMPARE_LESSTHAN", "COMPARE_LESSTHANOREQUALTO" ->
                List.of(formatDateBound("<=", conjunct.path("right")));
            case "COMPARE_BETWEEN" ->
                List.of(formatDateBound(">=", conjunct.path("lower")), formatDateBound("<=", conjunct.path("upper")));
            default -> List.of();
        };
    }

    private String formatDateBound(String operator, JsonNode timestamp) throws SQLException {
        return "sale_date %s CAST(%s AS DATE)".formatted(operator, formatCondition(timestamp));
    }

    /** A conjunct can fail on a value that the query never sees, and then it excludes nothing. */
    private BitSet runProbe(String probeSql, BitSet allIndexes) {
        try {
            BitSet indexes = new BitSet();
            database.queryRows(probeSql).forEach(row -> indexes.set((Integer) Objects.requireNonNull(row.getFirst())));
            return indexes;
        } catch (SQLException _) {
            return allIndexes;
        }
    }

    private static boolean isColumnOf(JsonNode names, TableUse use, List<String> columns) {
        return columns.contains(normalize(names.path(names.size() - 1).asText()))
                && (names.size() == 1
                        || (names.size() == 2
                                && normalize(names.path(0).asText()).equals(use.alias)));
    }

    private String formatCondition(JsonNode condition) throws SQLException {
        JsonNode statement = parseQuery("SELECT 1");
        ((ObjectNode) statement.at("/statements/0/node")).set("where_clause", condition);
        String sql = queryText("SELECT json_deserialize_sql(%s)".formatted(SqlText.quoteLiteral(statement.toString())));
        return "(" + sql.substring("SELECT 1 WHERE ".length()) + ")";
    }

    private JsonNode parseQuery(String sql) throws SQLException {
        try {
            return Json.MAPPER.readTree(
                    queryText("SELECT CAST(json_serialize_sql(%s) AS VARCHAR)".formatted(SqlText.quoteLiteral(sql))));
        } catch (JsonProcessingException e) {
            throw new SQLException("DuckDB returned an invalid syntax tree for " + sql, e);
        }
    }

    private String queryText(String sql) throws SQLException {
        return String.valueOf(database.queryRows(sql).getFirst().getFirst());
    }

    private static String normalize(String name) {
        return name.toLowerCase(Locale.ROOT);
    }
}
