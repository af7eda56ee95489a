package dev.carpool.hub.store;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.MonotonicClock;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ChangedDates;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.aggregate.SiteAggregates;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.store.SiteState.SiteConfirmation;
import dev.carpool.hub.store.policy.LinkAccount;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SiteState} with its segments named by id: what a hub writes to its disk, and sends to the standby.
 *
 * @param createdAtMs the Unix time from which the ages of the confirmations count back
 * @param writerNanos the same instant on the monotonic clock of the writer's machine; null in earlier releases
 * @param bootId that of the writer's machine; null in earlier releases
 * @param aggregates the segment ids of each revision, in the order of {@link AggregateRevision#streamSegments}
 */
@JsonIgnoreProperties("policy")
record SiteManifest(
        int formatVersion,
        int siteId,
        long incarnation,
        long headVersion,
        long discardedVersion,
        long createdAtMs,
        @Nullable Long writerNanos,
        @Nullable Long bootId,
        List<ConfirmationEntry> confirmations,
        MergeIntervals merges,
        Map<String, TableEntry> tables,
        ChangedDates changedDates,
        Set<List<Long>> aggregates,
        LinkAccount account) {
    /** Version 4 has a policy in place of the account, and the earlier ones also have no merges. */
    static final int FORMAT_VERSION = 5;

    /** The releases that wrote earlier versions could derive wrong data. */
    static final int FIRST_FORMAT_VERSION = 3;

    /** A state that is this much older than another loses to it, unless it has over twice the data. */
    private static final long MAX_LAG_MICROS = TimeUnit.MINUTES.toMicros(10);

    record ConfirmationEntry(long version, long ageNanos, long latestCommitVersion) {}

    record TableEntry(
            List<SegmentEntry> segments, Map<String, Long> logStartVersions, List<Long> logChunkIds, long lastVersion) {
        TableEntry withSegments(List<SegmentEntry> newSegments) {
            return new TableEntry(newSegments, logStartVersions, logChunkIds, lastVersion);
        }
    }

    record SegmentEntry(long id, IntRanges dates, long version, Set<String> columns, long byteCount) {}

    SiteManifest {
        merges = Objects.requireNonNullElse(merges, MergeIntervals.EMPTY);
        account = Objects.requireNonNullElse(account, LinkAccount.EMPTY);
    }

    static SiteManifest describeState(
            SiteStore site, SiteState state, List<AggregateRevision> revisions, StoreClock clock) {
        long nowNanos = clock.getNanos();
        return new SiteManifest(
                FORMAT_VERSION,
                site.siteId,
                state.incarnation(),
                state.headVersion(),
                state.discardedVersion(),
                clock.wallClock().millis(),
                nowNanos,
                clock.bootId(),
                state.confirmations().entrySet().stream()
                        .map(entry -> new ConfirmationEntry(
                                entry.getKey(),
                                nowNanos - entry.getValue().freshness().completeAtNanos(),
                                entry.getValue().freshness().latestCommitVersion()))
                        .toList(),
                state.merges(),
                describeTables(state),
                state.changedDates(),
                revisions.stream()
                        .map(revision ->
                                revision.streamSegments().map(Segment::getId).toList())
                        .collect(Collectors.toSet()),
                site.getAccount());
    }

    /** Returns a stored manifest with the changes that were appended to it. */
    static SiteManifest readContent(SegmentStore.Content content) {
        SiteManifest manifest = JsonSegments.decodeValue(content.manifest(), SiteManifest.class);
        for (Segment change : content.changes()) {
            manifest = JsonSegments.decodeValue(change, ManifestChange.class).applyTo(manifest);
        }
        return manifest;
    }

    /** Returns the ids of the logs' chunks, which are replaced soonest, and then those of the column segments. */
    List<Long> getTableSegmentIds() {
        return Stream.concat(
                        tables.values().stream().flatMap(table -> table.logChunkIds().stream()),
                        streamSegments(tables).map(SegmentEntry::id))
                .toList();
    }

    /** Returns how many more bytes of columns this has than a state. */
    long countAdditionalBytes(SiteState state) {
        return sumBytes(tables) - sumBytes(describeTables(state));
    }

    /**
     * Returns whether this is to replace a hub's own state. Of two different states exactly one is preferred, so two
     * hubs come to hold the same. Either is correct, and the choice only decides how much the site must send.
     */
    boolean isPreferredTo(SiteState state) {
        if (incarnation != state.incarnation()) {
            return incarnation > state.incarnation();
        }
        if (headVersion < state.discardedVersion() || state.headVersion() < discardedVersion) {
            return headVersion > state.headVersion() && headVersion >= state.discardedVersion();
        }
        Map<String, TableEntry> ownTables = describeTables(state);
        long byteCount = sumBytes(tables);
        long ownByteCount = sumBytes(ownTables);
        boolean isNewer = headVersion > state.headVersion();
        if (Math.abs(headVersion - state.headVersion()) > MAX_LAG_MICROS
                && (isNewer ? 2 * byteCount >= ownByteCount : 2 * ownByteCount >= byteCount)) {
            return isNewer;
        }
        boolean containsOwn = containsColumns(tables, ownTables);
        boolean isContained = containsColumns(ownTables, tables);
        if (containsOwn != isContained) {
            return containsOwn;
        }
        return containsOwn ? isNewer : byteCount > ownByteCount;
    }

    /** Returns an upper bound on the time since this hub saved the manifest. */
    long computeAgeNanos(StoreClock clock) {
        return writerNanos != null && bootId != null && bootId == clock.bootId()
                ? clock.getNanos() - writerNanos
                : MonotonicClock.UNKNOWN_AGE.toNanos();
    }

    /**
     * Returns the state without its aggregates. A missing segment is left out, and so is a table whose log is incomplete.
     *
     * @param manifestAgeNanos an upper bound on this manifest's age at {@code nowNanos}
     */
    SiteState createState(Map<Long, Segment> segments, long nowNanos, long manifestAgeNanos, boolean isRestored) {
        NavigableMap<Long, SiteConfirmation> restored = new TreeMap<>();
        for (ConfirmationEntry entry : confirmations) {
            // The cap keeps the unknown ages of several reboots from overflowing.
            long ageNanos = Math.min(manifestAgeNanos + entry.ageNanos(), MonotonicClock.UNKNOWN_AGE.toNanos());
            Freshness freshness = new Freshness(nowNanos - ageNanos, entry.latestCommitVersion(), IntRanges.EMPTY);
            restored.put(entry.version(), new SiteConfirmation(freshness, isRestored));
        }
        Map<String, TableReplica> replicas = new HashMap<>();
        tables.forEach((name, table) -> findAll(table.logChunkIds(), segments)
                .ifPresent(chunks -> replicas.put(
                        name,
                        new TableReplica(
                                table.segments().stream()
                                        .flatMap(entry -> Stream.ofNullable(segments.get(entry.id()))
                                                .map(rows -> new ColumnSegment(entry.dates(), entry.version(), rows)))
                                        .toList(),
                                new ChangeLog(table.logStartVersions(), chunks),
                                table.lastVersion()))));
        return new SiteState(
                incarnation,
                headVersion,
                discardedVersion,
                restored,
                merges,
                Map.copyOf(replicas),
                changedDates,
                new SiteAggregates());
    }

    /** Adds the aggregates whose segments are all present to a state of the same incarnation. */
    void importAggregates(Map<Long, Segment> segments, SiteState state, long nowNanos) {
        aggregates.stream()
                .filter(_ -> state.incarnation() == incarnation)
                .flatMap(ids -> findAll(ids, segments).stream())
                .map(parts -> new AggregateRevision(parts.get(0), parts.get(1), parts.size() > 2 ? parts.get(2) : null))
                // A pin needs its partition.
                .sorted(Comparator.comparing(AggregateRevision::isPinned)
                        .thenComparingLong(AggregateRevision::getVersion))
                .forEach(revision -> state.aggregates().importRevision(revision, nowNanos));
    }

    private static Optional<List<Segment>> findAll(List<Long> ids, Map<Long, Segment> segments) {
        return Optional.of(ids.stream()
                        .flatMap(id -> Stream.ofNullable(segments.get(id)))
                        .toList())
                .filter(found -> found.size() == ids.size());
    }

    private static Map<String, TableEntry> describeTables(SiteState state) {
        Map<String, TableEntry> entries = new HashMap<>();
        state.tables()
                .forEach((name, replica) -> entries.put(
                        name,
                        new TableEntry(
                                replica.getSegments().stream()
                                        .map(segment -> new SegmentEntry(
                                                segment.getRows().getId(),
                                                segment.getDates(),
                                                segment.getVersion(),
                                                segment.getColumnNames(),
                                                segment.getRows().getBytes().byteSize()))
                                        .toList(),
                                replica.getLog().startVersions(),
                                replica.getLog().chunks().stream()
                                        .map(Segment::getId)
                                        .toList(),
                                replica.getLastVersion())));
        return entries;
    }

    private static boolean containsColumns(Map<String, TableEntry> outer, Map<String, TableEntry> inner) {
        Map<List<String>, IntRanges> outerDates = getDatesByColumn(outer);
        return getDatesByColumn(inner).entrySet().stream()
                .allMatch(entry ->
                        outerDates.getOrDefault(entry.getKey(), IntRanges.EMPTY).containsAll(entry.getValue()));
    }

    private static Map<List<String>, IntRanges> getDatesByColumn(Map<String, TableEntry> entries) {
        Map<List<String>, IntRanges> dates = new HashMap<>();
        entries.forEach((table, entry) -> entry.segments()
                .forEach(segment -> segment.columns()
                        .forEach(column -> dates.merge(List.of(table, column), segment.dates(), IntRanges::union))));
        return dates;
    }

    private static Stream<SegmentEntry> streamSegments(Map<String, TableEntry> entries) {
        return entries.values().stream().flatMap(table -> table.segments().stream());
    }

    private static long sumBytes(Map<String, TableEntry> entries) {
        return streamSegments(entries).mapToLong(SegmentEntry::byteCount).sum();
    }
}
