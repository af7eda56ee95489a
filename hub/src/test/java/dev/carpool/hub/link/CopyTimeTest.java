package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.IntRanges;
import dev.carpool.transport.protocol.LinkProtocol.CommitReport;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyTimeTest {
    @Test
    void aNewHubDatesEachSitesCopyByItsIncarnation(@TempDir Path directory) {
        HighWaterMarks marks = new HighWaterMarks("hub-1", directory);
        long startNanos = System.nanoTime();
        marks.observeCopy(1, new CommitReport(1000, 2000, 1000 + TimeUnit.HOURS.toMicros(1)));
        marks.observeCopy(2, new CommitReport(1000, 2000, 1000));

        assertThat(marks.getCopiedAtNanos(IntRanges.of(1)) + TimeUnit.HOURS.toNanos(1))
                .isBetween(startNanos, System.nanoTime());
        assertThat(marks.getCopiedAtNanos(IntRanges.of(1, 2))).isBetween(startNanos, System.nanoTime());
        assertThat(marks.getCopiedAtNanos(IntRanges.of(3))).isNull();
    }
}
