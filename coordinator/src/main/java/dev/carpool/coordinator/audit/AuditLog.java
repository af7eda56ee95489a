package dev.carpool.coordinator.audit;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.transport.rpc.MethodId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Logins, refusals and administrative changes. The coordinator that handles one sends its event to the others too. */
public final class AuditLog implements AutoCloseable {
    /** Keeps one misconfigured client from pushing the other events out of the log's size limit. */
    private static final int MAX_REFUSALS_PER_MINUTE = 60;

    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private final String nodeName;
    private final RecordLog records;
    private final HistoryRepair repair;
    private final AuditReplicator replicator;
    private final Map<String, Integer> refusalCounts = new HashMap<>();
    private final AtomicLong eventCount = new AtomicLong();
    private long countedMinute;

    /** {@code sequence} tells apart the otherwise equal events of one millisecond. */
    record Event(
            long timeMs,
            String node,
            long sequence,
            String action,
            @Nullable String user,
            String address,
            String detail) {}

    /** A client. The user name is null, or only claimed, if the authentication has failed. */
    public record Actor(@Nullable String userName, String address) {}

    public AuditLog(NodeConfig config, CoordinatorPeers peers) {
        nodeName = config.name();
        records = new RecordLog(
                "audit",
                config.settings().get(QueryLogSettings.AUDIT_MAX_MIB),
                MethodId.SEARCH_AUDIT,
                true,
                config,
                peers);
        repair = new HistoryRepair(
                records, MethodId.COPY_AUDIT, config.dataDirectory().resolve("audit-gap.json"), peers);
        repair.addGapSince(records.getLastWriteMs());
        replicator = new AuditReplicator(records, repair, peers);
    }

    /** Blocks until the event is durable; see {@link #awaitEvents}. */
    public void recordEvent(Actor actor, String action, String detail) {
        awaitEvents(List.of(queueEvent(actor, action, detail)));
    }

    /** Does not block. The result completes once any coordinator has the event on disk. */
    public CompletableFuture<?> queueEvent(Actor actor, String action, String detail) {
        return replicator.storeEvent(new Event(
                System.currentTimeMillis(),
                nodeName,
                eventCount.incrementAndGet(),
                action,
                actor.userName(),
                actor.address(),
                QueryHistory.abbreviate(detail)));
    }

    /** Waits for results of {@link #queueEvent}. Throws TRANSACTION_RESOLUTION_UNKNOWN, since the audited change is not undone. */
    public static void awaitEvents(List<? extends CompletableFuture<?>> events) {
        try {
            CompletableFuture.allOf(events.toArray(CompletableFuture<?>[]::new))
                    .orTimeout(WRITE_TIMEOUT.toMillis() * CpuStarvation.getFactor(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            throw new CarpoolException(
                    ErrorCode.TRANSACTION_RESOLUTION_UNKNOWN,
                    "No coordinator could write the audit log. The request may have taken effect: " + e.getCause(),
                    e);
        }
    }

    /** Records an event that a client can cause at any rate, up to a limit for each action and address. */
    public void recordRefusal(Actor actor, String action, String detail) {
        int count = countRefusal(action + " " + actor.address());
        if (count <= MAX_REFUSALS_PER_MINUTE + 1) {
            var _ = queueEvent(
                    actor,
                    action,
                    count <= MAX_REFUSALS_PER_MINUTE
                            ? detail
                            : "Further such events of this address and minute are omitted");
        }
    }

    public RecordLog.Page findEvents(RecordFilter filter) throws IOException, InterruptedException {
        return records.findRecords(filter);
    }

    /** Returns whether a connected coordinator may have events that this one lacks. */
    public boolean isCopying() {
        return repair.isCopying();
    }

    public Optional<String> findWriteFailure() {
        return repair.findWriteFailure();
    }

    @Override
    public void close() {
        replicator.close();
        repair.close();
        records.close();
    }

    private synchronized int countRefusal(String key) {
        long minute = TimeUnit.MILLISECONDS.toMinutes(System.currentTimeMillis());
        if (minute != countedMinute) {
            countedMinute = minute;
            refusalCounts.clear();
        }
        return refusalCounts.merge(key, 1, Integer::sum);
    }
}
