package dev.carpool.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeSupervisorTest {
    private final List<String> events = new ArrayList<>();
    private boolean isDiskFull;
    private boolean isDiskCorrupt;
    private long elapsedSeconds;
    private final NodeSupervisor supervisor =
            new NodeSupervisor(this::startNode, this::startFailureServer, () -> !isDiskFull, 0);

    @Test
    void restartsTheNodeOnlyOnceItsDiskHasSpace() {
        isDiskFull = true;
        runFor(600);
        assertThat(events).containsExactly("start", "close", "report disk full");

        isDiskFull = false;
        runFor(1);
        assertThat(events).containsExactly("start", "close", "report disk full", "stop report", "start");
    }

    @Test
    void backsOffWhileTheNodeCannotStart() {
        isDiskFull = true;
        runFor(1);
        isDiskFull = false;
        isDiskCorrupt = true;
        runFor(120);
        assertThat(events).filteredOn("report corrupt"::equals).hasSize(7);

        isDiskCorrupt = false;
        runFor(30);
        assertThat(events).endsWith("stop report", "start");
    }

    @Test
    void waitsForSpaceIfTheFirstStartFailsOnAFullDisk() {
        events.clear();
        isDiskCorrupt = true;
        assertThatThrownBy(() -> new NodeSupervisor(this::startNode, this::startFailureServer, () -> true, 0))
                .hasMessage("corrupt");

        isDiskFull = true;
        NodeSupervisor waiting = new NodeSupervisor(this::startNode, this::startFailureServer, () -> !isDiskFull, 0);
        isDiskFull = false;
        isDiskCorrupt = false;
        waiting.checkNode(TimeUnit.SECONDS.toNanos(1));

        assertThat(events).containsExactly("report corrupt", "stop report", "start");
    }

    private void runFor(int seconds) {
        for (int count = 0; count < seconds; count++) {
            supervisor.checkNode(TimeUnit.SECONDS.toNanos(++elapsedSeconds));
        }
    }

    private Runnable startFailureServer(String reason) {
        events.add("report " + reason);
        return () -> events.add("stop report");
    }

    private Node startNode() {
        if (isDiskCorrupt) {
            throw new CarpoolException(ErrorCode.DATA_CORRUPTED, "corrupt");
        }
        events.add("start");
        return new Node() {
            @Override
            public Optional<String> findStorageFailure() {
                return isDiskFull ? Optional.of("disk full") : Optional.empty();
            }

            @Override
            public void close() {
                events.add("close");
            }
        };
    }
}
