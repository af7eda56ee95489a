package dev.carpool.hub.link;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;

/** The requested version cannot be read, because some sites are unreachable. */
public final class SitesUnavailableException extends CarpoolException {
    private static final long serialVersionUID = 1;

    private final transient IntRanges sites;
    private final long readableVersion;

    /** {@code readableVersion} is the newest older version at which the hub holds those sites' data, or 0. */
    public SitesUnavailableException(IntRanges sites, long readableVersion) {
        super(
                ErrorCode.CONNECTION_FAILURE,
                "Sites are unreachable: site_ids=" + sites.stream().boxed().toList());
        this.sites = sites;
        this.readableVersion = readableVersion;
    }

    public IntRanges getSites() {
        return sites;
    }

    public long getReadableVersion() {
        return readableVersion;
    }
}
