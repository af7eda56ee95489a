package dev.carpool.gateway.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.access.VisibleSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.View;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.gateway.types.Field;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares every column of every emulated catalog relation with PostgreSQL's, for one schema with all types. */
class CatalogAgreementTest {
    private static final String TABLES_SQL = """
            CREATE TYPE mood AS ENUM ('sad', 'glad');
            CREATE TABLE "All types" (a int2, b int4 NOT NULL, c int8, d text, e varchar, f varchar(9), g char(3), h bool,
                i float4, j float8, k numeric(12,3), l date, m time, n time(2), o timestamp, p timestamptz(3), q interval,
                r interval(1), s uuid, t json, u jsonb, v bytea, w mood, x int4[], y text[], z numeric(5,2)[], aa mood[],
                ab varchar(4)[], PRIMARY KEY (d, b, f, g, w, l, s));
            CREATE TABLE keyless (a int4);
            """;
    private static final String TEMPORARY_TABLE_SQL = "CREATE TABLE notes (note_id int8 PRIMARY KEY);";

    private static final Set<String> ROLE_ATTRIBUTES =
            Set.of("rolsuper", "rolcreaterole", "rolcreatedb", "rolreplication", "rolbypassrls");

    /** The columns whose values differ on purpose. docs/postgres-protocol.md gives the reasons. */
    private static final Map<String, Set<String>> EXPECTED_DIFFERENCES = Map.of(
            "pg_rewrite",
            Set.of("ev_action"),
            "pg_class",
            Set.of("relfilenode", "relfrozenxid", "relminmxid", "relpages", "reltoastrelid", "reltuples", "reltype"),
            "pg_database",
            Set.of("datfrozenxid", "datminmxid"),
            "pg_namespace",
            Set.of("nspacl"),
            "pg_roles",
            ROLE_ATTRIBUTES,
            "pg_authid",
            ROLE_ATTRIBUTES,
            "pg_user",
            Set.of("usesuper", "usecreatedb", "userepl", "usebypassrls"),
            "pg_settings",
            Set.of("boot_val", "category", "reset_val", "short_desc", "source"),
            "information_schema.columns",
            Set.of("is_updatable"),
            "information_schema.tables",
            Set.of("is_insertable_into"));

    /** The types that stand for PostgreSQL's in the emulated catalog. */
    private static final Map<String, String> SUBSTITUTE_TYPES = Map.of(
            "name|char|inet|varchar|regproc|pg_node_tree|anyarray|aclitem|int2vector|oidvector",
            "text",
            "oid|xid",
            "int4");

    private static final CatalogDatabase CATALOG = new CatalogDatabase(Duration.ofMinutes(10));
    private static final VisibleSchema SCHEMA = new VisibleSchema(
            parseTables(TABLES_SQL, "All types", "keyless"),
            List.of(
                    new View(
                            "one",
                            TestingPostgres.USER,
                            " SELECT 1 AS n",
                            List.of(new ResultColumn("n", SqlType.INTEGER)),
                            Map.of(),
                            "UTC",
                            0),
                    CatalogDatabaseTest.createTemporaryTable(
                            parseTables(TEMPORARY_TABLE_SQL, "notes").getFirst(), TestingPostgres.USER)));

    private static TestingPostgres server;
    private static Connection postgres;

    private record Rows(Map<String, String> typesByColumn, List<Map<String, String>> values) {}

    @BeforeAll
    static void startPostgres() throws SQLException {
        server = TestingPostgres.start();
        try (Connection connection = server.connect()) {
            Database.execute(connection, "CREATE DATABASE carpool");
        }
        postgres = server.connect("carpool");
        Database.execute(postgres, TABLES_SQL + TEMPORARY_TABLE_SQL.replace("CREATE", "CREATE TEMP"));
        Database.execute(
                postgres,
                "CREATE VIEW one AS SELECT 1 AS n; ALTER SCHEMA public OWNER TO postgres; SET TimeZone = 'UTC'");
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        postgres.close();
        server.close();
        CATALOG.close();
    }

    static Stream<String> listRelations() {
        return Pattern.compile("CREATE (?:TABLE|VIEW) \"?([\\w.]+)\"? ")
                .matcher(CatalogSchema.readResource("tables.sql") + CatalogSchema.readResource("functions.sql"))
                .results()
                .map(match -> match.group(1))
                .filter(name -> !name.equals("pg_object") && !name.startsWith("carpool."));
    }

    @ParameterizedTest
    @MethodSource("listRelations")
    void hasTheColumnsOfPostgres(String relation) {
        String sql = "SELECT * FROM " + relation + " LIMIT 0";

        assertThat(queryCarpool(sql).typesByColumn())
                .as(relation)
                .containsExactlyEntriesOf(queryPostgres(sql).typesByColumn());
    }

    @ParameterizedTest
    @MethodSource("listRelations")
    void eachRowIsARowOfPostgres(String relation) {
        List<Map<String, String>> postgresRows = readNormalizedRows(relation, CatalogAgreementTest::queryPostgres);
        Map<String, String> differences = new TreeMap<>();
        for (Map<String, String> row : readNormalizedRows(relation, CatalogAgreementTest::queryCarpool)) {
            differences.putAll(postgresRows.stream()
                    .filter(postgresRow -> Objects.equals(row.get("oid"), postgresRow.get("oid")))
                    .map(postgresRow -> findDifferences(row, postgresRow))
                    .min(Comparator.comparingInt(Map::size))
                    .orElseThrow());
        }

        assertThat(differences.keySet())
                .as("%s: %s", relation, differences)
                .isEqualTo(EXPECTED_DIFFERENCES.getOrDefault(relation, Set.of()));
    }

    private static Map<String, String> findDifferences(Map<String, String> actual, Map<String, String> expected) {
        Map<String, String> differences = new TreeMap<>();
        actual.forEach((column, value) -> {
            if (!value.equals(expected.get(column))) {
                differences.put(column, value + " instead of " + expected.get(column));
            }
        });
        return differences;
    }

    /** Reads a relation, with names in place of the object ids that each system assigns for itself. */
    private static List<Map<String, String>> readNormalizedRows(String relation, Function<String, Rows> database) {
        Map<String, String> namesByOid = new HashMap<>();
        database.apply("""
                SELECT * FROM (SELECT oid, relname AS name FROM pg_class UNION ALL SELECT oid, typname FROM pg_type
                    UNION ALL SELECT oid, nspname FROM pg_namespace UNION ALL SELECT oid, conname FROM pg_constraint
                    UNION ALL SELECT oid, enumlabel FROM pg_enum UNION ALL SELECT oid, datname FROM pg_database
                    UNION ALL SELECT r.oid, 'rule of ' || relname FROM pg_rewrite r JOIN pg_class c ON c.oid = ev_class) o
                WHERE oid >= 12000""").values().forEach(row -> namesByOid.put(row.get("oid"), row.get("name")));
        List<Map<String, String>> rows =
                database.apply("SELECT * FROM " + relation).values();
        rows.forEach(row -> row.replaceAll(
                (_, value) -> namesByOid.getOrDefault(value, value).replaceAll("pg_temp_\\d+", "pg_temp")));
        return rows;
    }

    private static Rows queryCarpool(String sql) {
        CatalogDatabase.Answer answer = CATALOG.executeQuery(new CatalogQuery(
                sql,
                List.of(),
                TestingPostgres.USER,
                1,
                Map.of("TimeZone", "UTC"),
                new QueryContext(0, "UTC", List.of()),
                SCHEMA));
        Map<String, String> types = new LinkedHashMap<>();
        for (Field field : answer.fields()) {
            types.put(
                    field.name(),
                    (field.type().isArray() ? "_" : "") + field.type().scalar().getInternalName());
        }
        return createRows(types, answer.rows());
    }

    private static Rows queryPostgres(String sql) {
        try (Statement statement = postgres.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            Map<String, String> types = new LinkedHashMap<>();
            for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                types.put(
                        result.getMetaData().getColumnLabel(number),
                        result.getMetaData().getColumnTypeName(number));
            }
            List<List<String>> rows = new ArrayList<>();
            while (result.next()) {
                rows.add(new ArrayList<>());
                for (String column : types.keySet()) {
                    rows.getLast().add(result.getString(column));
                }
            }
            return createRows(types, rows);
        } catch (SQLException exception) {
            throw new AssertionError(sql, exception);
        }
    }

    private static Rows createRows(Map<String, String> types, List<List<String>> rows) {
        SUBSTITUTE_TYPES.forEach((pattern, substitute) ->
                types.replaceAll((_, type) -> type.replaceAll("^(_?)(" + pattern + ")$", "$1" + substitute)));
        List<Map<String, String>> values = new ArrayList<>();
        for (List<String> row : rows) {
            Map<String, String> valuesByColumn = new LinkedHashMap<>();
            types.keySet()
                    .forEach(column -> valuesByColumn.put(column, Objects.toString(row.get(valuesByColumn.size()))));
            values.add(valuesByColumn);
        }
        return new Rows(types, values);
    }

    private static List<TableSchema> parseTables(String sql, String... names) {
        return SchemaParser.parse(sql, Set.of(names), new Settings(Map.of())).tables();
    }
}
