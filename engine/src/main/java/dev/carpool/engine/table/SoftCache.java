package dev.carpool.engine.table;

import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A few values that can be computed again, so the collector may drop them. It is thread-safe. */
final class SoftCache<K, V> {
    private static final int MAX_ENTRY_COUNT = 8;

    private final Map<K, SoftReference<V>> entries = new ConcurrentHashMap<>();

    /** Threads that ask for one key share a computation. */
    V getOrCompute(K key, Supplier<V> computation) {
        V found = findValue(key);
        if (found != null) {
            return found;
        }
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.clear();
        }
        AtomicReference<V> value = new AtomicReference<>();
        entries.compute(key, (_, entry) -> {
            V held = entry == null ? null : entry.get();
            value.set(held != null ? held : computation.get());
            return new SoftReference<>(value.get());
        });
        return Objects.requireNonNull(value.get());
    }

    @Nullable
    V findValue(K key) {
        SoftReference<V> entry = entries.get(key);
        return entry == null ? null : entry.get();
    }

    void putAll(SoftCache<K, V> other) {
        entries.putAll(other.entries);
    }
}
