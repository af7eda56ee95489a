package dev.carpool.hub.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.table.ChangedDates;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.aggregate.AggregateRevision.ReferenceVersion;
import dev.carpool.hub.store.SiteState;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The cheapest way to a partition's aggregate rows at a version. */
public sealed interface RefreshStrategy {
    /** Returns the strategy's name in the metrics. */
    default String getMetricLabel() {
        return this instanceof UpToDate ? "Held" : getClass().getSimpleName();
    }

    /** The source has them: nothing changed on the dates that are read. */
    record UpToDate(AggregateRevision source) implements RefreshStrategy {}

    /** The source plus the change log, or minus it for an older version. This costs no bytes. */
    record Replay(AggregateRevision source, IntRanges changedDates, TableReplica table) implements RefreshStrategy {}

    /** The source plus the site's aggregate row diff. */
    record Diff(AggregateRevision source, IntRanges changedDates) implements RefreshStrategy {}

    /** All aggregate rows from the site. */
    record Fetch() implements RefreshStrategy {}

    /** Returns whether the strategy needs the site. */
    default boolean isRemote() {
        return this instanceof Diff || this instanceof Fetch;
    }

    /** Returns whether the strategy computes its aggregate rows from those of a revision. */
    default boolean startsFrom(AggregateRevision revision) {
        return (this instanceof Replay replay && replay.source.equals(revision))
                || (this instanceof Diff diff && diff.source.equals(revision));
    }

    /** Chooses the strategies for readDates at a version. */
    record Finder(
            Catalog catalog,
            SiteState state,
            DefinitionInputs inputs,
            IntRanges readDates,
            long version,
            ReferenceVersion references)
            implements SiteAggregates.Router {
        @Override
        public RefreshStrategy findStrategy(IntRanges dates, NavigableMap<Long, AggregateRevision> revisions) {
            return Stream.of(revisions.floorEntry(version), revisions.ceilingEntry(version))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingLong(entry -> Math.abs(entry.getKey() - version)))
                    .map(entry -> findStrategyFrom(entry.getValue(), dates))
                    .min(Comparator.comparing(RefreshStrategy::isRemote)
                            .thenComparing(strategy -> strategy instanceof Fetch))
                    .orElse(new Fetch());
        }

        @Override
        public Optional<RefreshStrategy> findPinnedStrategy(IntRanges dates, PinnedRevisions pinned) {
            return pinned.findRevision(version, inputs.dateKey() == null ? dates : dates.intersect(readDates))
                    .map(revision -> findStrategyFrom(revision, dates))
                    .filter(UpToDate.class::isInstance);
        }

        private RefreshStrategy findStrategyFrom(AggregateRevision source, IntRanges dates) {
            ReferenceVersion sourceReferences = source.description.references();
            long lastHeadVersion = source.description.lastHeadVersion();
            if (sourceReferences.incarnation() != references.incarnation()
                    || (lastHeadVersion != 0 && lastHeadVersion < state.headVersion())) {
                return new Fetch();
            }
            if (source.getVersion() == version) {
                return new UpToDate(source);
            }
            long earlierVersion = Math.min(source.getVersion(), version);
            ReferenceVersion laterReferences = source.getVersion() < version ? references : sourceReferences;
            ChangedDates changes = Math.max(source.getVersion(), version) <= state.headVersion()
                    ? state.changedDates()
                    : ChangedDates.UNKNOWN;
            if (laterReferences.lastChangeVersion() > earlierVersion
                    || inputs.joinedSiteTables().stream()
                            .anyMatch(table -> !changes.getDatesChangedAfter(catalog, table, earlierVersion)
                                    .isEmpty())) {
                return new Diff(source, dates);
            }
            String table = inputs.table();
            IntRanges changedDates = table == null
                    ? IntRanges.EMPTY
                    : changes.getDatesChangedAfter(catalog, table, earlierVersion)
                            .intersect(dates);
            // An aggregate row without the date as a key is computed from all dates of its partition.
            if (table == null || !changedDates.intersects(inputs.dateKey() == null ? dates : readDates)) {
                return new UpToDate(source);
            }
            Set<String> logColumns = inputs.logColumns();
            if (logColumns != null
                    && !changes.equals(ChangedDates.UNKNOWN)
                    && state.getTable(table).getLog().getStartVersion(logColumns) <= earlierVersion) {
                return new Replay(source, changedDates, state.getTable(table));
            }
            return new Diff(source, inputs.dateKey() == null ? dates : changedDates);
        }
    }
}
