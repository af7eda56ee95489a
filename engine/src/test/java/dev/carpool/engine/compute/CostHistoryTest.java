package dev.carpool.engine.compute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CostHistoryTest {
    private final TestingReads reads = new TestingReads(new Random(1));
    private final CostHistory history = new CostHistory();

    @AfterEach
    void close() {
        reads.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT channel, sum(amount) FROM sales WHERE product = %d GROUP BY 1",
                "SELECT count(*) FROM (SELECT sum(amount) AS total FROM sales WHERE channel = 'ch%d' GROUP BY site_id, receipt) r WHERE total > 5"
            })
    void predictsFromFragmentsWithOtherLiterals(String sqlFormat) {
        recordRead(sqlFormat.formatted(1), 999, 5999);

        CostHistory.Prediction prediction = createPrediction(sqlFormat.formatted(22));

        assertThat(prediction.predictNanos(1999)).hasValue(12_000);
        assertThat(prediction.predictNanos(5)).hasValue(12_000);
        assertThat(createPrediction(sqlFormat.formatted(1).replace("amount", "quantity"))
                        .predictNanos(999))
                .isEmpty();
    }

    @Test
    void forgetsAnExpensiveFirstRead() {
        String sql = "SELECT sum(amount) FROM sales";
        recordRead(sql, 0, 255_999);
        for (int index = 0; index < 4; index++) {
            recordRead(sql, 0, 999);
        }

        assertThat(createPrediction(sql).predictNanos(0).orElseThrow()).isBetween(1000L, 1500L);
    }

    private void recordRead(String sql, long rowCount, long cpuNanos) {
        CostHistory.Prediction prediction = createPrediction(sql);
        prediction.predictNanos(rowCount);
        prediction.recordNanos(cpuNanos);
    }

    private CostHistory.Prediction createPrediction(String sql) {
        AggregateDefinition fragment = reads.compileFragment(sql);
        return history.createPrediction(new Request(fragment, List.of(), fragment, List.of(), null), -1);
    }
}
