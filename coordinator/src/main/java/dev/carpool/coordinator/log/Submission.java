package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.coordinator.roles.Authorization;
import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.UserLimits;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.SiteExclusion;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that any leader needs to run a query.
 *
 * @param idempotencyKey unique for the user; generated if the client sent none, so that forwarding can be retried
 * @param sql the statement without its EXPLAIN prefix
 * @param pinnedVersion the exact snapshot version to read, or 0 for the newest
 * @param isPast whether pinnedVersion is the user's as_of_version
 * @param authorization null while no role exists and none is set, when the namespace has the privileges of the user's definition
 * @param timing null if neither of its values is significant
 */
public record Submission(
        String userName,
        String idempotencyKey,
        String sql,
        ExplainMode explainMode,
        QueryContext context,
        long minVersion,
        long pinnedVersion,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean isPast,
        SiteExclusion exclusion,
        long timeoutMs,
        long submittedAtMs,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Authorization authorization,
        UserLimits limits,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable QueryLabel label,
        RelationVersions relationVersions,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Timing timing) {
    private static final int CHARACTERS_PER_SLOT = 8192;

    /**
     * What the timeout needs beside the time of the log entry.
     *
     * @param admissionMs the part of the timeout that passed before the entry was appended
     * @param clockOffsetMs how far the clock that gave submittedAtMs was behind the cluster's time
     */
    public record Timing(long admissionMs, long clockOffsetMs) {
        private static final Timing NONE = new Timing(0, 0);
    }

    public Submission {
        relationVersions = Objects.requireNonNullElse(relationVersions, RelationVersions.NONE);
        // Submissions before version 4 of the query log have no limits.
        limits = Objects.requireNonNullElse(limits, UserLimits.DEFAULT);
        // Submissions before version 3 of the query log have no exclusion.
        exclusion = Objects.requireNonNullElse(exclusion, SiteExclusion.NONE);
        // Submissions in version 1 of the query log have no submitted_at_ms.
        submittedAtMs = submittedAtMs == 0 ? context.nowMicros() / 1000 : submittedAtMs;
    }

    /** Creates a submission without a {@link Timing}. */
    public Submission(
            String userName,
            String idempotencyKey,
            String sql,
            ExplainMode explainMode,
            QueryContext context,
            long minVersion,
            long pinnedVersion,
            boolean isPast,
            SiteExclusion exclusion,
            long timeoutMs,
            long submittedAtMs,
            @Nullable Authorization authorization,
            UserLimits limits,
            @Nullable QueryLabel label,
            RelationVersions relationVersions) {
        this(
                userName,
                idempotencyKey,
                sql,
                explainMode,
                context,
                minVersion,
                pinnedVersion,
                isPast,
                exclusion,
                timeoutMs,
                submittedAtMs,
                authorization,
                limits,
                label,
                relationVersions,
                null);
    }

    /** Creates a submission that no role or limit affects. */
    public Submission(
            String userName,
            String idempotencyKey,
            String sql,
            ExplainMode explainMode,
            QueryContext context,
            long minVersion,
            long pinnedVersion,
            SiteExclusion exclusion,
            long timeoutMs,
            long submittedAtMs) {
        this(
                userName,
                idempotencyKey,
                sql,
                explainMode,
                context,
                minVersion,
                pinnedVersion,
                false,
                exclusion,
                timeoutMs,
                submittedAtMs,
                null,
                UserLimits.DEFAULT,
                null,
                RelationVersions.NONE);
    }

    /** Returns a digest of what a retry must repeat: the fields that decide which answers are right. */
    public static UUID computeDigest(String sql, ExplainMode explainMode, long minVersion, SiteExclusion exclusion) {
        // The default is left out, so that the stored digests of earlier releases still match.
        return Json.computeDigest(
                exclusion.equals(SiteExclusion.NONE)
                        ? List.of(sql, explainMode, minVersion)
                        : List.of(sql, explainMode, minVersion, exclusion));
    }

    /** Returns the digest of a request with an as_of_version, from its {@link #computeDigest}. */
    public static UUID computePastDigest(UUID digest, long asOfVersion) {
        return Json.computeDigest(List.of(digest, asOfVersion));
    }

    /** Returns this submission with other revisions of its saved tables, and the snapshot to which they belong. */
    Submission withTables(Namespace namespace, long newPinnedVersion, RelationVersions newVersions) {
        return new Submission(
                userName,
                idempotencyKey,
                sql,
                explainMode,
                context.withNamespace(namespace),
                minVersion,
                newPinnedVersion,
                isPast,
                exclusion,
                timeoutMs,
                submittedAtMs,
                authorization,
                limits,
                label,
                newVersions,
                timing);
    }

    /** Returns this submission with the {@link RelationVersions#maxVersion}. */
    Submission withMaxVersion(long maxVersion) {
        return withTables(context.namespace(), pinnedVersion, relationVersions.withMaxVersion(maxVersion));
    }

    /** Returns whether the next commit of saved relations would give this submission its {@link RelationVersions#maxVersion}. */
    boolean needsMaxVersion() {
        return relationVersions.definitionVersion() != 0
                && relationVersions.maxVersion() == 0
                && (relationVersions.isFixed()
                        ? pinnedVersion == 0
                        : context.namespace().viewVersion() != 0);
    }

    /** Returns this submission with its user's limits, which may shorten its timeout. */
    public Submission withLimits(UserLimits newLimits) {
        return new Submission(
                userName,
                idempotencyKey,
                sql,
                explainMode,
                context,
                minVersion,
                pinnedVersion,
                isPast,
                exclusion,
                newLimits.limitTimeoutMs(timeoutMs),
                submittedAtMs,
                authorization,
                newLimits,
                label,
                relationVersions,
                timing);
    }

    public Submission withTiming(Timing newTiming) {
        return newTiming.equals(resolveTiming())
                ? this
                : new Submission(
                        userName,
                        idempotencyKey,
                        sql,
                        explainMode,
                        context,
                        minVersion,
                        pinnedVersion,
                        isPast,
                        exclusion,
                        timeoutMs,
                        submittedAtMs,
                        authorization,
                        limits,
                        label,
                        relationVersions,
                        newTiming);
    }

    public Timing resolveTiming() {
        return Objects.requireNonNullElse(timing, Timing.NONE);
    }

    public CarpoolException createTimeoutError() {
        return new CarpoolException(
                ErrorCode.QUERY_CANCELED, "canceling statement due to statement timeout: timeout_ms=" + timeoutMs);
    }

    public Share getShare() {
        return Share.forUser(userName, limits.priority());
    }

    /** Returns the query's weight at admission: 1 for an ordinary query, more for one whose text needs more memory. */
    public int getSlotCount() {
        return 1 + (int) (getLength() / CHARACTERS_PER_SLOT);
    }

    /** Returns the characters of the statement and its parameters in whole slots. Views are left out, since a burst shares them. */
    public long getExcessLength() {
        return (getLength() - context.namespace().getLength()) / CHARACTERS_PER_SLOT * CHARACTERS_PER_SLOT;
    }

    /** Returns the characters of the statement, its views and its parameters. */
    public long getLength() {
        long length = sql.length() + context.namespace().getLength();
        if (label != null) {
            length +=
                    label.leadingComments().length() + label.trailingComments().length();
        }
        for (QueryContext.Parameter parameter : context.parameters()) {
            length += 32 + (parameter.text() == null ? 0 : parameter.text().length());
        }
        return length;
    }
}
