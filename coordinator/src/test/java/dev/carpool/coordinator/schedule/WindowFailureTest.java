package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.coordinator.schedule.TestingSimulation.Sites;
import dev.carpool.coordinator.schedule.TestingSimulation.Submission;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.Reduction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A query that breaks a step of its whole window fails alone. */
class WindowFailureTest {
    private final TestingSimulation simulation = new TestingSimulation(1, 2, Map.of());

    @Test
    void queryThatFailsAHubsRequestFailsAlone() {
        verifyIsolation(TestingSimulation.createQuery(TestingHubs.UNDECODABLE_SQL, Sites.ALL, "a"));
    }

    @Test
    void queryWhoseOutcomeMakesTheSchedulerThrowFailsAlone() {
        verifyIsolation(TestingSimulation.createQuery(TestingHubs.MALFORMED_REPLY_SQL, Sites.ALL, "a"));
    }

    @Test
    void queryThatOverflowsTheSchedulersStackFailsAlone() {
        Expression condition = new Expression.Column("a", SqlType.INTEGER);
        for (int depth = 0; depth < 200_000; depth++) {
            condition = Expressions.isNotNull(condition);
        }
        CompiledQuery plain = TestingSimulation.createQuery("SELECT nested", Sites.ALL, "a");
        Fragment fragment = plain.fragments().getFirst();

        verifyIsolation(new CompiledQuery(
                List.of(fragment.withDefinition(fragment.definition().withPredicate(List.of(condition)))),
                plain.residualSql(),
                Map.of(),
                plain.columns()));
    }

    @Test
    void queryWhoseKeysMakeTheSchedulerThrowFailsAtOnce() {
        TestingSimulation reducing = new TestingSimulation(1, 2, Map.of("planner.min_reduction_bytes", "-1"));
        reducing.hubs.transferTime = Duration.ofSeconds(2);
        CompiledQuery plain = TestingSimulation.createQuery("SELECT 1", Sites.FILTERED, "a");
        List<Integer> fragmentIndexes = new ArrayList<>(List.of(0));
        Reduction reduction = new Reduction(
                new Reduction.SemiJoin(false, false),
                fragmentIndexes,
                new Expression.Column("a", SqlType.BIGINT),
                false,
                TestingSimulation.createQuery("SELECT keys", Sites.ALL, "b"));
        Submission submission =
                reducing.submit(plain.withFragments(plain.fragments(), List.of(reduction)), ExplainMode.NONE, 0);
        reducing.runFor(Duration.ofSeconds(1));

        // The key query is running, and its keys will restrict a fragment that does not exist.
        fragmentIndexes.add(7);
        reducing.runFor(Duration.ofSeconds(10));

        assertThat(submission.getError()).hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL_ERROR);
    }

    private void verifyIsolation(CompiledQuery failingQuery) {
        List<Submission> others = new ArrayList<>();
        List<Submission> failing = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            others.add(simulation.submit("SELECT " + index, Sites.ALL));
            if (index == 50) {
                failing.add(simulation.submit(failingQuery, ExplainMode.NONE, 0));
            }
        }
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(others).allSatisfy(query -> assertThat(query.outcome).isCompleted());
        assertThat(failing.getFirst().outcome).isCompletedExceptionally();
    }
}
