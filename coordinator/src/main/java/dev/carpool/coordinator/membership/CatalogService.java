package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.RestoreState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.Membership;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.rpc.FindSiteCatalog;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the catalog in the query log, and keeps this coordinator's catalog equal to the logged one. */
public final class CatalogService {
    private static final Duration HUB_TIMEOUT = Duration.ofSeconds(2);

    /** The time in which a connected site reports. */
    private static final Duration SITE_REPORT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final LiveCatalog catalog;

    /** The logged catalog whose listeners have all run. */
    private volatile @Nullable CatalogSnapshot appliedCatalog;

    private volatile @Nullable String writeFailure;

    private volatile Map.@Nullable Entry<CatalogSnapshot, CatalogSnapshot.Id> cachedId;

    private final QueryLog log;
    private final LiveTopology topology;
    private final HubCaller hubs;
    private final AtomicReference<@Nullable CatalogSnapshot> newestHubCatalog = new AtomicReference<>();
    private CompletableFuture<?> pendingCommit = CompletableFuture.completedFuture(true);

    CatalogService(LiveCatalog catalog, QueryLog log, LiveTopology topology, HubCaller hubs) {
        this.topology = topology;
        this.hubs = hubs;
        this.catalog = catalog;
        this.log = log;
    }

    /** Returns the catalog with every change that was acknowledged before the call. This node then compiles with it. */
    public CatalogSnapshot getCatalog() {
        log.commit(new Command.Barrier());
        // The leader of a new or recovered log is healthy before it has committed the first catalog.
        long deadlineNanos = System.nanoTime() + HUB_TIMEOUT.toNanos();
        while (log.getTable().findCatalog().isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return applyLoggedCatalog()
                .orElseThrow(() -> new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The cluster is starting"));
    }

    /** Like {@link #getCatalog}, but returns a site's later version if a restore has lost it. */
    public CatalogSnapshot getLatestCatalog() {
        CatalogSnapshot current = getCatalog();
        return findSiteCatalog(current).orElse(current);
    }

    /** Waits until this node has applied everything that was acknowledged before the call, the catalog included. */
    public void synchronizeWithLeader() {
        log.awaitCommittedEntries();
        log.checkNotRestored();
        // A burst's requests all pass here, and would resume singly behind the lock.
        CatalogSnapshot applied = appliedCatalog;
        if (applied == null
                || !applied.equals(catalog.getSnapshot())
                || !log.getTable().findCatalog().equals(Optional.of(applied))) {
            var _ = applyLoggedCatalog();
        }
    }

    /**
     * Commits the tables of a schema file. It throws OBJECT_NOT_IN_PREREQUISITE_STATE unless the catalog is at
     * expectedVersion or already has these tables, and INVALID_PARAMETER_VALUE for a drop without allowsDrop, or an
     * added column that requires a value without allowsRequiredColumns.
     */
    public CatalogSnapshot changeCatalog(
            long expectedVersion, List<TableSchema> declaredTables, boolean allowsDrop, boolean allowsRequiredColumns) {
        CatalogSnapshot current = getCatalog();
        CatalogSnapshot next = findSiteCatalog(current)
                .map(siteCatalog -> checkSiteCatalog(siteCatalog, declaredTables))
                .orElseGet(() -> deriveCatalog(current, declaredTables));
        if (current.version() == expectedVersion) {
            List<String> drops = SchemaDrops.listDrops(current.tables(), next);
            if (!allowsDrop && !drops.isEmpty()) {
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "The schema change is refused, and nothing was altered. It drops %s. Sites with the embedded source delete those values; confirm with allow_drop=true"
                                .formatted(String.join(", ", drops)));
            }
            if (!allowsRequiredColumns) {
                checkNoRequiredColumns(current, next);
            }
            log.commit(new Command.ChangeCatalog(next));
        }
        CatalogSnapshot result = getCatalog();
        if (!result.equals(next)) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "The schema has changed meanwhile: expected_version=%d, version=%d"
                            .formatted(expectedVersion, result.version()));
        }
        return result;
    }

    /** Refuses added columns that an embedded site cannot fill. Only the caller knows the sites' sources. */
    private static void checkNoRequiredColumns(CatalogSnapshot current, CatalogSnapshot next) {
        List<String> names = next.tables().stream()
                .flatMap(table -> table.columns().stream()
                        .filter(column -> column.addedVersion() > current.version() && column.requiresValue())
                        .map(column -> table.declaredName() + "." + column.declaredName()))
                .toList();
        if (!names.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "The schema change is refused, and nothing was altered. The rows of an embedded site would have no value for the added columns %s. If only PostgreSQL sites hold these tables, confirm with allow_required_columns=true"
                            .formatted(names));
        }
    }

    /** Derives a successor. After a restore, that needs a report from each site, since one with a later catalog would refuse it. */
    private CatalogSnapshot deriveCatalog(CatalogSnapshot current, List<TableSchema> declaredTables) {
        CatalogSnapshot next = SchemaChange.derive(current, declaredTables).catalog();
        long deadlineNanos = System.nanoTime() + SITE_REPORT_TIMEOUT.toNanos();
        while (!next.equals(current) && !getUnreportedSites().isEmpty()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "The schema change is refused, and nothing was altered. site_ids=%s have not reported since the restore, and may have a later schema. Let them connect, or remove them"
                                .formatted(getUnreportedSites().stream().boxed().toList()));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        NameReuseCheck.checkChange(current, next, topology.get(), hubs);
        return next;
    }

    IntRanges getUnreportedSites() {
        return log.getTable()
                .getRestoreState()
                .unreportedSites()
                .intersect(log.getTable()
                        .findMembership()
                        .map(Membership::getSites)
                        .orElse(IntRanges.EMPTY));
    }

    /** Returns a connected site's later version of the catalog, which the coordinators and hubs have lost in a restore. */
    Optional<CatalogSnapshot> findSiteCatalog(CatalogSnapshot current) {
        List<CompletableFuture<FindSiteCatalog.Reply>> replies = topology.get().hubs().stream()
                .map(hub -> hubs.call(
                                hub.name(), FindSiteCatalog.METHOD, new FindSiteCatalog(current.version()), HUB_TIMEOUT)
                        .exceptionally(_ -> new FindSiteCatalog.Reply(null)))
                .toList();
        return replies.stream()
                .flatMap(reply -> Stream.ofNullable(reply.join().catalog()))
                .filter(siteCatalog -> siteCatalog.descendsFrom(current.computeId()))
                .max(Comparator.comparingLong(CatalogSnapshot::version));
    }

    /** Any other successor would disconnect the site. Its catalog is taken over only if an operator asks for its tables. */
    private static CatalogSnapshot checkSiteCatalog(CatalogSnapshot siteCatalog, List<TableSchema> declaredTables) {
        List<String> steps = SchemaChange.derive(siteCatalog, declaredTables).steps();
        if (!steps.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "A site has catalog_version=%d, which the restored coordinators lack. Apply the schema that the sites have first; this one differs by %s"
                            .formatted(siteCatalog.version(), steps));
        }
        return siteCatalog;
    }

    /** Returns why a logged catalog could not be saved. This node can neither compile nor lead without it. */
    public Optional<String> findWriteFailure() {
        return Optional.ofNullable(writeFailure);
    }

    long getNewestVersion() {
        CatalogSnapshot hubCatalog = newestHubCatalog.get();
        return Math.max(catalog.getSnapshot().version(), hubCatalog == null ? 0 : hubCatalog.version());
    }

    CatalogSnapshot.@Nullable Id getLoggedId() {
        CatalogSnapshot logged = log.getTable().findCatalog().orElse(null);
        if (logged == null) {
            return null;
        }
        Map.Entry<CatalogSnapshot, CatalogSnapshot.Id> cached = cachedId;
        if (cached == null || !cached.getKey().equals(logged)) {
            cached = Map.entry(logged, logged.computeId());
            cachedId = cached;
        }
        return cached.getValue();
    }

    void addHubCatalog(CatalogSnapshot received) {
        newestHubCatalog.updateAndGet(
                newest -> newest == null || received.version() > newest.version() ? received : newest);
    }

    /** Returns a hub's catalog that descends from the logged one. The sites may have applied it, so it must be logged. */
    Optional<CatalogSnapshot> findLostCatalog() {
        CatalogSnapshot logged = getOwnCatalog();
        return Optional.ofNullable(newestHubCatalog.get())
                .filter(newest -> newest.version() > logged.version() && newest.descendsFrom(logged.computeId()));
    }

    /** Returns the logged catalog, or the one that a log without a catalog will get. */
    CatalogSnapshot getOwnCatalog() {
        return log.getTable().findCatalog().orElse(catalog.getSnapshot());
    }

    /** The first leader of a log without a catalog commits its own. One thread calls this, once the log has caught up. */
    void runStep(boolean isLeader) {
        boolean isMissing = applyLoggedCatalog().isEmpty();
        if (isLeader && pendingCommit.isDone()) {
            findLostCatalog()
                    .map(this::createLostCatalogCommand)
                    .or(() -> isMissing
                            ? Optional.of(new Command.ChangeCatalog(catalog.getSnapshot()))
                            : Optional.empty())
                    .ifPresent(command -> pendingCommit = log.append(command));
        }
    }

    /** A hub that missed a confirmation may have the very drop that the restore has undone, so a hub's drop needs a confirmation. */
    private Command createLostCatalogCommand(CatalogSnapshot lost) {
        RestoreState state = log.getTable().getRestoreState();
        return lost.hasDropAfter(Math.max(
                        state.confirmedCatalogVersion(), getOwnCatalog().version()))
                ? new Command.ReportChange(
                        "A hub with catalog_version=" + lost.version(),
                        new ChangeId(state.toLatestChange().version() + 1, 0))
                : new Command.ChangeCatalog(lost);
    }

    /** The lock keeps a caller that has read an older version from replacing a newer one. */
    private synchronized Optional<CatalogSnapshot> applyLoggedCatalog() {
        Optional<CatalogSnapshot> logged = log.getTable().findCatalog();
        try {
            logged.ifPresent(catalog::replace);
        } catch (CarpoolException e) {
            writeFailure = e.getCode() == ErrorCode.IO_ERROR ? e.getMessage() : writeFailure;
            throw e;
        }
        appliedCatalog = logged.orElse(null);
        return logged;
    }
}
