package dev.carpool.transport.codec.multiset;

import dev.carpool.transport.codec.DecisionModel;
import dev.carpool.transport.codec.Logarithms;
import dev.carpool.transport.codec.RangeCoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Codes identifiers that recur, such as customers and promotions. Known values are in classes by their frequency and
 * recency. A value costs its class, by the class's size and measured hit rate, and then its position in the class.
 */
public final class ValueDictionary {

    private static final int FREQUENCY_COUNT = 24;
    private static final int CLASS_COUNT = 2 * FREQUENCY_COUNT;
    private static final int PRECISION_BITS = 22;
    private static final int MAX_REFRESH_INTERVAL = 32;
    private static final int ENTRY_BYTES = 80;

    private final RangeCoder coder;
    private final int maxSize;
    private final LongIndex values = new LongIndex();
    private final StateTable<Entry> entries = new StateTable<>(Entry::new);
    private final List<List<Entry>> classes =
            Stream.<List<Entry>>generate(ArrayList::new).limit(CLASS_COUNT).toList();
    private final float[] hitCounts = new float[CLASS_COUNT];
    private final float[] exposures = new float[CLASS_COUNT];
    private final int[] cumulativeWeights = new int[CLASS_COUNT + 1];
    private final NumberModel numbers;
    private final DecisionModel decisions;
    private float newShare = 0.5f;
    private long lastNewValue;
    private int time;
    private int useCount;
    private int usesUntilRefresh;

    /** A known value. */
    static final class Entry {
        long value;

        /** For the dictionary's user: the recent outcomes of predicting this value. */
        int history;

        /** For the dictionary's user: the value that last replaced this one. */
        @Nullable
        Entry successor;

        private int count;
        private int time;
        private int classIndex;
        private int position;
    }

    public ValueDictionary(RangeCoder coder, int maxSize) {
        this.maxSize = maxSize;
        this.coder = coder;
        numbers = new NumberModel(coder);
        decisions = new DecisionModel(coder, 4, 2, 1);
    }

    static boolean isNew(Entry entry) {
        return entry.count <= 1;
    }

    long estimateHeapBytes() {
        return (long) ENTRY_BYTES * values.getSize();
    }

    /** Returns about the cost of a known value that is rare. */
    double getRareValueBits() {
        return RangeCoder.getLength(values.getSize()) + 3;
    }

    /** Codes a value without regard to recency. */
    public long codeValue(long actual) {
        return codeValue(actual, 0).value;
    }

    Entry codeValue(long actual, int currentTime) {
        if (currentTime != time) {
            expireRecentEntries();
            time = currentTime;
        }
        int index = coder.isDecoder() ? 0 : values.findIndex(actual);
        boolean isNew = values.getSize() == 0 || coder.codeBit(index < 0, 16 + (int) (newShare * 65500));
        useCount = Math.min(useCount + 1, 512);
        newShare += ((isNew ? 1 : 1e-9f) - newShare) / (2 + useCount / 2f);
        Entry entry = isNew ? codeNewValue(actual) : codeKnownValue(entries.getState(index));
        if (!isNew) {
            removeFromClass(entry);
        } else if (values.getSize() == maxSize) {
            return entry;
        } else {
            values.add(entry.value);
        }
        entry.count = Math.min(entry.count + 1, 1 << 20);
        entry.time = time;
        addToClass(entry, FREQUENCY_COUNT + Math.min(FREQUENCY_COUNT - 1, (int) (2 * Logarithms.log2(entry.count))));
        return entry;
    }

    private Entry codeNewValue(long actual) {
        long difference = actual - lastNewValue;
        if (decisions.codeBit(difference != 0, 2, 0, 1)) {
            int sign = decisions.codeBit(difference > 0, 0, 2, 3) ? 1 : -1;
            lastNewValue += sign * numbers.codeMagnitude(sign * difference, 0, sign + 1);
        }
        Entry entry = values.getSize() == maxSize ? new Entry() : entries.getState(values.getSize());
        entry.value = lastNewValue;
        return entry;
    }

    private Entry codeKnownValue(Entry actual) {
        if (usesUntilRefresh-- == 0) {
            refreshWeights();
        }
        long unit = coder.getRange() / cumulativeWeights[CLASS_COUNT];
        int classIndex = actual.classIndex;
        if (coder.isDecoder()) {
            int found = Arrays.binarySearch(cumulativeWeights, (int) (coder.getPosition() / unit));
            classIndex = found >= 0 ? found : -found - 2;
        }
        coder.selectInterval(
                cumulativeWeights[classIndex] * unit,
                (cumulativeWeights[classIndex + 1] - cumulativeWeights[classIndex]) * unit);
        hitCounts[classIndex]++;
        List<Entry> members = classes.get(classIndex);
        return members.get(coder.codeIndex(actual.position, members.size()));
    }

    /** The classes of a large dictionary change slowly, so their weights serve several values. */
    private void refreshWeights() {
        int interval = Math.min(MAX_REFRESH_INTERVAL, 1 + values.getSize() / 256);
        usesUntilRefresh = interval - 1;
        float decay = 1 - interval / (64f + Math.min(4096, values.getSize()));
        float[] weights = new float[CLASS_COUNT];
        float sum = 0;
        for (int index = 0; index < CLASS_COUNT; index++) {
            float memberCount = classes.get(index).size() + (interval > 1 ? 0.02f : 1e-6f);
            weights[index] = memberCount * (hitCounts[index] + 1) / (exposures[index] + values.getSize());
            sum += weights[index];
            hitCounts[index] = hitCounts[index] * decay + 1e-9f;
            exposures[index] = exposures[index] * decay + memberCount * interval;
        }
        for (int index = 0; index < CLASS_COUNT; index++) {
            cumulativeWeights[index + 1] =
                    cumulativeWeights[index] + 1 + (int) (weights[index] / sum * (1 << PRECISION_BITS));
        }
    }

    /** An entry is recent on the date of its last use and on the next. */
    private void expireRecentEntries() {
        for (List<Entry> members : classes.subList(FREQUENCY_COUNT, CLASS_COUNT)) {
            for (int position = members.size() - 1; position >= 0; position--) {
                Entry entry = members.get(position);
                if (entry.time != time) {
                    removeFromClass(entry);
                    addToClass(entry, entry.classIndex - FREQUENCY_COUNT);
                }
            }
        }
        usesUntilRefresh = 0;
    }

    private void removeFromClass(Entry entry) {
        List<Entry> members = classes.get(entry.classIndex);
        Entry last = members.getLast();
        members.set(entry.position, last);
        last.position = entry.position;
        members.removeLast();
    }

    private void addToClass(Entry entry, int classIndex) {
        entry.classIndex = classIndex;
        entry.position = classes.get(classIndex).size();
        classes.get(classIndex).add(entry);
    }
}
