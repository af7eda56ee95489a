package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.cli.cluster.ProgressWait.Pending;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProgressWaitTest {
    @Test
    void retryWithinEarlierCountsIsNoProgress() throws Exception {
        assertThat(findStalled(9, 50, 100, 20, 70)).containsExactly(createPending(20));
    }

    @Test
    void risingOrFallingCountIsProgress() throws Exception {
        assertThat(findStalled(1, 9, 10, 11, 100)).isEmpty();
        assertThat(findStalled(100, 11, 10, 9, 1)).isEmpty();
    }

    /** With a timeout of zero, the first poll without progress ends the wait. */
    private static List<Pending> findStalled(int... rowCounts) throws Exception {
        Iterator<Integer> remaining = IntStream.of(rowCounts).iterator();
        return ProgressWait.waitWhileProgressing(
                () -> remaining.hasNext() ? List.of(createPending(remaining.next())) : List.of(),
                _ -> {},
                Duration.ZERO);
    }

    private static Pending createPending(int rowCount) {
        return new Pending("site-1", "copied " + rowCount + " rows. The last copy failed", false);
    }
}
