package dev.carpool.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An immutable set of integers, held as sorted disjoint ranges: site ids, or dates as days since 1970-01-01.
 *
 * @param bounds for each range, its inclusive start and its exclusive end
 */
public record IntRanges(@JsonValue List<Integer> bounds) {
    public static final IntRanges EMPTY = new IntRanges(List.of());
    public static final IntRanges ALL = range(Integer.MIN_VALUE, Integer.MAX_VALUE);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public IntRanges {
        bounds = List.copyOf(bounds);
    }

    /** Returns the values from {@code start} inclusive to {@code end} exclusive. */
    public static IntRanges range(int start, int end) {
        return new IntRanges(start < end ? List.of(start, end) : List.of());
    }

    public static IntRanges of(int... values) {
        return from(IntStream.of(values));
    }

    public static IntRanges from(IntStream values) {
        List<Integer> bounds = new ArrayList<>();
        values.sorted().distinct().forEachOrdered(value -> {
            if (!bounds.isEmpty() && bounds.getLast() == value) {
                bounds.removeLast();
            } else {
                bounds.add(value);
            }
            bounds.add(value + 1);
        });
        return new IntRanges(bounds);
    }

    public boolean isEmpty() {
        return bounds.isEmpty();
    }

    public int getRangeCount() {
        return bounds.size() / 2;
    }

    public int getStart(int rangeIndex) {
        return bounds.get(2 * rangeIndex);
    }

    public int getEnd(int rangeIndex) {
        return bounds.get(2 * rangeIndex + 1);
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
        int position = Collections.binarySearch(bounds, value);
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
        int index = 0;
        int otherIndex = 0;
        while (index < getRangeCount() && otherIndex < other.getRangeCount()) {
            if (getEnd(index) <= other.getStart(otherIndex)) {
                index++;
            } else if (other.getEnd(otherIndex) <= getStart(index)) {
                otherIndex++;
            } else {
                return true;
            }
        }
        return false;
    }

    public IntRanges union(IntRanges other) {
        return combine(other, (left, right) -> left || right);
    }

    public IntRanges intersect(IntRanges other) {
        return combine(other, (left, right) -> left && right);
    }

    public IntRanges subtract(IntRanges other) {
        return combine(other, (left, right) -> left && !right);
    }

    private IntRanges combine(IntRanges other, Membership membership) {
        List<Integer> result = new ArrayList<>();
        int left = 0;
        int right = 0;
        while (left < bounds.size() || right < other.bounds.size()) {
            long leftBound = left < bounds.size() ? bounds.get(left) : Long.MAX_VALUE;
            long rightBound = right < other.bounds.size() ? other.bounds.get(right) : Long.MAX_VALUE;
            long bound = Math.min(leftBound, rightBound);
            left += leftBound == bound ? 1 : 0;
            right += rightBound == bound ? 1 : 0;
            if (membership.test(left % 2 == 1, right % 2 == 1) != (result.size() % 2 == 1)) {
                result.add((int) bound);
            }
        }
        return new IntRanges(result);
    }

    private interface Membership {
        boolean test(boolean isInLeft, boolean isInRight);
    }
}
