package dev.carpool.coordinator.log;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Estimates the heap of the retained outcomes' variable parts: error messages, and column lists, which equal outcomes share. */
public final class OutcomeMemory {
    private static final int STRING_OVERHEAD_BYTES = 56;
    private static final int COLUMN_OVERHEAD_BYTES = 96;

    private final Map<List<ResultColumn>, Integer> useCountsByColumns = new HashMap<>();
    private long byteCount;

    OutcomeMemory() {}

    public synchronized long getByteCount() {
        return byteCount;
    }

    /** Returns the bytes that one more outcome with these columns would add. */
    public synchronized long estimateAddedBytes(List<ResultColumn> columns) {
        return useCountsByColumns.containsKey(columns) ? 0 : estimateBytes(columns);
    }

    synchronized void addOutcome(Outcome outcome) {
        if (outcome instanceof Outcome.Succeeded success
                && useCountsByColumns.merge(success.columns(), 1, Integer::sum) == 1) {
            byteCount += estimateBytes(success.columns());
        } else if (outcome instanceof Outcome.Failed failure) {
            byteCount += estimateBytes(failure.message());
        }
    }

    synchronized void removeOutcome(Outcome outcome) {
        if (outcome instanceof Outcome.Succeeded success
                && useCountsByColumns.merge(success.columns(), -1, Integer::sum) == 0) {
            useCountsByColumns.remove(success.columns());
            byteCount -= estimateBytes(success.columns());
        } else if (outcome instanceof Outcome.Failed failure) {
            byteCount -= estimateBytes(failure.message());
        }
    }

    synchronized void clear() {
        useCountsByColumns.clear();
        byteCount = 0;
    }

    private static long estimateBytes(List<ResultColumn> columns) {
        long total = 0;
        for (ResultColumn column : columns) {
            total += COLUMN_OVERHEAD_BYTES + estimateBytes(column.name());
            SqlType.EncodedType type = column.type().encodedType();
            if (type != null && type.labels() != null) {
                total += type.labels().stream()
                        .mapToLong(OutcomeMemory::estimateBytes)
                        .sum();
            }
        }
        return total;
    }

    private static long estimateBytes(String text) {
        return STRING_OVERHEAD_BYTES + 2L * text.length();
    }
}
