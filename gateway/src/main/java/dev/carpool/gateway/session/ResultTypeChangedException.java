package dev.carpool.gateway.session;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;

/** A prepared statement would return other columns than its client was told. */
public final class ResultTypeChangedException extends CarpoolException {
    private static final long serialVersionUID = 1;

    ResultTypeChangedException() {
        super(ErrorCode.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
    }
}
