package dev.carpool.hub.link;

import dev.carpool.core.SourceHealth;
import dev.carpool.core.config.SiteLink;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcCall;
import dev.carpool.transport.rpc.RpcConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The last report on each open site connection. */
final class SourceHealthReports {
    private final Map<RpcConnection, SourceHealth> reports = new ConcurrentHashMap<>();

    Empty addReport(SourceHealth health, RpcCall call) {
        reports.put(call.getConnection(), health);
        return Empty.INSTANCE;
    }

    /** Returns the reports that are not {@link SourceHealth#NORMAL}, by site id. */
    Map<Integer, SourceHealth> getReports() {
        reports.keySet().removeIf(connection -> !connection.isOpen());
        Map<Integer, SourceHealth> result = new HashMap<>();
        reports.forEach((connection, health) -> {
            if (!health.equals(SourceHealth.NORMAL)) {
                result.put(Integer.parseInt(connection.getPeerName().substring(SiteLink.NAME_PREFIX.length())), health);
            }
        });
        return result;
    }
}
