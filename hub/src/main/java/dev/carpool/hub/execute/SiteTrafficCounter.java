package dev.carpool.hub.execute;

import dev.carpool.core.config.SiteLink;
import dev.carpool.protocol.LinkBytes;
import dev.carpool.protocol.LinkTraffic;
import dev.carpool.transport.rpc.ConnectionListener;
import dev.carpool.transport.rpc.RpcConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Adds up the socket counters of each site's connections. It sends nothing over a site link. */
final class SiteTrafficCounter implements ConnectionListener {
    private final long counterId = ThreadLocalRandom.current().nextLong();
    private final long startedAtMs = System.currentTimeMillis();
    private final Map<RpcConnection, Integer> openConnections = new HashMap<>();
    private final Map<Integer, LinkBytes> closedBytes = new HashMap<>();

    @Override
    public synchronized void onConnected(RpcConnection connection) {
        SiteLink.findSiteId(connection.getPeerName()).ifPresent(siteId -> openConnections.put(connection, siteId));
    }

    @Override
    public synchronized void onDisconnected(RpcConnection connection) {
        Integer siteId = openConnections.remove(connection);
        if (siteId != null) {
            closedBytes.merge(siteId, readCounters(connection), LinkBytes::add);
        }
    }

    synchronized LinkTraffic getTraffic() {
        Map<Integer, LinkBytes> bytesBySite = new HashMap<>(closedBytes);
        openConnections.forEach(
                (connection, siteId) -> bytesBySite.merge(siteId, readCounters(connection), LinkBytes::add));
        return new LinkTraffic(counterId, startedAtMs, bytesBySite);
    }

    private static LinkBytes readCounters(RpcConnection connection) {
        return new LinkBytes(connection.getReceivedByteCount(), connection.getSentByteCount());
    }
}
