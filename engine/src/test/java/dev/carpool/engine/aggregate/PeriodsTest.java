package dev.carpool.engine.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.Database;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeriodsTest {

    /** An aggregate's rows get their period from SQL, and are selected by the periods that Java computes. */
    @Test
    void sqlAndJavaAgreeOnTheStartsOfPeriods(@TempDir Path directory) {
        Random random = new Random(1);
        List<Integer> dates = IntStream.concat(
                        IntStream.range(-70, 70), random.ints(300, -2_000_000_000, 2_000_000_000))
                .boxed()
                .toList();
        String valuesSql = dates.stream().map(date -> "(" + date + ")").collect(Collectors.joining(", "));
        try (Database database = Database.open(new Database.Options(null, 1, 256, directory))) {
            for (int length : Periods.LENGTHS) {
                List<Integer> expected = dates.stream()
                        .map(date -> Periods.getPeriod(date, length).getStart(0))
                        .toList();
                String sql =
                        "SELECT %s, %s - DATE '1970-01-01' FROM (SELECT k, DATE '1970-01-01' + k AS d FROM (VALUES %s) v(k))"
                                .formatted(
                                        Expressions.toSql(
                                                Periods.createStart(new Column("k", SqlType.INTEGER), length)),
                                        Expressions.toSql(Periods.createStart(new Column("d", SqlType.DATE), length)),
                                        valuesSql);

                assertThat(database.query(sql, row -> row.getInt(1))).isEqualTo(expected);
                assertThat(database.query(sql, row -> row.getInt(2))).isEqualTo(expected);
            }
        }
    }

    @Test
    void wholeMonthsLieWithinTheDates() {
        assertThat(Periods.selectWhole(createRange("2024-01-02", "2024-04-30"), Periods.MONTH))
                .isEqualTo(createRange("2024-02-01", "2024-04-01"));
        assertThat(Periods.selectWhole(createRange("2023-02-01", "2023-03-01"), Periods.MONTH))
                .isEqualTo(createRange("2023-02-01", "2023-03-01"));
        assertThat(Periods.selectWhole(createRange("2024-02-01", "2024-02-29"), Periods.MONTH))
                .isEqualTo(IntRanges.EMPTY);
    }

    private static IntRanges createRange(String start, String end) {
        return IntRanges.range((int) LocalDate.parse(start).toEpochDay(), (int)
                LocalDate.parse(end).toEpochDay());
    }
}
