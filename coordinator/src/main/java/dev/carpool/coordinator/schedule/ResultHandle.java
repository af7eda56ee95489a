package dev.carpool.coordinator.schedule;

import java.util.List;

/**
 * Where the rows of one attempt are stored. It is committed to the query log with the query's success.
 *
 * @param resultId unique for each attempt, so that pages of two attempts never mix
 * @param hubs the hubs that hold the result durably
 * @param maxPageBytes the length of the largest page's JSON; 0 in an outcome that an earlier release has logged
 */
public record ResultHandle(
        String resultId, List<String> hubs, long rowCount, int pageCount, int maxPageBytes, long digest) {
    /** Creates a handle whose pages have an unknown size. */
    public ResultHandle(String resultId, List<String> hubs, long rowCount, int pageCount, long digest) {
        this(resultId, hubs, rowCount, pageCount, 0, digest);
    }
}
