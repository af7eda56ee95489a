package dev.carpool.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFileTest {
    @Test
    void mappedPageThatCannotBeReadMarksItsSegmentCorrupt(@TempDir Path directory) throws IOException {
        long[] values = new Random(1).longs(50_000).toArray();
        Path path = directory.resolve("segments");
        SegmentFile.writeSegments(
                path,
                List.of(Segment.of(
                        List.of(new Column("value", SqlType.BIGINT)),
                        null,
                        List.of(new ColumnBatch(values.length, List.of(ColumnVector.Longs.of(values)))))));
        Segment segment = SegmentFile.readSegments(path).getFirst();
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(file.length() / 2);
        }

        assertThatThrownBy(() -> segment.readColumn(0, "value"))
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DATA_CORRUPTED));
        assertThat(segment.isCorrupt()).isTrue();
    }
}
