package dev.carpool.coordinator.schedule;

import dev.carpool.core.SharingMode;
import dev.carpool.core.config.Membership;
import dev.carpool.core.query.TimestampDays;
import dev.carpool.protocol.ResultPage;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and caches the results of the stages that find the days of a range of timestamps. */
final class DayQueries {
    private final SharingMode sharing;
    private final TimestampDaysCache timestampDays;
    private final KeyReader keyReader;
    private final Supplier<Membership> membership;
    private final MeterRegistry metrics;

    DayQueries(
            SharingMode sharing,
            TimestampDaysCache timestampDays,
            KeyReader keyReader,
            Supplier<Membership> membership,
            MeterRegistry metrics) {
        this.sharing = sharing;
        this.timestampDays = timestampDays;
        this.keyReader = keyReader;
        this.membership = membership;
        this.metrics = metrics;
    }

    /** Without retention, a day query would read the whole history for each query. */
    void enableFor(PendingQuery query) {
        query.stages.setUsesDays(sharing == SharingMode.FULL);
    }

    /** Ends the day queries of a query whose results at the version are known. */
    void applyCachedDays(PendingQuery query, long version) {
        while (query.stages.getCurrent().purpose() instanceof Stage.FindDays) {
            TimestampDaysCache.Entry entry = findDays(query, version).orElse(null);
            if (entry == null) {
                return;
            }
            query.stages.applyDays(entry.attempt(), entry.days());
        }
    }

    /** Ends a day query. Its members after the first find the result in the cache. */
    void readDays(
            PendingQuery query, Attempt attempt, ResultHandle result, @Nullable ResultPage firstPage, Runnable onDone) {
        query.transitionTo(new QueryState.ReadingKeys());
        metrics.counter("carpool.scheduler.day_query_waits").increment();
        Consumer<Optional<TimestampDaysCache.Entry>> onEntry = entry -> {
            entry.ifPresentOrElse(
                    found -> query.stages.applyDays(found.attempt(), found.days()),
                    () -> query.stages.applyDays(attempt, null));
            onDone.run();
        };
        Optional<TimestampDaysCache.Entry> cached = findDays(query, attempt.key.version());
        if (cached.isPresent()) {
            onEntry.accept(cached);
        } else if (result.pageCount() > 1) {
            onEntry.accept(Optional.of(timestampDays.addEntry(attempt, null)));
        } else {
            keyReader.readRows(
                    query,
                    result,
                    firstPage,
                    rows -> onEntry.accept(rows.map(values -> timestampDays.addEntry(
                            attempt, TimestampDays.parse(values).orElse(null)))));
        }
    }

    private Optional<TimestampDaysCache.Entry> findDays(PendingQuery query, long version) {
        return timestampDays
                .findEntry(
                        query.stages.getCurrent().query(),
                        version,
                        query.excludedSites,
                        !query.retries.getLaggingSites().isEmpty())
                .filter(entry -> entry.attempt().isValidUnder(membership.get()));
    }
}
