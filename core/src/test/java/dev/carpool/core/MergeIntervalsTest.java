package dev.carpool.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MergeIntervalsTest {
    @Test
    void unionKeepsTheVersionBetweenAdjacentMergesReadable() {
        MergeIntervals merges = MergeIntervals.of(4, 7)
                .union(MergeIntervals.of(1, 4))
                .union(MergeIntervals.of(4, 6))
                .union(MergeIntervals.of(7, 8));

        assertThat(merges.intervals()).hasSize(2);
        assertThat(LongStream.range(0, 10).filter(version -> isMerged(merges, version)))
                .containsExactly(2L, 3L, 5L, 6L);
        assertThat(merges.selectFrom(3)).isEqualTo(merges);
        assertThat(merges.selectFrom(4)).isEqualTo(MergeIntervals.of(4, 7));
    }

    @Test
    void sizeLimitForgetsNoMergeAndKeepsRecentVersionsReadable() {
        MergeIntervals merges = LongStream.range(0, 1000)
                .mapToObj(index -> MergeIntervals.of(2 * index, 2 * index + 2))
                .reduce(MergeIntervals.EMPTY, MergeIntervals::union);

        assertThat(merges.intervals()).hasSize(MergeIntervals.MAX_INTERVAL_COUNT);
        assertThat(LongStream.range(0, 1000)).allMatch(index -> isMerged(merges, 2 * index + 1));
        assertThat(LongStream.range(900, 1000)).noneMatch(index -> isMerged(merges, 2 * index));
    }

    private static boolean isMerged(MergeIntervals merges, long version) {
        return catchThrowable(() -> merges.checkReadable(1, version)) instanceof MergedVersionException;
    }
}
