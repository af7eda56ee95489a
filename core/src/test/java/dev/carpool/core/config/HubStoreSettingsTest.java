package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HubStoreSettingsTest {
    @ParameterizedTest
    @CsvSource({"32, 512, 4", "32, 128, 2", "32, 4096, 16", "8, 19000, 8", "1, 4096, 2"})
    void theHeapLimitsTheDefaultWorkerCount(int coreCount, long heapMib, int expectedCount) {
        assertThat(HubStoreSettings.computeWorkerCount(coreCount, heapMib)).isEqualTo(expectedCount);
    }
}
