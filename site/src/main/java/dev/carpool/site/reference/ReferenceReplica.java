package dev.carpool.site.reference;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.GivenColumns;
import dev.carpool.storage.replica.HistorySchema;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.LinkProtocol.GivenProjection;
import dev.carpool.transport.protocol.LinkProtocol.HeldProjection;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.TransferKey;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's replica of the reference columns that its transfers look up. A request's stamp says when each column last
 * changed, so the site asks a hub only for a column that it lacks or that changed, and then only for the changed aggregate rows.
 * * <p>A cluster that is restored from a backup keeps the incarnation of site 0, and can lack a commit that the replica has. So
 * after each new connection to a hub, a column is compared with a hub's by checksum before its next use.
 */
public final class ReferenceReplica {
    /** The history that a first copy includes, so that requests at slightly older versions need no second copy. */
    private static final long INITIAL_HISTORY_MICROS = TimeUnit.MINUTES.toMicros(10);

    private static final long PRUNE_INTERVAL_MICROS = TimeUnit.HOURS.toMicros(1);

    private static final int MAX_GIVEN_COLUMNS = 8;
    private static final Logger LOG = LoggerFactory.getLogger(ReferenceReplica.class);

    private final Catalog catalog;
    private final Database database;
    private final HistorySchema schema;
    private final Executor databaseExecutor;
    private final LongSupplier oldestReadableVersion;
    private final Map<ReferenceProjection, Slot> slots = new ConcurrentHashMap<>();
    private final Map<String, OrderedLock> copyLocks = new ConcurrentHashMap<>();
    private final AtomicLong verificationEpoch = new AtomicLong();

    /** A copy matched a hub's at {@code version}. With Long.MAX_VALUE, it does at each version that it has or will get. */
    private record Verification(long epoch, long version) {}

    /** A projection that is known from baseVersion to toVersion. */
    private record Copy(long incarnation, HistoryTable table, long baseVersion, long toVersion) {
        boolean includesHistory(TransferKey key) {
            return incarnation == key.stamp().incarnation() && baseVersion <= key.getEarlierVersion();
        }
    }

    /** {@code oldestReadableVersion} is a version before which no transfer of this site reads. */
    public ReferenceReplica(
            Catalog catalog, Database database, Executor databaseExecutor, LongSupplier oldestReadableVersion) {
        this.catalog = catalog;
        this.database = database;
        List<StoredCopy> storedCopies = StoredCopy.readCurrentCopies(database, catalog);
        this.schema = new HistorySchema(
                database, storedCopies.stream().map(StoredCopy::tableId).toList());
        this.databaseExecutor = databaseExecutor;
        this.oldestReadableVersion = oldestReadableVersion;
        for (StoredCopy stored : storedCopies) {
            HistoryTable table =
                    new HistoryTable(stored.tableId(), stored.projection().getColumnSchemas(catalog));
            database.run(table::addSignColumns);
            slots.computeIfAbsent(stored.projection(), Slot::new).current =
                    new Copy(stored.incarnation(), table, stored.baseVersion(), stored.toVersion());
        }
    }

    /** Call it for each new connection to a hub, before that hub's first request. */
    public void requireVerification() {
        verificationEpoch.incrementAndGet();
    }

    /** Returns the reference data of a transfer, after reading what is missing from {@code hub}. It blocks. */
    public ReferenceView openView(TransferKey key, Function<ProjectionRequest, ProjectionChanges> hub) {
        List<ReferenceProjection> projections = ReferenceProjection.findAll(key.definition(), catalog);
        long epoch = verificationEpoch.get();
        List<CompletableFuture<ReferenceView.Part>> parts = new ArrayList<>();
        for (int index = 0; index < projections.size(); index++) {
            Slot slot = slots.computeIfAbsent(projections.get(index), Slot::new);
            long lastChangeVersion = key.stamp().lastChangeVersions().get(index);
            parts.add(CompletableFuture.supplyAsync(
                    () -> new ReferenceView.Part(
                            slot.projection, slot.getTable(key, lastChangeVersion, hub), lastChangeVersion),
                    Thread::startVirtualThread));
        }
        return new ReferenceView(
                catalog, parts.stream().map(CompletableFuture::join).toList(), epoch);
    }

    private final class Slot {
        private final ReferenceProjection projection;
        private final ReentrantLock updateLock = new ReentrantLock();
        private volatile @Nullable Copy current;
        private volatile Verification verification = new Verification(-1, 0);

        Slot(ReferenceProjection projection) {
            this.projection = projection;
        }

        HistoryTable getTable(
                TransferKey key, long lastChangeVersion, Function<ProjectionRequest, ProjectionChanges> hub) {
            // A copy is replaced before its verification is, so they are read in the other order.
            boolean isVerified = isVerifiedAt(key.getLaterVersion());
            Copy copy = findUsableCopy(key);
            if (isVerified && copy != null && copy.toVersion() >= lastChangeVersion) {
                return copy.table();
            }
            updateLock.lock();
            try {
                copy = findUsableCopy(key);
                if (copy != null && !isVerifiedAt(key.getLaterVersion())) {
                    readChanges(copy, key, hub, Map.of());
                    copy = findUsableCopy(key);
                }
                if (copy == null || copy.toVersion() < lastChangeVersion) {
                    copy = updateCopy(copy, key, hub);
                }
                if (!copy.includesHistory(key)) {
                    throw new CarpoolException(
                            ErrorCode.SNAPSHOT_TOO_OLD,
                            "Reference table %s is held from base_version=%d, not at version=%d"
                                    .formatted(projection.table(), copy.baseVersion(), key.getEarlierVersion()));
                }
                return copy.table();
            } finally {
                updateLock.unlock();
            }
        }

        private boolean isVerifiedAt(long version) {
            Verification latest = verification;
            return latest.epoch() == verificationEpoch.get() && latest.version() >= version;
        }

        private @Nullable Copy findUsableCopy(TransferKey key) {
            Copy copy = current;
            return copy != null && copy.includesHistory(key) ? copy : null;
        }

        private Copy updateCopy(
                @Nullable Copy copy, TransferKey key, Function<ProjectionRequest, ProjectionChanges> hub) {
            if (copy != null) {
                return readChanges(copy, key, hub, Map.of());
            }
            // The columns of a table are copied one at a time, so that each is predicted from those before it.
            // Sites that copy them in the same order share the hub's encoded chunks.
            OrderedLock copyLock = copyLocks.computeIfAbsent(projection.table(), _ -> new OrderedLock());
            TableSchema table = catalog.getTable(projection.table());
            copyLock.lock(
                    table.columns().indexOf(table.getColumn(projection.columns().getLast())));
            try {
                return readChanges(null, key, hub, findOtherCopies(key.stamp().incarnation()));
            } finally {
                copyLock.unlock();
            }
        }

        /** Returns copies of the table's other columns, in an order that lets sites share the hub's encoded chunks. */
        private Map<ReferenceProjection, Copy> findOtherCopies(long incarnation) {
            Map<ReferenceProjection, Copy> copies =
                    new TreeMap<>(Comparator.comparing(other -> other.columns().toString()));
            int keyLength = catalog.getTable(projection.table()).primaryKey().size();
            slots.forEach((other, slot) -> {
                boolean isVerified = slot.isVerifiedAt(Long.MAX_VALUE);
                Copy copy = slot.current;
                if (isVerified
                        && keyLength > 0
                        && other.table().equals(projection.table())
                        && other.columns().size() > keyLength
                        && !other.equals(projection)
                        && copy != null
                        && copy.incarnation() == incarnation
                        && copies.size() < MAX_GIVEN_COLUMNS) {
                    copies.put(other, copy);
                }
            });
            return copies;
        }

        private Copy readChanges(
                @Nullable Copy copy,
                TransferKey key,
                Function<ProjectionRequest, ProjectionChanges> hub,
                Map<ReferenceProjection, Copy> otherCopies) {
            long incarnation = key.stamp().incarnation();
            List<HeldProjection> held = new ArrayList<>();
            otherCopies.forEach((other, otherCopy) ->
                    held.add(new HeldProjection(other, otherCopy.baseVersion(), otherCopy.toVersion())));
            long epoch = verificationEpoch.get();
            // The hub may not have reached the copy's version.
            long fromVersion = copy == null
                    ? key.getEarlierVersion() - INITIAL_HISTORY_MICROS
                    : Math.min(copy.toVersion(), key.getLaterVersion());
            long checksum = copy == null || isVerifiedAt(Long.MAX_VALUE)
                    ? 0
                    : CompletableFuture.supplyAsync(
                                    () -> copy.table().computeChecksum(database, projection.columns(), fromVersion),
                                    databaseExecutor)
                            .join();
            long requestedAtNanos = System.nanoTime();
            ProjectionChanges changes = hub.apply(
                    new ProjectionRequest(projection, incarnation, copy != null, fromVersion, checksum, held));
            LOG.debug(
                    "Received {} after elapsed_ms={}",
                    projection,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - requestedAtNanos));
            Copy updated;
            try {
                updated = CompletableFuture.supplyAsync(
                                () -> copy == null || changes.baseVersion() != 0
                                        ? createCopy(incarnation, changes, otherCopies)
                                        : extendCopy(copy, changes),
                                databaseExecutor)
                        .join();
            } catch (CompletionException e) {
                if (changes.givenProjections().isEmpty()) {
                    throw e;
                }
                LOG.warn("Copying {} again, since the columns that predict it were pruned or replaced", projection, e);
                return readChanges(copy, key, hub, Map.of());
            }
            current = updated;
            boolean isPartial = copy != null && changes.baseVersion() == 0 && fromVersion < copy.toVersion();
            verification = new Verification(epoch, isPartial ? fromVersion : Long.MAX_VALUE);
            return updated;
        }

        private Copy createCopy(
                long incarnation, ProjectionChanges changes, Map<ReferenceProjection, Copy> otherCopies) {
            GivenColumns givenColumns = new GivenColumns(database, catalog);
            for (GivenProjection given : changes.givenProjections()) {
                HistoryTable otherTable = Objects.requireNonNull(otherCopies.get(given.projection()))
                        .table();
                givenColumns.addColumn(given.projection(), otherTable, given.version());
            }
            List<byte[]> chunks = new ArrayList<>(givenColumns.decodeChunks(changes.baseChunks()));
            chunks.addAll(changes.chunks());
            Copy copy = database.callInTransaction(connection -> {
                HistoryTable created = schema.createTable(connection, projection.getColumnSchemas(catalog));
                created.applyChanges(connection, chunks, 0);
                return storeCopy(
                        connection, new Copy(incarnation, created, changes.baseVersion(), changes.toVersion()));
            });
            Copy replaced = current;
            if (replaced != null) {
                schema.retireTable(replaced.table());
            }
            return copy;
        }

        private Copy extendCopy(Copy copy, ProjectionChanges changes) {
            if (changes.toVersion() <= copy.toVersion()) {
                return copy;
            }
            long oldestVersion = Math.min(oldestReadableVersion.getAsLong(), copy.toVersion());
            long baseVersion =
                    oldestVersion - copy.baseVersion() > PRUNE_INTERVAL_MICROS ? oldestVersion : copy.baseVersion();
            Copy extended = database.callInTransaction(connection -> {
                copy.table().applyChanges(connection, changes.chunks(), copy.toVersion());
                return storeCopy(
                        connection, new Copy(copy.incarnation(), copy.table(), baseVersion, changes.toVersion()));
            });
            current = extended;
            if (baseVersion != copy.baseVersion()) {
                copy.table().pruneHistory(database, baseVersion);
            }
            return extended;
        }

        private Copy storeCopy(Connection connection, Copy copy) throws SQLException {
            new StoredCopy(projection, copy.table().getId(), copy.incarnation(), copy.baseVersion(), copy.toVersion())
                    .write(connection);
            return copy;
        }
    }
}
