package dev.carpool.gateway.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.View;
import dev.carpool.gateway.types.WireType;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogDatabaseTest {
    /** On a busy machine, the default timeout can come before a size limit. */
    private static final CatalogDatabase CATALOG = new CatalogDatabase(Duration.ofMinutes(10));

    private static final VisibleSchema SCHEMA = new VisibleSchema(
            List.of(createTable("sales")), List.of(createTemporaryTable(createTable("Notes"), "ann")));

    @AfterAll
    static void closeCatalog() {
        CATALOG.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            has_table_privilege('sales', 'SELECT')                           | true
            has_table_privilege('public.SALES', 'SELECT')                    | true
            has_table_privilege('sales'::regclass, 'SELECT')                 | true
            has_table_privilege(current_user, 'sales'::regclass::oid, 'SELECT') | true
            has_table_privilege('pg_temp."Notes"', 'SELECT')                 | true
            has_table_privilege('pg_catalog.pg_type', 'SELECT')              | true
            has_table_privilege('sales', 'INSERT')                           | false
            has_table_privilege('products', 'SELECT')                        | false
            has_table_privilege('ana', 'products', 'SELECT')                 | false
            has_table_privilege('bob', 'sales', 'SELECT')                    |
            has_any_column_privilege('sales', 'SELECT')                      | true
            has_any_column_privilege('products', 'SELECT')                   | false
            has_column_privilege('sales', 'id', 'SELECT')                    | true
            has_column_privilege('ana', 'sales', 1::int2, 'SELECT')          | true
            has_column_privilege('sales', 'amount', 'SELECT')                | false
            has_column_privilege('products', 'id', 'SELECT')                 | false
            (SELECT bool_and(has_column_privilege(attrelid, attnum, 'SELECT')) FROM pg_attribute) | true
            (SELECT bool_and(has_table_privilege(oid, 'SELECT')) FROM pg_class) | true
            """)
    void privilegeFunctionsFollowTheVisibleSchema(String call, String expected) {
        assertThat(queryRow("SELECT (" + call + ")::text", SCHEMA)).containsExactly(expected);
    }

    /** The ADBC driver's query for a table's schema has no ORDER BY. */
    @Test
    void joinListsAttributesInColumnOrder() {
        List<String> names = List.of("site_id", "amount", "note", "day");
        TableSchema table = new TableSchema(
                "orders",
                names.stream()
                        .map(name -> new ColumnSchema(name, SqlType.INTEGER, true))
                        .toList(),
                List.of(),
                null);
        CatalogQuery query = createQuery("""
                SELECT attname FROM pg_catalog.pg_class c
                JOIN pg_catalog.pg_attribute a ON c.oid = a.attrelid
                JOIN pg_catalog.pg_type t ON a.atttypid = t.oid
                WHERE a.attnum >= 0 AND c.oid = 'orders'::regclass::oid
                """, new VisibleSchema(List.of(table), List.of()));

        assertThat(CATALOG.executeQuery(query).rows()).map(List::getFirst).isEqualTo(names);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 2000})
    void largeFunctionResultsAreRefused(int rowCount) {
        assertThatThrownBy(() -> queryRow(
                        "SELECT lpad(current_user || g, 1000000) FROM generate_series(1, %d) g".formatted(rowCount),
                        SCHEMA))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode())
                                .isIn(ErrorCode.PROGRAM_LIMIT_EXCEEDED, ErrorCode.OUT_OF_MEMORY));
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void endlessQueryIsCancelledAtTheTimeout() {
        CatalogQuery query = createQuery(
                "SELECT max(a + b + c), current_user FROM generate_series(1, 100000) a, generate_series(1, 100000) b, generate_series(1, 100000) c",
                SCHEMA);

        try (CatalogDatabase catalog = new CatalogDatabase(Duration.ZERO)) {
            assertThatThrownBy(() -> catalog.executeQuery(query))
                    .isInstanceOfSatisfying(
                            CarpoolException.class,
                            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.QUERY_CANCELED));
        }
    }

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void wideViewsAreListed() {
        List<ResultColumn> columns = IntStream.range(0, 1600)
                .mapToObj(index -> new ResultColumn("c" + index, SqlType.INTEGER))
                .toList();
        List<View> views = IntStream.range(0, 200)
                .mapToObj(index -> new View("v" + index, "bob", "SELECT 1", columns, Map.of(), "UTC", 0))
                .toList();
        VisibleSchema schema = new VisibleSchema(SCHEMA.tables(), views);

        assertThat(queryRow("SELECT count(*), min(viewowner) FROM pg_views", schema))
                .containsExactly("200", "bob");
        assertThat(queryRow("SELECT count(*), max(data_type) FROM information_schema.columns", schema))
                .containsExactly("320001", "integer");
        assertThat(queryRow("SELECT max(attnum) FROM pg_attribute WHERE attrelid = 'v7'::regclass", schema))
                .containsExactly("1600");
    }

    @Test
    void typeLookupHasOnlyOidArrays() {
        CatalogDatabase.Description description = CATALOG.describeQuery(createQuery(
                "SELECT array_agg(typelem) FROM pg_type WHERE oid = any($1::oid[]) AND typlen = any($2::int4[])",
                SCHEMA));

        assertThat(description.parameterTypes()).extracting(WireType::oid).containsExactly(1028, 1007);
        assertThat(description.fields().getFirst().type().oid()).isEqualTo(1028);
    }

    static View createTemporaryTable(TableSchema table, String ownerName) {
        List<Integer> keyIndexes =
                Lists.map(table.primaryKey(), name -> table.columns().indexOf(table.getColumn(name)));
        return View.createTable(
                        table.name(),
                        ownerName,
                        Lists.map(table.columns(), column -> new ResultColumn(column.name(), column.type())),
                        SavedTable.createEmpty(keyIndexes, keyIndexes))
                .withName(RelationName.TEMPORARY_SCHEMA, table.name());
    }

    private static TableSchema createTable(String name) {
        return new TableSchema(name, List.of(new ColumnSchema("id", SqlType.INTEGER, false)), List.of(), null);
    }

    private static CatalogQuery createQuery(String sql, VisibleSchema schema) {
        return new CatalogQuery(
                sql, List.of(), "ana", 1, Map.of("TimeZone", "UTC"), new QueryContext(0, "UTC", List.of()), schema);
    }

    private static List<String> queryRow(String sql, VisibleSchema schema) {
        return CATALOG.executeQuery(createQuery(sql, schema)).rows().getFirst();
    }
}
