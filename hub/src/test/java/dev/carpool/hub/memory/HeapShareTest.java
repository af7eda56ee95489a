package dev.carpool.hub.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapShareTest {
    @Test
    void sharesFitInTheHeap() {
        long totalMib =
                Stream.of(HeapShare.values()).mapToLong(HeapShare::getMib).sum();

        assertThat(totalMib).isLessThan(Runtime.getRuntime().maxMemory() >> 20);
    }
}
