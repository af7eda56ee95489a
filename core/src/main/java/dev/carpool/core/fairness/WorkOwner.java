package dev.carpool.core.fairness;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The user for whom a thread works, and the meters of that work. A thread inherits it from the thread that starts it.
 *
 * @param meter receives the CPU time of this node
 * @param transferMeter receives the CPU time and the bytes of requests to sites, which more queries may share
 * @param urgency multiplies the number of waiting queries by which a site orders the user's scans; at least 1
 */
public record WorkOwner(Share share, CostMeter meter, CostMeter transferMeter, int urgency) {
    /** Nothing reads its meter. */
    public static final WorkOwner BACKGROUND = new WorkOwner(Share.BACKGROUND);

    private static final ThreadLocal<@Nullable WorkOwner> CURRENT = new InheritableThreadLocal<>();

    public WorkOwner(Share share) {
        this(share, new CostMeter());
    }

    public WorkOwner(Share share, CostMeter meter) {
        this(share, meter, 1);
    }

    public WorkOwner(Share share, CostMeter meter, int urgency) {
        this(share, meter, meter, urgency);
    }

    public static WorkOwner getCurrent() {
        return Objects.requireNonNullElse(CURRENT.get(), BACKGROUND);
    }

    /** Runs {@code body} as this owner. */
    public <T> T call(Supplier<T> body) {
        WorkOwner previous = CURRENT.get();
        CURRENT.set(this);
        try {
            return body.get();
        } finally {
            CURRENT.set(previous);
        }
    }

    /** Like {@link #call}, and charges the CPU time of the calling thread. */
    public <T> T callMeasured(Supplier<T> body) {
        return call(() -> meter.measure(body));
    }
}
