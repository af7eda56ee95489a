package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairTaskQueueTest {
    @Test
    void laterUserDoesNotWaitForAnotherUsersBacklog() {
        FairTaskQueue queue = new FairTaskQueue();
        List<String> taskNames = List.of("a1", "a2", "a3", "a4", "b1", "b2");
        List<String> order = new ArrayList<>();
        taskNames.forEach(name -> queue.addTask(name.substring(0, 1), () -> order.add(name)));

        taskNames.forEach(_ -> queue.removeTask().run());

        assertThat(order).containsExactly("a1", "b1", "a2", "b2", "a3", "a4");
    }
}
