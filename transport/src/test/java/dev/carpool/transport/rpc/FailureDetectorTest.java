package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class FailureDetectorTest {
    @Test
    void idleSiteLinkPingsAtMostEightyTimesAnHour() {
        FailureDetector detector = new FailureDetector(Liveness.SITE_LINK, true);
        int pingCount = 0;
        boolean pongReceived = false;
        for (long timeMs = 0; timeMs < 3_600_000; timeMs += detector.getTickMs()) {
            pongReceived = detector.advanceTick(pongReceived, false, false, 1) == FailureDetector.Action.PING;
            pingCount += pongReceived ? 1 : 0;
        }
        assertThat(pingCount).isBetween(70, 80);
    }

    @Test
    void unresponsiveBackbonePeerIsDetectedWithinThreeSeconds() {
        FailureDetector detector = new FailureDetector(Liveness.BACKBONE, true);
        long timeMs = detector.getTickMs();
        while (detector.advanceTick(false, true, false, 1) != FailureDetector.Action.CLOSE) {
            timeMs += detector.getTickMs();
        }
        assertThat(timeMs).isBetween(2000L, 2750L);
    }

    @Test
    void receiverOfLongMessageSendsUnsolicitedPong() {
        FailureDetector detector = new FailureDetector(Liveness.SITE_LINK, false);
        assertThat(Stream.generate(() -> detector.advanceTick(true, false, true, 1))
                        .limit(2))
                .containsExactly(FailureDetector.Action.NONE, FailureDetector.Action.PONG);
    }
}
