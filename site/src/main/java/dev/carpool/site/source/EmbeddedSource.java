package dev.carpool.site.source;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.storage.Database;
import dev.carpool.storage.load.CsvOptions;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.TableLoader;
import dev.carpool.storage.version.Transaction;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpRequest;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.LiveUsers;
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    private final TableLoader loader;
    private final StoreOptions options;
    private final SiteAudit audit;
    private final CommitAudit commitAudit;
    private final @Nullable Path importDirectory;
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

    /** The tables to which the import gave no rows. */
    private volatile List<TableSchema> emptyTables = List.of();

    private volatile boolean hasUnconvertedRows;

    record CommitResponse(long commitVersion) {}

    record RecoveryRequest(@Nullable String mode) {}

    record RecoveryResponse(long incarnation) {}

    private EmbeddedSource(VersionedStore store, TableLoader loader, StoreOptions options, NodeConfig config) {
        this.audit = new SiteAudit(config);
        this.commitAudit =
                new CommitAudit(config.dataDirectory().resolve("commit-tokens.jsonl"), audit::recordRevokedToken);
        this.importDirectory = config.importDirectory();
        this.store = store;
        this.loader = loader;
        this.options = options;
        inspectTables();
    }

    /** Opens the store, and imports the site's files into it if it is new. */
    public static EmbeddedSource open(NodeConfig config, Database database) {
        StoreOptions options = StoreOptions.of(config);
        Path importDirectory = config.importDirectory();
        TableLoader loader = importDirectory == null
                ? TableLoader.EMPTY
                : new FileImporter(importDirectory, options, CsvOptions.of(config.settings(), config.siteId()));
        return new EmbeddedSource(VersionedStore.open(database, options, loader), loader, options, config);
    }

    @Override
    public VersionedStore getStore() {
        return store;
    }

    @Override
    public Optional<String> findUnavailableReason() {
        return store.findUnavailableReason();
    }

    @Override
    public List<String> getAbsentTables() {
        return emptyTables.stream()
                .filter(table -> !store.hasCommits(table.name()))
                .map(TableSchema::declaredName)
                .toList();
    }

    @Override
    public List<String> getWarnings() {
        List<String> warnings = new ArrayList<>(store.findImportFailures());
        if (hasUnconvertedRows) {
            warnings.add("Some acknowledged rows did not fit a table or column that was added again. They are in the"
                    + " directory unconverted of the site's data directory");
        }
        return warnings;
    }

    @Override
    public void changeCatalog(CatalogSnapshot catalog) {
        catalogLock.writeLock().lock();
        try {
            store.changeCatalog(catalog);
            inspectTables();
        } finally {
            catalogLock.writeLock().unlock();
        }
    }

    @Override
    public void addRoutes(Routes routes) {
        routes.add("POST", "/v1/transactions", Access.WRITE, request -> {
            // Every thread of the pool may be waiting for the disk.
            store.getWriteTracker().findStall().ifPresent(reason -> {
                throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
            });
            return callOnPool(() -> commitTransaction(request));
        });
        routes.add("POST", "/v1/recovery", Access.OPERATOR, request -> callOnPool(() -> recoverStore(request)));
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
            emptyTables = store.findEmptyTables();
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
            long version = store.prepareCommit(body.idempotencyKey(), body.getRequestDigest())
                    .orElseGet(() -> {
                        long newVersion = parseAndCommit(body, request.getBody());
                        commitAudit.recordCommit(
                                request.getTokenSha256(), request.getUser().name(), newVersion);
                        return newVersion;
                    });
            Metrics.timer("carpool.site.commit").record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            return new CommitResponse(version);
        } finally {
            catalogLock.readLock().unlock();
            parsedBytes.release(permitCount);
        }
    }

    private long parseAndCommit(TransactionRequest request, byte[] body) {
        Transaction transaction;
        try {
            transaction = createParser().parse(request, body);
        } catch (CarpoolException e) {
            return Optional.ofNullable(request.idempotencyKey())
                    .flatMap(key -> store.findEarlierReleaseCommit(
                            key, () -> createParser().withoutTimePrecision().parse(request, body)))
                    .orElseThrow(() -> e);
        }
        return store.commit(transaction);
    }

    private TransactionParser createParser() {
        return new TransactionParser(store.getCatalog(), options.siteId(), MAX_PARSED_BYTES);
    }

    private RecoveryResponse recoverStore(HttpRequest request) {
        String mode = request.readJson(RecoveryRequest.class).mode();
        if (!"import".equals(mode) && !"accept".equals(mode)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE, "mode=%s is not import or accept".formatted(mode));
        }
        audit.recordEvent(request, "recovery_requested", "mode=" + mode);
        try {
            if ("import".equals(mode)) {
                checkImportFiles();
            }
            store.recover("import".equals(mode) ? loader : null);
        } catch (CarpoolException e) {
            audit.recordEvent(
                    request, "recovery_failed", "SQLSTATE " + e.getCode().getSqlState());
            throw e;
        }
        audit.recordEvent(request, "recovery_finished", "incarnation=" + store.getIncarnation());
        inspectTables();
        return new RecoveryResponse(store.getIncarnation());
    }

    /** An import directory that is not configured, or not mounted, must not replace the site's rows with none. */
    private void checkImportFiles() {
        String[] names =
                importDirectory == null ? null : importDirectory.toFile().list((_, name) -> !name.startsWith("."));
        // Without an import directory, this recovery is the only way to start again after the loss of all commits.
        if ((names == null || names.length == 0)
                && (store.hasHadRows() || (importDirectory != null && store.hasHadCommits()))) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    ("mode=import would leave the site without rows, since import_directory=%s has no files."
                                    + " To empty the site on purpose, give it a CSV file with only a header")
                            .formatted(importDirectory));
        }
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
