package dev.carpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ConnectionLimitTest {
    private final ConnectionLimit limit = new ConnectionLimit(3);
    private final List<String> closedNames = new ArrayList<>();

    @Test
    void floodOnOnePortEvictsNoHandshakeOnAnother() {
        acceptConnection(1, "handshake");
        for (int index = 0; index < 4; index++) {
            acceptConnection(2, "flood" + index);
        }

        assertThat(closedNames).containsExactly("flood0", "flood1");
    }

    @Test
    void closesTheNewConnectionIfAllOthersHaveAuthenticated() {
        ConnectionLimit.Connection first = acceptConnection(1, "first");
        first.setEvictable(false);
        acceptConnection(1, "second").setEvictable(false);
        acceptConnection(2, "third").setEvictable(false);
        acceptConnection(1, "refused").release();
        first.release();
        acceptConnection(1, "accepted");

        assertThat(closedNames).containsExactly("refused");
    }

    @Test
    void evictionCompletesWhenTheDescriptorIsFree() {
        ConnectionLimit.Connection oldest = limit.addConnection(1, () -> {});
        for (int index = 0; index < 3; index++) {
            limit.addConnection(1, () -> {});
        }
        CompletableFuture<Void> eviction = limit.evictExcessConnection();

        assertThat(eviction).isNotDone();
        oldest.release();
        assertThat(eviction).isDone();
    }

    private ConnectionLimit.Connection acceptConnection(int port, String name) {
        ConnectionLimit.Connection connection = limit.addConnection(port, () -> closedNames.add(name));
        var _ = limit.evictExcessConnection();
        return connection;
    }
}
