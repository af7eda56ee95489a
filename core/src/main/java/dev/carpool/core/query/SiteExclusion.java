package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Privileges;
import java.util.stream.Collectors;

/**
 * The sites that a query leaves out of its snapshot. Site 0 is never among them.
 *
 * @param isAutomatic whether it leaves out only those of {@code sites} that are unavailable when it runs, instead of all of them
 */
public record SiteExclusion(boolean isAutomatic, IntRanges sites) {
    public static final SiteExclusion NONE = ofSites(IntRanges.EMPTY);
    public static final SiteExclusion UNAVAILABLE = new SiteExclusion(true, IntRanges.ALL);

    /** A token in a residual that {@link #insertSites} replaces with the value of {@code excluded_sites()}. */
    public static final String TOKEN = "\0excluded_sites\0";

    public static SiteExclusion ofSites(IntRanges sites) {
        return new SiteExclusion(false, sites);
    }

    /** Omits the sites that a user may not read, since an answer names those that it leaves out. */
    public SiteExclusion restrictTo(Privileges privileges) {
        return privileges.sites() == null ? this : new SiteExclusion(isAutomatic, sites.intersect(privileges.sites()));
    }

    /** Returns {@code sql} with an array literal of {@code excludedSites} for each {@link #TOKEN}. */
    public static String insertSites(String sql, IntRanges excludedSites) {
        return sql.contains(TOKEN)
                ? sql.replace(
                        TOKEN,
                        excludedSites.stream().mapToObj(Integer::toString).collect(Collectors.joining(",", "'{", "}'")))
                : sql;
    }
}
