package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.site.reference.ReferenceReplica;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.site.scan.CellScanner;
import dev.carpool.site.scan.DependencyVerifier;
import dev.carpool.site.scan.ScanInputs;
import dev.carpool.site.scan.SharedScans;
import dev.carpool.site.transfer.Spool.Payload;
import dev.carpool.storage.Database;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.storage.version.ClosedVersion;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.protocol.ChangeReport.TableReport;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionChanges;
import dev.carpool.transport.protocol.LinkProtocol.ProjectionRequest;
import dev.carpool.transport.protocol.SiteRequest.Advance;
import dev.carpool.transport.protocol.SiteRequest.Fetch;
import dev.carpool.transport.protocol.StatisticsCodec;
import dev.carpool.transport.protocol.TransferKey;
import dev.carpool.transport.protocol.WireWriter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.duckdb.DuckDBConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the payloads of requests. Its methods block, and are called on virtual threads. */
final class PayloadProducer {
    private static final Logger LOG = LoggerFactory.getLogger(PayloadProducer.class);

    private final NodeConfig config;
    private final Catalog catalog;
    private final Database database;
    private final VersionedStore store;
    private final ScanPools pools;
    private final Spool spool;
    private final ReferenceReplica replica;
    private final DependencyVerifier verifier;
    private final AtomicLong closedVersion = new AtomicLong();
    private final CellScanner scanner;
    private final SharedComputations computations;
    private final SharedScans sharedScans;

    /** The consumer of a payload. */
    interface Requester {
        /** Returns the incarnation that the hub expects. */
        long getIncarnation();

        /** Returns whether the request was cancelled, or its connection closed. */
        boolean isAbandoned();

        ProjectionChanges readProjection(ProjectionRequest request);
    }

    /** A payload, and the key under which it may be spooled. */
    record Result(Object key, Payload payload) {}

    private record SpoolKey(long incarnation, TransferKey transfer) {}

    PayloadProducer(NodeConfig config, Database database, VersionedStore store, ScanPools pools, Spool spool) {
        this.config = config;
        this.catalog = config.catalog();
        this.database = database;
        this.store = store;
        this.pools = pools;
        this.spool = spool;
        this.scanner = new CellScanner(Compression.forTransfers(config.settings()));
        this.replica = new ReferenceReplica(catalog, database, pools.getChangeExecutor(), store::getOldestVersion);
        this.computations = new SharedComputations(database);
        this.sharedScans = new SharedScans(database, catalog);
        this.verifier = new DependencyVerifier(store);
    }

    Result produceStatistics() {
        return spoolBytes(
                callOn(pools.getScanExecutor(), () -> StatisticsCodec.encode(store.getStatistics(), catalog)));
    }

    Result produceAdvance(Advance advance, Requester requester) {
        ClosedVersion closed = closeVersion(advance.toVersion());
        long omittedAgeMs = getOmittedAgeMs(closed);
        List<TableReport> tables = advance.fromVersion() == advance.toVersion()
                ? List.of()
                : callOn(pools.getChangeExecutor(), () -> readChanges(advance, requester));
        checkIncarnation(closed.incarnation(), requester);
        return spoolBytes(new ChangeReport(closed.latestCommitVersion(), omittedAgeMs, 0, tables)
                .encode(catalog, advance.toVersion()));
    }

    Result produceReferenceCopy(long toVersion, Requester requester) {
        ClosedVersion closed = closeVersion(toVersion);
        long omittedAgeMs = getOmittedAgeMs(closed);
        return callOn(pools.getScanExecutor(), () -> {
            long baseVersion = Math.min(Math.max(1, store.getOldestVersion()), toVersion);
            try (StoreReader reader = openReader(baseVersion, requester)) {
                List<TableReport> tables = new ArrayList<>();
                for (TableSchema table : catalog.tables()) {
                    if (table.isReference()) {
                        String signedSql = HistoryTable.getCopySql(
                                reader.getSnapshotSql(table.name(), baseVersion),
                                baseVersion,
                                reader.getChangesSql(table.name(), baseVersion, toVersion));
                        tables.add(new TableReport(
                                table.name(),
                                IntRanges.ALL,
                                HistoryTable.exportNetChanges(
                                        database, signedSql, table.columns(), Compression.COMPACT)));
                    }
                }
                return spoolBytes(new ChangeReport(closed.latestCommitVersion(), omittedAgeMs, baseVersion, tables)
                        .encode(catalog, toVersion));
            }
        });
    }

    /** Returns the spooled payload, or joins its computation, or starts it. */
    Result produceCells(Fetch fetch, Requester requester) {
        SpoolKey key = new SpoolKey(requester.getIncarnation(), fetch.key());
        Optional<Payload> spooled = spool.findPayload(key);
        if (spooled.isPresent()) {
            return new Result(key, spooled.get());
        }
        closeVersion(fetch.key().getLaterVersion());
        ReferenceView references = replica.openView(fetch.key(), requester::readProjection);
        try (SharedScans.Ticket ticket = sharedScans.register(key.incarnation(), fetch.key(), references)) {
            Payload payload = computations.computePayload(
                    key,
                    requester::isAbandoned,
                    pools.getExecutor(fetch),
                    connection -> computeCells(connection, key, references, ticket, requester));
            return new Result(key, payload);
        }
    }

    void interruptAbandonedScans() {
        computations.interruptAbandonedComputations();
    }

    private Payload computeCells(
            DuckDBConnection connection,
            SpoolKey key,
            ReferenceView references,
            SharedScans.Ticket ticket,
            Requester requester) {
        TransferKey transfer = key.transfer();
        Timer.Sample sample = Timer.start();
        try (StoreReader reader = openReader(transfer.getEarlierVersion(), requester)) {
            ScanInputs inputs =
                    new ScanInputs(connection, config.siteId(), catalog, transfer.definition(), reader, references);
            verifier.verify(inputs, transfer);
            Payload payload = spool.write(
                    key,
                    output -> scanner.scanCells(inputs, transfer, ticket, chunk -> {
                        WireWriter frame = new WireWriter();
                        frame.writeBytes(chunk);
                        output.accept(frame.toByteArray());
                    }));
            long elapsedNanos =
                    sample.stop(Metrics.timer("carpool.site.scan", "kind", transfer.isDiff() ? "diff" : "full"));
            LOG.debug(
                    "Computed byte_count={} in elapsed_ms={}: {}",
                    payload.byteCount(),
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    transfer);
            return payload;
        }
    }

    private List<TableReport> readChanges(Advance advance, Requester requester) {
        try (StoreReader reader = openReader(advance.fromVersion(), requester)) {
            List<TableReport> reports = new ArrayList<>();
            scanner.getChangedDates(reader, advance.fromVersion(), advance.toVersion())
                    .forEach((table, dates) -> {
                        List<String> columns = advance.changeColumns().get(table);
                        List<byte[]> chunks = columns == null
                                ? List.of()
                                : HistoryTable.exportNetChanges(
                                        database,
                                        reader.getChangesSql(table, advance.fromVersion(), advance.toVersion()),
                                        columns.stream()
                                                .map(catalog.getTable(table)::getColumn)
                                                .toList(),
                                        Compression.COMPACT);
                        reports.add(new TableReport(table, dates, chunks));
                    });
            return reports;
        }
    }

    private ClosedVersion closeVersion(long version) {
        if (version <= closedVersion.get()) {
            return store.closeVersion(version);
        }
        ClosedVersion closed = callOn(pools.getCloseExecutor(), () -> store.closeVersion(version));
        closedVersion.accumulateAndGet(version, Math::max);
        return closed;
    }

    private StoreReader openReader(long oldestVersion, Requester requester) {
        StoreReader reader = store.openReader(oldestVersion);
        try {
            checkIncarnation(reader.getIncarnation(), requester);
            return reader;
        } catch (CarpoolException e) {
            reader.close();
            throw e;
        }
    }

    private Result spoolBytes(byte[] bytes) {
        Object uniqueKey = new Object();
        return new Result(uniqueKey, spool.write(uniqueKey, output -> output.accept(bytes)));
    }

    private static void checkIncarnation(long incarnation, Requester requester) {
        if (incarnation != requester.getIncarnation()) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW,
                    "The site has incarnation=%d, expected %d".formatted(incarnation, requester.getIncarnation()));
        }
    }

    private static long getOmittedAgeMs(ClosedVersion closed) {
        return Math.ceilDiv(
                Math.max(0, System.nanoTime() - closed.completeAtNanos()), TimeUnit.MILLISECONDS.toNanos(1));
    }

    private static <T> T callOn(Executor executor, Supplier<T> function) {
        return CompletableFuture.supplyAsync(function, executor).join();
    }
}
