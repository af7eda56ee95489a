package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatestTaskRunnerTest {
    @Test
    void skipsOnlyATaskThatBecomesReadyAfterALaterOne() {
        LatestTaskRunner runner = new LatestTaskRunner();
        List<Integer> versions = new ArrayList<>();
        List<Runnable> tasks = List.of(1, 2, 3).stream()
                .map(version -> runner.createTask(() -> versions.add(version)))
                .toList();

        List.of(0, 2, 1).forEach(index -> tasks.get(index).run());

        assertThat(versions).containsExactly(1, 3);
    }
}
