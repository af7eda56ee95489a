package dev.carpool.coordinator.table;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.Node;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.config.Topology;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import dev.carpool.protocol.ReadTableFile;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files of saved tables on every coordinator. A commit first puts its files on a majority. Each coordinator
 * then fetches the files that the query log names and that it lacks, and deletes those that nothing uses.
 */
public final class TableFileService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TableFileService.class);
    private static final RpcMethod<HoldFiles, MissingFiles> HOLD_FILES =
            new RpcMethod<>(MethodId.HOLD_TABLE_FILES, HoldFiles.class, MissingFiles.class, Priority.CONTROL);
    private static final RpcMethod<FindFiles, MissingFiles> FIND_MISSING_FILES =
            new RpcMethod<>(MethodId.FIND_MISSING_TABLE_FILES, FindFiles.class, MissingFiles.class, Priority.DELTA);
    private static final RpcMethod<StoreFile, Empty> STORE_FILE =
            new RpcMethod<>(MethodId.STORE_TABLE_FILE, StoreFile.class, Empty.class, Priority.BULK);
    private static final RpcMethod<ListFiles, HeldFiles> LIST_FILES =
            new RpcMethod<>(MethodId.LIST_TABLE_FILES, ListFiles.class, HeldFiles.class, Priority.CONTROL);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);
    private static final int DISK_BLOCK_BYTES = 4096;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);
    private static final int VERIFIED_FILES_PER_CALL = 16;

    /** Every coordinator may have deleted a past file, so an unreachable one that may have it delays a removal only this long. */
    private static final Duration PAST_FILE_WAIT = Duration.ofMinutes(10);

    private final String nodeName;
    private final Settings settings;
    private final TableFileStore store;
    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final Map<String, Long> stagedBytesByUser = new ConcurrentHashMap<>();
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().daemon().name("table-files").unstarted(this::runSteps);
    private final Map<String, Long> unreachableSinceNanosByName = new ConcurrentHashMap<>();

    /** When each peer last had a file that this node lacked. Only the thread of the steps uses it. */
    private final Map<String, Long> heldAtNanosByName = new HashMap<>();

    private volatile int missingCount;

    /** The missing files that a reachable peer has; -1 before the first comparison. */
    private volatile int fetchableCount = -1;

    /** The saved tables with a present file that every coordinator has reported missing. */
    private volatile List<String> lostTableNames = List.of();

    private volatile @Nullable String fetchFailure;
    private boolean hasStartVersion;
    private final Queue<UUID> unverifiedPresentIds = new ArrayDeque<>();
    private final Queue<UUID> unverifiedPastIds = new ArrayDeque<>();

    /** Asks which files are missing. With verifiesContent, it reads them, and a damaged one counts as missing. */
    record FindFiles(List<UUID> fileIds, boolean verifiesContent) {}

    /** See {@link TableFileStore#holdFile}. */
    record HoldFiles(List<UUID> fileIds, long viewVersion) {}

    record MissingFiles(List<UUID> fileIds) {}

    /** See {@link TableFileStore#listHeldFiles}. */
    record ListFiles(long minViewVersion) {}

    record HeldFiles(List<UUID> fileIds) {}

    /** Stores a file and holds it. */
    record StoreFile(UUID fileId, List<byte[]> chunks, long viewVersion) {}

    /** {@code hubHandlers} serves the calls of the hubs. */
    public TableFileService(NodeConfig config, QueryLog log, CoordinatorPeers peers, RpcHandlers hubHandlers) {
        nodeName = config.name();
        settings = config.settings();
        store = new TableFileStore(config.dataDirectory().resolve("tables"), System::nanoTime);
        this.log = log;
        this.peers = peers;
        hubHandlers.register(ReadTableFile.METHOD, (request, _) -> readOrRelayFile(request));
        peers.getHandlers()
                .register(ReadTableFile.METHOD, (request, _) -> readLocalFile(request))
                .register(HOLD_FILES, (request, _) -> holdLocalFiles(request))
                .register(FIND_MISSING_FILES, (request, _) -> findLocalMissingFiles(request))
                .register(LIST_FILES, (request, _) -> new HeldFiles(store.listHeldFiles(request.minViewVersion())))
                .register(STORE_FILE, (request, _) -> storeLocalFile(request));
        Metrics.gauge("carpool.tables.files", store, TableFileStore::getFileCount);
        Metrics.gauge("carpool.tables.missing_files", this, service -> service.missingCount);
        thread.start();
    }

    /** Returns a reason while this node lacks a present or past file that a reachable peer may have. */
    public Optional<String> findRefillReason() {
        int fileCount = fetchableCount < 0
                ? Lists.filter(List.copyOf(getKeptFileIds(log.getTable().getViews())), id -> !store.hasFile(id))
                        .size()
                : fetchableCount;
        String failure = fetchFailure;
        return fileCount == 0
                ? Optional.empty()
                : Optional.of(
                        failure == null
                                ? "%s the saved tables: file_count=%d".formatted(Node.REFILL_REASON, fileCount)
                                : "Cannot fetch a file of a saved table: " + failure);
    }

    public int getLostTableCount() {
        return lostTableNames.size();
    }

    public long getQuotaBytes(String userName) {
        return settings.findQualified(QueryLogSettings.TABLES_QUOTA_MIB, userName)
                        .orElseThrow()
                << 20;
    }

    /** Returns one chunk for each of the columns, or for all if there are no indexes, from any coordinator. */
    public List<byte[]> readChunks(UUID fileId, List<Integer> columnIndexes) {
        ReadTableFile request = new ReadTableFile(fileId, columnIndexes);
        List<byte[]> chunks = readLocalFile(request).chunks();
        return chunks.isEmpty() ? readRemoteFile(request) : chunks;
    }

    /**
     * Returns once a majority of the coordinators hold the files for a commit that expects viewVersion. While the membership
     * changes, that is a majority of the voters and one of the voters that stay. An added coordinator need not run yet.
     */
    public void replicateFiles(List<TableFile> files, long viewVersion) {
        if (files.isEmpty()) {
            return;
        }
        HoldFiles request = new HoldFiles(Lists.map(files, TableFile::id), viewVersion);
        Set<String> voters = log.getVoters();
        Set<String> requested = log.getTable()
                .findMembership()
                .map(membership -> Topology.getNames(membership.topology().coordinators()))
                .orElse(voters);
        Set<String> stayingVoters = voters.stream().filter(requested::contains).collect(Collectors.toSet());
        Set<String> holders = ConcurrentHashMap.newKeySet();
        Map<String, String> errorsByName = new ConcurrentSkipListMap<>();
        CompletableFuture<Boolean> hasMajority = new CompletableFuture<>();
        CompletableFuture<?>[] copies = Stream.concat(voters.stream(), requested.stream())
                .distinct()
                .map(name -> CompletableFuture.runAsync(() -> copyFiles(name, request), Thread::startVirtualThread)
                        .whenComplete((_, error) -> {
                            if (error != null) {
                                errorsByName.put(
                                        name, CarpoolException.from(error).getMessage());
                            } else if (holders.add(name)
                                    && isMajority(holders, voters)
                                    && isMajority(holders, stayingVoters.isEmpty() ? requested : stayingVoters)) {
                                hasMajority.complete(true);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(copies).whenComplete((_, _) -> hasMajority.complete(false));
        if (!hasMajority.join()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "The rows were not saved, since no majority of the coordinators could store them: " + errorsByName);
        }
    }

    /**
     * Returns whether each present and past file of the saved tables is intact on a majority of {@code coordinatorNames},
     * unless no coordinator has it. An unreachable voter may have any.
     */
    public boolean hasMajorityOfCopies(Set<String> coordinatorNames) {
        ViewState state = log.getTable().getViews();
        Set<UUID> presentIds = getFileIds(state.viewsByName().values().stream());
        List<UUID> ids = List.copyOf(getKeptFileIds(state));
        if (ids.isEmpty()) {
            return true;
        }
        Set<String> names = new HashSet<>(coordinatorNames);
        names.addAll(log.getVoters());
        Map<String, Set<UUID>> idsByName = findHeldFiles(names, new FindFiles(ids, false), CALL_TIMEOUT);
        names.removeAll(idsByName.keySet());
        boolean waitsForPastFiles = names.stream()
                .map(unreachableSinceNanosByName::get)
                .anyMatch(nanos -> nanos == null || System.nanoTime() - nanos < PAST_FILE_WAIT.toNanos());
        List<UUID> heldIds = new ArrayList<>();
        for (UUID id : ids) {
            Set<String> holders = getHolders(idsByName, id);
            if (isMajority(holders, coordinatorNames)) {
                heldIds.add(id);
            } else if (!holders.isEmpty() || (presentIds.contains(id) ? !names.isEmpty() : waitsForPastFiles)) {
                return false;
            }
        }
        Set<String> verifiedNames =
                coordinatorNames.stream().filter(idsByName::containsKey).collect(Collectors.toSet());
        return heldIds.stream()
                .gather(Gatherers.windowFixed(VERIFIED_FILES_PER_CALL))
                .allMatch(batch -> {
                    Map<String, Set<UUID>> intactIds =
                            findHeldFiles(verifiedNames, new FindFiles(batch, true), CALL_TIMEOUT);
                    return batch.stream().allMatch(id -> isMajority(getHolders(intactIds, id), coordinatorNames));
                });
    }

    /** Writes a file that only this node has. The staged files of a user are limited to twice its quota, which allows rewriting them. */
    void stageFile(String userName, TableFile file, List<byte[]> chunks) {
        long byteCount = stagedBytesByUser.merge(userName, getStagedBytes(file), Long::sum);
        try {
            if (byteCount > 2 * getQuotaBytes(userName)) {
                throw new CarpoolException(
                        ErrorCode.CONFIGURATION_LIMIT_EXCEEDED,
                        "the temporary and uncommitted rows of user %s exceed twice tables.quota_mib=%d"
                                .formatted(userName, getQuotaBytes(userName) >> 20));
            }
            store.stageFile(file.id(), chunks);
        } catch (RuntimeException e) {
            releaseFile(userName, file);
            throw e;
        }
    }

    void releaseFile(String userName, TableFile file) {
        store.releaseFile(file.id());
        stagedBytesByUser.computeIfPresent(
                userName,
                (_, byteCount) -> byteCount == getStagedBytes(file) ? null : byteCount - getStagedBytes(file));
    }

    /** Waits for the current step, so that no file changes afterwards. */
    @Override
    public void close() throws InterruptedException {
        closeLatch.countDown();
        thread.join(CALL_TIMEOUT);
    }

    /**
     * Fetches each missing file that the closed query log may name, so that a copy of this node is a complete backup. The
     * log can have commits that this node has not applied. Their files are among those that the other nodes hold.
     *
     * @return the error, if a file is still missing
     */
    public Optional<String> fetchLoggedFiles() {
        ViewState state = log.getTable().getViews();
        Set<UUID> presentIds = getFileIds(state.viewsByName().values().stream());
        Set<UUID> ids = getKeptFileIds(state);
        Map<String, CompletableFuture<HeldFiles>> repliesByName = peers.getPeerNames().stream()
                .collect(Collectors.toMap(
                        name -> name,
                        name -> peers.call(name, LIST_FILES, new ListFiles(state.version()), LIST_TIMEOUT)));
        List<String> reachableNames = new ArrayList<>();
        repliesByName.forEach((name, reply) -> {
            try {
                ids.addAll(CarpoolException.joinOrThrow(reply).fileIds());
                reachableNames.add(name);
            } catch (CarpoolException e) {
                LOG.debug("Cannot list the table files of {}: {}", name, e.getMessage());
            }
        });
        ids.removeIf(store::hasFile);
        Map<String, Set<UUID>> idsByName =
                findHeldFiles(reachableNames, new FindFiles(List.copyOf(ids), false), LIST_TIMEOUT);
        // Every coordinator may have deleted a file that no present table has.
        ids.removeIf(id -> !presentIds.contains(id) && getHolders(idsByName, id).isEmpty());
        String failure = null;
        for (UUID id : ids) {
            try {
                fetchFile(id, getHolders(idsByName, id), state.version());
            } catch (CarpoolException e) {
                failure = "This node stops without a table file, which its backup will lack: " + e.getMessage();
            }
        }
        return Optional.ofNullable(failure);
    }

    /** Asks one holder at a time, since hedged requests would multiply the bytes on a slow link. */
    private void fetchFile(UUID id, Set<String> holderNames, long viewVersion) {
        ReadTableFile request = new ReadTableFile(id, List.of());
        List<String> names = new ArrayList<>(holderNames);
        Collections.shuffle(names);
        List<byte[]> chunks = List.of();
        while (chunks.isEmpty() && names.size() > 1) {
            try {
                chunks = readRemoteFile(request, List.of(names.removeLast()));
            } catch (CarpoolException e) {
                LOG.debug("Cannot read a table file; trying the next coordinator: {}", e.getMessage());
            }
        }
        storeLocalFile(new StoreFile(id, chunks.isEmpty() ? readRemoteFile(request, names) : chunks, viewVersion));
    }

    private void copyFiles(String name, HoldFiles request) {
        for (UUID id : holdFiles(name, request).fileIds()) {
            StoreFile file = new StoreFile(id, readChunks(id, List.of()), request.viewVersion());
            var _ = name.equals(nodeName)
                    ? storeLocalFile(file)
                    : CarpoolException.joinOrThrow(peers.call(name, STORE_FILE, file, CALL_TIMEOUT));
        }
    }

    private MissingFiles holdFiles(String name, HoldFiles request) {
        return name.equals(nodeName)
                ? holdLocalFiles(request)
                : CarpoolException.joinOrThrow(peers.call(name, HOLD_FILES, request, CALL_TIMEOUT));
    }

    private MissingFiles holdLocalFiles(HoldFiles request) {
        return new MissingFiles(Lists.filter(request.fileIds(), id -> !store.holdFile(id, request.viewVersion())));
    }

    private MissingFiles findLocalMissingFiles(FindFiles request) {
        return new MissingFiles(Lists.filter(
                request.fileIds(),
                id -> request.verifiesContent() ? store.findChunks(id).isEmpty() : !store.hasFile(id)));
    }

    /** Returns, by the name of each coordinator that replies, which of the files it has. */
    private Map<String, Set<UUID>> findHeldFiles(Collection<String> names, FindFiles request, Duration timeout) {
        Map<String, CompletableFuture<MissingFiles>> repliesByName = new HashMap<>();
        names.forEach(name -> repliesByName.put(
                name,
                name.equals(nodeName)
                        ? CompletableFuture.completedFuture(findLocalMissingFiles(request))
                        : peers.call(name, FIND_MISSING_FILES, request, timeout)));
        Map<String, Set<UUID>> idsByName = new HashMap<>();
        repliesByName.forEach((name, reply) -> {
            try {
                Set<UUID> ids = new HashSet<>(request.fileIds());
                CarpoolException.joinOrThrow(reply).fileIds().forEach(ids::remove);
                idsByName.put(name, ids);
                unreachableSinceNanosByName.remove(name);
            } catch (CarpoolException e) {
                LOG.debug("Cannot list the table files of {}: {}", name, e.getMessage());
                unreachableSinceNanosByName.putIfAbsent(name, System.nanoTime());
            }
        });
        return idsByName;
    }

    private static Set<String> getHolders(Map<String, Set<UUID>> idsByName, UUID id) {
        return idsByName.keySet().stream()
                .filter(name -> idsByName.getOrDefault(name, Set.of()).contains(id))
                .collect(Collectors.toSet());
    }

    private Empty storeLocalFile(StoreFile request) {
        store.storeFile(request.fileId(), request.chunks());
        if (!store.holdFile(request.fileId(), request.viewVersion())) {
            throw new CarpoolException(
                    ErrorCode.IO_ERROR, "A table file was deleted while it was stored: file_id=" + request.fileId());
        }
        return Empty.INSTANCE;
    }

    private ReadTableFile.Reply readLocalFile(ReadTableFile request) {
        return new ReadTableFile.Reply(store.findChunks(request.fileId())
                .map(chunks ->
                        request.columnIndexes().isEmpty() ? chunks : Lists.map(request.columnIndexes(), chunks::get))
                .orElse(List.of()));
    }

    /** Only a session's coordinator has its temporary files, and a partition may separate it from the hub. */
    private ReadTableFile.Reply readOrRelayFile(ReadTableFile request) {
        try {
            return new ReadTableFile.Reply(readChunks(request.fileId(), request.columnIndexes()));
        } catch (CarpoolException e) {
            LOG.debug("Cannot read a table file for a hub: {}", e.getMessage());
            return new ReadTableFile.Reply(List.of());
        }
    }

    private List<byte[]> readRemoteFile(ReadTableFile request) {
        return readRemoteFile(request, List.copyOf(peers.getPeerNames()));
    }

    private List<byte[]> readRemoteFile(ReadTableFile request, List<String> peerNames) {
        return request.readFromAny(
                        peerNames, (name, _, timeout) -> peers.call(name, ReadTableFile.METHOD, request, timeout))
                .chunks();
    }

    private void runSteps() {
        try {
            while (!closeLatch.await(STEP_INTERVAL.toNanos(), TimeUnit.NANOSECONDS)) {
                try {
                    runStep();
                } catch (RuntimeException e) {
                    LOG.warn("Cannot maintain the table files; retrying: {}", e.toString());
                }
            }
        } catch (InterruptedException e) {
            LOG.debug("Stopped maintaining the table files");
        }
    }

    /** A log that is old or restored does not name every file that is in use, so nothing is deleted then. */
    private void runStep() {
        if (!log.hasCaughtUp() || log.findRestoreReason().isPresent()) {
            return;
        }
        if (!hasStartVersion && store.getFileCount() > 0) {
            log.awaitCommittedEntries();
            store.setStartVersion(log.getTable().getViews().version());
        }
        hasStartVersion = true;
        ViewState state = log.getTable().getViews();
        Set<UUID> presentIds = getFileIds(state.viewsByName().values().stream());
        Set<UUID> savedIds = selectPastFileIds(state);
        verifyNextFile(unverifiedPresentIds, presentIds);
        verifyNextFile(unverifiedPastIds, savedIds);
        savedIds.addAll(presentIds);
        fetchMissingFiles(savedIds, presentIds, state);
        if (store.getFileCount() > 0) {
            Set<UUID> usedIds = getFileIds(log.getTable().getActiveQueriesAfter(0).stream()
                    .flatMap(query -> query.submission().context().namespace().views().values().stream()));
            usedIds.addAll(savedIds);
            store.deleteUnusedFiles(usedIds, state.version(), settings.get(QueryLogSettings.TABLES_FILE_RETENTION));
        }
    }

    /** Returns the files of the saved tables and of their past versions. */
    private Set<UUID> getKeptFileIds(ViewState state) {
        Set<UUID> ids = getFileIds(state.viewsByName().values().stream());
        ids.addAll(selectPastFileIds(state));
        return ids;
    }

    private Set<UUID> selectPastFileIds(ViewState state) {
        long minVersion = log.getTable().getLatestAnsweredVersion()
                - TimeUnit.MICROSECONDS.convert(settings.get(SiteSettings.SITE_HISTORY_RETENTION));
        return state.selectPastFiles(minVersion, this::getQuotaBytes).stream()
                .map(TableFile::id)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Reads one file, so that a damaged copy is replaced even if no query reads it. */
    private void verifyNextFile(Queue<UUID> unverifiedIds, Set<UUID> allIds) {
        if (unverifiedIds.isEmpty()) {
            unverifiedIds.addAll(allIds);
        }
        if (!unverifiedIds.isEmpty()) {
            var _ = store.findChunks(unverifiedIds.remove());
        }
    }

    /** Fetches the files that a reachable peer has, the present ones first. */
    private void fetchMissingFiles(Set<UUID> savedIds, Set<UUID> presentIds, ViewState state) {
        List<UUID> missingIds = savedIds.stream()
                .filter(id -> !store.hasFile(id))
                .sorted(Comparator.comparing(id -> !presentIds.contains(id)))
                .toList();
        missingCount = Lists.filter(missingIds, presentIds::contains).size();
        Set<String> peerNames = missingIds.isEmpty() ? Set.of() : peers.getPeerNames();
        Map<String, Set<UUID>> idsByName = findHeldFiles(peerNames, new FindFiles(missingIds, false), LIST_TIMEOUT);
        if (idsByName.keySet().containsAll(peerNames)) {
            Set<UUID> lostIds = new HashSet<>(missingIds);
            idsByName.values().forEach(lostIds::removeAll);
            updateLostTables(state, lostIds);
        }
        List<String> disconnectedNames = peers.getDisconnectedNames();
        // The copy itself can congest a link until its connection closes, so a recent holder still counts.
        long nowNanos = System.nanoTime();
        idsByName.forEach((name, ids) -> heldAtNanosByName.compute(name, (_, _) -> ids.isEmpty() ? null : nowNanos));
        heldAtNanosByName.values().removeIf(nanos -> nowNanos - nanos > CALL_TIMEOUT.toNanos());
        boolean hasEveryReply = peerNames.stream()
                .allMatch(name -> idsByName.containsKey(name)
                        || (disconnectedNames.contains(name) && !heldAtNanosByName.containsKey(name)));
        int remainingCount = hasEveryReply
                ? Lists.filter(missingIds, id -> !getHolders(idsByName, id).isEmpty())
                        .size()
                : missingIds.size();
        fetchableCount = remainingCount;
        String failure = null;
        for (Iterator<UUID> ids = missingIds.iterator(); ids.hasNext() && closeLatch.getCount() > 0; ) {
            UUID id = ids.next();
            Set<String> holders = getHolders(idsByName, id);
            try {
                if (!holders.isEmpty()) {
                    fetchFile(id, holders, state.version());
                    fetchableCount = --remainingCount;
                }
            } catch (CarpoolException e) {
                failure = e.getMessage();
            }
        }
        heldAtNanosByName.replaceAll((name, nanos) -> idsByName.containsKey(name) ? System.nanoTime() : nanos);
        if (failure != null && fetchFailure == null) {
            LOG.warn("Cannot fetch a table file; retrying: {}", failure);
        }
        fetchFailure = failure;
    }

    private void updateLostTables(ViewState state, Set<UUID> lostIds) {
        List<String> names = lostIds.isEmpty()
                ? List.of()
                : state.viewsByName().values().stream()
                        .filter(view ->
                                view.getFiles().stream().map(TableFile::id).anyMatch(lostIds::contains))
                        .map(View::name)
                        .sorted()
                        .toList();
        if (!lostTableNames.containsAll(names)) {
            LOG.error(
                    "No coordinator has all rows of the saved tables {}. Restore a backup, or truncate or drop them",
                    names);
        }
        lostTableNames = names;
    }

    private static long getStagedBytes(TableFile file) {
        return Math.max(file.byteCount(), DISK_BLOCK_BYTES);
    }

    private static Set<UUID> getFileIds(Stream<View> views) {
        return views.flatMap(view -> view.getFiles().stream())
                .map(TableFile::id)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static boolean isMajority(Set<String> holders, Set<String> names) {
        return 2 * names.stream().filter(holders::contains).count() > names.size();
    }
}
