package dev.carpool.gateway.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MessageMemoryTest {
    private static final int MESSAGE_BYTES = 1 << 20;

    @Test
    void usersFurtherMessageWaitsWhileAnotherUsersPasses() throws InterruptedException {
        MessageMemory memory = new MessageMemory(16L * MESSAGE_BYTES);
        try (MessageMemory.Reservation stalled = memory.createReservation("ann");
                MessageMemory.Reservation waiting = memory.createReservation("ann");
                MessageMemory.Reservation other = memory.createReservation("bob")) {
            stalled.reserveMessage(8 * MESSAGE_BYTES);
            Thread reader = Thread.ofPlatform().start(() -> waiting.reserveMessage(MESSAGE_BYTES));
            while (reader.isAlive() && reader.getState() != Thread.State.WAITING) {
                Thread.sleep(1);
            }

            other.reserveMessage(MESSAGE_BYTES);
            assertThat(reader.isAlive()).isTrue();
            stalled.reserveMessage(100);
            reader.join();
        }
    }
}
