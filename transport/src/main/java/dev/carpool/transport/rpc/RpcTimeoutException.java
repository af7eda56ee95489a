package dev.carpool.transport.rpc;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.time.Duration;

/** A call got no response within its timeout. The handler may have run. */
public final class RpcTimeoutException extends CarpoolException {
    private static final long serialVersionUID = 1;

    RpcTimeoutException(String methodName, String peerName, Duration timeout) {
        super(
                ErrorCode.CONNECTION_FAILURE,
                "Call %s to %s timed out after %d ms".formatted(methodName, peerName, timeout.toMillis()));
    }
}
