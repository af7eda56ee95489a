package dev.carpool.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.errorprone.annotations.Immutable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of integers, held as sorted disjoint ranges: site ids, or dates. */
@Immutable
public final class IntRanges {
    public static final IntRanges EMPTY = new IntRanges(new int[0]);
    public static final IntRanges ALL = range(Integer.MIN_VALUE, Integer.MAX_VALUE);

    @SuppressWarnings("Immutable") // The array is never written or exposed.
    @JsonValue
    private final int[] bounds;

    /** {@code bounds} has the inclusive start and the exclusive end of each range. */
    public IntRanges(List<Integer> bounds) {
        this(bounds.stream().mapToInt(Integer::intValue).toArray());
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    private IntRanges(int[] bounds) {
        this.bounds = bounds;
    }

    /** Returns the values from {@code start} inclusive to {@code end} exclusive. */
    public static IntRanges range(int start, int end) {
        return start < end ? new IntRanges(new int[] {start, end}) : EMPTY;
    }

    public static IntRanges of(int... values) {
        return from(IntStream.of(values));
    }

    public static IntRanges from(IntStream values) {
        int[] sorted = values.sorted().toArray();
        int[] bounds = new int[2 * sorted.length];
        int length = 0;
        for (int value : sorted) {
            if (length == 0 || bounds[length - 1] < value) {
                bounds[length] = value;
                length += 2;
            }
            bounds[length - 1] = value + 1;
        }
        return new IntRanges(Arrays.copyOf(bounds, length));
    }

    /** Unites the sets in pairs, so that many interleaved ones do not take quadratic time. */
    public static IntRanges unionAll(Collection<IntRanges> sets) {
        Deque<IntRanges> remaining = new ArrayDeque<>(sets);
        while (remaining.size() > 1) {
            remaining.addLast(remaining.removeFirst().union(remaining.removeFirst()));
        }
        return remaining.isEmpty() ? EMPTY : remaining.getFirst();
    }

    /** Returns the inclusive start and the exclusive end of each range. */
    public List<Integer> bounds() {
        return Arrays.stream(bounds).boxed().toList();
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public int getRangeCount() {
        return bounds.length / 2;
    }

    public int getStart(int rangeIndex) {
        return bounds[2 * rangeIndex];
    }

    public int getEnd(int rangeIndex) {
        return bounds[2 * rangeIndex + 1];
    }

    public long getSize() {
        long size = 0;
        for (int index = 0; index < getRangeCount(); index++) {
            size += (long) getEnd(index) - getStart(index);
        }
        return size;
    }

    /** Returns the values in ascending order. Intersect an unbounded set with a bounded one first. */
    public IntStream stream() {
        return IntStream.range(0, getRangeCount()).flatMap(index -> IntStream.range(getStart(index), getEnd(index)));
    }

    public boolean contains(int value) {
        int position = Arrays.binarySearch(bounds, value);
        return (position >= 0 ? position : -position - 2) % 2 == 0;
    }

    public boolean containsAll(IntRanges other) {
        int index = 0;
        for (int otherIndex = 0; otherIndex < other.getRangeCount(); otherIndex++) {
            while (index < getRangeCount() && getEnd(index) < other.getEnd(otherIndex)) {
                index++;
            }
            if (index == getRangeCount() || getStart(index) > other.getStart(otherIndex)) {
                return false;
            }
        }
        return true;
    }

    public boolean intersects(IntRanges other) {
        if (other.bounds.length > bounds.length) {
            return other.intersects(this);
        }
        int nextIndex = 0;
        for (int index = 0; index < other.bounds.length && nextIndex < bounds.length; index += 2) {
            int position = Arrays.binarySearch(bounds, nextIndex, bounds.length, other.bounds[index]);
            // The first bound above the range's start. If that is an end, the start is in this set.
            nextIndex = position >= 0 ? position + 1 : -position - 1;
            if (nextIndex % 2 == 1 || (nextIndex < bounds.length && bounds[nextIndex] < other.bounds[index + 1])) {
                return true;
            }
        }
        return false;
    }

    public IntRanges union(IntRanges other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        return combine(other, (left, right) -> left || right);
    }

    public IntRanges intersect(IntRanges other) {
        if (other.isRangeAround(this) || isRangeAround(other)) {
            return other.isRangeAround(this) ? this : other;
        }
        return combine(other, (left, right) -> left && right);
    }

    public IntRanges subtract(IntRanges other) {
        return other.isEmpty() ? this : combine(other, (left, right) -> left && !right);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IntRanges ranges && Arrays.equals(bounds, ranges.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        return "IntRanges[bounds=" + Arrays.toString(bounds) + "]";
    }

    private boolean isRangeAround(IntRanges other) {
        return bounds.length == 2
                && !other.isEmpty()
                && bounds[0] <= other.bounds[0]
                && bounds[1] >= other.bounds[other.bounds.length - 1];
    }

    private IntRanges combine(IntRanges other, SetOperation membership) {
        int[] result = new int[bounds.length + other.bounds.length];
        int length = 0;
        int left = 0;
        int right = 0;
        while (left < bounds.length || right < other.bounds.length) {
            long leftBound = left < bounds.length ? bounds[left] : Long.MAX_VALUE;
            long rightBound = right < other.bounds.length ? other.bounds[right] : Long.MAX_VALUE;
            long bound = Math.min(leftBound, rightBound);
            left += leftBound == bound ? 1 : 0;
            right += rightBound == bound ? 1 : 0;
            if (membership.test(left % 2 == 1, right % 2 == 1) != (length % 2 == 1)) {
                result[length++] = (int) bound;
            }
        }
        return length == 0 ? EMPTY : new IntRanges(Arrays.copyOf(result, length));
    }

    private interface SetOperation {
        boolean test(boolean isInLeft, boolean isInRight);
    }
}
