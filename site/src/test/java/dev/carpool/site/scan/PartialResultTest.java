package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PartialResultTest {
    /** Its 1,000 rows of two values take an estimated 64,000 bytes, of which 54,000 exceed its limit. */
    private static PartialResult createResult() {
        AggregateDefinition definition =
                new AggregateDefinition(TestingScanSite.SALES, List.of(), List.of(TestingScanSite.PRODUCT), List.of());
        return new PartialResult(new ScanInputs(null, 1, TestingScanSite.CATALOG, definition, null, null), 10_000)
                .addRows(new ColumnBatch(
                        1000,
                        List.of(
                                ColumnVector.Longs.of(LongStream.range(0, 1000)
                                        .map(row -> row % 2)
                                        .toArray()),
                                ColumnVector.Longs.of(LongStream.range(0, 1000).toArray()))));
    }

    @Test
    void largeMergeBorrowsFromThePoolWhileItsOutputRuns() {
        MemoryPool memory = new MemoryPool(120_000);
        List<ColumnBatch> outputs = new ArrayList<>();

        boolean isMerged = createResult().tryMergeInJava(memory, rows -> {
            assertThat(memory.getReservedBytes()).isEqualTo(54_000);
            assertThat(createResult().tryMergeInJava(memory, outputs::add)).isFalse();
            outputs.add(rows);
        });

        assertThat(isMerged).isTrue();
        assertThat(memory.getReservedBytes()).isZero();
        assertThat(outputs).hasSize(1);
        assertThat(((ColumnVector.Longs) outputs.getFirst().columns().getLast()).getValues())
                .containsExactly(249_500, 250_000);
    }

    @Test
    void mergeThatNeedsMoreThanHalfOfThePoolIsLeftToSql() {
        assertThat(createResult().tryMergeInJava(new MemoryPool(100_000), _ -> {}))
                .isFalse();
    }
}
