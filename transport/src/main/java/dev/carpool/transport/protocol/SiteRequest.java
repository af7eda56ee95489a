package dev.carpool.transport.protocol;

import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import java.util.List;
import java.util.Map;

/**
 * A request from a hub to a site. Its id is its position among the requests of its connection, and is not transmitted.
 * The site answers each request except {@link Cancel} and {@link SetShare} with one final {@link SiteReply}.
 */
public sealed interface SiteRequest {
    /** The queries that the site's byte ledger charges for the reply. */
    default List<Long> queryIds() {
        return List.of();
    }

    /**
     * Closes toVersion. The payload is a {@link ChangeReport} of the commits after fromVersion.
     *
     * @param changeColumns the tables whose changed rows are transferred, each with the columns to transfer
     * @param continuesStream whether the payload continues the connection's last {@link ChangeStream}
     */
    record Advance(
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds,
            boolean continuesStream)
            implements SiteRequest {
        public Advance(long fromVersion, long toVersion, Map<String, List<String>> changeColumns, List<Long> queryIds) {
            this(fromVersion, toVersion, changeColumns, queryIds, false);
        }

        /** Returns whether the report can have rows. Its payload is then part of a {@link ChangeStream}. */
        public boolean transfersRows() {
            return fromVersion != toVersion && !changeColumns.isEmpty();
        }

        public Advance continueStream() {
            return new Advance(fromVersion, toVersion, changeColumns, queryIds, true);
        }
    }

    /**
     * Closes toVersion. The payload is a {@link ChangeReport} with all columns of the reference tables: their rows at
     * the oldest readable version as insertions at that version, then the later changes.
     *
     * @param maxBytes the largest payload that the hub can hold; a larger one fails with PROGRAM_LIMIT_EXCEEDED
     */
    record CopyReferenceTables(long toVersion, long maxBytes) implements SiteRequest {}

    /** The payload is the length-prefixed chunks of an aggregate. */
    record Fetch(TransferKey key, List<Long> queryIds) implements SiteRequest {}

    /** The payload is the length-prefixed chunks of a column transfer. Without query ids it runs in the background. */
    record FetchColumns(ColumnRequest request, List<Long> queryIds) implements SiteRequest {}

    /**
     * The payload is the length-prefixed chunks of the values from start to end of a {@link CodedKey}'s dictionary.
     *
     * @param version that of the aggregate that needs them, for the byte ledger
     */
    record ReadDictionary(long dictionaryId, int start, int end, long version, List<Long> queryIds)
            implements SiteRequest {}

    /** The payload is an encoded {@link ColumnCosts}. */
    record GetColumnCosts(String table) implements SiteRequest {}

    /** The payload is encoded by {@link StatisticsCodec}. */
    record GetStatistics() implements SiteRequest {}

    /** Withdraws an earlier request, which may then go unanswered. */
    record Cancel(long requestId) implements SiteRequest {}

    /** Names the user of the later requests of the connection, and their {@link WorkOwner#urgency}. */
    record SetShare(Share share, int urgency) implements SiteRequest {
        /** Applies at the start of a connection. */
        public static final SetShare INITIAL = new SetShare(Share.BACKGROUND, 1);
    }
}
