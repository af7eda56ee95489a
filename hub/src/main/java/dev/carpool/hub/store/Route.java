package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.hub.store.ChangeHistory.LogPart;
import dev.carpool.hub.store.Partition.Revision;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The cheapest way to a partition's cells at a version. */
sealed interface Route {
    /** The source has them: nothing changed on the dates that are read. */
    record Held(Revision source) implements Route {}

    /** The source plus the change log, or minus it for an older version. This costs no bytes. */
    record Replay(Revision source, IntRanges changedDates, List<LogPart> log) implements Route {}

    /** The source plus the site's cell diff. */
    record Diff(Revision source, IntRanges changedDates) implements Route {}

    /** All cells from the site. */
    record Fetch() implements Route {}

    /** Chooses the route to {@code readDates}, a subset of the partition's dates. */
    static Route find(
            Partition partition,
            IntRanges readDates,
            long version,
            long referenceVersion,
            DefinitionInputs inputs,
            SiteTimeline timeline) {
        Revision exact = partition.revisions.get(version);
        if (exact != null) {
            return new Held(exact);
        }
        Route best = new Fetch();
        for (Long sourceVersion :
                Arrays.asList(partition.revisions.floorKey(version), partition.revisions.ceilingKey(version))) {
            Revision source = sourceVersion == null ? null : partition.revisions.get(sourceVersion);
            if (source != null && best.isRemote()) {
                boolean hasReferenceChange = source.version() < version
                        ? referenceVersion > source.version()
                        : source.referenceVersion() > version;
                Route route = hasReferenceChange
                        ? new Diff(source, partition.dates)
                        : timeline.readHistory(
                                partition.incarnation,
                                history -> findFrom(source, partition.dates, readDates, version, inputs, history));
                best = best instanceof Fetch || !route.isRemote() ? route : best;
            }
        }
        return best;
    }

    /** Returns whether the route needs the site. */
    default boolean isRemote() {
        return this instanceof Diff || this instanceof Fetch;
    }

    private static Route findFrom(
            Revision source,
            IntRanges partitionDates,
            IntRanges readDates,
            long version,
            DefinitionInputs inputs,
            ChangeHistory history) {
        long low = Math.min(source.version(), version);
        long high = Math.max(source.version(), version);
        if (inputs.joinedSiteTables().stream()
                .anyMatch(table -> !history.getChangedDates(table, low, high).isEmpty())) {
            return new Diff(source, partitionDates);
        }
        String table = inputs.table();
        IntRanges changedDates = table == null
                ? IntRanges.EMPTY
                : history.getChangedDates(table, low, high).intersect(partitionDates);
        if (table == null || changedDates.intersect(readDates).isEmpty()) {
            return new Held(source);
        }
        Set<String> logColumns = inputs.logColumns();
        List<LogPart> log = logColumns == null ? null : history.findLog(table, logColumns, changedDates, low, high);
        if (log != null) {
            return new Replay(source, changedDates, log);
        }
        // A replacement cell without the date as a key is computed from all dates of its partition.
        return new Diff(source, inputs.dateKey() == null ? partitionDates : changedDates);
    }
}
