package dev.carpool.site.transfer;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.WriteTracker;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.Routes;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Tags;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes the byte ledger, serves it over HTTP and expires the spool. It has its own thread, since {@link HubLinks}
 * must still run while the disk is stalled.
 */
final class TransferFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TransferFiles.class);
    private static final long MAINTENANCE_INTERVAL_MS = 250;

    private final ScheduledExecutorService diskTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("site-ledger").daemon().factory());

    private final ByteLedger ledger;
    private final Spool spool;
    private final WriteTracker writes;

    TransferFiles(ByteLedger ledger, Spool spool, WriteTracker writes) {
        this.ledger = ledger;
        this.spool = spool;
        this.writes = writes;
    }

    void start() {
        Metrics.more().counter("carpool.site.sent.bytes", Tags.of("kind", "transfer"), ledger, bytes ->
                (double) bytes.getTotals().transferBytesSent());
        Metrics.more().counter("carpool.site.sent.bytes", Tags.of("kind", "control"), ledger, bytes ->
                (double) bytes.getTotals().controlBytesSent());
        Metrics.more().counter("carpool.site.received.bytes", Tags.empty(), ledger, bytes ->
                (double) bytes.getTotals().bytesReceived());
        var _ = diskTimer.scheduleWithFixedDelay(
                this::maintainFiles, 0, MAINTENANCE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Adds the byte ledger's routes. */
    void addRoutes(Routes routes) {
        routes.add("GET", "/v1/bytes", Access.AUTHENTICATED, _ -> HttpResponse.json(200, readLedger(ledger::getTotals)))
                .add(
                        "GET",
                        "/v1/bytes/transfers",
                        Access.AUTHENTICATED,
                        _ -> HttpResponse.json(200, readLedger(ledger::getTransfers)))
                .add(
                        "GET",
                        "/v1/bytes/queries",
                        Access.AUTHENTICATED,
                        _ -> HttpResponse.json(200, readLedger(ledger::getQueries)));
    }

    @Override
    public void close() {
        diskTimer.close();
    }

    /** Expires the spool and flushes the ledger, whose write reveals a stalled disk even at a site without commits. */
    private void maintainFiles() {
        try {
            spool.removeExpiredPayloads();
            try (var _ = writes.beginWrite()) {
                ledger.flush();
            }
        } catch (RuntimeException e) {
            LOG.warn("Maintenance of the spool and the ledger failed", e);
        }
    }

    private <T> T readLedger(Supplier<T> reader) {
        try {
            return CompletableFuture.supplyAsync(() -> ledger.readDurably(reader), diskTimer)
                    .orTimeout(WriteTracker.STALL_THRESHOLD.toNanos() * CpuStarvation.getFactor(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException | RejectedExecutionException e) {
            throw new CarpoolException(
                    ErrorCode.CANNOT_CONNECT_NOW, "Cannot write the byte ledger: " + e.getMessage(), e);
        }
    }
}
