package dev.carpool.core.config;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Objects;
import java.util.OptionalInt;

/** A site and its link. Site 0 is the head office, which holds the reference tables. */
public record SiteLink(int siteId, String region, double bandwidthMbit, double roundTripMs, LinkLimit limit) {
    public static final int REFERENCE_SITE_ID = 0;
    public static final String NAME_PREFIX = "site-";
    public static final String DEFAULT_REGION = "default";

    public SiteLink {
        region = Objects.requireNonNullElse(region, DEFAULT_REGION);
    }

    public SiteLink(int siteId, String region, double bandwidthMbit, double roundTripMs) {
        this(siteId, region, bandwidthMbit, roundTripMs, LinkLimit.NONE);
    }

    /** Returns the rate on which a plan can count at any time of day. */
    @JsonIgnore
    public double getUsableMbit() {
        return Math.min(bandwidthMbit, limit.getLowestMbit());
    }

    public SiteLink withLimit(LinkLimit newLimit) {
        return new SiteLink(siteId, region, bandwidthMbit, roundTripMs, newLimit);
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
