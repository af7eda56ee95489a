package dev.carpool.hub.store.policy;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.table.DateHistogram;
import java.util.List;
import java.util.Set;

/** One site, as {@link MaterializationPolicy} sees it. */
public interface PolicySite {
    LinkAccount getAccount();

    MissHistory getMisses();

    /** Returns the estimated size of the columns that have been selected, and have not arrived. */
    long getPendingBytes();

    DateHistogram getHistogram(String table);

    IntRanges getHeldDates(String table, Set<String> columnNames);

    /** Returns the encoded bits of a row in some columns. */
    double estimateRowBits(String table, Set<String> columnNames);

    /** Returns what the hub lacks of some columns and could hold, for each of some disjoint ranges of dates. */
    List<List<ColumnPartition>> findMissingPartitions(String table, Set<String> columnNames, List<IntRanges> ranges);

    /** Queues the transfer of some partitions. */
    void schedulePartitions(List<ColumnPartition> partitions);
}
