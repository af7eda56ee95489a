package dev.carpool.coordinator.table;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.ViewState;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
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
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
    private static final RpcMethod<StoreFile, Empty> STORE_FILE =
            new RpcMethod<>(MethodId.STORE_TABLE_FILE, StoreFile.class, Empty.class, Priority.BULK);
    private static final RpcMethod<ListFiles, HeldFiles> LIST_FILES =
            new RpcMethod<>(MethodId.LIST_TABLE_FILES, ListFiles.class, HeldFiles.class, Priority.CONTROL);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(2);
    private static final int DISK_BLOCK_BYTES = 4096;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

    private final String nodeName;
    private final Settings settings;
    private final TableFileStore store;
    private final QueryLog log;
    private final CoordinatorPeers peers;
    private final Map<String, Long> stagedBytesByUser = new ConcurrentHashMap<>();
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().daemon().name("table-files").unstarted(this::runSteps);
    private volatile int missingCount;
    private volatile boolean hasFetchedFiles;
    private boolean hasStartVersion;
    private Iterator<UUID> unverifiedIds = Collections.emptyIterator();

    /** See {@link TableFileStore#holdFile}. With a viewVersion of 0, it only asks which files are missing. */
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
        hubHandlers.register(ReadTableFile.METHOD, (request, _) -> readLocalFile(request));
        peers.getHandlers()
                .register(ReadTableFile.METHOD, (request, _) -> readLocalFile(request))
                .register(HOLD_FILES, (request, _) -> holdLocalFiles(request))
                .register(LIST_FILES, (request, _) -> new HeldFiles(store.listHeldFiles(request.minViewVersion())))
                .register(STORE_FILE, (request, _) -> storeLocalFile(request));
        Metrics.gauge("carpool.tables.files", store, TableFileStore::getFileCount);
        Metrics.gauge("carpool.tables.missing_files", this, service -> service.missingCount);
        thread.start();
    }

    /** Returns a reason from the start until this node has every file, or has tried to fetch each once. */
    public Optional<String> findUnavailableReason() {
        return hasFetchedFiles
                        || getFileIds(log.getTable().getViews().viewsByName().values().stream()).stream()
                                .allMatch(store::hasFile)
                ? Optional.empty()
                : Optional.of("This coordinator is fetching the files of the saved tables");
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
     * changes, that is a majority of the voters and one of the requested coordinators.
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
                                    && isMajority(holders, requested)) {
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

    /** Returns whether each file of the saved tables is on a majority of {@code coordinatorNames}, unless no coordinator has it. */
    public boolean hasMajorityOfCopies(Set<String> coordinatorNames) {
        List<UUID> ids = List.copyOf(getFileIds(log.getTable().getViews().viewsByName().values().stream()));
        if (ids.isEmpty()) {
            return true;
        }
        Map<UUID, Set<String>> holdersById = new HashMap<>();
        for (String name : Stream.concat(Stream.of(nodeName), peers.getPeerNames().stream())
                .toList()) {
            try {
                Set<UUID> missingIds =
                        Set.copyOf(holdFiles(name, new HoldFiles(ids, 0)).fileIds());
                ids.stream()
                        .filter(id -> !missingIds.contains(id))
                        .forEach(id -> holdersById
                                .computeIfAbsent(id, _ -> new HashSet<>())
                                .add(name));
            } catch (CarpoolException e) {
                LOG.debug("Cannot list the table files of {}: {}", name, e.getMessage());
            }
        }
        return holdersById.values().stream().allMatch(holders -> isMajority(holders, coordinatorNames));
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
     */
    public void fetchLoggedFiles() {
        ViewState state = log.getTable().getViews();
        Set<UUID> ids = getFileIds(state.viewsByName().values().stream());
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
        for (UUID id : ids) {
            try {
                if (!store.hasFile(id)) {
                    List<byte[]> chunks = readRemoteFile(new ReadTableFile(id, List.of()), reachableNames);
                    storeLocalFile(new StoreFile(id, chunks, state.version()));
                }
            } catch (CarpoolException e) {
                LOG.warn("This node stops without a table file, which its backup will lack: {}", e.getMessage());
            }
        }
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
        return new MissingFiles(Lists.filter(
                request.fileIds(),
                id -> !(request.viewVersion() == 0 ? store.hasFile(id) : store.holdFile(id, request.viewVersion()))));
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
        Set<UUID> savedIds = getFileIds(state.viewsByName().values().stream());
        verifyNextFile(savedIds);
        fetchMissingFiles(savedIds, state.version());
        if (!hasFetchedFiles) {
            hasFetchedFiles = true;
            // Every coordinator may have deleted such a file, so it is tried only once.
            fetchMissingFiles(selectPastFileIds(state), state.version());
        }
        if (store.getFileCount() > 0) {
            Set<UUID> usedIds = getFileIds(log.getTable().getActiveQueriesAfter(0).stream()
                    .flatMap(query -> query.submission().context().namespace().views().values().stream()));
            usedIds.addAll(savedIds);
            usedIds.addAll(selectPastFileIds(state));
            store.deleteUnusedFiles(usedIds, state.version(), settings.get(QueryLogSettings.TABLES_FILE_RETENTION));
        }
    }

    private Set<UUID> selectPastFileIds(ViewState state) {
        long minVersion = log.getTable().getLatestAnsweredVersion()
                - TimeUnit.MICROSECONDS.convert(settings.get(SiteSettings.SITE_HISTORY_RETENTION));
        return state.selectPastFiles(minVersion, this::getQuotaBytes).stream()
                .map(TableFile::id)
                .collect(Collectors.toSet());
    }

    /** Reads one file, so that a damaged copy is replaced even if no query reads it. */
    private void verifyNextFile(Set<UUID> savedIds) {
        if (!unverifiedIds.hasNext()) {
            unverifiedIds = savedIds.iterator();
        }
        if (unverifiedIds.hasNext()) {
            var _ = store.findChunks(unverifiedIds.next());
        }
    }

    private void fetchMissingFiles(Set<UUID> savedIds, long viewVersion) {
        List<UUID> missingIds =
                savedIds.stream().filter(id -> !store.hasFile(id)).toList();
        int previousCount = missingCount;
        missingCount = missingIds.size();
        int remainingCount = missingIds.size();
        for (Iterator<UUID> ids = missingIds.iterator(); ids.hasNext() && closeLatch.getCount() > 0; ) {
            UUID id = ids.next();
            try {
                storeLocalFile(new StoreFile(id, readRemoteFile(new ReadTableFile(id, List.of())), viewVersion));
                missingCount = --remainingCount;
            } catch (CarpoolException e) {
                if (missingIds.size() != previousCount) {
                    LOG.warn("Cannot fetch a table file; retrying: {}", e.getMessage());
                }
            }
        }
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
