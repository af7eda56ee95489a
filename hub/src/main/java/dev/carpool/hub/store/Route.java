package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.hub.store.AggregateRevision.ReferenceVersion;
import dev.carpool.hub.store.table.ChangedDates;
import dev.carpool.hub.store.table.TableReplica;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The cheapest way to a partition's cells at a version. */
sealed interface Route {
    /** The source has them: nothing changed on the dates that are read. */
    record Held(AggregateRevision source) implements Route {}

    /** The source plus the change log, or minus it for an older version. This costs no bytes. */
    record Replay(AggregateRevision source, IntRanges changedDates, TableReplica table) implements Route {}

    /** The source plus the site's cell diff. */
    record Diff(AggregateRevision source, IntRanges changedDates) implements Route {}

    /** All cells from the site. */
    record Fetch() implements Route {}

    /** Returns whether the route needs the site. */
    default boolean isRemote() {
        return this instanceof Diff || this instanceof Fetch;
    }

    /** Returns whether the route computes its cells from those of a revision. */
    default boolean startsFrom(AggregateRevision revision) {
        return (this instanceof Replay replay && replay.source.equals(revision))
                || (this instanceof Diff diff && diff.source.equals(revision));
    }

    /** Chooses the routes to readDates at a version. */
    record Finder(
            Catalog catalog,
            SiteState state,
            DefinitionInputs inputs,
            IntRanges readDates,
            long version,
            ReferenceVersion references)
            implements SiteAggregates.Router {
        @Override
        public Route findRoute(IntRanges dates, NavigableMap<Long, AggregateRevision> revisions) {
            return Stream.of(revisions.floorEntry(version), revisions.ceilingEntry(version))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingLong(entry -> Math.abs(entry.getKey() - version)))
                    .map(entry -> findRouteFrom(entry.getValue(), dates))
                    .min(Comparator.comparing(Route::isRemote).thenComparing(route -> route instanceof Fetch))
                    .orElse(new Fetch());
        }

        @Override
        public Optional<Route> findPinnedRoute(IntRanges dates, PinnedRevisions pinned) {
            return pinned.findRevision(version, inputs.dateKey() == null ? dates : dates.intersect(readDates))
                    .map(revision -> findRouteFrom(revision, dates))
                    .filter(Held.class::isInstance);
        }

        private Route findRouteFrom(AggregateRevision source, IntRanges dates) {
            ReferenceVersion sourceReferences = source.description.references();
            if (sourceReferences.incarnation() != references.incarnation()) {
                return new Fetch();
            }
            if (source.getVersion() == version) {
                return new Held(source);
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
            // A cell without the date as a key is computed from all dates of its partition.
            if (table == null || !changedDates.intersects(inputs.dateKey() == null ? dates : readDates)) {
                return new Held(source);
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
