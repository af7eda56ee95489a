package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** An acknowledged query in the replicated state. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({@JsonSubTypes.Type(QueryRecord.Active.class), @JsonSubTypes.Type(QueryRecord.Finished.class)})
public sealed interface QueryRecord {
    long queryId();

    String getUserName();

    /** A query without an outcome. */
    record Active(long queryId, Submission submission) implements QueryRecord {
        @Override
        public String getUserName() {
            return submission.userName();
        }
    }

    /** A query with its final outcome. The SQL text is dropped, which bounds the record's size. */
    record Finished(long queryId, String userName, String idempotencyKey, Outcome outcome) implements QueryRecord {
        @Override
        public String getUserName() {
            return userName;
        }
    }
}
