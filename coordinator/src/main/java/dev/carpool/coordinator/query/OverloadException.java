package dev.carpool.coordinator.query;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** A refusal at admission. The query does not exist. */
public final class OverloadException extends CarpoolException {
    private static final long serialVersionUID = 1;

    private final long retryAfterSeconds;

    OverloadException(String reason, long retryAfterSeconds) {
        super(ErrorCode.INSUFFICIENT_RESOURCES, "%s. Retry in %d s".formatted(reason, retryAfterSeconds));
        this.retryAfterSeconds = retryAfterSeconds;
    }

    public long getRetryAfterSeconds() {
        return retryAfterSeconds;
    }
}
