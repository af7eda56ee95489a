package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StalledQueriesTest {
    @Test
    void describesOnlyTheOldQueries() {
        TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());
        UserLoads loads = new UserLoads(100, simulation.loop::getNanos);
        long intervalNanos = StalledQueries.INTERVAL.toNanos();
        List<PendingQuery> queries = List.of(
                new PendingQuery(simulation.submit("SELECT 1", Sites.ALL).query, loads, 0),
                new PendingQuery(simulation.submit("SELECT 2", Sites.ALL).query, loads, 1));
        queries.getFirst().transitionTo(new QueryState.Gathering());

        assertThat(StalledQueries.describeQueries(queries, intervalNanos - 1)).isEmpty();
        assertThat(StalledQueries.describeQueries(queries, intervalNanos).orElseThrow())
                .startsWith(
                        "query_count=1, oldest=[{query_id=1, age_s=10, stage=Answer, state=Gathering[], last_failure=none");
    }
}
