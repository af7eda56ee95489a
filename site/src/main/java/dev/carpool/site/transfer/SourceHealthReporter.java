package dev.carpool.site.transfer;

import dev.carpool.core.SourceHealth;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Sends the changes of the source's health to every connected hub. A healthy source costs no bytes. */
final class SourceHealthReporter implements ConnectionListener {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Map<RpcConnection, Report> lastReports = new ConcurrentHashMap<>();
    private volatile Supplier<SourceHealth> healthSupplier = () -> SourceHealth.NORMAL;

    private record Report(SourceHealth health, CompletableFuture<Empty> reply) {}

    void setHealthSupplier(Supplier<SourceHealth> healthSupplier) {
        this.healthSupplier = healthSupplier;
    }

    /** A connection has at most one report in flight, so a hub receives the reports in order. */
    void reportChanges() {
        SourceHealth health = healthSupplier.get();
        lastReports.forEach((connection, last) -> {
            if (last.reply.isDone() && (last.reply.isCompletedExceptionally() || !last.health.equals(health))) {
                lastReports.replace(
                        connection,
                        new Report(health, connection.call(LinkProtocol.REPORT_SOURCE_HEALTH, health, TIMEOUT)));
            }
        });
    }

    @Override
    public void onConnected(RpcConnection connection) {
        lastReports.put(connection, new Report(SourceHealth.NORMAL, CompletableFuture.completedFuture(Empty.INSTANCE)));
    }

    @Override
    public void onDisconnected(RpcConnection connection) {
        lastReports.remove(connection);
    }
}
