package dev.carpool.bench.check;

/** A broken promise, with the query or transaction that shows it. */
public record Violation(Kind kind, String description) {
    /** The promises that a history can break. */
    public enum Kind {
        /** An acknowledged query has neither an answer nor an error. */
        LOST_QUERY,
        /** A query has two outcomes, or two queries have one id. */
        CONFLICTING_OUTCOMES,
        /** The pages do not add up to row_count. */
        INCOMPLETE_ANSWER,
        WRONG_ANSWER,
        /** An answer or a commit does not respect its min_version. */
        MIN_VERSION,
        /** An answer omits a commit that is older than its staleness_ms, or has the wrong stale flag. */
        STALENESS,
        DELIVERY_WITHOUT_SHIPMENT,
        /** A transaction has no known outcome, so the expected rows of later answers are unknown. */
        UNRESOLVED_WRITE
    }
}
