package dev.carpool.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.hub.store.SizeCorrections.Step;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SizeCorrectionsTest {
    private static final Step PRODUCTS = new Step("sales", Set.of(), Set.of("product"));
    private static final Step RECEIPTS = new Step("sales", Set.of("product"), Set.of("receipt"));

    private final SizeCorrections corrections = new SizeCorrections();

    @Test
    void stepWithFewBytesLearnsItsOwnFactorAndANewStepGetsThatOfItsTable() {
        for (int index = 0; index < 10; index++) {
            corrections.recordTransfer(PRODUCTS, 2_000_000, 1_600_000);
        }
        assertThat(corrections.getFactor(RECEIPTS)).isBetween(0.79, 0.81);
        corrections.recordTransfer(RECEIPTS, 1_000_000, 1_500_000);
        assertThat(corrections.getFactor(RECEIPTS)).isBetween(1.45, 1.5);
        assertThat(corrections.getFactor(PRODUCTS)).isBetween(0.79, 0.81);
    }
}
