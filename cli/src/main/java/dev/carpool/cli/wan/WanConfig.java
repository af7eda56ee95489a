package dev.carpool.cli.wan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.nio.file.Path;
import java.util.List;

/**
 * wan.json: the shaped links of a local cluster. A site dials every hub at the address of its own link.
 *
 * @param hubPorts the ports that sites dial, which tell the direction of a packet
 * @param clientPorts the ports that are forwarded into the namespace through socketFile
 */
public record WanConfig(List<Link> links, List<Integer> hubPorts, List<Integer> clientPorts, Path socketFile) {
    static final String SUBNET = "10.200.0.0/16";

    /** One site's link. */
    public record Link(int siteId, LinkProfile profile) {}

    public static String getLinkAddress(int linkIndex) {
        return "10.200.%d.%d".formatted((linkIndex + 1) >> 8, (linkIndex + 1) & 0xff);
    }

    static int getLinkIndex(int address) {
        return (address & 0xffff) - 1;
    }

    public WanConfig withProfile(int siteId, LinkProfile profile) {
        if (links.stream().noneMatch(link -> link.siteId() == siteId)) {
            throw new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "The cluster has no site with site_id=" + siteId);
        }
        List<Link> updated = links.stream()
                .map(link -> link.siteId() == siteId ? new Link(siteId, profile) : link)
                .toList();
        return new WanConfig(updated, hubPorts, clientPorts, socketFile);
    }
}
