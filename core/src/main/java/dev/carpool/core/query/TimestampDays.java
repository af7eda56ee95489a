package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The days on which a timestamp column falls for each date of a table, at one snapshot version. A day is counted like a
 * date, in UTC for a timestamptz. The pair of each row is in a run, and a run can also have pairs without rows.
 */
public record TimestampDays(List<Run> runs) {
    /** A timestamp with more runs is unrelated to the date, and selects no dates. */
    public static final int MAX_RUN_COUNT = 4096;

    /** A run spans at most this many dates, so two rare rows with one offset do not affect all dates between them. */
    private static final int MAX_RUN_LENGTH = 64;

    private static final List<ResultColumn> COLUMNS = Stream.of("day_offset", "first_date", "last_date")
            .map(name -> new ResultColumn(name, SqlType.TEXT))
            .toList();

    /** The dates from firstDate to lastDate inclusive, each with the day that is dayOffset greater. */
    public record Run(long dayOffset, int firstDate, int lastDate) {}

    /**
     * Returns the day query, whose rows {@link #parse} reads. Its fragment has only row counts, so hubs maintain it from
     * the change log.
     *
     * @param scope gives the table, the sites and the dates
     */
    public static CompiledQuery createQuery(Fragment scope, ColumnSchema dateColumn, Expression.Column timestamp) {
        Expression date = new Expression.Column(dateColumn.name(), dateColumn.type());
        Expression day = new Expression.Call("cast", "CAST({0} AS DATE)", List.of(timestamp), SqlType.DATE, false);
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table(scope.definition().source().findDatedTable().orElseThrow()),
                List.of(),
                List.of(date, day),
                List.of());
        String sql = """
                SELECT CAST(day_offset AS VARCHAR), CAST(min(row_date) AS VARCHAR), CAST(max(row_date) AS VARCHAR) \
                FROM (SELECT CAST(%2$s AS BIGINT) - %1$s AS day_offset, %1$s AS row_date, %1$s // %3$d AS run_index \
                FROM %4$s) AS t GROUP BY day_offset, run_index LIMIT %5$d""".formatted(
                        toDateSql(definition, date),
                        toDateSql(definition, day),
                        MAX_RUN_LENGTH,
                        SqlText.quoteIdentifier(CompiledQuery.getFragmentName(0)),
                        MAX_RUN_COUNT + 1);
        return new CompiledQuery(
                List.of(new Fragment(definition, scope.siteFilter(), scope.dates(), scope.dateFilter())),
                sql,
                Map.of(),
                COLUMNS);
    }

    /** Returns empty if the day query has reached its limit. */
    public static Optional<TimestampDays> parse(List<List<@Nullable String>> rows) {
        return rows.size() > MAX_RUN_COUNT
                ? Optional.empty()
                : Optional.of(new TimestampDays(rows.stream()
                        .map(row -> new Run(
                                Long.parseLong(Objects.requireNonNull(row.get(0))),
                                Integer.parseInt(Objects.requireNonNull(row.get(1))),
                                Integer.parseInt(Objects.requireNonNull(row.get(2)))))
                        .toList()));
    }

    /** Returns a superset of the dates that have a row whose timestamp falls on one of the days. */
    public IntRanges findDates(IntRanges days) {
        return IntRanges.from(runs.stream()
                .flatMapToInt(run -> IntStream.rangeClosed(run.firstDate, run.lastDate)
                        .filter(date -> days.contains(
                                Math.clamp(date + run.dayOffset, DateRanges.NULL_DATE, DateRanges.LAST_DATE)))));
    }

    private static String toDateSql(AggregateDefinition definition, Expression key) {
        Expression.Column column =
                AggregateRows.getKeyColumn(definition, definition.keys().indexOf(key));
        return DateRanges.toDateSql(new ColumnSchema(column.name(), column.type(), true));
    }
}
