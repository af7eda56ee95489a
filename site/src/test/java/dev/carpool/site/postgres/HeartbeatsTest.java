package dev.carpool.site.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.ErrorCode;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class HeartbeatsTest {
    @Test
    void cancelledWaitEndsAtTheNextRequest() {
        Heartbeats heartbeats = new Heartbeats();
        heartbeats.receive(System.nanoTime() - 1);
        AtomicBoolean isCancelled = new AtomicBoolean();
        Thread canceller = Thread.ofPlatform().unstarted(() -> {
            isCancelled.set(true);
            heartbeats.requestHeartbeat();
        });

        assertThatThrownBy(() -> heartbeats.awaitCommits(() -> {
                    if (canceller.getState() != Thread.State.NEW) {
                        return isCancelled.get();
                    }
                    canceller.start();
                    return false;
                }))
                .hasFieldOrPropertyWithValue("code", ErrorCode.QUERY_CANCELED);
    }
}
