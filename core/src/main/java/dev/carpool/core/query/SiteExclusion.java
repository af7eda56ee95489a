package dev.carpool.core.query;

import dev.carpool.core.IntRanges;
import java.util.stream.Collectors;

/**
 * The sites that a query leaves out of its snapshot. Site 0 is never among them.
 *
 * @param isAutomatic whether it leaves out the sites that are unavailable when it runs
 * @param sites otherwise, exactly those that it leaves out
 */
public record SiteExclusion(boolean isAutomatic, IntRanges sites) {
    public static final SiteExclusion NONE = ofSites(IntRanges.EMPTY);
    public static final SiteExclusion UNAVAILABLE = new SiteExclusion(true, IntRanges.EMPTY);

    /** A token in a residual that {@link #insertSites} replaces with the value of {@code excluded_sites()}. */
    public static final String TOKEN = "\0excluded_sites\0";

    public static SiteExclusion ofSites(IntRanges sites) {
        return new SiteExclusion(false, sites);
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
