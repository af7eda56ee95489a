package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.engine.memory.MemoryPool;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class WindowRegistryTest {
    @Test
    void aNewTermEndsTheWaitForAWindowThatNeverOpened() throws InterruptedException {
        WindowRegistry windows = new WindowRegistry(() -> 0, new MemoryPool(1 << 20));
        windows.checkTerm(5);
        FutureTask<HubWindow> wait = new FutureTask<>(() -> windows.awaitWindow(5, 1));
        Thread thread = Thread.ofPlatform().start(wait);
        while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.sleep(1);
        }

        windows.checkTerm(6);

        assertThatThrownBy(wait::get).hasMessageContaining("Window is not open: window_id=1, request_term=5, term=6");
    }
}
