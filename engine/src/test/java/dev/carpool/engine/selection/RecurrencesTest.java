package dev.carpool.engine.selection;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecurrencesTest {
    private final Recurrences recurrences = new Recurrences();

    @Test
    void onlyAFragmentThatReturnsAfterManyVersionsWeighsMore() {
        double firstWeight = recurrences.weighRead(defineCount("sales"));
        recurrences.countVersion();
        assertThat(recurrences.weighRead(defineCount("sales"))).isEqualTo(firstWeight);

        IntStream.range(0, 20).forEach(_ -> recurrences.countVersion());

        assertThat(recurrences.weighRead(defineCount("sales"))).isGreaterThan(firstWeight);
        assertThat(recurrences.weighRead(defineCount("stock"))).isEqualTo(firstWeight);
    }

    private static AggregateDefinition defineCount(String table) {
        return new AggregateDefinition(new Source.Table(table), List.of(), List.of(), List.of());
    }
}
