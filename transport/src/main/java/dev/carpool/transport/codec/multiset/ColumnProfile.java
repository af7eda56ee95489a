package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.Logarithms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;

/** The distribution of one column in the rows from which a plan is chosen. */
final class ColumnProfile {
    final long[] values;
    final int distinctCount;
    final long mode;
    final double entropyBits;

    /** The largest power of ten that divides most values other than 0. */
    final long unit;

    /** Whether values recur on several dates. It is true if the rows cannot show that. */
    final boolean isRecurring;

    /** Like {@link #isRecurring}. On a single date, a key whose rows are adjacent, such as a receipt, does not recur. */
    final boolean isRecurringKey;

    private final LongIndex index = new LongIndex();
    private final int[] valueIndexes;
    private final int[] counts;
    private final OptionalLong nullValue;
    private final List<Long> frequentValues;

    /** {@code dates} has the date of each row, or is empty if the table has none. */
    ColumnProfile(long[] values, OptionalLong nullValue, long[] dates) {
        this.values = values;
        this.nullValue = nullValue;
        valueIndexes = indexValues(values, index);
        distinctCount = index.getSize();
        counts = countIndexes(valueIndexes, distinctCount);
        List<Long> frequent = new ArrayList<>();
        double bits = 0;
        int modeIndex = 0;
        for (int value = 0; value < distinctCount; value++) {
            bits += counts[value] * getInformationBits(value);
            modeIndex = counts[value] > counts[modeIndex] ? value : modeIndex;
            if (counts[value] > 2 + values.length / 2500) {
                frequent.add(index.getValue(value));
            }
        }
        frequent.sort(Comparator.comparingInt(value -> -getCount(value)));
        frequentValues =
                List.copyOf(frequent.subList(0, Math.min(frequent.size(), DistributionModel.MAX_COMMON_VALUES)));
        mode = index.getValue(modeIndex);
        entropyBits = bits / values.length;
        unit = findUnit();
        boolean hasSeveralDates = countRuns(dates) > 1;
        isRecurring = !hasSeveralDates || countDateChanges(dates) > distinctCount / 50;
        boolean isDailySnapshot = dates.length > 0 && 3L * distinctCount > 2L * values.length;
        isRecurringKey =
                isRecurring && (hasSeveralDates || isDailySnapshot || countRuns(values) > 1.05 * distinctCount);
    }

    /** Returns the most frequent values, unless they are a small part of the rows. */
    List<Long> getFrequentValues() {
        int total = 0;
        for (long value : frequentValues) {
            total += getCount(value);
        }
        return total > 0.55 * values.length ? frequentValues : getSpecialValues();
    }

    /** Returns NULL and a value that far outnumbers the others, which no rule for the others would predict. */
    List<Long> getSpecialValues() {
        List<Long> special = new ArrayList<>();
        if (getCount(mode) > 0.4 * values.length) {
            special.add(mode);
        }
        if (nullValue.isPresent() && !special.contains(nullValue.getAsLong())) {
            special.add(nullValue.getAsLong());
        }
        return special;
    }

    /** Returns the mean information of some rows' values, by their frequency in all rows. */
    double getEntropyBits(int[] rows) {
        double bits = 0;
        for (int row : rows) {
            bits += getInformationBits(valueIndexes[row]);
        }
        return bits / rows.length;
    }

    /** Returns the mean information of the fact that a row is one of {@code rows}, given its value. */
    double getSelectionBits(int[] rows) {
        int[] selectedCounts = new int[distinctCount];
        for (int row : rows) {
            selectedCounts[valueIndexes[row]]++;
        }
        double bits = 0;
        for (int row : rows) {
            bits += Logarithms.log2((float) counts[valueIndexes[row]] / selectedCounts[valueIndexes[row]]);
        }
        return bits / rows.length;
    }

    /** Returns about {@code rowCount} rows: all those of some stretches of successive values, without very frequent ones. */
    int[] sampleValueRanges(int rowCount, int rangeCount) {
        long[] sorted = new long[distinctCount];
        int[] indexes = new int[distinctCount];
        for (int value = 0; value < distinctCount; value++) {
            sorted[value] = index.getValue(value);
            indexes[value] = value;
        }
        new PairSorter().sort(sorted, indexes, 0, distinctCount);
        boolean[] isSelected = new boolean[distinctCount];
        int total = 0;
        for (int rank = 0; rank < distinctCount; rank++) {
            long range = (long) rank * rangeCount / distinctCount;
            if (total < (range + 1) * rowCount / rangeCount && counts[indexes[rank]] <= rowCount / 8) {
                isSelected[indexes[rank]] = true;
                total += counts[indexes[rank]];
            }
        }
        return selectRows(isSelected, total);
    }

    /** Returns whether another column divides this one in most rows where that is not trivial. */
    boolean isMultipleOf(ColumnProfile other) {
        long[] factors = other.values;
        int balance = 0;
        for (int row = 0; row < values.length && balance > -16; row += 1 + values.length / 512) {
            if (factors[row] > 2 && values[row] != 0 && values[row] != factors[row]) {
                balance += values[row] / unit % factors[row] == 0 ? 1 : -2;
            }
        }
        return balance > 16 && other.nullValue.isEmpty();
    }

    /** Returns whether the ratio to another column changes far less from row to row than this column does. */
    boolean isProportionalTo(ColumnProfile other) {
        double change = 0;
        double ratioChange = 0;
        int step = 1 + values.length / 512;
        for (int row = step; row < values.length; row += step) {
            double own = Logarithms.log2Magnitude(values[row]) - Logarithms.log2Magnitude(values[row - step]);
            change += Math.abs(own);
            ratioChange += Math.abs(own
                    - Logarithms.log2Magnitude(other.values[row])
                    + Logarithms.log2Magnitude(other.values[row - step]));
        }
        return 3 * ratioChange < change;
    }

    int getCount(long value) {
        return counts[index.findIndex(value)];
    }

    private int[] selectRows(boolean[] isSelected, int rowCount) {
        int[] rows = new int[rowCount];
        for (int row = 0, count = 0; count < rowCount; row++) {
            if (isSelected[valueIndexes[row]]) {
                rows[count++] = row;
            }
        }
        return rows;
    }

    private double getInformationBits(int valueIndex) {
        return Logarithms.log2((float) values.length / counts[valueIndex]);
    }

    private static int[] indexValues(long[] values, LongIndex index) {
        int[] indexes = new int[values.length];
        for (int row = 0; row < values.length; row++) {
            indexes[row] = index.add(values[row]);
        }
        return indexes;
    }

    private static int[] countIndexes(int[] indexes, int distinctCount) {
        int[] counts = new int[distinctCount];
        for (int index : indexes) {
            counts[index]++;
        }
        return counts;
    }

    private int countDateChanges(long[] dates) {
        long[] lastDates = new long[distinctCount];
        Arrays.fill(lastDates, Long.MIN_VALUE);
        int changeCount = -distinctCount;
        for (int row = 0; row < dates.length; row++) {
            changeCount += lastDates[valueIndexes[row]] == dates[row] ? 0 : 1;
            lastDates[valueIndexes[row]] = dates[row];
        }
        return changeCount;
    }

    private static int countRuns(long[] values) {
        int runCount = 1;
        for (int row = 1; row < values.length; row++) {
            runCount += values[row] == values[row - 1] ? 0 : 1;
        }
        return runCount;
    }

    private long findUnit() {
        for (long candidate = 1_000_000; candidate > 1; candidate /= 10) {
            int balance = 0;
            for (int row = 0; row < values.length; row += 1 + values.length / 1024) {
                balance += values[row] == 0 ? 0 : values[row] % candidate == 0 ? 1 : -1;
            }
            if (balance > 0) {
                return candidate;
            }
        }
        return 1;
    }
}
