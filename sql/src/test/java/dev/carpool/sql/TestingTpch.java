package dev.carpool.sql;

import io.trino.tpch.LineItem;
import io.trino.tpch.Order;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** TPC-H, with orders and lineitem spread over sites by customer. */
public final class TestingTpch {
    public static final int QUERY_COUNT = 22;

    private static final double SCALE_FACTOR = 0.01;
    private static final int SITE_COUNT = 3;
    private static final Map<String, String> PRIMARY_KEYS = Map.of(
            "customer",
            "c_custkey",
            "orders",
            "o_orderkey",
            "lineitem",
            "l_orderkey, l_linenumber",
            "part",
            "p_partkey",
            "partsupp",
            "ps_partkey, ps_suppkey",
            "supplier",
            "s_suppkey",
            "nation",
            "n_nationkey",
            "region",
            "r_regionkey");
    private static final Set<String> REFERENCE_TABLES =
            Set.of("customer", "part", "partsupp", "supplier", "nation", "region");

    private TestingTpch() {}

    public static TestingDatabases start() throws IOException, SQLException {
        String schema =
                TpchTable.getTables().stream().map(TestingTpch::toCreateSql).collect(Collectors.joining());
        TestingDatabases databases = new TestingDatabases(
                schema,
                REFERENCE_TABLES,
                Map.of("site_column.orders", "o_site", "site_column.lineitem", "l_site"),
                SITE_COUNT);
        Map<Long, Long> sitesByOrder = new HashMap<>();
        TpchTable.ORDERS
                .createGenerator(SCALE_FACTOR, 1, 1)
                .forEach(order -> sitesByOrder.put(order.orderKey(), 1 + order.customerKey() % SITE_COUNT));
        for (TpchTable<?> table : TpchTable.getTables()) {
            List<List<Object>> rows = new ArrayList<>();
            for (TpchEntity entity : table.createGenerator(SCALE_FACTOR, 1, 1)) {
                List<Object> row = new ArrayList<>(List.of(entity.toLine().split("\\|", 0)));
                if (entity instanceof Order order) {
                    row.add(sitesByOrder.get(order.orderKey()));
                } else if (entity instanceof LineItem item) {
                    row.add(sitesByOrder.get(item.orderKey()));
                }
                rows.add(row);
            }
            databases.insert(table.getTableName(), rows);
        }
        // Without this index, PostgreSQL scans lineitem once per part in queries 17 and 20.
        databases.executeOnPostgres("CREATE INDEX ON lineitem (l_partkey)");
        return databases;
    }

    public static String readQuery(int number) throws IOException {
        try (InputStream stream = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8)
                    .replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
        }
    }

    private static String toCreateSql(TpchTable<?> table) {
        String name = table.getTableName();
        String columns = table.getColumns().stream()
                .map(column -> column.getColumnName() + " " + toTypeSql(column) + " NOT NULL, ")
                .collect(Collectors.joining());
        return "CREATE TABLE %s (%s%sPRIMARY KEY (%s));"
                .formatted(
                        name,
                        columns,
                        REFERENCE_TABLES.contains(name) ? "" : name.charAt(0) + "_site integer NOT NULL, ",
                        PRIMARY_KEYS.get(name));
    }

    private static String toTypeSql(TpchColumn<?> column) {
        return switch (column.getType().getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DOUBLE -> "numeric(15, 2)";
            case VARCHAR -> "varchar(" + column.getType().getPrecision().orElseThrow() + ")";
        };
    }
}
