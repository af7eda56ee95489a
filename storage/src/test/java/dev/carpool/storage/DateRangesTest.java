package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DateRangesTest {
    private static final ColumnSchema COLUMN = new ColumnSchema("k", SqlType.BIGINT, true);
    private static final String KEYS_SQL = """
            (FROM range(-300, 300) UNION ALL FROM range(2147483644, 2147483650) UNION ALL FROM range(-2147483650, -2147483644)
             UNION ALL VALUES (NULL), (9223372036854775807)) AS t(k)""";

    @Test
    void selectsTheSameRowsInSqlAsInJava() {
        Random random = new Random(1);
        try (Database database = Database.open(new Database.Options(null, 1, 256, null))) {
            for (int iteration = 0; iteration < 20; iteration++) {
                IntStream extremes = IntStream.of(
                        DateRanges.NULL_DATE,
                        DateRanges.FIRST_DATE,
                        DateRanges.FIRST_DATE + 1,
                        DateRanges.LAST_DATE - 1,
                        DateRanges.LAST_DATE);
                IntRanges dates =
                        IntRanges.from(IntStream.concat(extremes, IntStream.range(-iteration * 15, iteration * 15))
                                .filter(_ -> random.nextBoolean()));
                String sql = "SELECT k, %s, %s FROM %s"
                        .formatted(DateRanges.toDateSql(COLUMN), DateRanges.toPredicateSql(COLUMN, dates), KEYS_SQL);
                List<Boolean> matches = database.query(sql, row -> {
                    int date = row.getObject(1) == null ? DateRanges.NULL_DATE : DateRanges.toDate(row.getLong(1));
                    return row.getInt(2) == date && row.getBoolean(3) == dates.contains(date);
                });
                assertThat(matches).as(sql).containsOnly(true);
            }
        }
    }

    @Test
    void skipsGapsWhenItSelectsTheLatestDates() {
        IntRanges dates = IntRanges.range(20251201, 20251232).union(IntRanges.of(20260101, 99991231));

        assertThat(DateRanges.selectLatest(dates, 4)).isEqualTo(IntRanges.range(20251230, Integer.MAX_VALUE));
        assertThat(DateRanges.selectLatest(dates, 400)).isEqualTo(IntRanges.range(20251201, Integer.MAX_VALUE));
    }
}
