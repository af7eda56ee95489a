package dev.carpool.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares conditions on timestamps and dates with PostgreSQL, on rows whose timestamp and date can disagree. */
class TimeDifferentialTest {
    private static final int SITE_COUNT = 3;

    /** The rows span the start of daylight saving time in New York on March 8, and its end on Lord Howe Island on April 5. */
    private static final LocalDate FIRST_DATE = LocalDate.of(2026, 2, 25);

    private static final int DATE_COUNT = 45;
    private static final Instant NOW = Instant.parse("2026-04-10T10:30:00Z");
    private static final List<String> ZONES =
            List.of("UTC", "UTC", "America/New_York", "Australia/Lord_Howe", "Pacific/Kiritimati", "Etc/GMT+12");
    private static final String COLUMNS =
            "site_id integer NOT NULL, receipt integer NOT NULL, item integer, amount numeric(6, 2)";
    private static final List<Table> TABLES = List.of(
            new Table("regular", "day date NOT NULL, sold_at timestamp NOT NULL", "day", LocalDate::toString, false),
            new Table("irregular", "day date, sold_at timestamp", "day", LocalDate::toString, true),
            new Table("zoned", "day date NOT NULL, sold_at timestamptz", "day", LocalDate::toString, true),
            new Table(
                    "keyed",
                    "date_key integer, sold_at timestamptz",
                    "date_key",
                    DateTimeFormatter.BASIC_ISO_DATE::format,
                    true),
            new Table("undated", "day text, sold_at timestamp", "CAST(sold_at AS date)", LocalDate::toString, true),
            new Table("instants", "day text, sold_at timestamptz", "CAST(sold_at AS date)", LocalDate::toString, true));

    private static TestingDatabases databases;

    private record Table(
            String name,
            String timeColumns,
            String dateColumn,
            Function<LocalDate, String> formatDate,
            boolean hasIrregularRows) {}

    @BeforeAll
    static void startDatabases() throws IOException, SQLException {
        databases = new TestingDatabases(
                String.join(
                        "",
                        TABLES.stream()
                                .map(table ->
                                        "CREATE TABLE %s (%s, %s);".formatted(table.name, COLUMNS, table.timeColumns))
                                .toList()),
                Set.of(),
                Map.of(),
                SITE_COUNT);
        databases.executeOnPostgres(
                "CREATE FUNCTION public.now() RETURNS timestamptz RETURN timestamptz '" + NOW + "'");
        databases.executeOnPostgres("SET search_path = public, pg_catalog");
        for (Table table : TABLES) {
            databases.insert(table.name, createRows(table));
        }
    }

    @AfterAll
    static void stopDatabases() throws SQLException {
        databases.close();
    }

    /** The properties {@code carpool.seed} and {@code carpool.queryCount} select a longer run. */
    @TestFactory
    Stream<DynamicTest> answersRandomQueries() {
        return LongStream.iterate(Long.getLong("carpool.seed", 0), seed -> seed + 1)
                .limit(Long.getLong("carpool.queryCount", 250))
                .mapToObj(seed -> dynamicTest("seed " + seed, () -> {
                    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
                    checkQuery(new Generator(random, choose(random, TABLES)).createQuery(), choose(random, ZONES));
                }));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            sum(amount) | sold_at >= '2026-04-01 10:30'                      | UTC | [2026-04-02, 2026-04-11] | [2026-04-01, 2026-04-02]
            sum(amount) | sold_at >= '2026-04-01'                            | UTC | [2026-04-01, 2026-04-11] |
            sum(amount) | sold_at > '2026-04-01 10:30' AND sold_at < '2026-04-04' | UTC | [2026-04-02, 2026-04-04] | [2026-04-01, 2026-04-02]
            sum(amount) | date_trunc('month', sold_at) = '2026-03-01'        | UTC | [2026-03-01, 2026-04-01] |
            sum(amount) | sold_at >= timestamptz '2026-04-02 01:00Z'         | America/New_York | [2026-04-02, 2026-04-11] | [2026-04-01, 2026-04-02]
            sum(amount) | sold_at >= timestamptz '2026-03-08 07:00Z'         | America/New_York | [2026-03-10, 2026-04-11] | [2026-03-07, 2026-03-10]
            max(amount) | sold_at >= '2026-04-10 10:30'                      | UTC |                          | [2026-04-10, 2026-04-11]
            count(DISTINCT (site_id, receipt)) | sold_at > '2026-04-01 10:30' | UTC |                         | [2026-04-01, 2026-04-11]
            """)
    void readsWholeDatesWithoutTheTimestamp(
            String call, String condition, String zone, @Nullable String wholeDates, @Nullable String edgeDates)
            throws SQLException {
        CompiledQuery query = checkQuery("SELECT %s FROM regular WHERE %s".formatted(call, condition), zone);

        assertThat(TestingDatabases.describe(databases.applyDays(query))
                        .lines()
                        .map(line -> (line.contains(" where[") ? "edge" : "whole") + line.replaceAll(".* dates", "")))
                .containsExactlyElementsOf(Stream.concat(
                                Stream.ofNullable(wholeDates).map("whole"::concat),
                                Stream.ofNullable(edgeDates).map("edge"::concat))
                        .toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            count(*) FROM instants WHERE sold_at >= now() - interval '35 days' | America/New_York | instants dates[2026-03-07, *]; instants where[(sold_at >= 2026-03-06 11:30:00)] dates[2026-03-06, 2026-03-07]
            count(*) FROM instants WHERE sold_at >= '2026-03-09'               | America/New_York | instants dates[2026-03-10, *]; instants where[(sold_at >= 2026-03-09 04:00:00)] dates[2026-03-09, 2026-03-10]
            count(*) FROM instants WHERE sold_at >= '2026-03-09'               | UTC | instants dates[2026-03-09, *]
            CAST(sold_at AS date), count(*) FROM undated WHERE extract(year FROM sold_at) = 2026 GROUP BY 1 | Asia/Tokyo | undated by[$date] dates[2026-01-01, 2027-01-01]
            item FROM undated WHERE sold_at > '2026-04-09 12:00' ORDER BY 1 LIMIT 1 | UTC | derived[undated] by[$c0] dates[2026-04-09, *]
            """)
    void selectsHiddenDatesWithoutADayQuery(String sql, String zone, String expectedFragments) throws SQLException {
        CompiledQuery query = checkQuery("SELECT " + sql, zone);

        assertThat(query.timestampBounds()).isEmpty();
        assertThat(TestingDatabases.describe(query).replace("\n", "; ")).isEqualTo(expectedFragments);
    }

    private static CompiledQuery checkQuery(String sql, String zone) throws SQLException {
        databases.executeOnPostgres("SET TimeZone = '" + zone + "'");
        return databases.assertSameRows(sql, new QueryContext(NOW.toEpochMilli() * 1000, zone, List.of()));
    }

    private static List<List<Object>> createRows(Table table) {
        Random random = new Random(table.name.hashCode());
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < 20 * DATE_COUNT; index++) {
            LocalDate date = FIRST_DATE.plusDays(index % DATE_COUNT);
            LocalDateTime time = createTime(random, date);
            String dateText = table.formatDate.apply(date);
            if (table.hasIrregularRows) {
                switch (random.nextInt(300)) {
                    case 0, 1 -> time = time.minusDays(1 + random.nextInt(30));
                    case 2 -> time = time.plusDays(1);
                    case 3 -> time = null;
                    case 4 -> time = random.nextBoolean() ? time.withYear(3) : time.withYear(9998);
                    case 5 -> dateText = table.timeColumns.contains("NOT NULL") ? dateText : null;
                    case 6 -> dateText = table.dateColumn.equals("day") ? "9999-12-31" : "2147483647";
                    default -> {}
                }
            }
            rows.add(Arrays.asList(
                    1 + random.nextInt(SITE_COUNT),
                    random.nextInt(60),
                    random.nextInt(9) == 0 ? null : random.nextInt(40),
                    random.nextInt(9) == 0 ? null : random.nextInt(-20, 100),
                    dateText,
                    time == null ? null : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)));
        }
        return rows;
    }

    /** Rows and bounds often fall on the ends of a day, and on each other. */
    private static LocalDateTime createTime(Random random, LocalDate date) {
        return switch (random.nextInt(6)) {
            case 0 -> date.atStartOfDay();
            case 1 -> date.atTime(23, 59, 59, 999_999_000);
            default -> date.atTime(random.nextInt(24), 30 * random.nextInt(2));
        };
    }

    private static <T> T choose(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private record Generator(Random random, Table table) {
        String createQuery() {
            String rowsSql = " FROM %s WHERE %s".formatted(table.name, createCondition());
            return switch (random.nextInt(9)) {
                case 0 -> "SELECT item, sold_at, now()" + rowsSql;
                case 1 ->
                    "SELECT item, %s, sum(amount)%s GROUP BY 1 ORDER BY sum(amount) DESC NULLS LAST, 1 LIMIT 3"
                            .formatted(createCall(), rowsSql);
                case 2 ->
                    "SELECT %s%s AND item IN (SELECT item FROM %s WHERE %s AND amount > 95)"
                            .formatted(createCall(), rowsSql, table.name, createCondition());
                case 5 ->
                    "SELECT n, count(*) FROM (SELECT sum(amount) AS n%s GROUP BY site_id, receipt) b GROUP BY 1"
                            .formatted(rowsSql);
                case 3, 4 -> "SELECT %s, %s%s".formatted(createCall(), createCall(), rowsSql);
                default ->
                    "SELECT %s, %s, %s, %s%s GROUP BY 1"
                            .formatted(createKey(), createCall(), createCall(), createCall(), rowsSql);
            };
        }

        private String createKey() {
            return chooseText(
                    "item",
                    "site_id",
                    table.dateColumn,
                    "date_trunc('%s', sold_at)".formatted(chooseText("day", "week", "month")),
                    "extract(%s FROM sold_at)".formatted(chooseText("hour", "dow", "month", "year")),
                    createDateCondition(),
                    "CASE WHEN %s THEN 'this' WHEN %s THEN 'last' END"
                            .formatted(createDateCondition(), createDateCondition()));
        }

        private String createCall() {
            String condition = chooseText(
                    createDateCondition(),
                    createDateCondition(),
                    createDateCondition() + " AND amount > 20",
                    createDateCondition() + " OR item = 3",
                    createTimestampCondition());
            return chooseText(
                    "count(*)",
                    "sum(amount)",
                    "count(item), now()",
                    "max(sold_at)",
                    "count(DISTINCT item)",
                    "count(DISTINCT (site_id, receipt))",
                    "percentile_disc(0.5) WITHIN GROUP (ORDER BY amount)",
                    "%s FILTER (WHERE %s)"
                            .formatted(
                                    chooseText(
                                            "sum(amount)",
                                            "count(*)",
                                            "min(amount)",
                                            "count(DISTINCT item)",
                                            "count(DISTINCT (site_id, receipt))"),
                                    condition),
                    "round(avg(amount) FILTER (WHERE %s), 6)".formatted(condition),
                    "%s(CASE WHEN %s THEN amount %s END)"
                            .formatted(
                                    chooseText("sum", "sum", "max", "count"),
                                    condition,
                                    chooseText("", "ELSE 0.00", "ELSE -amount")));
        }

        private String createCondition() {
            String first = createTimestampCondition();
            return switch (random.nextInt(9)) {
                case 0 -> "NOT (%s)".formatted(first);
                case 1 ->
                    "(%s OR %s)"
                            .formatted(first, chooseText(createTimestampCondition(), "sold_at IS NULL", "item = 3"));
                case 2 -> "%s AND %s".formatted(first, createTimestampCondition());
                case 3 -> "%s AND %s".formatted(first, chooseText(createDateCondition(), "site_id < 3", "item < 30"));
                case 4, 5 -> chooseText(createDateCondition(), "true");
                default -> first;
            };
        }

        private String createTimestampCondition() {
            String value = chooseText(
                    "sold_at",
                    "sold_at",
                    "sold_at",
                    "CAST(sold_at AS date)",
                    "CAST(sold_at AS timestamp)",
                    "CAST(sold_at AS timestamp(0))",
                    "date_trunc('%s', sold_at)".formatted(chooseText("minute", "hour", "day", "week", "month")),
                    "sold_at AT TIME ZONE '%s'".formatted(choose(random, ZONES)));
            return switch (random.nextInt(8)) {
                case 0 -> "%s BETWEEN %s AND %s".formatted(value, createTimestamp(), createTimestamp());
                case 1 ->
                    "%s %s (%s, %s)".formatted(value, chooseText("IN", "NOT IN"), createTimestamp(), createTimestamp());
                default -> "%s %s %s".formatted(value, chooseOperator(), createTimestamp());
            };
        }

        private String createDateCondition() {
            String column = table.dateColumn;
            return switch (random.nextInt(8)) {
                case 0, 1 -> "(%s BETWEEN %s AND %s)".formatted(column, createDate(), createDate());
                case 2 -> "(%s IN (%s, %s) OR %1$s IS NULL)".formatted(column, createDate(), createDate());
                default -> "(%s %s %s)".formatted(column, chooseOperator(), createDate());
            };
        }

        private String createTimestamp() {
            if (random.nextInt(3) == 0) {
                return "now() - interval '%d %s'".formatted(random.nextInt(DATE_COUNT), chooseText("days", "hours"));
            }
            return "%s '%s'"
                    .formatted(chooseText("timestamp", "timestamptz", "date"), createTime(random, chooseDate()));
        }

        private String createDate() {
            return "'" + table.formatDate.apply(chooseDate()) + "'";
        }

        private LocalDate chooseDate() {
            return random.nextInt(4) == 0
                    ? choose(random, List.of(LocalDate.of(2026, 3, 8), LocalDate.of(2026, 4, 5)))
                    : FIRST_DATE.plusDays(random.nextInt(-2, DATE_COUNT + 2));
        }

        private String chooseOperator() {
            return chooseText("=", "<>", "<", "<=", ">", ">=", ">=");
        }

        private String chooseText(String... choices) {
            return choose(random, List.of(choices));
        }
    }
}
