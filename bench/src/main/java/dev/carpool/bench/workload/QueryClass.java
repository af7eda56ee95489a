package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The classes by which waits are reported. */
public enum QueryClass {
    ROLL_UP,
    DISTINCT,
    PERCENTILE,
    CROSS_SITE_JOIN;

    @JsonValue
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
