package dev.carpool.bench.workload;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The placeholder values of one panel or session. A value is drawn at its first use, and kept until it is cleared. */
abstract class QueryParameters {
    final SplittableRandom random;
    private final Map<String, String> values = new HashMap<>();
    private Period period;

    QueryParameters(Period period, SplittableRandom random) {
        this.period = period;
        this.random = random;
    }

    /** Returns the SQL text of a placeholder. The name of a placeholder that depends on the period contains "period". */
    abstract String drawValue(String placeholder);

    /** Returns the dates on which the data has rows. */
    abstract Period getHistory();

    final String getValue(String placeholder) {
        String value = values.get(placeholder);
        if (value == null) {
            value = drawValue(placeholder);
            values.put(placeholder, value);
        }
        return value;
    }

    final void setValue(String placeholder, String value) {
        values.put(placeholder, value);
    }

    final void clearValue(String placeholder) {
        values.remove(placeholder);
    }

    final Period getPeriod() {
        return period;
    }

    final void setPeriod(Period newPeriod) {
        if (!newPeriod.equals(period)) {
            period = newPeriod;
            values.keySet().removeIf(placeholder -> placeholder.contains("period"));
        }
    }
}
