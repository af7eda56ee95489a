package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The hub's aggregates by definition, with the handles that keep each from being evicted. */
final class AggregateRegistry {
    private static final double USE_HALF_LIFE_NANOS = Duration.ofHours(1).toNanos();

    private final StoreContext store;
    private final Map<AggregateDefinition, Entry> entries = new HashMap<>();

    /** An aggregate and its use. The registry's lock guards the counters. */
    static final class Entry {
        final StoredAggregate aggregate;
        final DerivedRollups rollups;
        final ReferenceCorrections corrections;
        private int handleCount;
        private double useCount = 1;
        private long usedNanos = System.nanoTime();

        private Entry(StoreContext store, AggregateDefinition definition) {
            aggregate = new StoredAggregate(store, definition);
            rollups = new DerivedRollups(store, aggregate);
            corrections = new ReferenceCorrections(store, aggregate);
        }

        void dropDerivedTables() {
            rollups.dropAll();
            corrections.dropAll();
        }
    }

    /** Keeps an aggregate until it is closed. */
    final class Handle implements AutoCloseable {
        private final Entry entry;

        private Handle(Entry entry) {
            this.entry = entry;
            entry.handleCount++;
        }

        StoredAggregate getAggregate() {
            return entry.aggregate;
        }

        Entry getEntry() {
            return entry;
        }

        /** Drops an aggregate that is not retained. */
        @Override
        public void close() {
            synchronized (AggregateRegistry.this) {
                entry.handleCount--;
            }
            if (!store.settings.isRetaining()) {
                drop(entry);
            }
        }
    }

    AggregateRegistry(StoreContext store) {
        this.store = store;
    }

    /** Returns the retained aggregate of a definition, or a private one if the hub retains nothing. */
    synchronized Handle open(AggregateDefinition definition, int queryCount) {
        Entry entry = store.settings.isRetaining()
                ? entries.computeIfAbsent(definition, _ -> new Entry(store, definition))
                : new Entry(store, definition);
        entry.useCount = getUseCount(entry) + queryCount;
        entry.usedNanos = System.nanoTime();
        return new Handle(entry);
    }

    synchronized List<Entry> getEntries() {
        return List.copyOf(entries.values());
    }

    /** Returns the number of queries that an aggregate served, with older ones counting less. */
    synchronized double getUseCount(Entry entry) {
        return entry.useCount * Math.pow(0.5, (System.nanoTime() - entry.usedNanos) / USE_HALF_LIFE_NANOS);
    }

    /** Forgets the cells of some sites, unless the aggregate is in use. Returns whether it did. */
    synchronized boolean evict(Entry entry, IntRanges sites) {
        if (entry.handleCount > 0) {
            return false;
        }
        entry.aggregate.visitPartitions((partition, _) -> {
            if (sites.contains(partition.siteId)) {
                partition.revisions.clear();
            }
        });
        return true;
    }

    /** Drops an aggregate that holds nothing and is not in use. Returns whether it did. */
    boolean dropIfEmpty(Entry entry) {
        synchronized (this) {
            if (entry.handleCount > 0 || !entry.aggregate.isEmpty()) {
                return false;
            }
            entries.remove(entry.aggregate.definition);
        }
        drop(entry);
        return true;
    }

    private void drop(Entry entry) {
        entry.dropDerivedTables();
        entry.aggregate.table.drop();
    }
}
