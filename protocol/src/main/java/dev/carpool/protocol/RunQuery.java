package dev.carpool.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.IntRanges;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.PartitionedResidual;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The task of a query's merge hub in {@link RunTasks}: run the residual, and store the result.
 *
 * @param resultId identifies the task too
 * @param inputs one for each fragment of the compiled query
 * @param maxResultMib the user's limit; 0 for result.max_mib
 * @param replicaHubs the other live hubs, in order of preference. One of them stores the second copy of the result.
 * @param ageLimit null to answer at any snapshot age
 * @param partitioning null to run the whole residual at the merge hub
 * @param handover null if the result is no query's answer
 */
public record RunQuery(
        long term,
        long windowId,
        String resultId,
        List<Input> inputs,
        String residualSql,
        int columnCount,
        long maxResultMib,
        Map<String, List<String>> referenceColumns,
        List<String> replicaHubs,
        @Nullable AgeLimit ageLimit,
        @Nullable Partitioning partitioning,
        @Nullable Handover handover) {
    /**
     * What another leader needs to complete queries with this run's result.
     *
     * @param membershipVersion identifies the query log, the catalog and the sites for which the result holds
     * @param ageNanos the snapshot's age at the window's dispatch, from the filters and the key queries
     * @param earlierCostsByQueryId what the queries have cost before this run, unless that is nothing
     */
    public record Handover(
            long membershipVersion,
            List<Long> queryIds,
            long ageNanos,
            IntRanges laggingSites,
            IntRanges excludedSites,
            Map<Long, Cost> earlierCostsByQueryId) {}

    /**
     * The form of the residual to run instead, if the inputs of its steps have at least {@code minAggregateRowCount}
     * aggregate rows.
     */
    public record Partitioning(PartitionedResidual residual, long minAggregateRowCount) {}

    public List<String> getReferenceTables() {
        return referenceColumns.keySet().stream().sorted().toList();
    }

    /** Returns a request that runs other SQL on other inputs, on one hub and at any snapshot age. */
    public RunQuery withResidual(List<Input> newInputs, String sql) {
        return new RunQuery(
                term,
                windowId,
                resultId,
                newInputs,
                sql,
                columnCount,
                maxResultMib,
                referenceColumns,
                replicaHubs,
                null,
                null,
                null);
    }

    /**
     * A fragment of the query.
     *
     * @param fragmentIndexes the plan's fragments with its aggregate rows; empty if it selects no site or no date
     */
    public record Input(List<Expression.Column> columns, List<Integer> fragmentIndexes) {}

    /**
     * The snapshot age above which the hub replies {@link Outdated} once the inputs have arrived.
     *
     * @param ageNanos the age at the window's dispatch
     * @param includesWait whether the wait for the inputs counts toward the age
     */
    public record AgeLimit(long ageNanos, long maxAgeNanos, boolean includesWait) {}

    /** The outcome of one attempt. */
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
    public sealed interface Reply {}

    /**
     * The result is durable on {@code hubs}.
     *
     * @param maxPageBytes the length of the largest page's JSON
     * @param confirmation null if the query read no table
     * @param firstPage null if that page is large
     */
    public record Completed(
            List<String> hubs,
            long rowCount,
            int pageCount,
            int maxPageBytes,
            long digest,
            @Nullable Confirmation confirmation,
            Profile profile,
            @Nullable ResultPage firstPage)
            implements Reply {
        /** Creates a simulated hub's reply, whose pages have an unknown size. */
        public Completed(
                List<String> hubs,
                long rowCount,
                int pageCount,
                long digest,
                @Nullable Confirmation confirmation,
                Profile profile,
                @Nullable ResultPage firstPage) {
            this(hubs, rowCount, pageCount, 0, digest, confirmation, profile, firstPage);
        }
    }

    /** The snapshot was past the age limit, so the residual did not run. */
    public record Outdated(long latestCommitVersion) implements Reply {}

    /** The attempt failed. */
    public record Failed(Failure failure) implements Reply {}

    /** The measurements of one attempt. {@code inputs} has the request's, and then the result of each partitioned step. */
    public record Profile(List<InputProfile> inputs, long inputWaitNanos, long residualNanos, long residualCpuMicros) {
        /** Returns the part of inputWaitNanos that was a wait for sites. */
        public long getSiteWaitNanos() {
            return Math.min(
                    inputWaitNanos,
                    1000
                            * inputs.stream()
                                    .mapToLong(InputProfile::siteWaitMicros)
                                    .max()
                                    .orElse(0));
        }

        /** Returns the cost for each of the attempt's {@code memberCount} identical queries. */
        public Cost getCost(int memberCount) {
            InputProfile total = inputs.stream().reduce(InputProfile.ZERO, InputProfile::add);
            return new Cost(
                    (total.hubCpuMicros + residualCpuMicros) / Math.max(1, memberCount),
                    total.siteCpuMicros,
                    total.chargedBytes);
        }
    }

    /**
     * The measurements of one fragment.
     *
     * @param backboneBytes the encoded aggregate rows that the merge hub received from other hubs
     * @param siteLinkBytes the bytes that had crossed site links for the fragment's cover when the fragment was read
     * @param chargedBytes one query's share of siteLinkBytes
     * @param hubCpuMicros one attempt's share of the fragment's evaluation
     * @param siteCpuMicros one query's share of the scans for the cover
     * @param siteWaitMicros the longest wait for the replies of one site
     */
    public record InputProfile(
            long aggregateRowCount,
            long backboneBytes,
            long siteLinkBytes,
            long chargedBytes,
            long hubCpuMicros,
            long siteCpuMicros,
            long siteWaitMicros) {
        public static final InputProfile ZERO = new InputProfile(0, 0, 0, 0);

        public InputProfile(long aggregateRowCount, long backboneBytes, long siteLinkBytes, long chargedBytes) {
            this(aggregateRowCount, backboneBytes, siteLinkBytes, chargedBytes, 0, 0, 0);
        }

        public InputProfile add(InputProfile other) {
            return new InputProfile(
                    aggregateRowCount + other.aggregateRowCount,
                    backboneBytes + other.backboneBytes,
                    siteLinkBytes + other.siteLinkBytes,
                    chargedBytes + other.chargedBytes,
                    hubCpuMicros + other.hubCpuMicros,
                    siteCpuMicros + other.siteCpuMicros,
                    Math.max(siteWaitMicros, other.siteWaitMicros));
        }
    }
}
