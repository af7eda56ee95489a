package dev.carpool.transport.codec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of one column of a batch, in one of two physical representations. Vectors do not copy their arrays. */
public sealed interface ColumnVector {
    int size();

    boolean isNull(int row);

    /** Returns the values of some rows, in their order. */
    ColumnVector selectRows(int[] rows);

    /** Fixed-width values: integers, unscaled decimals, days, microseconds, or the bits of floating-point numbers. */
    final class Longs implements ColumnVector {
        final long[] values;
        final BitSet nulls;

        /** {@code values} holds 0 for each row in {@code nulls}. */
        public Longs(long[] values, BitSet nulls) {
            this.values = values;
            this.nulls = nulls;
        }

        public static Longs of(long... values) {
            return new Longs(values, new BitSet());
        }

        public long get(int row) {
            return values[row];
        }

        /** Returns the array itself, which the caller must not modify. */
        public long[] getValues() {
            return values;
        }

        /** Returns the set itself, which the caller must not modify. */
        public BitSet getNulls() {
            return nulls;
        }

        /** Returns the first null row at or after {@code row}, or -1. */
        public int findNextNull(int row) {
            return nulls.nextSetBit(row);
        }

        @Override
        public Longs selectRows(int[] rows) {
            long[] selected = new long[rows.length];
            BitSet selectedNulls = new BitSet();
            boolean hasNulls = !nulls.isEmpty();
            for (int index = 0; index < rows.length; index++) {
                selected[index] = values[rows[index]];
                if (hasNulls && nulls.get(rows[index])) {
                    selectedNulls.set(index);
                }
            }
            return new Longs(selected, selectedNulls);
        }

        @Override
        public int size() {
            return values.length;
        }

        @Override
        public boolean isNull(int row) {
            return nulls.get(row);
        }
    }

    /** Text, and the text form of values that do not fit 64 bits. */
    final class Texts implements ColumnVector {
        final List<@Nullable String> values;

        public Texts(List<@Nullable String> values) {
            this.values = values;
        }

        public @Nullable String get(int row) {
            return values.get(row);
        }

        @Override
        public Texts selectRows(int[] rows) {
            List<@Nullable String> selected = new ArrayList<>(rows.length);
            for (int row : rows) {
                selected.add(values.get(row));
            }
            return new Texts(selected);
        }

        @Override
        public int size() {
            return values.size();
        }

        @Override
        public boolean isNull(int row) {
            return values.get(row) == null;
        }
    }
}
