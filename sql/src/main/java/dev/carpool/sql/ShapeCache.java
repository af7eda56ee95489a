package dev.carpool.sql;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.sql.function.BindingSession;
import dev.carpool.sql.plan.ClockUse;
import io.micrometer.core.instrument.Metrics;
import java.util.function.Supplier;

/** The compiled form of plans from which a {@link ScanRestriction} has been removed. */
final class ShapeCache {
    private final Cache<NormalizedQuery, CompiledQuery> entries;

    /** {@code maxLength} bounds the characters that the queries would have as text. */
    ShapeCache(long maxLength) {
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxLength)
                .weigher((NormalizedQuery key, CompiledQuery query) ->
                        Math.clamp(key.estimateLength() + query.residualSql().length(), 0, Integer.MAX_VALUE))
                .build();
    }

    /** Returns the cached query, or that of compiler, which runs in session. A result that has read the time is not kept. */
    CompiledQuery getOrCompile(NormalizedQuery shape, BindingSession session, Supplier<CompiledQuery> compiler) {
        CompiledQuery compiled = entries.getIfPresent(shape);
        if (compiled != null) {
            Metrics.counter("carpool.compiler.shapes", "source", "cache").increment();
            return compiled;
        }
        compiled = compiler.get();
        if (session.getClockUse() == ClockUse.NONE) {
            entries.put(shape, compiled);
        }
        return compiled;
    }
}
