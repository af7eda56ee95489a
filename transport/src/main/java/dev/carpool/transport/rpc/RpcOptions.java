package dev.carpool.transport.rpc;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.TlsFiles;
import java.security.cert.X509Certificate;
import java.util.function.BiPredicate;

/**
 * A node's identity and connection parameters. A connection is a site link if either end is a site.
 *
 * @param isRevoked tests a peer's name and certificate, before each of its messages. It must not block.
 */
public record RpcOptions(
        String nodeName,
        TlsFiles tls,
        Liveness siteLink,
        Liveness backbone,
        ByteListener byteListener,
        BiPredicate<String, X509Certificate> isRevoked) {
    public static RpcOptions of(NodeConfig config) {
        return of(config.name(), config.tls())
                .withLiveness(Liveness.forSiteLink(config.settings()), Liveness.forBackbone(config.settings()));
    }

    public static RpcOptions of(String nodeName, TlsFiles tls) {
        return new RpcOptions(nodeName, tls, Liveness.SITE_LINK, Liveness.BACKBONE, ByteListener.NONE, (_, _) -> false);
    }

    public RpcOptions withByteListener(ByteListener listener) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, listener, isRevoked);
    }

    public RpcOptions withRevocations(BiPredicate<String, X509Certificate> test) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, byteListener, test);
    }

    public RpcOptions withLiveness(Liveness newSiteLink, Liveness newBackbone) {
        return new RpcOptions(nodeName, tls, newSiteLink, newBackbone, byteListener, isRevoked);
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
