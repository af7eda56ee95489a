package dev.carpool.transport.rpc;

/**
 * Decides when to ping and when to close. It counts ticks instead of reading a clock, so a pause of this process is
 * not mistaken for a failure of the peer.
 */
final class FailureDetector {
    enum Action {
        NONE,
        PING,
        PONG,
        CLOSE
    }

    private final long tickMs;
    private final long activePingMs;
    private final long idlePingMs;
    private final long readTimeoutMs;
    private long msWithoutInput;
    private long msSincePing = -1;
    private long msReceivingMessage;

    FailureDetector(Liveness liveness, boolean isClient) {
        activePingMs = liveness.activePingInterval().toMillis();
        readTimeoutMs = liveness.readTimeout().toMillis();
        tickMs = Math.min(activePingMs, readTimeoutMs) / 2;
        // The server waits longer, so that normally only the client pings an idle connection.
        idlePingMs = liveness.idlePingInterval().toMillis() + (isClient ? 0 : 2 * tickMs);
    }

    long getTickMs() {
        return tickMs;
    }

    /** {@code timeoutFactor} multiplies the read timeout. */
    Action advanceTick(boolean hasReceived, boolean hasPendingCall, boolean hasPartialMessage, int timeoutFactor) {
        msReceivingMessage = hasPartialMessage ? msReceivingMessage + tickMs : 0;
        if (hasReceived) {
            msWithoutInput = 0;
            msSincePing = -1;
            if (msReceivingMessage >= activePingMs) {
                // The sender's own ping is queued behind its data on a congested link.
                msReceivingMessage = 0;
                return Action.PONG;
            }
            return Action.NONE;
        }
        msWithoutInput += tickMs;
        if (msSincePing >= 0) {
            msSincePing += tickMs;
            return msSincePing >= readTimeoutMs * timeoutFactor ? Action.CLOSE : Action.NONE;
        }
        if (msWithoutInput >= (hasPendingCall ? activePingMs : idlePingMs)) {
            msSincePing = 0;
            return Action.PING;
        }
        return Action.NONE;
    }
}
