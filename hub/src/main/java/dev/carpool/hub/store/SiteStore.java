package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.engine.compute.WorkerPool;
import dev.carpool.engine.table.ChangeLog;
import dev.carpool.engine.table.ChangedDates;
import dev.carpool.engine.table.ColumnSegment;
import dev.carpool.engine.table.TableReplica;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.SiteAdvance;
import dev.carpool.hub.link.SiteGateway.TableChanges;
import dev.carpool.hub.link.TransferDeclinedException;
import dev.carpool.hub.store.policy.LinkAccount;
import dev.carpool.hub.store.policy.MissHistory;
import dev.carpool.storage.EvaluationErrors;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the current {@link SiteState} of one site, and follows the site's versions.
 *
 * <p>Readers take the state without a lock. Every replacement of it holds updateLock, which is also held while changes
 * are read from the site, so that they apply to the state for which they were requested. No other lock of the store is
 * held while a thread waits for updateLock.
 */
public final class SiteStore {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStore.class);

    /** Bounds the heap that all sites' appends use together. */
    private static final Semaphore APPEND_PERMITS = new Semaphore(2);

    /** Maintenance trims a log above the limit of one append. This multiple of it is too much to read. */
    private static final int MAX_LOG_FACTOR = 3;

    private static final int MAX_RECONFIRMED_COUNT = 64;
    private static final Duration READ_VERSION_TIMEOUT = Duration.ofSeconds(30);

    public final int siteId;
    final MissHistory misses = new MissHistory();

    private final Catalog catalog;
    private final StoreSettings settings;
    private final SiteGateway gateway;
    private final StoreClock clock;
    private final long maxChangeBytes;
    private final LogBudget.Account logAccount;
    private final ReentrantLock updateLock = new ReentrantLock(true);
    private final LogSubscriptions subscriptions;
    private final Map<Long, CompletableFuture<SiteState>> confirmationRequests = new ConcurrentHashMap<>();

    /** By table name, the version up to which changes were too many for the log. They are not requested again. */
    private final Map<String, Long> discardedVersions = new ConcurrentHashMap<>();

    /** The old versions that were last confirmed, under updateLock. Queries keep reading them during an outage. */
    private final SequencedSet<Long> reconfirmedVersions = new LinkedHashSet<>();

    private final Queue<Long> transferVersions = new ConcurrentLinkedQueue<>();
    private final AtomicLong updateCount = new AtomicLong();
    private final AtomicReference<LinkAccount> account = new AtomicReference<>(LinkAccount.EMPTY);
    private volatile SiteState state = SiteState.createEmpty(Long.MIN_VALUE);
    private volatile VersionRead oldestRead = new VersionRead(Long.MAX_VALUE, 0);
    private volatile boolean isFollowingSite;

    private record VersionRead(long version, long nanos) {}

    SiteStore(
            int siteId,
            Catalog catalog,
            StoreSettings settings,
            SiteGateway gateway,
            StoreClock clock,
            LogBudget logBudget) {
        this.siteId = siteId;
        this.catalog = catalog;
        this.settings = settings;
        this.gateway = gateway;
        this.clock = clock;
        this.maxChangeBytes = logBudget.getMaxChangeBytes();
        this.logAccount = logBudget.createAccount();
        this.subscriptions = new LogSubscriptions(catalog, settings, clock);
    }

    public SiteState getState() {
        return state;
    }

    public LogSubscriptions getSubscriptions() {
        return subscriptions;
    }

    boolean isConnected() {
        return gateway.isConnected(siteId);
    }

    LinkAccount getAccount() {
        return Objects.requireNonNull(account.get());
    }

    void updateAccount(UnaryOperator<LinkAccount> function) {
        account.updateAndGet(function);
    }

    /** Returns a number that changes with the state and with its aggregates. */
    long getStamp() {
        return (updateCount.get() << 32) + state.aggregates().getUpdateCount();
    }

    /** Returns whether the head version came from the site itself, and not from the disk or another hub. */
    boolean isFollowingSite() {
        return isFollowingSite;
    }

    /** Keeps the change log back to a version for a while. A lost update only causes the log to be read again. */
    public void recordRead(long version) {
        if (version <= getOldestReadVersion()) {
            oldestRead = new VersionRead(version, clock.getNanos());
        }
    }

    long getOldestReadVersion() {
        VersionRead read = oldestRead;
        return clock.hasElapsed(read.nanos(), READ_VERSION_TIMEOUT) ? Long.MAX_VALUE : read.version();
    }

    /** Runs a transfer of columns at a version, and keeps the change log back to that version meanwhile. */
    void runTransfer(long version, Runnable transfer) {
        transferVersions.add(version);
        try {
            transfer.run();
        } finally {
            transferVersions.remove(version);
        }
    }

    long getOldestTransferVersion() {
        return transferVersions.stream().reduce(Long.MAX_VALUE, Math::min);
    }

    /** Closes a version at the site, and returns a state that has reached it. Calls for one version share the work. */
    public CompletableFuture<SiteState> confirmVersion(long version, List<Long> queryIds) {
        SiteState current = state;
        if (current.findFreshness(version, true).isPresent()) {
            return CompletableFuture.completedFuture(current);
        }
        CompletableFuture<SiteState> request = confirmationRequests.compute(
                version,
                (_, running) -> running != null && !running.isDone()
                        ? running
                        : BlockingTasks.startTask(() -> callSite(() -> requestConfirmation(version, queryIds))));
        var _ = request.whenComplete((_, _) -> confirmationRequests.remove(version, request));
        return request;
    }

    /** Makes a table's log complete for some columns from a version on, which is at most the head version. */
    public SiteState extendLog(String table, Set<String> columnNames, long fromVersion, List<Long> queryIds) {
        subscriptions.subscribe(table, columnNames);
        SiteState current = state;
        return current.getTable(table).getLog().getStartVersion(columnNames) <= fromVersion
                ? current
                : callSite(() -> requestLog(table, columnNames, fromVersion, queryIds));
    }

    /** Records that the log no longer has a table's changes up to a version, since they were too many. */
    void recordDiscardedChanges(String table, long version) {
        discardedVersions.merge(table, version, Math::max);
    }

    /** Adds a transferred segment, unless the site's history has been replaced or the log cannot bring it up to date. */
    void addSegment(long incarnation, String table, ColumnSegment transferred) {
        update(before -> {
            if (before.incarnation() != incarnation) {
                return before;
            }
            ColumnSegment segment = skipUnrelatedChanges(before, table, transferred);
            SiteState logged;
            try {
                logged = requestLog(table, segment.getColumnNames(), segment.getVersion(), List.of());
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                return before;
            }
            boolean isReadable = logged.incarnation() == incarnation
                    && segment.getVersion() <= logged.headVersion()
                    && logged.getTable(table).getLog().getStartVersion(segment.getColumnNames())
                            <= segment.getVersion();
            return isReadable ? logged.updateTable(table, replica -> replica.putSegments(List.of(segment))) : logged;
        });
    }

    /** Moves a segment to the head version if it precedes discarded changes, and its own dates have not changed. */
    private ColumnSegment skipUnrelatedChanges(SiteState current, String table, ColumnSegment segment) {
        return precedesDiscardedChanges(table, segment.getVersion())
                        && segment.getVersion() <= current.headVersion()
                        && !current.changedDates()
                                .getDatesChangedAfter(catalog, table, segment.getVersion())
                                .intersects(segment.getDates())
                ? segment.createSuccessor(segment.getDates(), current.headVersion(), segment.getRows())
                : segment;
    }

    private boolean precedesDiscardedChanges(String table, long version) {
        return version < discardedVersions.getOrDefault(table, 0L);
    }

    /** Forgets everything about an earlier incarnation. */
    public void observeIncarnation(long incarnation) {
        if (incarnation > state.incarnation()) {
            update(current -> incarnation > current.incarnation() ? SiteState.createEmpty(incarnation) : current);
        }
    }

    /** Takes over a state from the disk or another hub, if isPreferred accepts it in place of the current one. */
    void importState(SiteState imported, Predicate<SiteState> isPreferred) {
        update(current -> {
            if (!isPreferred.test(current)) {
                return current;
            }
            isFollowingSite = false;
            imported.tables()
                    .forEach((table, replica) -> subscriptions.subscribe(
                            table, replica.getLog().startVersions().keySet()));
            return imported.incarnation() == current.incarnation()
                    ? imported.withAggregates(current.aggregates())
                    : imported;
        });
    }

    /** Drops what has failed a checksum, so that it is transferred again. Returns whether there was any. */
    boolean dropCorruptSegments() {
        if (state.streamSegments().noneMatch(Segment::isCorrupt)) {
            return false;
        }
        LOG.warn("Dropping retained data that has failed its checksum: site_id={}", siteId);
        state.aggregates()
                .removeRevisions(revision -> revision.streamExistingSegments().anyMatch(Segment::isCorrupt));
        update(current -> current.updateTables(
                (_, replica) -> replica.getLog().chunks().stream().anyMatch(Segment::isCorrupt)
                        ? TableReplica.EMPTY
                        : replica.removeSegments(segment -> segment.getRows().isCorrupt())));
        return true;
    }

    SiteState update(UnaryOperator<SiteState> function) {
        updateLock.lock();
        try {
            SiteState updated = function.apply(state);
            if (!updated.equals(state)) {
                state = updated;
                updateCount.incrementAndGet();
            }
            return updated;
        } finally {
            try {
                logAccount.setBytes(countLogBytes(state));
            } finally {
                updateLock.unlock();
            }
        }
    }

    /** A damaged log counts as empty, since maintenance drops it. */
    private static long countLogBytes(SiteState current) {
        long byteCount = 0;
        for (TableReplica replica : current.tables().values()) {
            try {
                byteCount += replica.getLog().getDecodedBytes();
            } catch (CarpoolException e) {
                LOG.debug("A change log is damaged: {}", e.getMessage());
            }
        }
        return byteCount;
    }

    private SiteState callSite(Supplier<SiteState> request) {
        boolean isQueued = updateLock.isLocked();
        try {
            return update(_ -> {
                // Otherwise queued requests would each wait for the same unreachable site in turn.
                if (isQueued && !isConnected()) {
                    throw new CarpoolException(ErrorCode.CONNECTION_FAILURE, "Site is unreachable: site_id=" + siteId);
                }
                return request.get();
            });
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.DATA_CORRUPTED && dropCorruptSegments()) {
                return callSite(request);
            }
            throw e;
        }
    }

    private SiteState requestConfirmation(long version, List<Long> queryIds) {
        SiteState current = subscriptions.dropUnusableTables(state);
        if (current.findFreshness(version, true).isPresent()) {
            return current;
        }
        if (!settings.isRetaining()) {
            current = current.moveHead(Math.max(version, current.headVersion()), ChangedDates.UNKNOWN);
        } else if (version > current.headVersion()) {
            isFollowingSite = true;
            try {
                if (current.headVersion() != 0) {
                    return advanceHead(current, version, queryIds).supersedeIfSmaller(state);
                }
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD && e.getCode() != ErrorCode.UNDEFINED_COLUMN) {
                    throw e;
                }
                LOG.warn(
                        "Dropping the columns of a site that cannot send their changes: site_id={}, cause={}",
                        siteId,
                        e.getMessage());
                current = current.discardHistory();
            }
        }
        return addConfirmation(current, version, requestChanges(version, version, Map.of(), queryIds));
    }

    private SiteState advanceHead(SiteState current, long version, List<Long> queryIds) {
        Map<String, List<String>> columns = subscriptions.getLoggedColumns(current);
        Optional<SiteAdvance> withRows = tryRequestRows(current.headVersion(), version, columns, queryIds);
        SiteAdvance advance =
                withRows.orElseGet(() -> requestChanges(current.headVersion(), version, Map.of(), queryIds));
        ChangedDates changedDates = current.changedDates();
        for (Map.Entry<String, TableChanges> entry : advance.changes().entrySet()) {
            changedDates = changedDates.addChange(
                    entry.getKey(), version, entry.getValue().dates());
        }
        SiteState advanced = current.updateTables(
                        (table, replica) -> columns.containsKey(table) ? replica : TableReplica.EMPTY)
                .moveHead(version, changedDates);
        for (Map.Entry<String, List<String>> entry : columns.entrySet()) {
            TableChanges changes = advance.changes().get(entry.getKey());
            Optional<SiteState> appended = withRows.isEmpty() && changes != null
                    ? Optional.empty()
                    : appendChanges(advanced, entry.getKey(), entry.getValue(), current.headVersion(), advance);
            if (appended.isPresent()) {
                advanced = appended.get();
            } else {
                IntRanges dates = Objects.requireNonNull(changes).dates();
                recordDiscardedChanges(entry.getKey(), version);
                advanced = advanced.updateTable(entry.getKey(), replica -> replica.skipChanges(dates, version));
            }
        }
        return addConfirmation(advanced, version, advance);
    }

    /** Returns nothing if the rows are too many for the site or this hub. They only keep columns current, so no query fails for them. */
    private Optional<SiteAdvance> tryRequestRows(
            long fromVersion, long toVersion, Map<String, List<String>> columns, List<Long> queryIds) {
        try {
            return Optional.of(requestChanges(fromVersion, toVersion, columns, queryIds));
        } catch (TransferDeclinedException e) {
            LOG.info(
                    "A site's changed rows do not fit the change logs: site_id={}, bytes={}", siteId, e.getByteCount());
            return Optional.empty();
        } catch (CarpoolException e) {
            if (columns.isEmpty() || !(EvaluationErrors.dependsOnInput(e) || e.getCode() == ErrorCode.DISK_FULL)) {
                throw e;
            }
            LOG.warn("A site cannot send its changed rows: site_id={}, cause={}", siteId, e.getMessage());
            return Optional.empty();
        }
    }

    private SiteState requestLog(String table, Set<String> columnNames, long fromVersion, List<Long> queryIds) {
        SiteState current = subscriptions.dropUnusableTables(state);
        ChangeLog log = current.getTable(table).getLog();
        if (log.getStartVersion(columnNames) <= fromVersion || fromVersion > current.headVersion()) {
            return current;
        }
        List<String> names = Stream.concat(columnNames.stream(), log.startVersions().keySet().stream())
                .distinct()
                .sorted()
                .toList();
        Supplier<CarpoolException> createError = () ->
                new CarpoolException(ErrorCode.SNAPSHOT_TOO_OLD, "Too many changes follow version=" + fromVersion);
        if (fromVersion < current.headVersion() && precedesDiscardedChanges(table, fromVersion)) {
            throw createError.get();
        }
        Optional<SiteState> extended = (fromVersion == current.headVersion()
                        ? Optional.of(new SiteAdvance(current.incarnation(), 0, 0, Map.of()))
                        : tryRequestRows(fromVersion, current.headVersion(), Map.of(table, names), queryIds))
                .flatMap(advance -> advance.incarnation() != current.incarnation()
                        ? Optional.of(SiteState.createEmpty(advance.incarnation()))
                        : appendChanges(
                                truncateLog(current.addMerges(advance.merges()), table, fromVersion),
                                table,
                                names,
                                fromVersion,
                                advance));
        if (extended.isEmpty()) {
            recordDiscardedChanges(table, current.headVersion());
        }
        return extended.orElseThrow(createError);
    }

    private SiteState truncateLog(SiteState current, String table, long endVersion) {
        return current.updateTable(
                table,
                replica -> replica.withLog(
                        replica.getLog().removeRowsAfter(catalog.getTable(table), endVersion), current.headVersion()));
    }

    /**
     * Adds the changes from fromVersion to the state's head version to a log that ends at fromVersion. Returns nothing
     * if they are too many for one append, or for the hub's logs.
     */
    private Optional<SiteState> appendChanges(
            SiteState current, String table, List<String> columnNames, long fromVersion, SiteAdvance advance) {
        if (ChangedDates.streamOtherNames(catalog, table).anyMatch(advance.changes()::containsKey)) {
            // The site renamed the table during the request, so the reply lacks the rows of this name.
            return Optional.of(current.updateTable(table, _ -> TableReplica.EMPTY));
        }
        TableChanges changes = advance.changes().getOrDefault(table, new TableChanges(IntRanges.EMPTY, List.of()));
        subscriptions.recordLogBytes(table, ChunkCodec.getByteCount(changes.chunks()));
        APPEND_PERMITS.acquireUninterruptibly();
        try {
            return decodeWithinLimit(changes.chunks())
                    .filter(rows -> logAccount.tryAddBytes(rows.stream()
                            .mapToLong(ColumnBatch::getDecodedBytes)
                            .sum()))
                    .map(rows -> current.updateTable(table, replica -> {
                        ChangeLog log =
                                replica.getLog().appendRows(catalog.getTable(table), fromVersion, columnNames, rows);
                        if (log.getDecodedBytes() <= MAX_LOG_FACTOR * maxChangeBytes) {
                            return replica.withLog(log, current.headVersion());
                        }
                        recordDiscardedChanges(table, current.headVersion());
                        return TableReplica.EMPTY;
                    }));
        } finally {
            APPEND_PERMITS.release();
        }
    }

    private Optional<List<ColumnBatch>> decodeWithinLimit(List<byte[]> chunks) {
        List<ColumnBatch> batches = new ArrayList<>();
        long byteCount = 0;
        for (byte[] chunk : chunks) {
            batches.add(ChunkCodec.decode(chunk));
            byteCount += batches.getLast().getDecodedBytes();
            if (byteCount > maxChangeBytes) {
                return Optional.empty();
            }
        }
        return Optional.of(batches);
    }

    private SiteAdvance requestChanges(
            long fromVersion, long toVersion, Map<String, List<String>> columns, List<Long> queryIds) {
        return WorkerPool.await(gateway.advance(
                siteId,
                fromVersion,
                toVersion,
                columns,
                queryIds,
                byteCount -> columns.isEmpty()
                        || (byteCount <= columns.size() * maxChangeBytes && logAccount.tryAddBytes(byteCount))));
    }

    /** The site has just named its incarnation, so data of any other is dropped. */
    private SiteState addConfirmation(SiteState current, long version, SiteAdvance advance) {
        if (version < current.headVersion()) {
            reconfirmedVersions.addLast(version);
            if (reconfirmedVersions.size() > MAX_RECONFIRMED_COUNT) {
                reconfirmedVersions.removeFirst();
            }
        }
        return (advance.incarnation() == current.incarnation() ? current : SiteState.createEmpty(advance.incarnation()))
                .addConfirmation(
                        version,
                        new Freshness(advance.completeAtNanos(), advance.latestCommitVersion(), IntRanges.EMPTY),
                        reconfirmedVersions)
                .addMerges(advance.merges());
    }
}
