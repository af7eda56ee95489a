package dev.carpool.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.plan.ClockUse;
import dev.carpool.sql.value.DateTimes;
import dev.carpool.sql.value.TimeZones;
import java.time.LocalDate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compiled queries by their text and context. The time is part of the key only as far as a query has read it. */
final class StatementCache {
    private final Cache<Key, Entry> entries;

    /** The context has no timestamps unless the query has read the exact time. */
    record Key(String sql, QueryContext context) {
        int getLength() {
            return sql.length()
                    + Math.toIntExact(context.namespace().getLength())
                    + context.parameters().stream()
                            .mapToInt(parameter ->
                                    String.valueOf(parameter.text()).length())
                            .sum();
        }
    }

    /** {@code localDate} is the value of {@code current_date}, if the query has read only that. */
    private record Entry(
            CompiledQuery query,
            ClockUse clockUse,
            @Nullable LocalDate localDate) {}

    /** {@code maxLength} bounds the characters of SQL, to which the size of a compiled query is proportional. */
    StatementCache(long maxLength) {
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxLength)
                .weigher((Key key, Entry entry) ->
                        key.getLength() + entry.query.residualSql().length())
                .build();
    }

    Optional<CompiledQuery> findQuery(String sql, QueryContext context) {
        Entry entry = entries.getIfPresent(new Key(sql, context.withoutTimestamps()));
        if (entry == null || entry.clockUse == ClockUse.INSTANT) {
            entry = entries.getIfPresent(new Key(sql, context));
        }
        return entry == null || (entry.localDate != null && !entry.localDate.equals(getLocalDate(context)))
                ? Optional.empty()
                : Optional.of(entry.query);
    }

    void putQuery(String sql, QueryContext context, ClockUse clockUse, CompiledQuery query) {
        entries.put(
                new Key(sql, clockUse == ClockUse.INSTANT ? context : context.withoutTimestamps()),
                new Entry(query, clockUse, clockUse == ClockUse.DATE ? getLocalDate(context) : null));
    }

    private static LocalDate getLocalDate(QueryContext context) {
        return DateTimes.toLocal(
                        DateTimes.ofEpochMicros(context.nowMicros()), TimeZones.parseSessionZone(context.timeZone()))
                .toLocalDate();
    }
}
