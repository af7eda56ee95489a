package dev.carpool.planner.cost;

import org.jspecify.annotations.Nullable;

/** The ratio of observed to modelled bytes for similar definitions. It applies on top of its parent's ratio. */
final class Calibration {
    /** The weights of one observation, in logarithmic space. */
    private static final double WEIGHT = 0.3;

    private static final double PARENT_WEIGHT = 0.1;
    private static final double MAX_FACTOR = 10;

    private final @Nullable Calibration parent;
    private double factor = 1;

    Calibration(@Nullable Calibration parent) {
        this.parent = parent;
    }

    double getFactor() {
        return parent == null ? factor : factor * parent.factor;
    }

    /** Moves towards the factor that would have made an estimate exact. */
    void observe(double exactFactor) {
        double ratio = Math.clamp(exactFactor / getFactor(), 1 / MAX_FACTOR, MAX_FACTOR);
        scale(Math.pow(ratio, WEIGHT));
        if (parent != null) {
            parent.scale(Math.pow(ratio, PARENT_WEIGHT));
        }
    }

    private void scale(double ratio) {
        factor = Math.clamp(factor * ratio, 1 / MAX_FACTOR, MAX_FACTOR);
    }
}
