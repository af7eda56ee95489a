package dev.carpool.bench.workload;

import dev.carpool.bench.data.ChainSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;

/** The placeholder values of one panel or session. A value is drawn at its first use, and kept until it is cleared. */
abstract class QueryParameters {
    final SplittableRandom random;
    private final Map<String, String> values = new HashMap<>();
    private Period history;
    private Period period;

    QueryParameters(ChainSpec spec, Period period, SplittableRandom random) {
        history = Period.getHistory(spec);
        this.period = period;
        this.random = random;
    }

    /** Returns the SQL text of a placeholder. The name of a placeholder that depends on the period contains "period". */
    abstract String drawValue(String placeholder);

    final Period getHistory() {
        return history;
    }

    /** Restricts the dates to which an edit can move the period. */
    final void setHistory(Period newHistory) {
        history = newHistory;
    }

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
