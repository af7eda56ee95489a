package dev.carpool.coordinator.schedule;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.protocol.Confirmation;
import dev.carpool.protocol.Failure;
import dev.carpool.protocol.ResolveFilters;
import dev.carpool.protocol.ResolveFilters.LastChange;
import dev.carpool.protocol.ResolveFilters.ReferenceColumn;
import dev.carpool.protocol.ResolveFilters.Selection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The selections of site and date filters. A selection is keyed by the last changes of the reference columns that its filter
 * reads, so it serves every version at which a hub has reported the same last changes.
 */
final class FilterCache {
    private static final int MAX_BYTES = 32 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;
    private static final int MAX_SELECTIONS_PER_FILTER = 4;
    private static final int MAX_VERSION_COUNT = 256;

    /** The filters that count as recent: the most recently used, from at most this long ago. */
    private static final int MAX_RECENT_FILTER_COUNT = 2048;

    private static final Duration MAX_RECENT_FILTER_AGE = Duration.ofMinutes(65);

    /** In the order of their last use by a query. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    /** In the order of their last use. */
    private final SequencedMap<Long, ReferenceState> statesByVersion = new LinkedHashMap<>(16, 0.75f, true);

    private final Set<ReferenceColumn> columns = new LinkedHashSet<>();
    private long byteCount;

    private record Key(FragmentFilter filter, IntRanges sites) {}

    /** A hub's report of the reference tables at one version, in reply to a request that was sent at {@code sentAtNanos}. */
    record ReferenceState(Map<ReferenceColumn, Long> changeVersions, Confirmation confirmation, long sentAtNanos) {}

    /** A filter's outcome at one version. {@code references} is null if it read no reference table. */
    record Resolution(Selection selection, @Nullable ReferenceState references) {}

    /** One filter. Instances compare by identity, so that a window hashes each filter's expressions only once. */
    static final class Entry {
        final FragmentFilter filter;
        private final List<ReferenceColumn> columns;
        private final int byteCount;
        private final SequencedMap<List<Long>, Selection> selections = new LinkedHashMap<>(4, 0.75f, true);
        private long usedAtNanos;

        /** Whether its last evaluation succeeded. */
        private boolean isResolvedAhead;

        private Entry(Key key) {
            filter = key.filter();
            columns = ReferenceColumn.streamFrom(filter).distinct().toList();
            byteCount = HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES);
        }

        boolean readsReferenceTables() {
            return !columns.isEmpty();
        }

        /** Returns null unless {@code references} has the last change of each column that the filter reads. */
        private @Nullable List<Long> findChangeVersions(@Nullable ReferenceState references) {
            List<Long> versions = new ArrayList<>(columns.size());
            for (ReferenceColumn column : columns) {
                Long version =
                        references == null ? null : references.changeVersions().get(column);
                if (version == null) {
                    return null;
                }
                versions.add(version);
            }
            return versions;
        }
    }

    /** Returns the entry of a filter over a snapshot's {@code sites}, and records its use at {@code nowNanos}. */
    Entry getEntry(FragmentFilter filter, IntRanges sites, long nowNanos) {
        Key key = new Key(filter, sites);
        Entry entry = entries.get(key);
        if (entry == null) {
            entry = new Entry(key);
            entries.put(key, entry);
            columns.addAll(entry.columns);
            byteCount += entry.byteCount;
            while (byteCount > MAX_BYTES) {
                byteCount -= entries.pollFirstEntry().getValue().byteCount;
            }
        }
        entry.usedAtNanos = nowNanos;
        return entry;
    }

    /** Returns the reference columns that any filter has read. */
    List<ReferenceColumn> getColumns() {
        return List.copyOf(columns);
    }

    /** Returns the recently used filters over {@code sites} that read reference tables, and whose last evaluation succeeded. */
    List<Entry> getRecentEntries(IntRanges sites, long nowNanos) {
        return entries.reversed().entrySet().stream()
                .limit(MAX_RECENT_FILTER_COUNT)
                .takeWhile(entry -> nowNanos - entry.getValue().usedAtNanos < MAX_RECENT_FILTER_AGE.toNanos())
                .filter(entry -> entry.getKey().sites().equals(sites))
                .map(Map.Entry::getValue)
                .filter(entry -> entry.readsReferenceTables() && entry.isResolvedAhead)
                .toList();
    }

    boolean hasReferenceState(long version) {
        return statesByVersion.containsKey(version);
    }

    @Nullable
    Resolution findResolution(Entry entry, long version) {
        ReferenceState references = entry.readsReferenceTables() ? statesByVersion.get(version) : null;
        List<Long> changeVersions = entry.findChangeVersions(references);
        Selection selection = changeVersions == null ? null : entry.selections.get(changeVersions);
        return selection == null ? null : new Resolution(selection, references);
    }

    /** Stores a reply for {@code version}, and returns the resolution of each of the {@code requested} filters. */
    Map<Entry, Resolution> addReply(long version, List<Entry> requested, ResolveFilters.Reply reply, long sentAtNanos) {
        ReferenceState references = null;
        if (reply.confirmation() != null) {
            references = new ReferenceState(
                    reply.lastChanges().stream().collect(Collectors.toMap(LastChange::column, LastChange::version)),
                    reply.confirmation(),
                    sentAtNanos);
            statesByVersion.put(version, references);
            if (statesByVersion.size() > MAX_VERSION_COUNT) {
                statesByVersion.pollFirstEntry();
            }
        }
        Map<Entry, Resolution> resolutions = new HashMap<>();
        Iterator<Selection> selections = reply.selections().iterator();
        for (Entry entry : requested) {
            Resolution resolution = new Resolution(selections.next(), references);
            addResolution(entry, resolution);
            resolutions.put(entry, resolution);
        }
        return resolutions;
    }

    private static void addResolution(Entry entry, Resolution resolution) {
        Failure failure = resolution.selection().failure();
        List<Long> changeVersions = entry.findChangeVersions(resolution.references());
        if (failure == null && changeVersions != null) {
            entry.selections.put(changeVersions, resolution.selection());
            if (entry.selections.size() > MAX_SELECTIONS_PER_FILTER) {
                entry.selections.pollFirstEntry();
            }
        }
        // An unreachable site 0 says nothing about the filter.
        entry.isResolvedAhead = failure == null
                || (entry.isResolvedAhead && !failure.unavailableSites().isEmpty());
    }
}
