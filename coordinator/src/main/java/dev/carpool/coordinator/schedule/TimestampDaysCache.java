package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.loop.EventLoop;
import dev.carpool.core.IntRanges;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.TimestampDays;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The results of day queries by version, so that only the first query of a version waits for one. */
final class TimestampDaysCache {
    /** Like any result, an entry serves fresh queries for a limited time, after which the sites confirm its version again. */
    private static final Duration MAX_FRESH_AGE = Duration.ofMinutes(1);

    /** A day query that has found its timestamp unrelated to the date does not run again for this long. */
    private static final Duration UNRELATED_RETRY_INTERVAL = Duration.ofHours(1);

    /** In runs, of about 32 bytes each. */
    private static final int MAX_WEIGHT = 500_000;

    private static final int ENTRY_WEIGHT = 64;

    /** The version of an entry that holds for all versions. */
    private static final long ANY_VERSION = 0;

    private final EventLoop loop;
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();
    private int totalWeight;

    private record Key(CompiledQuery dayQuery, long version, IntRanges excludedSites) {}

    /** {@code days} is null if the timestamp is unrelated to the date. */
    record Entry(Attempt attempt, @Nullable TimestampDays days, long addedAtNanos) {
        int getWeight() {
            return ENTRY_WEIGHT + (days == null ? 0 : days.runs().size());
        }
    }

    TimestampDaysCache(EventLoop loop) {
        this.loop = loop;
    }

    /** With {@code isFallback}, the query reads an old version because of offline sites, which cannot have changed it. */
    Optional<Entry> findEntry(CompiledQuery dayQuery, long version, IntRanges excludedSites, boolean isFallback) {
        return Optional.ofNullable(entries.get(new Key(dayQuery, version, excludedSites)))
                .filter(entry -> isFallback || isYoungerThan(entry, MAX_FRESH_AGE))
                .or(() -> Optional.ofNullable(entries.get(new Key(dayQuery, ANY_VERSION, excludedSites)))
                        .filter(entry -> isYoungerThan(entry, UNRELATED_RETRY_INTERVAL)));
    }

    Entry addEntry(Attempt attempt, @Nullable TimestampDays days) {
        Entry entry = new Entry(attempt, days, loop.getNanos());
        Entry replaced = entries.putLast(
                new Key(
                        attempt.key.compiled(),
                        days == null ? ANY_VERSION : attempt.key.version(),
                        attempt.key.excludedSites()),
                entry);
        totalWeight += entry.getWeight() - (replaced == null ? 0 : replaced.getWeight());
        while (totalWeight > MAX_WEIGHT) {
            totalWeight -= entries.pollFirstEntry().getValue().getWeight();
        }
        return entry;
    }

    private boolean isYoungerThan(Entry entry, Duration age) {
        return loop.getNanos() - entry.addedAtNanos < age.toNanos();
    }
}
