package dev.carpool.coordinator.audit;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.coordinator.audit.AuditLog.Event;
import dev.carpool.coordinator.audit.HistoryRepair.Period;
import dev.carpool.transport.PeriodicTasks;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Writes each audit event on every coordinator. One that has missed events is told their period, and copies them. */
final class AuditReplicator implements AutoCloseable {
    private static final RpcMethod<Event, Empty> STORE_EVENT =
            new RpcMethod<>(MethodId.STORE_AUDIT_EVENT, Event.class, Empty.class, Priority.DELTA);
    private static final RpcMethod<Period, Empty> REPORT_GAP =
            new RpcMethod<>(MethodId.REPORT_AUDIT_GAP, Period.class, Empty.class, Priority.DELTA);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("audit-replicator").factory());
    private final Map<String, Period> missedPeriodsByPeer = new ConcurrentHashMap<>();
    private final RecordLog records;
    private final CoordinatorPeers peers;

    AuditReplicator(RecordLog records, HistoryRepair repair, CoordinatorPeers peers) {
        this.records = records;
        this.peers = peers;
        peers.getHandlers()
                .registerAsync(STORE_EVENT, (event, _) -> storeLocally(event).thenApply(_ -> Empty.INSTANCE));
        peers.getHandlers().register(REPORT_GAP, (period, _) -> {
            repair.addGap(period);
            return Empty.INSTANCE;
        });
        PeriodicTasks.scheduleTask(timer, this::reportGaps, 1, 1, TimeUnit.SECONDS);
    }

    /** The result completes with the first durable copy, and fails if every coordinator does. */
    CompletableFuture<?> storeEvent(Event event) {
        List<CompletableFuture<?>> writes = new ArrayList<>(List.of(storeLocally(event)));
        for (String peer : peers.getPeerNames()) {
            writes.add(sendMessage(peer, STORE_EVENT, event, new Period(event.timeMs(), event.timeMs())));
        }
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        var _ = CompletableFuture.allOf(writes.stream()
                        .map(write -> write.thenRun(() -> stored.complete(true)))
                        .toArray(CompletableFuture<?>[]::new))
                .exceptionally(error -> {
                    stored.completeExceptionally(error);
                    return null;
                });
        return stored;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private CompletableFuture<Boolean> storeLocally(Event event) {
        return records.addRecord(event, event.timeMs(), 1);
    }

    private void reportGaps() {
        missedPeriodsByPeer.keySet().retainAll(peers.getPeerNames());
        Map.copyOf(missedPeriodsByPeer).forEach((peer, period) -> {
            missedPeriodsByPeer.remove(peer, period);
            var _ = sendMessage(peer, REPORT_GAP, period, period);
        });
    }

    /** After a failure, the peer may lack the events of {@code period}. */
    private <Q> CompletableFuture<?> sendMessage(String peer, RpcMethod<Q, Empty> method, Q message, Period period) {
        return peers.call(peer, method, message, CALL_TIMEOUT).whenComplete((_, error) -> {
            if (error != null) {
                missedPeriodsByPeer.merge(peer, period, Period::span);
            }
        });
    }
}
