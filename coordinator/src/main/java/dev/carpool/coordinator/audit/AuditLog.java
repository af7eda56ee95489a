package dev.carpool.coordinator.audit;

import dev.carpool.coordinator.CoordinatorPeers;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.QueryLogSettings;
import dev.carpool.transport.rpc.MethodId;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Logins, refusals and administrative changes, recorded by the coordinator that handled them. */
public final class AuditLog implements AutoCloseable {
    /** Keeps one misconfigured client from pushing the other events out of the log's size limit. */
    private static final int MAX_REFUSALS_PER_MINUTE = 60;

    private final String nodeName;
    private final RecordLog records;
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
    }

    public void recordEvent(Actor actor, String action, String detail) {
        records.addRecord(new Event(
                System.currentTimeMillis(),
                nodeName,
                eventCount.incrementAndGet(),
                action,
                actor.userName(),
                actor.address(),
                QueryHistory.abbreviate(detail)));
    }

    /** Records an event that a client can cause at any rate, up to a limit for each action and address. */
    public void recordRefusal(Actor actor, String action, String detail) {
        int count = countRefusal(action + " " + actor.address());
        if (count <= MAX_REFUSALS_PER_MINUTE + 1) {
            recordEvent(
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

    @Override
    public void close() {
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
