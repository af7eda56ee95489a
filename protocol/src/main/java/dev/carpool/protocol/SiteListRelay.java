package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.security.SignedState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Stores the signed list of the snapshots' sites at every connected site, and keeps the newest list that a site returns.
 * After a restore of coordinators and hubs, any one site thus names the sites that were added or removed since.
 */
final class SiteListRelay {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private final LiveTopology topology;
    private final TlsFiles tls;
    private final Map<RpcConnection, Publication> publications = new HashMap<>();
    private LiveTopology.@Nullable Versioned newestList;

    private record Publication(long version, long sentAtNanos, CompletableFuture<?> reply) {
        boolean isOutdated(long currentVersion) {
            return version < currentVersion
                    || (reply.isCompletedExceptionally() && System.nanoTime() - sentAtNanos > RETRY_INTERVAL.toNanos());
        }
    }

    SiteListRelay(LiveTopology topology, TlsFiles tls) {
        this.topology = topology;
        this.tls = tls;
    }

    /** Completes once the site's list has been read. */
    synchronized CompletableFuture<?> addSite(RpcConnection connection) {
        long version = topology.getVersioned().version();
        Publication first = createPublication(0, SignedState.SITES.findNewerValue(connection, tls, version));
        publications.put(connection, first);
        return first.reply();
    }

    synchronized void removeSite(RpcConnection connection) {
        publications.remove(connection);
    }

    /** Sends the list to the sites that lack it. It does nothing unless version is that of the hub's topology. */
    synchronized void publishList(long version, IntRanges countedSites) {
        LiveTopology.Versioned current = topology.getVersioned();
        if (version == current.version()
                && !countedSites.isEmpty()
                && publications.values().stream().anyMatch(last -> last.isOutdated(version))) {
            LiveTopology.Versioned list = selectSites(current, link -> countedSites.contains(link.siteId()));
            publications.replaceAll((connection, last) -> last.isOutdated(version)
                    ? createPublication(version, SignedState.SITES.exchangeValue(connection, tls, list))
                    : last);
        }
    }

    /** Returns the newest list without countedSites, if it is above version. */
    synchronized Optional<LiveTopology.Versioned> findNewerList(long version, IntRanges countedSites) {
        return Optional.ofNullable(newestList)
                .filter(list -> list.version() > version)
                .map(list -> selectSites(list, link -> !countedSites.contains(link.siteId())));
    }

    private Publication createPublication(long version, CompletableFuture<Optional<LiveTopology.Versioned>> newerList) {
        return new Publication(version, System.nanoTime(), newerList.thenAccept(list -> list.ifPresent(this::addList)));
    }

    private synchronized void addList(LiveTopology.Versioned list) {
        if (newestList == null || list.version() > newestList.version()) {
            newestList = list;
        }
    }

    private static LiveTopology.Versioned selectSites(LiveTopology.Versioned source, Predicate<SiteLink> filter) {
        List<SiteLink> links = source.topology().sites().stream().filter(filter).toList();
        Map<String, Long> minNotBefore = new HashMap<>();
        for (SiteLink link : links) {
            minNotBefore.compute(
                    SiteLink.getNodeName(link.siteId()),
                    (name, _) -> source.topology().minNotBeforeByName().get(name));
        }
        return new LiveTopology.Versioned(
                source.version(),
                new Topology(List.of(), List.of(), links, 0, minNotBefore),
                IntRanges.EMPTY,
                source.removedSites());
    }
}
