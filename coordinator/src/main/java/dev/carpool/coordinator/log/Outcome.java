package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.github.benmanes.caffeine.cache.Interner;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.coordinator.schedule.Waits;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The terminal state of a query. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(Outcome.Succeeded.class),
    @JsonSubTypes.Type(Outcome.Failed.class),
    @JsonSubTypes.Type(Outcome.Cancelled.class)
})
public sealed interface Outcome {
    /** Returns the Unix time at which the outcome was decided. */
    long completedAtMs();

    /** Returns the cost of the query's attempts under its last leader; null in outcomes that predate it. */
    @Nullable
    Cost cost();

    /** Returns null in outcomes that predate it, or that no leader has measured. */
    @Nullable
    Waits waits();

    /** A complete answer. */
    record Succeeded(
            long completedAtMs,
            List<ResultColumn> columns,
            QueryOutcome answer,
            @Nullable Cost cost,
            @Nullable Waits waits)
            implements Outcome {
        public static final long MAX_FRESH_AGE_MS = 60_000;

        /** The log retains an hour of outcomes, and most repeat the columns of another. */
        private static final Interner<List<ResultColumn>> COLUMN_LISTS = Interner.newWeakInterner();

        public Succeeded {
            columns = COLUMN_LISTS.intern(List.copyOf(columns));
        }

        public Succeeded(long completedAtMs, List<ResultColumn> columns, QueryOutcome answer) {
            this(completedAtMs, columns, answer, null, null);
        }

        public boolean isStale() {
            return answer.stalenessMs() > MAX_FRESH_AGE_MS;
        }
    }

    /** An explicit error. */
    record Failed(
            long completedAtMs,
            ErrorCode code,
            String message,
            @Nullable Cost cost,
            @Nullable Waits waits) implements Outcome {
        private static final int MAX_MESSAGE_LENGTH = 4096;

        public Failed {
            if (message.length() > MAX_MESSAGE_LENGTH) {
                message = message.substring(0, message.offsetByCodePoints(MAX_MESSAGE_LENGTH + 1, -1));
            }
        }

        public Failed(long completedAtMs, ErrorCode code, String message) {
            this(completedAtMs, code, message, null, null);
        }
    }

    /** A cancellation by a user. */
    record Cancelled(
            long completedAtMs,
            @Nullable Cost cost,
            @Nullable Waits waits) implements Outcome {
        public static final String MESSAGE = "canceling statement due to user request";
    }
}
