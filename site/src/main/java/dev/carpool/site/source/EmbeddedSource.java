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
import io.micrometer.core.instrument.Metrics;
import java.nio.file.Path;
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

    /** A parsed transaction takes about ten times the size of its body. */
    private static final int MAX_PARSED_BODY_BYTES = 4 << 20;

    private final VersionedStore store;
    private final TableLoader loader;
    private final int siteId;
    /** A transaction holds the read lock from its parsing to its commit, so both see one catalog. */
    private final ReadWriteLock catalogLock = new ReentrantReadWriteLock();

    private final Semaphore parsedBodyBytes = new Semaphore(MAX_PARSED_BODY_BYTES, true);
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
    private volatile List<TableSchema> emptyTables;

    record CommitResponse(long commitVersion) {}

    record RecoveryRequest(@Nullable String mode) {}

    record RecoveryResponse(long incarnation) {}

    private EmbeddedSource(VersionedStore store, TableLoader loader, int siteId) {
        this.store = store;
        this.loader = loader;
        this.siteId = siteId;
        this.emptyTables = store.findEmptyTables();
    }

    /** Opens the store, and imports the site's files into it if it is new. */
    public static EmbeddedSource open(NodeConfig config, Database database) {
        StoreOptions options = StoreOptions.of(config);
        Path importDirectory = config.importDirectory();
        TableLoader loader = importDirectory == null
                ? TableLoader.EMPTY
                : new FileImporter(importDirectory, options, CsvOptions.of(config.settings(), config.siteId()));
        return new EmbeddedSource(VersionedStore.open(database, options, loader), loader, config.siteId());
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
    public void changeCatalog(CatalogSnapshot catalog) {
        catalogLock.writeLock().lock();
        try {
            store.changeCatalog(catalog);
            emptyTables = store.findEmptyTables();
        } finally {
            catalogLock.writeLock().unlock();
        }
    }

    @Override
    public void addRoutes(Routes routes) {
        routes.add("POST", "/v1/transactions", Access.WRITE, request -> callOnPool(() -> commitTransaction(request)));
        routes.add("POST", "/v1/recovery", Access.OPERATOR, request -> callOnPool(() -> recoverStore(request)));
    }

    @Override
    public void close() {
        executor.close();
        store.close();
    }

    private CommitResponse commitTransaction(HttpRequest request) {
        int permitCount = Math.min(request.getBody().length, MAX_PARSED_BODY_BYTES);
        parsedBodyBytes.acquireUninterruptibly(permitCount);
        catalogLock.readLock().lock();
        try {
            long startNanos = System.nanoTime();
            Transaction transaction = new TransactionParser(store.getCatalog(), siteId)
                    .parse(request.readJson(TransactionParser.Request.class));
            long version = store.commit(transaction);
            Metrics.timer("carpool.site.commit").record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            return new CommitResponse(version);
        } finally {
            catalogLock.readLock().unlock();
            parsedBodyBytes.release(permitCount);
        }
    }

    private RecoveryResponse recoverStore(HttpRequest request) {
        String mode = request.readJson(RecoveryRequest.class).mode();
        switch (mode) {
            case "import" -> store.recover(loader);
            case "accept" -> store.recover(null);
            case null, default ->
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE, "mode=%s is not import or accept".formatted(mode));
        }
        emptyTables = store.findEmptyTables();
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
