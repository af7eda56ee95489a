package dev.carpool.transport.rpc;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/** Spaces the batches of one or more connections, so that together they keep to a rate. It is thread-safe. */
public final class SendPacer {
    public static final SendPacer UNLIMITED = new SendPacer(() -> Double.POSITIVE_INFINITY);

    /** A batch occupies the permitted rate for about this long, so the link's other traffic waits behind few bytes. */
    private static final double SLOT_NANOS = 10e6;

    /** A sender that its timer wakes late may catch up by this much. */
    private static final long CATCH_UP_NANOS = 5_000_000;

    private static final int PACKET_BYTES = 1400;

    /** The headers of TLS, TCP, IP and Ethernet, and a packet's share of the acknowledgements. */
    private static final int PACKET_OVERHEAD_BYTES = 120;

    private final DoubleSupplier mbitSupplier;
    private final LongSupplier nanoClock;

    /** The time at which the rate has carried all bytes so far. */
    private long idleAtNanos;

    /** {@code mbitSupplier} returns the present limit, or infinity. It must not block. */
    public SendPacer(DoubleSupplier mbitSupplier) {
        this(mbitSupplier, System::nanoTime);
    }

    SendPacer(DoubleSupplier mbitSupplier, LongSupplier nanoClock) {
        this.mbitSupplier = mbitSupplier;
        this.nanoClock = nanoClock;
        idleAtNanos = nanoClock.getAsLong();
    }

    /** Returns how long a batch must wait. A more urgent one may start earlier, and so passes those of other connections. */
    long getDelayNanos(Priority priority) {
        double nanosPerByte = getNanosPerByte();
        if (nanosPerByte == 0) {
            return 0;
        }
        int leadBatchCount = switch (priority) {
            case CONTROL -> 2;
            case DELTA -> 1;
            case BULK -> 0;
        };
        double leadNanos = leadBatchCount * nanosPerByte * countWireBytes(getMaxBatchBytes(nanosPerByte));
        synchronized (this) {
            return Math.max(0, idleAtNanos - nanoClock.getAsLong() - (long) leadNanos);
        }
    }

    int getMaxBatchBytes() {
        return getMaxBatchBytes(getNanosPerByte());
    }

    void recordBatch(int byteCount) {
        long durationNanos = (long) (getNanosPerByte() * countWireBytes(byteCount));
        if (durationNanos > 0) {
            synchronized (this) {
                long startNanos = nanoClock.getAsLong() - CATCH_UP_NANOS;
                idleAtNanos = startNanos + Math.max(0, idleAtNanos - startNanos) + durationNanos;
            }
        }
    }

    private double getNanosPerByte() {
        return 8000 / mbitSupplier.getAsDouble();
    }

    private static int getMaxBatchBytes(double nanosPerByte) {
        return (int) Math.clamp(SLOT_NANOS / nanosPerByte, PACKET_BYTES, Wire.MAX_BATCH_BYTES);
    }

    private static int countWireBytes(int byteCount) {
        return byteCount + PACKET_OVERHEAD_BYTES * Math.ceilDiv(byteCount, PACKET_BYTES);
    }
}
