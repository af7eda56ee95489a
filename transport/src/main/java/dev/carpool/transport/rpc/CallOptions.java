package dev.carpool.transport.rpc;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The options of one call.
 *
 * @param priority overrides the method's priority, for the request and its response
 * @param meter is told the socket bytes of the request as they are written, on the event loop; it must not block
 */
public record CallOptions(
        Duration timeout,
        @Nullable Priority priority,
        @Nullable LongConsumer meter) {
    public static CallOptions of(Duration timeout) {
        return new CallOptions(timeout, null, null);
    }

    public CallOptions withPriority(Priority newPriority) {
        return new CallOptions(timeout, newPriority, meter);
    }

    public CallOptions withMeter(LongConsumer newMeter) {
        return new CallOptions(timeout, priority, newMeter);
    }
}
