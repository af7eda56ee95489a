package dev.carpool.transport.rpc;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.TlsFiles;

/** A node's identity and connection parameters. A connection is a site link if either end is a site. */
public record RpcOptions(
        String nodeName, TlsFiles tls, Liveness siteLink, Liveness backbone, ByteListener byteListener) {
    public static RpcOptions of(NodeConfig config) {
        return of(config.name(), config.tls())
                .withLiveness(Liveness.forSiteLink(config.settings()), Liveness.forBackbone(config.settings()));
    }

    public static RpcOptions of(String nodeName, TlsFiles tls) {
        return new RpcOptions(nodeName, tls, Liveness.SITE_LINK, Liveness.BACKBONE, ByteListener.NONE);
    }

    public RpcOptions withByteListener(ByteListener listener) {
        return new RpcOptions(nodeName, tls, siteLink, backbone, listener);
    }

    public RpcOptions withLiveness(Liveness newSiteLink, Liveness newBackbone) {
        return new RpcOptions(nodeName, tls, newSiteLink, newBackbone, byteListener);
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
