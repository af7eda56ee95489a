package dev.carpool.site.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.segment.ColumnBatches;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.CodedKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyDictionariesTest {
    private static final AggregateDefinition GUESTS = new AggregateDefinition(
            new Source.Table("stays"), List.of(), List.of(new Column("guest", SqlType.TEXT)), List.of());
    private static final TableStatistics STATISTICS = new TableStatistics(
            100_000,
            IntRanges.ALL,
            Map.of("guest", new TableStatistics.ColumnStatistics(1000, 10, 0)),
            List.of(),
            List.of());

    private final KeyDictionaries dictionaries = new KeyDictionaries(_ -> Optional.of(STATISTICS), 1 << 20);

    @Test
    void textsAndNullKeepTheirIndexesAsTheDictionaryGrows() {
        List<byte[]> valueChunks = new ArrayList<>();
        int size = 0;
        for (int first : new int[] {300, 0, 200}) {
            List<byte[]> chunks = encodeGuests(first, first + 500);
            CodedKey header = CodedKey.findHeader(chunks).orElseThrow();
            dictionaries.encodeValues(header.dictionaryId(), size, header.dictionarySize(), valueChunks::add);
            size = Math.max(size, header.dictionarySize());
            ColumnVector values = ColumnBatch.concatenate(ChunkCodec.decodeAll(valueChunks))
                    .columns()
                    .getFirst();
            ColumnBatch rows = ChunkCodec.decode(chunks.getLast());

            assertThat(rows.rowCount()).isEqualTo(500);
            for (int row = 0; row < rows.rowCount(); row++) {
                assertThat(ColumnBatches.getText(values, readInteger(rows, 0, row)))
                        .isEqualTo(getGuest(readInteger(rows, 1, row)));
            }
        }
        assertThat(size).isEqualTo(800);
    }

    @Test
    void fullDictionaryStopsCodingAndStaysReadable() {
        CodedKey header = CodedKey.findHeader(encodeGuests(0, 20_000)).orElseThrow();
        List<byte[]> valueChunks = new ArrayList<>();

        assertThat(CodedKey.findHeader(encodeGuests(0, 500))).isEmpty();
        dictionaries.encodeValues(header.dictionaryId(), 0, 20_000, valueChunks::add);
        assertThat(ChunkCodec.getRowCount(valueChunks)).isEqualTo(20_000);
        assertThatThrownBy(() -> dictionaries.encodeValues(header.dictionaryId() + 1, 0, 1, valueChunks::add))
                .matches(error -> CarpoolException.from(error).getCode() == ErrorCode.DATA_CORRUPTED);
    }

    /** Each guest's row count is its number. */
    private List<byte[]> encodeGuests(int start, int end) {
        List<byte[]> chunks = new ArrayList<>();
        dictionaries.encodeAggregateRows(
                new ColumnBatch(
                        end - start,
                        List.of(
                                new ColumnVector.Texts(IntStream.range(start, end)
                                        .mapToObj(KeyDictionariesTest::getGuest)
                                        .toList()),
                                ColumnVector.Longs.of(
                                        LongStream.range(start, end).toArray()))),
                GUESTS,
                Compression.COMPACT,
                chunks::add);
        return chunks;
    }

    private static String getGuest(int number) {
        return number == 400 ? null : "guest " + Integer.reverse(number);
    }

    private static int readInteger(ColumnBatch rows, int column, int row) {
        return (int) ((ColumnVector.Longs) rows.columns().get(column)).get(row);
    }
}
