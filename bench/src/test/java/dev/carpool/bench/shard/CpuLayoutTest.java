package dev.carpool.bench.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuLayoutTest {
    @ParameterizedTest
    @CsvSource({
        "32, 1, CPUs: hubs 0-7; coordinators 8-11; sites 12-27; client 28-31",
        "32, 2, CPUs: hubs 0-7 and 8-15; coordinators 16-19; sites 20-27; client 28-31",
        "8, 1, CPUs: hubs 0-3; coordinators 4; sites 5-6; client 7",
        "4, 1, CPUs: hubs 0-1; coordinators 2-3; sites 2-3; client 2-3",
        "1, 1, CPUs: hubs 0; coordinators 0; sites 0; client 0"
    })
    void dividesTheMachine(int cpuCount, int hubCount, String expectedText) {
        assertThat(CpuLayout.divideCpus(IntStream.range(0, cpuCount).boxed().toList(), hubCount, null, 1)
                        .toText())
                .isEqualTo(expectedText);
    }
}
