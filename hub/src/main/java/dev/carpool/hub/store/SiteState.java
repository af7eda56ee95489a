package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.aggregate.ColumnDemand;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.SiteRows;
import dev.carpool.engine.table.ChangedDates;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.AggregateRevision;
import dev.carpool.hub.aggregate.SiteAggregates;
import dev.carpool.hub.link.Freshness;
import dev.carpool.storage.segment.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that a hub holds of one incarnation of a site. It is immutable except for the aggregates, so a read takes
 * one instance and needs no lock.
 *
 * @param headVersion the version up to which the change logs and the changed dates are complete; 0 before the first
 * @param discardedVersion a state with a head below this is useless, since the changes after it are lost or too many
 * @param confirmations by version
 * @param merges complete for the confirmed versions, and for those that the change logs or the changed dates cover
 */
public record SiteState(
        long incarnation,
        long headVersion,
        long discardedVersion,
        NavigableMap<Long, SiteConfirmation> confirmations,
        MergeIntervals merges,
        Map<String, TableReplica> tables,
        ChangedDates changedDates,
        SiteAggregates aggregates) {
    private static final int MAX_CONFIRMATIONS = 512;

    /**
     * A site's promise that no later commit gets a version at or below the confirmed one.
     *
     * @param isRestored whether it was read from disk. The site's history may have been replaced since, so it serves
     *     only while the site is unreachable.
     */
    record SiteConfirmation(Freshness freshness, boolean isRestored) {}

    static SiteState createEmpty(long incarnation) {
        return new SiteState(
                incarnation,
                0,
                0,
                new TreeMap<>(),
                MergeIntervals.EMPTY,
                Map.of(),
                ChangedDates.UNKNOWN,
                new SiteAggregates());
    }

    public TableReplica getTable(String name) {
        return tables.getOrDefault(name, TableReplica.EMPTY);
    }

    /** Returns the tables at a version that is not after the head version. */
    public SiteSnapshot getSnapshot(int siteId, long version) {
        return new SiteSnapshot(siteId, incarnation, version, headVersion, merges, tables);
    }

    /** Returns how current a version is at the site, if this state can be read at that version without asking it. */
    public Optional<Freshness> findFreshness(long version, boolean isSiteReachable) {
        if (version > headVersion) {
            return Optional.empty();
        }
        // A later version is closed, so this one is. An earlier one omits more, so its freshness is a bound.
        return Optional.ofNullable(confirmations.floorEntry(version))
                .filter(entry -> !isSiteReachable
                        || (entry.getKey() == version && !entry.getValue().isRestored()))
                .map(entry -> entry.getValue().freshness());
    }

    /** Throws if the site has merged its transactions around a version, or has not followed a table of {@code demand} then. */
    public void checkReadable(Catalog catalog, int siteId, ColumnDemand demand, long version) {
        merges.checkReadable(siteId, () -> streamDeclaredNames(catalog, demand), version, headVersion);
    }

    /** Returns the version before the site stopped to follow the first of those tables that it lacks at {@code version}. */
    public OptionalLong findSuspensionStart(Catalog catalog, ColumnDemand demand, long version) {
        return streamDeclaredNames(catalog, demand)
                .flatMap(name -> merges.getTableMerges(name).findInterval(version).stream())
                .mapToLong(MergeIntervals.Interval::startVersion)
                .min();
    }

    private static Stream<String> streamDeclaredNames(Catalog catalog, ColumnDemand demand) {
        return demand.tables().stream()
                .map(table -> catalog.getTable(table.table()).declaredName());
    }

    /** Returns the dates of a slice that the columns cannot supply at a version. */
    public IntRanges findMissingDates(ColumnDemand demand, IntRanges dates, long version) {
        return version > headVersion
                ? dates
                : demand.findMissingDates(
                        dates, table -> getTable(table.table()).getReadableDates(table.columns(), version));
    }

    /** Returns the columns of {@code demand} on dates that are not {@linkplain #findMissingDates missing} at {@code version}. */
    public RowInput readRows(
            Catalog catalog, int siteId, ColumnDemand demand, IntRanges dates, long version, long nowNanos) {
        Map<String, SiteRows> rowsByTable = new HashMap<>();
        for (ColumnDemand.TableDemand table : demand.tables()) {
            rowsByTable.put(
                    table.table(),
                    getTable(table.table())
                            .readRows(catalog.getTable(table.table()), table.selectDates(dates), version, nowNanos));
        }
        return new RowInput(siteId, rowsByTable, getSnapshot(siteId, version));
    }

    Stream<Segment> streamTableSegments() {
        return tables.values().stream().flatMap(TableReplica::streamStoredSegments);
    }

    Stream<Segment> streamSegments() {
        return Stream.concat(
                streamTableSegments(),
                aggregates.getAllRevisions().stream().flatMap(AggregateRevision::streamExistingSegments));
    }

    Map<Long, Segment> getSegmentsById() {
        return streamSegments()
                .collect(Collectors.toMap(Segment::getId, segment -> segment, (first, _) -> first, HashMap::new));
    }

    /** The first confirmation starts the history. Those of keptVersions are not removed. */
    SiteState addConfirmation(long version, Freshness freshness, Set<Long> keptVersions) {
        NavigableMap<Long, SiteConfirmation> updated = new TreeMap<>(confirmations);
        if (updated.size() >= MAX_CONFIRMATIONS) {
            // The oldest one stays, as a bound for the versions between it and the next.
            updated.keySet().stream()
                    .skip(1)
                    .filter(confirmed -> !keptVersions.contains(confirmed))
                    .findFirst()
                    .ifPresent(updated::remove);
        }
        updated.put(version, new SiteConfirmation(freshness, false));
        SiteState state = new SiteState(
                incarnation, headVersion, discardedVersion, updated, merges, tables, changedDates, aggregates);
        return headVersion == 0 ? state.moveHead(version, ChangedDates.startAt(version)) : state;
    }

    SiteState addMerges(MergeIntervals added) {
        return new SiteState(
                incarnation,
                headVersion,
                discardedVersion,
                confirmations,
                merges.union(added),
                tables,
                changedDates,
                aggregates);
    }

    SiteState moveHead(long version, ChangedDates newChangedDates) {
        return new SiteState(
                incarnation, version, discardedVersion, confirmations, merges, tables, newChangedDates, aggregates);
    }

    /** Gives up the tables, whose changes after the head version are lost. */
    SiteState discardHistory() {
        return new SiteState(
                incarnation, 0, headVersion + 1, confirmations, merges, Map.of(), ChangedDates.UNKNOWN, aggregates);
    }

    /** If this has lost segments by following {@code earlier}, a hub that still has them must not pass them back. */
    SiteState supersedeIfSmaller(SiteState earlier) {
        return incarnation != earlier.incarnation || countSegments() >= earlier.countSegments()
                ? this
                : new SiteState(
                        incarnation,
                        headVersion,
                        earlier.headVersion + 1,
                        confirmations,
                        merges,
                        tables,
                        changedDates,
                        aggregates);
    }

    private int countSegments() {
        return tables.values().stream()
                .mapToInt(replica -> replica.getSegments().size())
                .sum();
    }

    /** A table without logged columns has no segments either, and is removed. */
    SiteState updateTable(String name, UnaryOperator<TableReplica> update) {
        TableReplica replica = update.apply(getTable(name));
        Map<String, TableReplica> updated = new HashMap<>(tables);
        updated.compute(name, (_, _) -> replica.getLog().startVersions().isEmpty() ? null : replica);
        return updated.equals(tables)
                ? this
                : new SiteState(
                        incarnation,
                        headVersion,
                        discardedVersion,
                        confirmations,
                        merges,
                        Map.copyOf(updated),
                        changedDates,
                        aggregates);
    }

    SiteState updateTables(BiFunction<String, TableReplica, TableReplica> update) {
        SiteState state = this;
        for (String name : tables.keySet()) {
            state = state.updateTable(name, replica -> update.apply(name, replica));
        }
        return state;
    }

    SiteState withAggregates(SiteAggregates newAggregates) {
        return new SiteState(
                incarnation, headVersion, discardedVersion, confirmations, merges, tables, changedDates, newAggregates);
    }
}
