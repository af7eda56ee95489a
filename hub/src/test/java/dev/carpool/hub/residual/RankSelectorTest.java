package dev.carpool.hub.residual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RankSelectorTest {
    private static final List<SqlType> TYPES = List.of(SqlType.BIGINT, SqlType.BIGINT, SqlType.BIGINT);

    @Test
    void selectedRowsHaveTheSamePercentiles() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            int rowCount = 1 + random.nextInt(random.nextBoolean() ? 8 : 2000);
            List<Double> fractions = List.of(random.nextInt(11) / 10.0, random.nextDouble());
            long[] values = random.longs(rowCount, -rowCount, rowCount).toArray();
            BitSet nulls = new BitSet();
            random.ints(random.nextInt(3), 0, rowCount).forEach(nulls::set);
            nulls.stream().forEach(row -> values[row] = 0);
            ColumnBatch rows = new ColumnBatch(
                    rowCount,
                    List.of(
                            new ColumnVector.Longs(values, nulls),
                            ColumnVector.Longs.of(random.longs(rowCount, 0, 3).toArray()),
                            ColumnVector.Longs.of(random.longs(rowCount, 1, 2 + random.nextInt(5))
                                    .toArray())));

            ColumnBatch selected = RankSelector.selectRows(rows, TYPES, 0, fractions);

            assertThat(computePercentiles(selected, fractions))
                    .as("seed=%d", seed)
                    .isEqualTo(computePercentiles(rows, fractions));
            assertThat(selected.rowCount()).isLessThan(70);
        }
    }

    /** Returns each group's count of values, and the values that either kind of percentile reads in either direction. */
    private static Map<Long, List<Long>> computePercentiles(ColumnBatch rows, List<Double> fractions) {
        List<ColumnVector.Longs> columns =
                rows.columns().stream().map(ColumnVector.Longs.class::cast).toList();
        Map<Long, List<Long>> valuesByGroup = new HashMap<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            valuesByGroup
                    .computeIfAbsent(columns.get(1).get(row), _ -> new ArrayList<>())
                    .addAll(Collections.nCopies(
                            columns.getFirst().isNull(row)
                                    ? 0
                                    : (int) columns.getLast().get(row),
                            columns.getFirst().get(row)));
        }
        valuesByGroup.replaceAll((_, values) -> {
            int count = values.size();
            values.sort(null);
            return Stream.concat(
                            Stream.of((long) count),
                            fractions.stream()
                                    .filter(_ -> count > 0)
                                    .flatMap(fraction -> Stream.of(
                                            Math.max(0, Math.ceil(fraction * count) - 1),
                                            Math.floor(fraction * (count - 1)),
                                            Math.ceil(fraction * (count - 1))))
                                    .flatMap(rank -> Stream.of(
                                            values.get(rank.intValue()),
                                            values.reversed().get(rank.intValue()))))
                    .toList();
        });
        return valuesByGroup;
    }
}
