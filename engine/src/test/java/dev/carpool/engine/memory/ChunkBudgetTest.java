package dev.carpool.engine.memory;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import org.junit.jupiter.api.Test;

class ChunkBudgetTest {
    private final ChunkBudget budget = new ChunkBudget(1600);

    @Test
    void aLargeStepFailsWhileAnotherFillsTheBudgetAndASmallOneDoesNot() {
        try (ChunkBudget.Account other = budget.openAccount()) {
            other.addBytes(1600);

            assertThatCode(() -> runStep(100)).doesNotThrowAnyException();
            assertThatThrownBy(() -> runStep(101)).hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        }

        assertThatCode(() -> runStep(1600)).doesNotThrowAnyException();
        assertThatThrownBy(() -> runStep(1601)).hasFieldOrPropertyWithValue("code", ErrorCode.PROGRAM_LIMIT_EXCEEDED);
    }

    @Test
    void aTaskThatOutlivesItsStepCountsNothing() {
        ChunkBudget.Account account = budget.openAccount();
        account.close();
        account.addBytes(1000);

        assertThatCode(() -> runStep(1600)).doesNotThrowAnyException();
    }

    private void runStep(long byteCount) {
        try (ChunkBudget.Account account = budget.openAccount()) {
            account.addBytes(byteCount);
        }
    }
}
