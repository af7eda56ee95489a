package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CpuLoadMonitorTest {
    private final CpuLoadMonitor monitor = new CpuLoadMonitor(8);

    @Test
    void hubStaysBusyWhileItsHostBrieflyTakesItsCores() {
        assertThat(addSample(0, 0)).isFalse();
        assertThat(addSample(200, 700)).isFalse();
        assertThat(addSample(400, 2000)).isTrue();
        assertThat(addSample(1000, 2500)).isTrue();
        assertThat(addSample(1600, 3000)).isTrue();
        assertThat(addSample(3400, 3100)).isFalse();
    }

    private boolean addSample(long timeMs, long cpuMs) {
        return monitor.addSample(TimeUnit.MILLISECONDS.toNanos(timeMs), TimeUnit.MILLISECONDS.toNanos(cpuMs));
    }
}
