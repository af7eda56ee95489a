package dev.carpool.transport.rpc;

import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import java.security.cert.X509Certificate;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * A node's identity and connection parameters. A connection is a site link if either end is a site.
 *
 * @param isRevoked tests a peer's name and certificate, before each of its messages. It must not block.
 * @param pacers returns the pacer of a new connection to a peer
 */
public record RpcOptions(
        String nodeName,
        TlsFiles tls,
        Liveness siteLink,
        Liveness backbone,
        ByteListener byteListener,
        BiPredicate<String, X509Certificate> isRevoked,
        Function<String, SendPacer> pacers) {
    public static RpcOptions of(NodeConfig config) {
        return of(config.name(), config.tls())
                .withLiveness(Liveness.forSiteLink(config.settings()), Liveness.forBackbone(config.settings()));
    }

    public static RpcOptions of(String nodeName, TlsFiles tls) {
        return new RpcOptions(
                nodeName,
                tls,
                Liveness.SITE_LINK,
                Liveness.BACKBONE,
                ByteListener.NONE,
                (_, _) -> false,
                _ -> SendPacer.UNLIMITED);
    }

    public RpcOptions withByteListener(ByteListener listener) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, listener, isRevoked, pacers);
    }

    public RpcOptions withRevocations(BiPredicate<String, X509Certificate> test) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, byteListener, test, pacers);
    }

    /**
     * Keeps to the limits of the site links. All connections of a site share its limit. It receives from up to two hubs,
     * so each of them uses half.
     */
    public RpcOptions withLinkLimits(LiveTopology topology) {
        SendPacer ownPacer = createPacer(topology, nodeName, 1);
        return withPacers(peerName -> isSiteName(nodeName) ? ownPacer : createPacer(topology, peerName, 0.5));
    }

    RpcOptions withPacers(Function<String, SendPacer> newPacers) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, byteListener, isRevoked, newPacers);
    }

    private static SendPacer createPacer(LiveTopology topology, String name, double share) {
        return SiteLink.findSiteId(name).stream()
                .mapToObj(siteId -> new SendPacer(() -> share * topology.getLinkLimitMbit(siteId)))
                .findFirst()
                .orElse(SendPacer.UNLIMITED);
    }

    public RpcOptions withLiveness(Liveness newSiteLink, Liveness newBackbone) {
        return new RpcOptions(nodeName, tls, newSiteLink, newBackbone, byteListener, isRevoked, pacers);
    }

    /** Returns whether a node name has the form of {@link SiteLink#getNodeName}. */
    public static boolean isSiteName(String name) {
        return name.startsWith("site-");
    }

    boolean isSiteLink(String peerName) {
        return isSiteName(nodeName) || isSiteName(peerName);
    }

    Role getEventLoopRole() {
        return isSiteName(nodeName) ? Role.SITE : Role.HUB;
    }
}
