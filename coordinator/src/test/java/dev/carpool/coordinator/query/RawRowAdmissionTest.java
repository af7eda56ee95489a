package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RawRowAdmissionTest {
    @Test
    void waitsForALeaderOnlyWhileItLeads() {
        CompletableFuture<RawRowAdmission.Reply> reply = new CompletableFuture<>();

        assertThat(RawRowAdmission.awaitAdmission(reply, () -> false)).isTrue();
        assertThat(RawRowAdmission.awaitAdmission(reply, () -> reply.complete(new RawRowAdmission.Reply(false))))
                .isFalse();
    }
}
