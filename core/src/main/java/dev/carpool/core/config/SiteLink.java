package dev.carpool.core.config;

import java.util.List;

/**
 * A site and its link. Site 0 is the head office, which holds the reference tables.
 *
 * @param hubs hub names in order of preference: the primary, the standby, then the others
 */
public record SiteLink(int siteId, String region, double bandwidthMbit, double roundTripMs, List<String> hubs) {
    public static final int REFERENCE_SITE_ID = 0;

    public SiteLink {
        hubs = List.copyOf(hubs);
    }

    /** Returns the node name of a site, which is also the common name of its certificate. */
    public static String getNodeName(int siteId) {
        return "site-" + siteId;
    }
}
