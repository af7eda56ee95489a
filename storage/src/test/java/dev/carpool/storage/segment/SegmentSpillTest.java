package dev.carpool.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.SpillBuffer;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SegmentSpillTest {
    private static final int THRESHOLD_BYTES = 20_000;
    private static final int BATCH_ROW_COUNT = 100;
    private static final List<String> NOTES = IntStream.range(0, 5000)
            .mapToObj(row -> UUID.nameUUIDFromBytes(new byte[] {(byte) row, (byte) (row >> 8)})
                    .toString())
            .toList();

    @TempDir
    private Path directory;

    @AfterEach
    void disableSpilling() {
        SpillBuffer.setOptions(SpillBuffer.Options.DISABLED);
    }

    @Test
    void largeSegmentIsOutsideTheHeapAndHasBlocksOfLittleText() {
        SpillBuffer.setOptions(new SpillBuffer.Options(directory, THRESHOLD_BYTES));

        Segment segment = Segment.open(addNotes(NOTES).finish().getBytes());

        assertThat(segment.getBytes().isMapped()).isTrue();
        assertThat(directory).isEmptyDirectory();
        List<@Nullable String> actual = new ArrayList<>();
        for (int block = 0; block < segment.getBlockCount(); block++) {
            ColumnBatch rows = segment.readBlock(block, List.of("note"));
            assertThat(rows.getTextLength()).isLessThan(THRESHOLD_BYTES / 2);
            for (int row = 0; row < rows.rowCount(); row++) {
                actual.add(ColumnBatches.getText(rows.columns().getFirst(), row));
            }
        }
        assertThat(actual).isEqualTo(NOTES);
    }

    @Test
    void withoutADiskOnlyASegmentThatIsTooLargeForTheHeapFails() {
        SpillBuffer.setOptions(new SpillBuffer.Options(directory.resolve("missing"), THRESHOLD_BYTES));

        Segment segment = addNotes(NOTES.subList(0, 2000)).finish();

        assertThat(segment.getBytes().byteSize()).isGreaterThan(THRESHOLD_BYTES);
        segment.verify();
        assertThatThrownBy(() -> addNotes(NOTES).finish()).hasFieldOrPropertyWithValue("code", ErrorCode.IO_ERROR);
    }

    private static SegmentWriter addNotes(List<String> notes) {
        SegmentWriter writer = new SegmentWriter(List.of(new Column("note", SqlType.TEXT)), null, List.of());
        notes.stream()
                .gather(Gatherers.windowFixed(BATCH_ROW_COUNT))
                .forEach(batch -> writer.add(
                        new ColumnBatch(batch.size(), List.of(new ColumnVector.Texts(new ArrayList<>(batch))))));
        return writer;
    }
}
