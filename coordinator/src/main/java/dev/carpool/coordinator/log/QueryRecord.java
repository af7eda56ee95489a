package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An acknowledged query in the replicated state. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@JsonSubTypes.Type(QueryRecord.Active.class), @JsonSubTypes.Type(QueryRecord.Finished.class)})
public sealed interface QueryRecord {
    long queryId();

    String getUserName();

    /** Returns the rights on which the result depends; null if those are the user's own. */
    @Nullable
    ResultScope getScope();

    /** Returns the {@link Submission#computeDigest}; null for a finished query of a snapshot that predates it. */
    @Nullable
    UUID requestDigest();

    /** Throws UNIQUE_VIOLATION unless a request with this query's key and the given digest is shown to be a retry. */
    default void checkRetry(String idempotencyKey, UUID digest) {
        if (!digest.equals(requestDigest())) {
            throw new CarpoolException(
                    ErrorCode.UNIQUE_VIOLATION,
                    "idempotency_key \"%s\" belongs to query %d, %s"
                            .formatted(
                                    idempotencyKey,
                                    queryId(),
                                    requestDigest() == null
                                            ? "which predates the upgrade and cannot be compared. Read that query if this is a retry, or use a new key"
                                            : "which has another sql, min_version, as_of_version or unavailable_sites"));
        }
    }

    /** A query without an outcome. */
    record Active(long queryId, Submission submission) implements QueryRecord {
        @Override
        public String getUserName() {
            return submission.userName();
        }

        @Override
        public @Nullable ResultScope getScope() {
            return submission.authorization() == null
                    ? null
                    : submission.authorization().scope();
        }

        @Override
        public UUID requestDigest() {
            UUID digest = Submission.computeDigest(
                    submission.sql(), submission.explainMode(), submission.minVersion(), submission.exclusion());
            return submission.isPast() ? Submission.computePastDigest(digest, submission.pinnedVersion()) : digest;
        }
    }

    /** A query with its final outcome. The SQL text is dropped, which bounds the record's size. */
    record Finished(
            long queryId,
            String userName,
            String idempotencyKey,
            @Nullable UUID requestDigest,
            Outcome outcome,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            ResultScope scope)
            implements QueryRecord {
        @Override
        public @Nullable ResultScope getScope() {
            return scope;
        }

        @Override
        public String getUserName() {
            return userName;
        }
    }
}
