package dev.carpool.core.config;

import java.util.List;
import java.util.OptionalInt;

/**
 * A site and its link. Site 0 is the head office, which holds the reference tables.
 *
 * @param hubs hub names in order of preference: the primary, the standby, then the others
 */
public record SiteLink(int siteId, String region, double bandwidthMbit, double roundTripMs, List<String> hubs) {
    public static final int REFERENCE_SITE_ID = 0;
    public static final String NAME_PREFIX = "site-";

    public SiteLink {
        hubs = List.copyOf(hubs);
    }

    /** Returns the primary and the standby, which hold the site's retained data. */
    public List<String> findRetainingHubs() {
        return hubs.subList(0, Math.min(2, hubs.size()));
    }

    public SiteLink withHubs(List<String> newHubs) {
        return new SiteLink(siteId, region, bandwidthMbit, roundTripMs, newHubs);
    }

    /** The inverse of {@link #getNodeName}. Returns an empty value for the name of a hub or a coordinator. */
    public static OptionalInt findSiteId(String nodeName) {
        return nodeName.matches("site-[0-9]{1,10}")
                ? OptionalInt.of(Integer.parseInt(nodeName.substring("site-".length())))
                : OptionalInt.empty();
    }

    /** Returns the node name of a site, which is also the common name of its certificate. */
    public static String getNodeName(int siteId) {
        return NAME_PREFIX + siteId;
    }
}
