package dev.carpool.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.bench.Arguments;
import java.util.Locale;

/** The classes by which waits are reported. A query with features of several classes has the last of them. */
public enum QueryClass {
    ROLL_UP,
    DISTINCT,
    PERCENTILE,
    CROSS_SITE_JOIN;

    static QueryClass parseLabel(String label) {
        return valueOf(label.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    @JsonValue
    public String getLabel() {
        return Arguments.toLabel(this);
    }
}
