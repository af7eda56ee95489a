package dev.carpool.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.protocol.LinkBytes;
import dev.carpool.protocol.LinkTraffic;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TrafficMonitorTest {
    private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

    private final TrafficMonitor monitor = new TrafficMonitor();

    @Test
    void addsUpHubsAndSurvivesAHubRestart() {
        monitor.addReport("hub-1", createReport(1, 1000, 100), 0);
        monitor.addReport("hub-2", createReport(2, 50, 5), 0);
        monitor.addReport("hub-1", createReport(1, 3000, 300), SECOND);
        monitor.addReport("hub-1", createReport(3, 4000, 400), 2 * SECOND);

        assertThat(monitor.getSiteTraffic(7, 2 * SECOND).total()).isEqualTo(new LinkBytes(7050, 705));
        assertThat(monitor.getObservedByteCount()).isEqualTo(6600);
    }

    @Test
    void totalsAreCompleteSinceTheLastStartOfAHubBeforeThisTerm() {
        monitor.addReport("hub-1", createReport(2, 1000, 100), 0);
        monitor.addReport("hub-2", createReport(1, 50, 5), 0);
        monitor.addReport("hub-2", createReport(3, 50, 5), SECOND);

        assertThat(monitor.getCountedSinceMs()).isEqualTo(2000);
    }

    @Test
    void rateOfASilentHubExpires() {
        monitor.addReport("hub-1", createReport(1, 1000, 0), 0);
        monitor.addReport("hub-1", createReport(1, 9000, 400), 4 * SECOND);

        assertThat(monitor.getSiteTraffic(7, 5 * SECOND).perSecond()).isEqualTo(new LinkBytes(2000, 100));
        assertThat(monitor.getSiteTraffic(7, 60 * SECOND).perSecond()).isEqualTo(LinkBytes.ZERO);
    }

    private static LinkTraffic createReport(long counterId, long fromSite, long toSite) {
        return new LinkTraffic(counterId, 1000 * counterId, Map.of(7, new LinkBytes(fromSite, toSite)));
    }
}
