package dev.carpool.site.source;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.storage.Database;
import dev.carpool.storage.load.CsvOptions;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.load.ImportOmissions;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.LiveUsers;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The default source: an import of Parquet or CSV files, then transactions over HTTP. */
public final class EmbeddedSource implements SiteSource {
    /** The most commits that can share one fsync. Idle threads end. */
    private static final int MAX_THREAD_COUNT = 16;

    private static final int MAX_QUEUED_REQUEST_COUNT = 1024;

    /** The heap of all parsed transactions together, and so the limit of one. */
    private static final int MAX_PARSED_BYTES =
            (int) Math.min(Runtime.getRuntime().maxMemory() / 4, 1 << 30);

    private final VersionedStore store;
    private final StoreOptions options;
    private final SiteAudit audit;
    private final CommitAudit commitAudit;
    private final NodeConfig config;
    private final Counter lostCommitCounter = Metrics.counter("carpool.site.lost.commit.refusals");
    /** A transaction holds the read lock from its parsing to its commit, so both see one catalog. */
    private final ReadWriteLock catalogLock = new ReentrantReadWriteLock();

    private final Semaphore parsedBytes = new Semaphore(MAX_PARSED_BYTES, true);
    private final Semaphore threadPermits = new Semaphore(MAX_THREAD_COUNT, true);

    /** Bounded by {@link #threadPermits}. A pool of a fixed size would start a thread even while others are idle. */
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("commit-", 0).daemon().factory());

    /** The tables to which the import gave no rows; null until the store is available. */
    private volatile @Nullable List<TableSchema> emptyTables;

    private volatile boolean hasUnconvertedRows;

    /** The users whose previous_commit_version was refused since the last start or recovery. */
    private final Set<String> refusedUsers = new ConcurrentSkipListSet<>();

    record CommitResponse(long commitVersion) {}

    record RecoveryResponse(long incarnation) {}

    /** An operator's upper bound on the min_version of the rows that a recovery has imported. */
    record ImportMinVersion(@Nullable Long minVersion) {}

    private EmbeddedSource(VersionedStore store, StoreOptions options, NodeConfig config) {
        this.audit = new SiteAudit(config);
        this.commitAudit =
                new CommitAudit(config.dataDirectory().resolve("commit-tokens.jsonl"), audit::recordRevokedToken);
        this.config = config;
        this.store = store;
        this.options = options;
        inspectTables();
    }

    /** Opens the store, and imports the site's files into it if it is new. */
    public static EmbeddedSource open(NodeConfig config, Database database) {
        StoreOptions options = StoreOptions.of(config);
        TableLoader loader = createImporter(config, options, ImportOmissions.of(config.settings()));
        return new EmbeddedSource(VersionedStore.open(database, options, loader), options, config);
    }

    private static TableLoader createImporter(NodeConfig config, StoreOptions options, ImportOmissions omissions) {
        return new FileImporter(
                config.importDirectory(), options, CsvOptions.of(config.settings(), config.siteId()), omissions);
    }

    @Override
    public VersionedStore getStore() {
        return store;
    }

    @Override
    public Optional<String> findUnavailableReason() {
        return store.getHealth().findUnavailableReason();
    }

    @Override
    public List<String> getAbsentTables() {
        if (emptyTables == null && catalogLock.readLock().tryLock()) {
            try {
                inspectTables();
            } finally {
                catalogLock.readLock().unlock();
            }
        }
        return Objects.requireNonNullElse(emptyTables, List.<TableSchema>of()).stream()
                .filter(table -> !store.hasCommits(table.name()))
                .map(TableSchema::declaredName)
                .toList();
    }

    @Override
    public List<String> getWarnings() {
        List<String> warnings = new ArrayList<>(store.getLifecycle().findImportFailures());
        if (hasUnconvertedRows) {
            warnings.add("Some acknowledged rows did not fit a table or column that was added again. They are in the"
                    + " directory unconverted of the site's data directory");
        }
        if (store.getCopyBarrier().isPending()) {
            warnings.add("The site accepts no transaction until the cluster has admitted its import");
        }
        store.getVerifier().findLateCommitWarning().ifPresent(warnings::add);
        if (!refusedUsers.isEmpty()) {
            warnings.add("A writer has named a commit that the site may have lost; see the site's GET /v1/audit");
        }
        return warnings;
    }

    @Override
    public void changeCatalog(CatalogSnapshot catalog) {
        catalogLock.writeLock().lock();
        try {
            store.getLifecycle().changeCatalog(catalog);
            inspectTables();
        } finally {
            catalogLock.writeLock().unlock();
        }
    }

    @Override
    public void addRoutes(Routes routes) {
        routes.add("POST", "/v1/transactions", Access.WRITE, request -> {
            // Every thread of the pool may be waiting for the disk.
            store.getHealth().getWriteTracker().findStall().ifPresent(reason -> {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
            });
            store.getCopyBarrier().awaitAdmission();
            return callOnPool(() -> commitTransaction(request));
        });
        routes.add("POST", "/v1/recovery", Access.OPERATOR, request -> callOnPool(() -> recoverStore(request)));
        routes.add(
                "POST",
                "/v1/import_min_version",
                Access.OPERATOR,
                request -> callOnPool(() -> declareMinVersion(request)));
        routes.add("GET", "/v1/audit", Access.OPERATOR, _ -> HttpResponse.json(200, audit.readEvents()));
    }

    @Override
    public void followUsers(LiveUsers users) {
        commitAudit.followUsers(users);
    }

    @Override
    public void close() {
        executor.close();
        store.close();
    }

    private void inspectTables() {
        try {
            emptyTables = findUnavailableReason().isPresent() ? null : store.findEmptyTables();
        } catch (CarpoolException e) {
            // The site must still start, so that it can be recovered.
            if (e.getCode() != ErrorCode.DATA_CORRUPTED) {
                throw e;
            }
        }
        hasUnconvertedRows = Files.exists(options.getUnconvertedDirectory());
    }

    private CommitResponse commitTransaction(HttpRequest request) {
        int permitCount = (int) createParser().estimateBytes(request.getBody().length);
        parsedBytes.acquireUninterruptibly(permitCount);
        catalogLock.readLock().lock();
        try {
            long startNanos = System.nanoTime();
            TransactionRequest body = request.readJson(TransactionRequest.class);
            long version = store.getCommitter()
                    .prepareCommit(body.idempotencyKey(), body.getRequestDigest())
                    .orElseGet(() -> {
                        checkPreviousCommit(request, body.previousCommitVersion());
                        long newVersion = parseAndCommit(body, request.getBody());
                        commitAudit.recordCommit(
                                request.getTokenSha256(), request.getUser().name(), newVersion);
                        try (var _ = store.getHealth().getWriteTracker().beginWrite()) {
                            commitAudit.synchronizeFile();
                        }
                        return newVersion;
                    });
            // A retry must not acknowledge a commit whose record has failed.
            commitAudit.repairFile();
            Metrics.timer("carpool.site.commit").record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            return new CommitResponse(version);
        } finally {
            catalogLock.readLock().unlock();
            parsedBytes.release(permitCount);
        }
    }

    /** Refuses a transaction whose predecessor the site may have lost, and alerts the operators. */
    private void checkPreviousCommit(HttpRequest request, long version) {
        Optional<String> reason =
                version == 0 ? Optional.empty() : store.getVerifier().findLossReason(version);
        if (reason.isPresent()) {
            String message = "previous_commit_version=%d %s".formatted(version, reason.get());
            lostCommitCounter.increment();
            if (refusedUsers.add(request.getUser().name())) {
                audit.recordEvent(request, "previous_commit_refused", message);
            }
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    message + "; nothing was applied. Send the transactions that the site lacks again, in order");
        }
    }

    private long parseAndCommit(TransactionRequest request, byte[] body) {
        Transaction transaction;
        try {
            transaction = createParser().parse(request, body);
        } catch (CarpoolException e) {
            return Optional.ofNullable(request.idempotencyKey())
                    .flatMap(key -> store.getCommitter()
                            .findRefusedRetry(
                                    key,
                                    request.getRequestDigest(),
                                    () -> createParser().withoutTimePrecision().parse(request, body)))
                    .orElseThrow(() -> e);
        }
        // As a reader, the commit cannot follow a further import, which has no barrier yet.
        try (var _ = store.openReader(Long.MAX_VALUE)) {
            store.getCopyBarrier().checkAdmitted();
            return store.getCommitter().commit(transaction);
        }
    }

    /** Lets a site that has recovered by import accept transactions before it reaches the cluster. */
    private ImportMinVersion declareMinVersion(HttpRequest request) {
        ImportMinVersion body = request.readJson(ImportMinVersion.class);
        if (body.minVersion() == null || body.minVersion() < 0) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "min_version must be at least 0, got " + body.minVersion());
        }
        try (var _ = store.openReader(Long.MAX_VALUE)) {
            store.getCopyBarrier().declareMinVersion(body.minVersion());
        }
        audit.recordEvent(request, "import_min_version_declared", "min_version=" + body.minVersion());
        return body;
    }

    private TransactionParser createParser() {
        return new TransactionParser(store.getCatalog(), options.siteId(), MAX_PARSED_BYTES);
    }

    private RecoveryResponse recoverStore(HttpRequest request) {
        RecoveryRequest body = request.readJson(RecoveryRequest.class);
        audit.recordEvent(request, "recovery_requested", body.describe());
        TableLoader loader = createImporter(
                config,
                options,
                ImportOmissions.of(config.settings()).withRecovery(body.emptyTables(), body.ignoredFields()));
        // An unconfirmed import has not accounted for its tables and fields, so it is repeated.
        boolean keepsRows = "accept".equals(body.mode()) && !store.getVerifier().isProvisional();
        try {
            store.getLifecycle().recover(keepsRows ? null : loader, loader);
        } catch (CarpoolException e) {
            audit.recordEvent(
                    request, "recovery_failed", "SQLSTATE " + e.getCode().getSqlState());
            throw e;
        }
        audit.recordEvent(request, "recovery_finished", "incarnation=" + store.getIncarnation());
        refusedUsers.clear();
        inspectTables();
        return new RecoveryResponse(store.getIncarnation());
    }

    /** Keeps fsync and DuckDB off the virtual threads' carriers, of which a small site has one. */
    private HttpResponse callOnPool(Supplier<Object> action) {
        if (threadPermits.getQueueLength() >= MAX_QUEUED_REQUEST_COUNT) {
            throw new CarpoolException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "The site already has %d transactions waiting".formatted(MAX_QUEUED_REQUEST_COUNT));
        }
        threadPermits.acquireUninterruptibly();
        try {
            return HttpResponse.json(
                    200, CompletableFuture.supplyAsync(action, executor).join());
        } catch (RejectedExecutionException e) {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, "The site is stopping", e);
        } catch (CompletionException e) {
            CarpoolException error = CarpoolException.from(e);
            if (error.getCode() == ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE
                    || error.getCode() == ErrorCode.UNIQUE_VIOLATION) {
                return HttpResponse.error(409, error);
            }
            throw error;
        } finally {
            threadPermits.release();
        }
    }
}
