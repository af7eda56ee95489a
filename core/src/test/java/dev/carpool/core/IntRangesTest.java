package dev.carpool.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IntRangesTest {
    private static final int VALUE_COUNT = 24;

    @Test
    void operationsMatchTheirDefinitions() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            IntRanges left = createSet(random);
            IntRanges right = createSet(random);
            List<IntRanges> sets =
                    Stream.generate(() -> createSet(random)).limit(round % 6).toList();
            IntRanges common = selectValues(value -> left.contains(value) && right.contains(value));

            assertThat(left.intersect(right)).isEqualTo(common);
            assertThat(left.intersects(right)).isEqualTo(!common.isEmpty());
            assertThat(left.union(right))
                    .isEqualTo(selectValues(value -> left.contains(value) || right.contains(value)));
            assertThat(left.subtract(right))
                    .isEqualTo(selectValues(value -> left.contains(value) && !right.contains(value)));
            assertThat(IntRanges.unionAll(sets))
                    .isEqualTo(selectValues(value -> sets.stream().anyMatch(set -> set.contains(value))));
        }
    }

    @Test
    void jsonIsTheListOfBounds() {
        assertThat(Json.toText(IntRanges.of(1, 2, 5))).isEqualTo("[1,3,5,6]");
        assertThat(Json.fromText("[1,3,5,6]", IntRanges.class)).isEqualTo(IntRanges.of(1, 2, 5));
    }

    private static IntRanges createSet(Random random) {
        double density = Math.pow(random.nextDouble(), 2);
        return random.nextInt(4) == 0
                ? IntRanges.range(random.nextInt(VALUE_COUNT), random.nextInt(VALUE_COUNT + 1))
                : selectValues(_ -> random.nextDouble() < density);
    }

    private static IntRanges selectValues(IntPredicate condition) {
        return IntRanges.from(IntStream.range(0, VALUE_COUNT).filter(condition));
    }
}
