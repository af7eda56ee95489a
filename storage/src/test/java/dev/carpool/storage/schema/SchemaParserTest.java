package dev.carpool.storage.schema;

import static dev.carpool.storage.TestingErrors.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaParserTest {
    @Test
    void skipsEarlyDropsAndAlterationsOfOtherObjects() {
        List<TableSchema> tables = SchemaParser.parseTables("""
                ALTER TABLE public.t ALTER COLUMN a DROP DEFAULT;
                DROP TABLE public.t;
                CREATE TYPE e AS ENUM ('a');
                ALTER TYPE e OWNER TO postgres;
                CREATE TABLE public.t (a int, b point);
                ALTER TABLE t ALTER b SET DEFAULT '(0,0)';
                CREATE OR REPLACE VIEW v AS SELECT a FROM t;
                ALTER TABLE ONLY v ALTER COLUMN a SET DEFAULT 1;
                CREATE FOREIGN TABLE f (a int) SERVER s;
                ALTER TABLE f ALTER a SET DEFAULT 1;
                CREATE MATERIALIZED VIEW m AS SELECT a FROM t;
                ALTER TABLE m ALTER a SET STATISTICS 5;
                """, new Settings(Map.of("schema.exclude", "t.b")));

        assertThat(tables).extracting(TableSchema::name).containsExactly("t");
    }

    @Test
    void readsConstraintsCommentsAndQuotedNames() {
        Catalog catalog = SchemaParser.parse("""
                /* outer /* nested; */ comment */
                CREATE TABLE IF NOT EXISTS shop."Order ""Lines" (
                    Store SMALLINT REFERENCES stores (id) ON DELETE SET NULL, -- it's the site
                    id bigserial,
                    note character varying(20) DEFAULT 'a, (b; not null' CHECK (note IS NOT NULL),
                    code char(3) COLLATE "C" NOT NULL,
                    price numeric DEFAULT 1.5,
                    at timestamp(3) with time zone,
                    ratio double precision,
                    CONSTRAINT pk PRIMARY KEY (store, id), UNIQUE (code), CHECK (price > 0)
                ) WITH (fillfactor = 70);
                CREATE UNIQUE INDEX i ON shop."Order ""Lines" (code)
                """, Set.of(), new Settings(Map.of("site_column.Order \"Lines", "store")));
        assertThat(catalog.tables())
                .containsExactly(new TableSchema(
                                "Order \"Lines",
                                List.of(
                                        new ColumnSchema("store", SqlType.SMALLINT, false),
                                        new ColumnSchema("id", SqlType.BIGINT, false),
                                        new ColumnSchema("note", new SqlType(SqlType.Kind.VARCHAR, 20, 0), true)
                                                .withDefault(new ColumnSchema.DefaultValue("a, (b; not null")),
                                        new ColumnSchema("code", SqlType.character(3), false),
                                        new ColumnSchema("price", SqlType.numeric(0, SqlType.VARIABLE_SCALE), true)
                                                .withDefault(new ColumnSchema.DefaultValue("1.5")),
                                        new ColumnSchema("at", SqlType.of(SqlType.Kind.TIMESTAMPTZ), true)
                                                .withTimePrecision(3),
                                        new ColumnSchema("ratio", SqlType.DOUBLE, true)),
                                List.of("store", "id"),
                                "store")
                        .withNamespace("shop")
                        .withDateKey("at"));
    }

    @Test
    void readsPgDumpOutput() {
        Catalog catalog = SchemaParser.parse("""
                \\restrict abc
                SET statement_timeout = 0;
                SELECT pg_catalog.set_config('search_path', '', false);
                CREATE FUNCTION public.f() RETURNS void AS $_$ begin; create table x (a int); end $_$;
                CREATE TABLE public.regions (id integer NOT NULL, size numeric(8,2)) PARTITION BY RANGE (id);
                CREATE TABLE public.regions_1 (id integer NOT NULL, size numeric(8,2));
                ALTER TABLE public.regions OWNER TO postgres;
                ALTER TABLE ONLY public.regions ATTACH PARTITION public.regions_1 FOR VALUES FROM (1) TO (9);
                ALTER TABLE ONLY public.regions ALTER COLUMN id SET DEFAULT nextval('public.s'::regclass);
                ALTER TABLE ONLY public.regions
                    ADD CONSTRAINT regions_pkey PRIMARY KEY (id);
                COMMENT ON TABLE public.regions IS E'it\\'s; text';
                """, Set.of("regions"), Settings.EMPTY);
        assertThat(catalog.tables())
                .containsExactly(new TableSchema(
                                "regions",
                                List.of(
                                        new ColumnSchema("id", SqlType.INTEGER, false)
                                                .withDefaultError(
                                                        "Carpool evaluates only literals, casts, arrays and the operators +, -, * and ||"),
                                        new ColumnSchema("size", SqlType.numeric(8, 2), true)),
                                List.of("id"),
                                null)
                        .withNamespace("public"));
    }

    @Test
    void suppliesSiteColumnAndResolvesDomains() {
        TableSchema table = SchemaParser.parse("""
                CREATE DOMAIN pos.serial_code AS varchar(8) DEFAULT 'x'::character varying CHECK (VALUE IS NOT NULL);
                CREATE DOMAIN pos.required_code AS pos.serial_code NOT NULL;
                CREATE TABLE pos.sales (id int PRIMARY KEY, a pos.serial_code, b pos.required_code DEFAULT 'y')
                """, Set.of(), Settings.EMPTY).getTable("sales");
        SqlType code = new SqlType(SqlType.Kind.VARCHAR, 8, 0);

        assertThat(table.primaryKey()).containsExactly("site_id", "id");
        assertThat(table.columns())
                .containsExactly(
                        new ColumnSchema("id", SqlType.INTEGER, false),
                        new ColumnSchema("a", code, true).withDefault(new ColumnSchema.DefaultValue("x")),
                        new ColumnSchema("b", code, false).withDefault(new ColumnSchema.DefaultValue("y")),
                        new ColumnSchema("site_id", SqlType.INTEGER, false));
    }

    @Test
    void keepsOnlyConstantDefaults() {
        TableSchema table = SchemaParser.parseTables("""
                CREATE TABLE t (a int DEFAULT -1 NOT NULL, b numeric DEFAULT (0)::numeric, c text DEFAULT NULL::text, d bool,
                    e int DEFAULT 1 + 2, f date DEFAULT now(), g date DEFAULT 'now'::text, h text DEFAULT 'a'::text || 'b',
                    i int GENERATED BY DEFAULT AS IDENTITY);
                ALTER TABLE t ALTER d SET DEFAULT true""", Settings.EMPTY).getFirst();

        assertThat(table.columns())
                .map(column -> column.defaultValue() == null
                        ? "none"
                        : column.defaultValue().text())
                .containsExactly("-1", "0", null, "true", "3", "none", "none", "ab", "none");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE t (id int, amount int NOT NULL PRIMARY KEY (id))",
                "CREATE TABLE t (id int NOT NULL note text)",
                "CREATE TABLE t (id int DEFAULT 0 note text)",
                "CREATE TABLE t (id text DEFAULT 'a'::text note text)",
                "CREATE TABLE t (id int REFERENCES u (id) note text)",
                "CREATE TABLE t (id int NOT NULL PRIMRY KEY)",
                "CREATE TABLE t (id int, PRIMARY KEY (id) note text)",
                "CREATE TABLE t (id int, CHECK (id > 0) PRIMARY KEY (id))",
                "CREATE TABLE t (id int, UNIQUE (id) CONSTRAINT k PRIMARY KEY (id))",
                "CREATE TABLE t (id int, FOREIGN KEY (id) REFERENCES u (id) ON DELETE CASCADE PRIMARY KEY (id))",
                "CREATE TABLE t (id int, EXCLUDE USING gist (id WITH =) note text)",
                "CREATE TABLE t (id int, CONSTRAINT k PRIMRY KEY (id))",
                "CREATE TABLE t (id int), PRIMARY KEY (id)",
                "CREATE TABLE t (id int) PRIMARY KEY (id)",
                "CREATE TABLE t (id int), note text)",
                "CREATE TABLE t (id int); ALTER TABLE t ADD UNIQUE (id) ADD PRIMARY KEY (id)",
                "CREATE TABLE t (id int); ALTER TABLE t ALTER id SET NOT NULL ADD PRIMARY KEY (id)",
                "CREATE TABLE t (id int); ALTER TABLE t ALTER id SET DEFAULT 1 ALTER id SET NOT NULL",
                "CREATE TABLE t (id int); ALTER TABLE t ADD note text, PRIMARY KEY (id)",
                "CREATE TABLE t (id int); ALTER TABLE t ADD note text, amount int",
                "CREATE TABLE t (id int); ALTER TABLE t ALTER id SET NOT NULL CREATE TABLE u (id int)",
                "CREATE TABLE t (id int); ALTER TABLE s OWNER TO ann CREATE TABLE u (id int)",
                "CREATE TABLE t (id int); ALTER TABLE s OWNER TO ann ALTER TABLE t ADD PRIMARY KEY (id)",
                "CREATE TABLE t (id int) CREATE UNLOGGED TABLE u (id int)",
                "CREATE TABLE t (id int) ALTER TABLE t ADD PRIMARY KEY (id)",
                "CREATE TABLE t (id int); ALTER TABLE tt ADD PRIMARY KEY (id)",
                "CREATE DOMAIN d AS int DEFAULT 1; CREATE TABLE t (id d); ALTER DOMAIN d SET DEFAULT 2"
            })
    void refusesTextThatItWouldOtherwiseSkip(String ddl) {
        assertThatThrownBy(() -> SchemaParser.parseTables(ddl, Settings.EMPTY))
                .hasMessageStartingWith("Schema line 1: ");
    }

    @Test
    void arrayOfADomainDoesNotInheritItsDefault() {
        TableSchema table = SchemaParser.parseTables("""
                CREATE DOMAIN quantity AS int DEFAULT 1;
                CREATE DOMAIN end_date AS date DEFAULT 'infinity';
                CREATE TABLE t (a quantity[], b end_date[])
                """, Settings.EMPTY).getFirst();

        assertThat(table.columns())
                .containsExactly(
                        new ColumnSchema("a", SqlType.INTEGER.toArrayType(), true),
                        new ColumnSchema("b", SqlType.DATE.toArrayType(), true));
    }

    @Test
    void resolvesUnqualifiedTypesInTheDefaultSearchPathFirst() {
        TableSchema table = SchemaParser.parseTables("""
                CREATE TYPE public."interval" AS ENUM ('month');
                CREATE DOMAIN billing.code AS integer;
                CREATE DOMAIN code AS text;
                CREATE TABLE t (a interval, b public."interval", c code, d billing.code)
                """, Settings.EMPTY).getFirst();

        assertThat(table.columns())
                .map(ColumnSchema::type)
                .containsExactly(
                        SqlType.of(SqlType.Kind.INTERVAL),
                        SqlType.ofEncoded("interval", List.of("month")),
                        SqlType.TEXT,
                        SqlType.INTEGER);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            boolean DEFAULT (NOT false)
            boolean DEFAULT (true OR NULL)
            boolean DEFAULT (1 IS NOT NULL)
            boolean DEFAULT (1 IN (1, 2)) CHECK (length('a') > 0)
            boolean DEFAULT (1::numeric(3) BETWEEN (0) AND (2))
            boolean DEFAULT ('a' LIKE ANY ('{a}'))
            boolean DEFAULT (1 IS DISTINCT FROM (2))
            int DEFAULT (ARRAY[1])[1]
            date DEFAULT ('now'::text)::date
            text DEFAULT SESSION_USER
            boolean DEFAULT (1 IN (2, pg_backend_pid()))
            `text[] DEFAULT ARRAY['a'] || NULL`
            int DEFAULT ~1
            text DEFAULT CASE WHEN true THEN 'a' END
            text DEFAULT ('a' COLLATE "C")
            text[] DEFAULT ARRAY[['a'], ['b']]
            text[] DEFAULT ARRAY[ARRAY['a'], ARRAY['b']]
            timestamp DEFAULT (timestamptz '2026-01-01' AT TIME ZONE 'UTC')
            timestamp DEFAULT (now() AT TIME ZONE 'UTC')
            timestamp DEFAULT (CURRENT_TIMESTAMP AT TIME ZONE 'UTC')
            text DEFAULT CASE WHEN random() < 0.5 THEN 'a' END
            boolean DEFAULT (NOT pg_is_in_recovery())
            """)
    void recordsAnErrorForEveryDefaultThatItDoesNotEvaluate(String definition) {
        ColumnSchema column = SchemaParser.parseTables("CREATE TABLE t (v %s)".formatted(definition), Settings.EMPTY)
                .getFirst()
                .columns()
                .getFirst();

        assertThat(column.defaultValue()).isNull();
        assertThat(column.defaultError()).isNotNull();
    }

    @Test
    void readsEveryFormOfTableConstraintAndOption() {
        TableSchema table = SchemaParser.parseTables("""
                CREATE TABLE t (a int, b int, add int,
                    CONSTRAINT k PRIMARY KEY (a) INCLUDE (b) WITH (fillfactor = 70) USING INDEX TABLESPACE s
                        DEFERRABLE INITIALLY DEFERRED,
                    UNIQUE NULLS NOT DISTINCT (a, b) NOT DEFERRABLE, CHECK (a > 0) NO INHERIT NOT ENFORCED,
                    EXCLUDE USING gist (a WITH =) INCLUDE (b) WHERE (a > 0), EXCLUDE (b WITH =),
                    FOREIGN KEY (a, b) REFERENCES s.u MATCH FULL ON DELETE SET NULL (b) ON UPDATE NO ACTION,
                    CONSTRAINT n NOT NULL b NO INHERIT, c int
                ) PARTITION BY RANGE (a) USING heap WITH (fillfactor = 70) TABLESPACE s;
                CREATE TABLE u (a int) WITHOUT OIDS;
                ALTER TABLE t ADD CONSTRAINT i UNIQUE USING INDEX i, ADD CHECK (b > 0) NOT VALID, ALTER add SET DEFAULT 1,
                    ALTER COLUMN c ADD GENERATED ALWAYS AS IDENTITY (START WITH 1), ALTER c SET STATISTICS 10, OWNER TO ann,
                    REPLICA IDENTITY FULL, ENABLE ROW LEVEL SECURITY, CLUSTER ON i, VALIDATE CONSTRAINT i,
                    ALTER CONSTRAINT i DEFERRABLE, SET (fillfactor = 70), ADD d int""", Settings.EMPTY).getFirst();

        assertThat(table.columns()).map(ColumnSchema::name).containsExactly("a", "b", "add", "c", "d");
        assertThat(table.primaryKey()).containsExactly("a");
    }

    @Test
    void readsEveryFormOfColumnConstraint() {
        TableSchema table = SchemaParser.parseTables("""
                CREATE TABLE t (
                    a int CONSTRAINT pk PRIMARY KEY WITH (fillfactor = 70) USING INDEX TABLESPACE fast NOT DEFERRABLE,
                    b int NULL UNIQUE NULLS NOT DISTINCT DEFERRABLE INITIALLY DEFERRED CHECK (b > 0) NO INHERIT,
                    c int REFERENCES u (id) MATCH FULL ON UPDATE NO ACTION ON DELETE SET DEFAULT (c) NOT NULL,
                    d int GENERATED ALWAYS AS IDENTITY (START WITH 2), e int GENERATED ALWAYS AS (a + 1) STORED NOT NULL,
                    f text STORAGE external COMPRESSION lz4 DEFAULT 'a'::character varying NOT NULL,
                    g timestamp DEFAULT now() AT TIME ZONE 'utc' - interval '1' day NOT NULL,
                    h int DEFAULT CASE WHEN true THEN NULL ELSE 1 END NOT NULL, i int DEFAULT NULL NULL)""", Settings.EMPTY).getFirst();

        assertThat(table.columns())
                .filteredOn(ColumnSchema::isNullable)
                .map(ColumnSchema::name)
                .containsExactly("b", "i");
        assertThat(table.columns()).hasSize(9);
    }

    @Test
    void evaluatesConstantDefaultsAsPostgresDoes() throws SQLException {
        List<String> definitions = List.of(
                "date DEFAULT DATE '9999-12-31'",
                "interval DEFAULT interval '30 days'",
                "interval DEFAULT INTERVAL '2' day",
                "text[] DEFAULT ARRAY[]::text[]",
                "numeric(4,1)[] DEFAULT ARRAY[1.25, NULL]",
                "text[] DEFAULT ARRAY['a b'::text, 'c']",
                "numeric(10,2) DEFAULT (0)::numeric(10,2) NOT NULL",
                "numeric(10,2) DEFAULT CAST(1.5 AS numeric)",
                "numeric(10,2) DEFAULT 0.075",
                "numeric DEFAULT 1::numeric(4,2)",
                "varchar(3) DEFAULT 'EURO'::character varying(3)",
                "bigint DEFAULT ('-1'::integer)::bigint",
                "real DEFAULT 0.123456789",
                "float8 DEFAULT 0.1::real",
                "text DEFAULT 1.50::int",
                "int DEFAULT 2 + 24 * -60",
                "int DEFAULT 1e3",
                "numeric DEFAULT 1.23456789::real",
                "numeric DEFAULT 1.10::float8",
                "real DEFAULT -0.0",
                "text DEFAULT 'a '::bpchar",
                "text DEFAULT 'a '::char(3) || 'b'",
                "text[] DEFAULT ARRAY[2e1]",
                "text[] DEFAULT ARRAY['a '::bpchar]",
                "json DEFAULT '[1,2]'::jsonb",
                "int DEFAULT 2.5::float8",
                "char(2) DEFAULT 'a'::bpchar",
                "timestamp DEFAULT timestamp without time zone '2026-01-01 10:00'",
                "jsonb DEFAULT '{\"a\":1}'::jsonb");
        try (TestingPostgres server = TestingPostgres.start();
                Connection connection = server.connect()) {
            for (String definition : definitions) {
                String ddl = "CREATE TABLE t (c %s)".formatted(definition);
                Database.execute(connection, "DROP TABLE IF EXISTS t; " + ddl);
                String expected = Database.query(
                                connection, "INSERT INTO t DEFAULT VALUES RETURNING c::text", row -> row.getString(1))
                        .getFirst();
                TableSchema table =
                        SchemaParser.parseTables(ddl, Settings.EMPTY).getFirst();

                assertThat(new RowParser(table, 7).getOmittedValue(table.getColumn("c")))
                        .as(definition)
                        .isEqualTo(
                                ValueParser.parse(expected, table.getColumn("c").type()));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date DEFAULT 'infinity'",
                "int DEFAULT 7 / 2",
                "time(0) DEFAULT '10:00:00.5'",
                "int DEFAULT B'101'::integer",
                "int DEFAULT ('101'::\"bit\")::integer",
                "interval DEFAULT interval '1:30' hour to minute"
            })
    void refusesOnlyTheUseOfAConstantDefaultThatItCannotApply(String definition) {
        ColumnSchema column = SchemaParser.parseTables("CREATE TABLE t (c %s)".formatted(definition), Settings.EMPTY)
                .getFirst()
                .getColumn("c");

        assertThat(column.defaultValue()).isNull();
        assertThatThrownBy(column::checkDefault).hasMessageContaining("unsupported default");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "nextval('s'::regclass)",
                "(now() AT TIME ZONE 'utc')",
                "CURRENT_TIMESTAMP(0)",
                "CURRENT_DATE - 1",
                "('now'::text)::date",
                "1 / random()",
                "CAST(now() AS date)",
                "pg_catalog.now()",
                "CASE WHEN true THEN 1 END"
            })
    void refusesOnlyTheUseOfADefaultThatIsNoConstant(String expression) {
        for (String ddl : List.of(
                "CREATE TABLE t (c date DEFAULT %s, d int)",
                "CREATE TABLE t (c date, d int); ALTER TABLE t ALTER c SET DEFAULT %s",
                "CREATE DOMAIN business_day AS date DEFAULT %s; CREATE TABLE t (c business_day, d int)")) {
            TableSchema table = SchemaParser.parseTables(ddl.replace("%s", expression), Settings.EMPTY)
                    .getFirst();

            assertThat(table.columns()).map(ColumnSchema::defaultValue).containsExactly(null, null);
            assertThatThrownBy(table.getColumn("c")::checkDefault).hasMessageContaining("column \"c\" needs a value");
            assertThat(table.getColumn("d").defaultError()).isNull();
        }
    }

    @Test
    void aGeneratedColumnNeedsAValue() {
        TableSchema table = SchemaParser.parseTables(
                        "CREATE TABLE t (d int, c int GENERATED ALWAYS AS (d * 2) STORED)", Settings.EMPTY)
                .getFirst();

        assertThatThrownBy(table.getColumn("c")::checkDefault).hasMessageContaining("generated column");
    }

    @Test
    void reportsEveryUnsupportedItemUnlessItIsExcluded() {
        String ddl = """
                CREATE TABLE t (a point, b int, c tsvector) PARTITION BY LIST (b);
                CREATE TABLE t_1 (a point, b int, c tsvector) PARTITION BY LIST (b);
                CREATE TABLE t_1_1 (a point, b int, c tsvector);
                CREATE TABLE audit.u (d int) INHERITS (t);
                ALTER TABLE t ATTACH PARTITION t_1 DEFAULT; ALTER TABLE t_1 ATTACH PARTITION t_1_1 DEFAULT""";

        assertThatThrownBy(() -> SchemaParser.parseTables(ddl, Settings.EMPTY))
                .hasMessageContainingAll("type point", "type tsvector", "line 4: INHERITS")
                .hasMessageNotContaining("t_1");
        assertThat(SchemaParser.parseTables(ddl, new Settings(Map.of("schema.exclude", "t.a, t.c,audit.u"))))
                .containsExactly(
                        new TableSchema("t", List.of(new ColumnSchema("b", SqlType.INTEGER, true)), List.of(), null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            CREATE TABLE t (site_id int, a point)              | FEATURE_NOT_SUPPORTED | column "t.a" has the unsupported type point
            CREATE TABLE t (site_id int, a xml[])              | FEATURE_NOT_SUPPORTED | xml[]
            CREATE TABLE t (site_id int, a numeric(50,2))      | FEATURE_NOT_SUPPORTED | numeric(50,2)
            CREATE TABLE t (site_id int, "$version" int)       | FEATURE_NOT_SUPPORTED | reserved
            CREATE TABLE t (site_id int a int)                 | SYNTAX_ERROR          | Schema line 1: syntax error: expected a constraint
            CREATE TABLE t (site_id int                        | SYNTAX_ERROR          | end of file
            CREATE TABLE t (site_id int) CREATE TABLE u (a int) | SYNTAX_ERROR         | expected ";"
            CRATE TABLE t (site_id int)                        | SYNTAX_ERROR          | "crate"
            CREATE TABLE t (site_id int, a int, "A" int)       | SYNTAX_ERROR          | declared twice
            CREATE TABLE t (site_id int, PRIMARY KEY (b))      | UNDEFINED_COLUMN      | "b"
            CREATE TABLE t (a text COLLATE pg_catalog."en-x-icu") | FEATURE_NOT_SUPPORTED | collation "en-x-icu"
            CREATE DOMAIN d text COLLATE "de_DE"; CREATE TABLE t (a d) | FEATURE_NOT_SUPPORTED | collation "de_DE"
            CREATE TABLE a.t (x int); CREATE TABLE b.t (x int) | SYNTAX_ERROR          | a.t and b.t
            CREATE TYPE e AS ENUM ('a'); CREATE TABLE t (a e); ALTER TYPE e ADD VALUE 'b' | FEATURE_NOT_SUPPORTED | enum "e" in its final form
            CREATE TYPE e AS ENUM ('a'); ALTER TYPE e RENAME VALUE 'a' TO 'b'; CREATE TABLE t (a e) | FEATURE_NOT_SUPPORTED | enum "e" in its final form
            CREATE TABLE t (a int); DROP TABLE IF EXISTS u, t  | FEATURE_NOT_SUPPORTED | DROP TABLE
            CREATE TABLE t (a int); ALTER TABLE t INHERIT u    | FEATURE_NOT_SUPPORTED | INHERIT
            CREATE TABLE t (a int); ALTER TABLE t ALTER b SET DEFAULT 1 | UNDEFINED_COLUMN | "t.b"
            CREATE TABLE t (a int); ALTER TABLE u ALTER a SET DEFAULT 1 | UNDEFINED_TABLE | "u"
            CREATE TABLE t (site_id text)                      | CONFIG_FILE_ERROR     | --set site_column.t=COLUMN
            """)
    void namesCauseOfError(String ddl, ErrorCode expectedCode, String expectedMessage) {
        assertFails(expectedCode, expectedMessage, () -> SchemaParser.parse(ddl, Set.of(), Settings.EMPTY));
    }
}
