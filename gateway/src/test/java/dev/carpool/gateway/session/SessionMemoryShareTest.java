package dev.carpool.gateway.session;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import org.junit.jupiter.api.Test;

final class SessionMemoryShareTest {
    private static final long MIB = 1 << 20;

    @Test
    void oneUserLeavesMemoryToAnotherAndAClosedSessionHoldsNone() {
        SessionMemory memory = new SessionMemory(16 * MIB);
        SessionMemory.Account first = memory.createAccount("ann");
        SessionMemory.Account second = memory.createAccount("ann");
        first.addBytes(12 * MIB);

        assertThatThrownBy(() -> second.addBytes(MIB)).hasFieldOrPropertyWithValue("code", ErrorCode.OUT_OF_MEMORY);
        memory.createAccount("bob").addBytes(2 * MIB);
        first.close();
        second.addBytes(10 * MIB);
    }
}
