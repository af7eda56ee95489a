package dev.carpool.storage.value;

import static dev.carpool.storage.TestingErrors.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.testing.TestingPostgres;
import dev.carpool.storage.Database;
import dev.carpool.storage.schema.SchemaParser;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the stored value, or the SQLSTATE, with that of an INSERT in PostgreSQL. */
class ValueParserTest {
    private static TestingPostgres server;
    private static Database database;

    @BeforeAll
    static void startDatabases() {
        server = TestingPostgres.start();
        database = Database.openInMemory();
    }

    @AfterAll
    static void stopDatabases() {
        database.close();
        server.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            boolean          | t;TRUE; yes ;of;o;0;2;
            smallint         | 32767;32768;-32768;-32769;+007; 5 ;1.5;1e2;-;;٣
            bigint           | 9223372036854775807;9223372036854775808;-9223372036854775808;0x10
            numeric(5,2)     | 1.010;-1.01;999.99;999.995;-0.000;1e2;1e3;.5;5.;1,5;.;1e999999999
            numeric(2,2)     | 0;0.99;0.995
            numeric(38,10)   | 1234567890123456789012345678.0123456789
            numeric          | 1.50;1e3;1.50e1;-0.00;00012;1e-5;x
            real             | 0.1;16777216;0.100000001;0.10000000149011612;1e10;1e38;1e39;1e-50;-0;NaN;-inf;1f
            double precision | 0.1;1e308;1e309;4.9e-324;1e-400;Infinity;0e5;123456789.12345679;0.10000000000000001
            varchar(3)       | abc;abcd;ab ;😀😀😀;;' \\
            char(3)          | a;a  ;abc   ; a;abcd
            date             | 2024-02-29;2023-02-29;2024-2-3;20240203;2024/02/03;0000-01-01;0001-01-01;2024-02-03 00:00:00;x
            time             | 4:05;24:00:00;24:00:01;23:59:59.999999;12:00 AM;01:02:03.5 pm;10:60
            timestamp        | 2024-02-03;2024-02-03T04:05:06.1234560;2024-12-31 24:00;2024-02-03 04:05:60;2024-02-03 25:00
            timestamptz      | 2024-02-03 04:05:06;2024-02-03T04:05:06Z;2024-01-01 00:00:00+05:30;1800-01-01 00:00:00-04:56:02
            interval         | 0;1 year 2 mons 3 days 04:05:06.5;-1 days +02:00:00;-00:00:01;100:00:00;2 weeks 90 minutes;-3 years -1 mons;1 fortnight
            interval         | 1.5 hours;1h 30m;3 04:05:06;-3 -04:05;+1-2 +3 +4:05:06;-1 day, 2:03:04;1 day,2 hours;@ 2 days ago;P1Y2M3DT4H5M6.5S;PT-1.5H
            uuid             | A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11;{a0eebc999c0b4ef8bb6d6bb9bd380a11};a0eebc99
            """)
    void agreesWithPostgres(String typeName, String texts) throws SQLException {
        SqlType type = parseType(typeName);
        try (Connection postgres = server.connect()) {
            Database.execute(postgres, "SET TimeZone = 'UTC'; CREATE TEMP TABLE t (v %s)".formatted(typeName));
            for (String text : texts.split(";", -1)) {
                String actual;
                try {
                    String canonical = ValueParser.parse(text, type);
                    String stored = database.query(
                                    "SELECT CAST(CAST(? AS %s) AS VARCHAR)".formatted(type.getDuckDbType()),
                                    row -> row.getString(1),
                                    canonical)
                            .getFirst();
                    actual = insertValue(postgres, stored);
                    assertThat(actual).startsWith("value ");
                } catch (CarpoolException e) {
                    actual = e.getCode().getSqlState();
                }
                assertThat(actual).as("%s '%s'", typeName, text).isEqualTo(insertValue(postgres, text));
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            numeric(5,2)     | 1.005;-1.005;999.994;-0.001;1e-400
            real             | 16777217;1234567.89;0.123456789;1.2345e-44
            double precision | 9007199254740993;123456789.123456789
            varchar(3)       | `abc  `
            date             | 2024-02-03 23:00:00-05
            time             | 23:59:59.9999999;10:00:00+02
            timestamp        | 2024-02-03T04:05:06.1234565;2024-02-03 04:05+02
            interval         | 00:00:01.0000005
            """)
    void refusesValuesThatPostgresWouldRound(String typeName, String texts) {
        for (String text : texts.split(";", -1)) {
            assertFails(ErrorCode.DATA_EXCEPTION, "exactly", () -> ValueParser.parse(text, parseType(typeName)));
        }
    }

    @Test
    void refusesTextThatPostgresDividesIntoOtherFields() {
        Map<String, String> typeNamesByText = Map.of(
                "2026-03-08 10:30 PM-08", "timestamptz",
                "2026-03-08 10:30:00+001500", "timestamptz",
                "01:023 days", "interval");
        typeNamesByText.forEach((text, typeName) -> assertFails(
                ErrorCode.INVALID_DATETIME_FORMAT, text, () -> ValueParser.parse(text, parseType(typeName))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,5 hours
            ,5 hours
            1 000 hours
            1.02:03:04
            1.5 02:03:04
            -1 02:03:04
            02:03,5
            1h30
            -1h30m
            1 hour 30
            1 day 2 ago
            """)
    void refusesAnIntervalWithANumberThatHasNoUnit(String text) {
        assertFails(ErrorCode.INVALID_DATETIME_FORMAT, text, () -> ValueParser.parse(text, parseType("interval")));
    }

    /** The expected values are those of the earlier releases. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            timestamptz | 2026-03-08 10:30 PM-08  | 2026-03-09 06:30:00.000000
            timestamptz | 2026-03-08 10:30+001500 | 2026-03-08 10:15:00.000000
            timestamptz | 2026-03-08 18:30+18:00  | 2026-03-08 00:30:00.000000
            date[]      | {2026/03-08,NULL}       | {2026-03-08,NULL}
            interval    | 01:023 days             | 0 months 3 days 3720000000 microseconds
            interval    | 3 days 3 days           | 0 months 6 days 0 microseconds
            interval    | 1h30                    | 0 months 0 days 3630000000 microseconds
            """)
    void storedDefaultKeepsAValueThatNewInputCannotHave(String typeName, String text, String expected) {
        ColumnSchema column =
                new ColumnSchema("v", parseType(typeName), true).withDefault(new ColumnSchema.DefaultValue(text));

        assertThat(ValueParser.parse(RowParser.getDefaultText(column), column.type()))
                .isEqualTo(expected);
        assertThatThrownBy(() -> ValueParser.parse(text, column.type())).isInstanceOf(CarpoolException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            jsonb     | [%s0]
            numeric[] | {%s0}
            """)
    void refusesAValueThatExpandsBeyondARow(String typeName, String format) {
        long elementCount =
                Math.max(ValueParser.MAX_TEXT_LENGTH, Runtime.getRuntime().maxMemory() / 16) / 900 + 1;
        String text = format.formatted("1e-900,".repeat(Math.toIntExact(elementCount)));

        assertFails(
                ErrorCode.PROGRAM_LIMIT_EXCEEDED, "normal form", () -> ValueParser.parse(text, parseType(typeName)));
    }

    @Test
    void normalizesJsonbWithLongKeysAndNumbers() {
        String key = "k".repeat(60_000);

        assertThat(ValueParser.parse(
                        "{\"%s\":1e-1000,\"b\":{\"y\":1,\"x\":[1,{}],\"y\":2}}".formatted(key), SqlType.JSONB))
                .isEqualTo("{\"b\": {\"x\": [1, {}], \"y\": 2}, \"%s\": 0.%s1}".formatted(key, "0".repeat(999)));
    }

    @Test
    void refusesValuesThatCannotBeStored() {
        assertFails(ErrorCode.FEATURE_NOT_SUPPORTED, "NaN", () -> ValueParser.parse("NaN", parseType("numeric")));
        assertFails(ErrorCode.DATA_EXCEPTION, "U+0000", () -> ValueParser.parse("a\0", SqlType.TEXT));
        assertFails(ErrorCode.DATA_EXCEPTION, "U+D83D", () -> ValueParser.parse("a\uD83D", SqlType.TEXT));
    }

    private static SqlType parseType(String typeName) {
        return SchemaParser.parse("CREATE TABLE t (v %s)".formatted(typeName), Set.of("t"), Settings.EMPTY)
                .getTable("t")
                .getColumn("v")
                .type();
    }

    /** Returns the text of the inserted value, or the SQLSTATE. */
    private static String insertValue(Connection postgres, String text) {
        try {
            return Database.query(
                            postgres,
                            "INSERT INTO t VALUES (%s) RETURNING v::text".formatted(SqlText.quoteLiteral(text)),
                            row -> "value " + row.getString(1))
                    .getFirst();
        } catch (SQLException e) {
            return e.getSQLState();
        }
    }
}
