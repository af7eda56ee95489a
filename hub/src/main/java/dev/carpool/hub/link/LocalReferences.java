package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.IntRanges;
import dev.carpool.core.MonotonicClock;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnStates;
import dev.carpool.core.config.HubLinkSettings;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ReferenceLayout;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReferenceCopy} that a hub holds, its files, and the versions that site 0 has confirmed. It calls no other
 * node, and is thread-safe.
 */
final class LocalReferences {
    private static final Logger LOG = LoggerFactory.getLogger(LocalReferences.class);
    private static final long PRUNE_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);
    private static final int MAX_CONFIRMATION_COUNT = 10_000;

    /** A new leader's versions can lie below an earlier leader's, whose confirmation then only grows older. */
    static final Duration MAX_BORROWED_AGE = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final Database database;
    private final HistorySchema schema;
    private final long historyMicros;
    private final ReferenceFiles files;
    private final ConcurrentNavigableMap<Long, Freshness> confirmations = new ConcurrentSkipListMap<>();
    /** In the order of their confirmations, since queries keep reading an old version during an outage. */
    private final SequencedSet<Long> confirmedVersions = new LinkedHashSet<>();

    private volatile @Nullable ReferenceCopy copy;
    private volatile boolean hasTables;
    private volatile long latestIncarnation;
    /** It is 0 until the first heartbeat, so that a restart prunes nothing that an outage needs. */
    private volatile long heldVersion;

    private @Nullable ReferenceCopy lastCreatedCopy;

    LocalReferences(NodeConfig config, Database database) {
        this.catalog = config.catalog();
        this.database = database;
        this.schema = new HistorySchema(database);
        this.historyMicros = TimeUnit.MICROSECONDS.convert(config.settings().get(HubLinkSettings.REFERENCE_RETENTION));
        this.files = new ReferenceFiles(config.dataDirectory().resolve("reference"));
        catalog.subscribe(this::applyCatalog);
    }

    /** Loads the copy of an earlier process, unless the catalog or site 0's incarnation has changed since. */
    synchronized void restoreCopy(long knownIncarnation) {
        latestIncarnation = knownIncarnation;
        CatalogSnapshot snapshot = catalog.getSnapshot();
        List<ReferenceFiles.Part> parts = files.readParts(snapshot);
        if (!hasTables || parts.isEmpty()) {
            return;
        }
        ReferenceFiles.Part first = parts.getFirst();
        ReferenceLayout layout = Objects.requireNonNull(first.report().layout());
        if (first.incarnation() >= latestIncarnation
                && layout.columnsDigest() == ReferenceLayout.computeDigest(snapshot)) {
            ReferenceCopy restored = new ReferenceCopy(
                    database,
                    schema,
                    snapshot,
                    layout,
                    first.incarnation(),
                    first.report().baseVersion());
            restored.restoreBaseChangeVersions(first.baseChangeVersions());
            parts.forEach(part -> restored.applyReport(part.report(), part.toVersion()));
            copy = restored;
            lastCreatedCopy = restored;
            LOG.info(
                    "Restored the reference tables: incarnation={}, version={}",
                    first.incarnation(),
                    restored.getToVersion());
        }
    }

    /** Returns false if it has failed. */
    boolean storeCopy() {
        ReferenceCopy current = copy;
        try {
            if (current != null && hasTables) {
                files.storeCopy(current);
            }
            return true;
        } catch (IOException | CarpoolException e) {
            LOG.warn("Cannot store the reference tables: {}", e.toString());
            return false;
        }
    }

    @Nullable
    ReferenceCopy findCopy() {
        return copy;
    }

    void holdVersion(long version) {
        heldVersion = version;
    }

    long getToVersion() {
        ReferenceCopy current = copy;
        return current == null ? 0 : current.getToVersion();
    }

    boolean isConfirmed(long version) {
        ReferenceCopy current = copy;
        return current != null
                && current.getToVersion() >= version
                && (version < current.getBaseVersion()
                        || confirmations.containsKey(version)
                        || findFreshness(current, version)
                                .filter(LocalReferences::isRecent)
                                .isPresent());
    }

    /** A confirmation holds for every version that has the same reference rows. */
    Optional<Freshness> findFreshness(ReferenceCopy current, long version) {
        if (!hasTables) {
            return Optional.of(new Freshness(System.nanoTime(), 0, IntRanges.EMPTY));
        }
        Optional<Freshness> latest = Optional.ofNullable(
                        confirmations.lowerEntry(current.getNextChangeVersion(version)))
                .filter(entry -> entry.getKey() >= version)
                .map(Map.Entry::getValue);
        return Stream.concat(latest.stream(), Stream.ofNullable(confirmations.get(version)))
                .max((left, right) -> Long.signum(left.completeAtNanos() - right.completeAtNanos()));
    }

    /** Discards a copy that a recovery of site 0 has replaced. */
    void observeIncarnation(long incarnation) {
        if (incarnation > latestIncarnation) {
            synchronized (this) {
                latestIncarnation = Math.max(latestIncarnation, incarnation);
                ReferenceCopy current = copy;
                if (hasTables && current != null && current.getIncarnation() < incarnation) {
                    copy = null;
                }
            }
        }
    }

    synchronized void updateCopy(long incarnation, ChangeReport report, long toVersion) {
        ReferenceCopy current = copy;
        if (current != null
                && current.getIncarnation() == incarnation
                && report.baseVersion() == 0
                && current.getLayout().equals(report.layout())) {
            current.applyReport(report, toVersion);
            long oldestVersion = Math.min(current.getToVersion(), heldVersion) - historyMicros;
            if (oldestVersion - current.getBaseVersion() > PRUNE_INTERVAL_MICROS) {
                current.pruneHistory(oldestVersion);
            }
            return;
        }
        boolean isNewer = current == null
                ? incarnation >= latestIncarnation
                : incarnation > current.getIncarnation()
                        || (incarnation == current.getIncarnation() && toVersion > current.getToVersion());
        CatalogSnapshot snapshot = catalog.getSnapshot();
        ReferenceLayout layout = Objects.requireNonNull(report.layout());
        if (report.baseVersion() == 0
                || !isNewer
                || layout.columnsDigest() != ReferenceLayout.computeDigest(snapshot)) {
            return;
        }
        // Aggregate rows that were computed from another incarnation must appear changed, and cannot be corrected by a
        // diff.
        ReferenceCopy previous = lastCreatedCopy;
        long baseVersion = Math.max(
                report.baseVersion(),
                previous == null
                        ? 0
                        : previous.getIncarnation() == incarnation
                                ? previous.getBaseVersion()
                                : previous.getToVersion() + 1);
        ReferenceCopy created = new ReferenceCopy(database, schema, snapshot, layout, incarnation, baseVersion);
        created.applyReport(report, toVersion);
        confirmations.clear();
        copy = created;
        lastCreatedCopy = created;
        LOG.info("Copied the reference tables: incarnation={}, version={}", incarnation, toVersion);
        if (previous != null) {
            retireCopy(previous);
        }
    }

    /** Stores another hub's snapshot beside {@code current}, with each column's last change up to it. */
    ReferenceCopy createPastCopy(ReferenceCopy current, ChangeReport snapshot, List<Long> changeVersions) {
        ReferenceCopy past = new ReferenceCopy(
                database,
                schema,
                current.getCatalog(),
                current.getLayout(),
                current.getIncarnation(),
                snapshot.baseVersion());
        past.restoreBaseChangeVersions(changeVersions);
        past.applyReport(snapshot, snapshot.baseVersion());
        return past;
    }

    void retireCopy(ReferenceCopy retired) {
        retired.getTables().forEach(schema::retireTable);
    }

    void addConfirmation(long version, long completeAtNanos, ChangeReport report) {
        confirmations.put(version, new Freshness(completeAtNanos, report.latestCommitVersion(), IntRanges.EMPTY));
        synchronized (confirmedVersions) {
            confirmedVersions.addLast(version);
            if (confirmedVersions.size() > MAX_CONFIRMATION_COUNT) {
                long removedVersion = confirmedVersions.removeFirst();
                if (removedVersion == heldVersion) {
                    confirmedVersions.addLast(removedVersion);
                } else {
                    confirmations.remove(removedVersion);
                }
            }
        }
    }

    boolean hasTables() {
        return hasTables;
    }

    /** Returns a bound on a version's age even if site 0 has not confirmed it. */
    Freshness getFreshnessBound(ReferenceCopy current, long version) {
        // An earlier version omits at least as much, so its confirmation is a bound.
        return findFreshness(current, version)
                .or(() -> Optional.ofNullable(confirmations.floorEntry(version)).map(Map.Entry::getValue))
                .orElse(new Freshness(System.nanoTime() - MonotonicClock.UNKNOWN_AGE.toNanos(), 0, IntRanges.EMPTY));
    }

    /** Discards a copy with other columns. The next one has the same history, so what was derived from it stays valid. */
    private synchronized void applyCatalog(CatalogSnapshot snapshot) {
        ReferenceLayout layout = ReferenceLayout.of(snapshot, ColumnStates.EMPTY);
        ReferenceCopy current = copy;
        hasTables = !ReferenceLayout.getColumns(snapshot).isEmpty();
        if (!hasTables) {
            ReferenceCopy emptyCopy = new ReferenceCopy(database, schema, snapshot, layout, 0, 0);
            emptyCopy.applyReport(new ChangeReport(0, 0, 0, layout, List.of()), Long.MAX_VALUE);
            copy = emptyCopy;
        } else if (current != null && current.getLayout().columnsDigest() != layout.columnsDigest()) {
            copy = null;
        }
    }

    private static boolean isRecent(Freshness freshness) {
        return System.nanoTime() - freshness.completeAtNanos() < MAX_BORROWED_AGE.toNanos();
    }
}
