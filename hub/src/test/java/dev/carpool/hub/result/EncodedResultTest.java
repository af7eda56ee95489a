package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class EncodedResultTest {
    @Test
    void refusesARowThatNoCoordinatorCouldRead() {
        EncodedResult.Builder builder = new EncodedResult.Builder(1 << 30);
        String value = "x".repeat(16 << 20);
        builder.addRow(List.of(value));

        assertThatThrownBy(() -> builder.addRow(List.of(value, value))).hasMessageContaining("A row of the result");
    }
}
