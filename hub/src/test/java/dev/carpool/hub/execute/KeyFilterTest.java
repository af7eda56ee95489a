package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    @Test
    void keepsTheKeysOfEveryHubAndFewOthers() {
        List<byte[]> hashes = Stream.of(createAggregateRows(1000, 1500), createAggregateRows(70_000, 70_500))
                .flatMap(aggregateRows ->
                        KeyFilter.encodeHashes(ChunkCodec.encodeFast(List.of(aggregateRows)), List.of(0, 1)).stream())
                .toList();
        ColumnBatch target = createAggregateRows(0, 100_000);

        ColumnBatch kept = new KeyFilter(hashes, List.of(1, 0))
                .filterRows(new ColumnBatch(target.rowCount(), target.columns().reversed()));

        assertThat(((ColumnVector.Longs) kept.columns().getFirst()).getValues())
                .contains(LongStream.concat(LongStream.range(1000, 1500), LongStream.range(70_000, 70_500))
                        .toArray())
                .hasSizeLessThan(2000);
    }

    @Test
    void restrictsAScanToTheValuesOfEveryHubOrTheirRange() {
        assertThat(restrictKey(createAggregateRows(1, 3), createAggregateRows(7, 8)))
                .containsPattern("IN \\D+1\\D+2\\D+7\\D+$");
        assertThat(restrictKey(createAggregateRows(5, 6), createAggregateRows(10, 4000)))
                .containsPattern("<= \\D+3999\\D+>= \\D+5\\D+$");
        assertThat(restrictKey(createAggregateRows(1, 5), createAggregateRows(6, 9)))
                .containsPattern("<= \\D+8\\D+>= \\D+1\\D+$");
        assertThat(restrictKey()).containsPattern("<= \\D+0\\D+>= \\D+1\\D+$");
    }

    private static String restrictKey(ColumnBatch... rowsOfHubs) {
        AggregateDefinition definition = new AggregateDefinition(
                new Source.Table("deliveries"), List.of(), List.of(new Column("shipment", SqlType.BIGINT)), List.of());
        List<byte[]> hashes = Stream.of(rowsOfHubs)
                .flatMap(rows -> KeyFilter.encodeHashes(ChunkCodec.encodeFast(List.of(rows)), List.of(1)).stream())
                .toList();
        return KeyFilter.restrictKeys(definition, hashes, List.of(0)).predicate().stream()
                .map(Expressions::toSql)
                .collect(Collectors.joining());
    }

    @Test
    void leavesEmptyPartitionsIfTheOtherInputIsEmpty() {
        ColumnBatch kept = new KeyFilter(List.of(), List.of(1)).filterRows(createAggregateRows(0, 100));

        assertThat(ChunkPartitioner.partitionBatches(List.of(kept, kept), List.of(1), List.of(0, 1), 2))
                .containsExactly(List.of(), List.of());
    }

    private static ColumnBatch createAggregateRows(int start, int end) {
        List<@Nullable String> texts = new ArrayList<>();
        IntStream.range(start, end).forEach(value -> texts.add(value % 7 == 0 ? null : "text " + value % 7));
        return new ColumnBatch(
                end - start,
                List.of(
                        new ColumnVector.Texts(texts),
                        ColumnVector.Longs.of(LongStream.range(start, end).toArray())));
    }
}
