package dev.carpool.hub.link;

import dev.carpool.core.IntRanges;
import dev.carpool.core.MergeIntervals;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.protocol.CopyOrder;
import dev.carpool.protocol.CopyReport;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.protocol.CodedKey;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A hub's access to the sites that are connected to it. Requests issued together travel together. A future fails with
 * CONNECTION_FAILURE when its site stays unreachable, and with SNAPSHOT_TOO_OLD when the site or the reference copy no
 * longer has one of its versions. Cancelling it releases the transfer.
 */
public interface SiteGateway {
    IntRanges getConnectedSites();

    /** Returns whether {@link #getConnectedSites} has a site. An implementation need not visit the others. */
    default boolean isConnected(int siteId) {
        return getConnectedSites().contains(siteId);
    }

    /** Returns, by site id, the health of the sources that are stalled or lack a table. */
    default Map<Integer, SourceHealth> getSourceHealth() {
        return Map.of();
    }

    /** Returns the highest commit version that any site has reported, also one that no query reads; 0 if unknown. */
    default long getLatestCommitVersion() {
        return 0;
    }

    /** Returns the latest commit that site 0 has reported; 0 if unknown. */
    default long getReferenceCommitVersion() {
        return 0;
    }

    /** Returns the copies that wait for a barrier, and the stored order unless it has {@code expectedRevision}. */
    default CopyReport reportCopies(CopyOrder.Revision expectedRevision) {
        return CopyReport.EMPTY;
    }

    /** Returns the total time during which a site has had an unanswered request, other than a background copy of columns. */
    default long getBusyNanos(int siteId) {
        return 0;
    }

    /** Returns the statistics that connected sites have reported, by site id and table name. */
    Map<Integer, Map<String, TableStatistics>> getStatistics();

    /**
     * Closes toVersion at a site, and returns what changed there after fromVersion.
     *
     * @param fromVersion equal to toVersion to close only
     * @param changeColumns the tables whose changed rows are transferred, each with the columns to transfer
     * @param shouldDownload gets the size of a large reply. If it declines, the result fails with {@link TransferDeclinedException}.
     */
    CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds,
            LongPredicate shouldDownload);

    /** Advances a site, and accepts a reply of any size. */
    default CompletableFuture<SiteAdvance> advance(
            int siteId,
            long fromVersion,
            long toVersion,
            Map<String, List<String>> changeColumns,
            List<Long> queryIds) {
        return advance(siteId, fromVersion, toVersion, changeColumns, queryIds, _ -> true);
    }

    /**
     * Transfers an aggregate of one site. The site first reads the reference columns that it lacks. It fails
     * with CHECK_VIOLATION if the site's rows contradict the definition's determinedKeys at toVersion.
     *
     * <p>With a fromVersion of 0, the result has the aggregate rows at toVersion. Otherwise it has the aggregate rows
     * that differ between the two versions, in either direction, including the effect of reference changes: signed
     * differences if the definition is additive, and otherwise replacement aggregate rows, in which a row count of 0
     * removes the aggregate row.
     *
     * @param shouldDownload called at most once, on a virtual thread, with the size of a spooled payload. It may block.
     *     If it returns false, nothing is downloaded and the future fails with {@link TransferDeclinedException}.
     */
    CompletableFuture<Transfer> fetch(
            int siteId,
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            long toVersion,
            List<Long> queryIds,
            LongPredicate shouldDownload);

    /** Transfers an aggregate of any size. */
    default CompletableFuture<Transfer> fetch(
            int siteId,
            AggregateDefinition definition,
            IntRanges dates,
            long fromVersion,
            long toVersion,
            List<Long> queryIds) {
        return fetch(siteId, definition, dates, fromVersion, toVersion, queryIds, _ -> true);
    }

    /**
     * Closes the request's version at a site, and transfers columns as the chunks that a ColumnTransferDecoder reads.
     *
     * @param queryIds empty for a background transfer, which yields the site's CPU and link to queries
     */
    CompletableFuture<Transfer> fetchColumns(int siteId, ColumnRequest request, List<Long> queryIds);

    /**
     * Gives a background transfer that {@link #fetchColumns} has started the priority of some queries at the site, until the
     * returned future is cancelled. It downloads no spooled payload.
     */
    default CompletableFuture<?> prioritizeColumns(int siteId, ColumnRequest request, List<Long> queryIds) {
        return CompletableFuture.completedFuture(true);
    }

    /** Asks a site for the encoded size of each column of a table. Each call is a round trip. */
    CompletableFuture<ColumnCosts> getColumnCosts(int siteId, String table);

    /**
     * A complete transfer.
     *
     * @param incarnation changes when the site's history is replaced, which invalidates its earlier transfers
     * @param chunks for an aggregate, encoded by the chunk codec, with the columns of {@link AggregateRows}
     * @param keyValues null unless the chunks have indexes in place of one key
     */
    record Transfer(
            long incarnation, List<byte[]> chunks, @Nullable KeyValues keyValues) {
        public Transfer(long incarnation, List<byte[]> chunks) {
            this(incarnation, chunks, null);
        }

        /** Returns the bytes that have crossed the link. */
        public long getByteCount() {
            return ChunkCodec.getByteCount(chunks) + (keyValues == null ? 0 : keyValues.byteCount());
        }

        /** Estimates the bytes that would have crossed it without a dictionary. */
        public long estimatePlainBytes() {
            return ChunkCodec.getByteCount(chunks)
                    + (keyValues == null ? 0 : keyValues.header().savedBytes());
        }

        /** Decodes one of an aggregate's chunks. */
        public ColumnBatch decodeChunk(byte[] chunk) {
            ColumnBatch rows = ChunkCodec.decode(chunk);
            return keyValues == null ? rows : keyValues.replaceCodes(rows);
        }
    }

    /**
     * The dictionary of an aggregate's coded key.
     *
     * @param byteCount the size of the header, and of the values that were read for this aggregate
     */
    record KeyValues(CodedKey header, ColumnVector values, long byteCount) {
        ColumnBatch replaceCodes(ColumnBatch rows) {
            List<ColumnVector> columns = new ArrayList<>(rows.columns());
            long[] codes = ((ColumnVector.Longs) columns.get(header.keyIndex())).getValues();
            columns.set(
                    header.keyIndex(),
                    values.selectRows(
                            Arrays.stream(codes).mapToInt(Math::toIntExact).toArray()));
            return new ColumnBatch(rows.rowCount(), columns);
        }
    }

    /**
     * A site's confirmation of a version.
     *
     * @param completeAtNanos an instant, on this hub's System.nanoTime, before which the site committed nothing that
     *     the version omits
     * @param changes only the tables that changed
     * @param merges those that contain the request's fromVersion or a later version
     */
    record SiteAdvance(
            long incarnation,
            long latestCommitVersion,
            long completeAtNanos,
            Map<String, TableChanges> changes,
            MergeIntervals merges) {
        public SiteAdvance(
                long incarnation, long latestCommitVersion, long completeAtNanos, Map<String, TableChanges> changes) {
            this(incarnation, latestCommitVersion, completeAtNanos, changes, MergeIntervals.EMPTY);
        }
    }

    /**
     * The changes of one table.
     *
     * @param dates the dates of the changed rows; ALL if the table has no date column
     * @param chunks if the table was in changeColumns: signed rows of the commit version (bigint), the weight (bigint,
     *     the number of inserted images minus that of removed ones), then the requested columns
     */
    record TableChanges(IntRanges dates, List<byte[]> chunks) {}

    /** Returns by site id the latest commits that are too far ahead of this hub's clock for {@link #getLatestCommitVersion}. */
    default Map<Integer, Long> getFutureCommitVersions() {
        return Map.of();
    }

    /**
     * Returns the latest plausible wall clock among the connected sites and {@code offlineSites}, extrapolated from their
     * last reports, in microseconds since the Unix epoch; 0 if unknown.
     */
    default long getSiteClockMicros(IntRanges offlineSites) {
        return 0;
    }

    /** Returns the sites that have not answered a probe yet, and may be about to count as disconnected. */
    default IntRanges getSilentSites() {
        return IntRanges.EMPTY;
    }

    /** Returns the connected sites whose clock is at most query.max_clock_skew_s behind this hub's. */
    default IntRanges getSitesConfirmingClock() {
        return IntRanges.EMPTY;
    }

    /** Returns the highest plausible version that a site is known to have closed, also before a restart; 0 if none. */
    default long getLatestClosedVersion() {
        return 0;
    }

    /** Returns whether the high-water marks record a version that this incarnation of a site has closed for any hub. */
    default boolean hasClosedVersion(int siteId, long incarnation) {
        return false;
    }

    /** Returns the latest incarnation of a site that this hub or the site's other hubs have seen; 0 if unknown. */
    default long getIncarnation(int siteId) {
        return 0;
    }

    /** Returns a count that grows when a site gets a new incarnation. */
    default long countRecoveries() {
        return 0;
    }
}
