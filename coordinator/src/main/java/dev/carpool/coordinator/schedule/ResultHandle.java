package dev.carpool.coordinator.schedule;

import java.util.List;

/**
 * Where the rows of one attempt are stored. It is committed to the query log with the query's success.
 *
 * @param resultId unique for each attempt, so that pages of two attempts never mix
 * @param hubs the hubs that hold the result durably
 */
public record ResultHandle(String resultId, List<String> hubs, long rowCount, int pageCount, long digest) {}
