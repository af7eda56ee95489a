package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.LiveTopology;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcMethod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HighWaterMarkExchangeTest {
    private static final String FORMER_PRIMARY = "hub-6";
    private static final HighWaterMark MARK = new HighWaterMark(1, 50, 60, 0);

    private final List<String> calledHubs = new ArrayList<>();

    @Test
    void newPrimaryGetsTheMarkOfAFormerOneThatIsLastInTheOrder(@TempDir Path directory) {
        List<NodeAddress> hubs = IntStream.rangeClosed(1, 6)
                .mapToObj(number -> new NodeAddress("hub-" + number, "", 0, 0, ""))
                .toList();
        NodeConfig config = new NodeConfig(
                "hub-1",
                Role.HUB,
                0,
                "",
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                new TlsFiles(directory, directory, directory),
                List.of(),
                new CatalogSnapshot(0, List.of(), List.of()),
                new Topology(List.of(), hubs, List.of(new SiteLink(1, "", 20, 10)), 1000),
                Settings.EMPTY);
        HighWaterMarkExchange exchange = new HighWaterMarkExchange(
                "hub-1",
                new LiveTopology(config),
                new HighWaterMarks("hub-1", directory),
                Peer::new,
                new TimeoutClock(() -> 0));

        assertThat(exchange.collectEvidence(1).marks()).containsExactly(MARK);

        exchange.copyPeerMarks(_ -> {});
        calledHubs.clear();
        assertThat(exchange.collectEvidence(1).marks()).containsExactly(MARK);
        assertThat(calledHubs).doesNotContain(FORMER_PRIMARY);
    }

    private final class Peer implements RpcCaller {
        private final String name;

        Peer(String name) {
            this.name = name;
        }

        @Override
        public String getPeerName() {
            return name;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options) {
            calledHubs.add(name);
            return CompletableFuture.completedFuture(method.responseType()
                    .cast(new HighWaterMarkExchange.MarkList(
                            name.equals(FORMER_PRIMARY) ? Map.of(name, Map.of(1, MARK)) : Map.of())));
        }

        @Override
        public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options) {
            throw new UnsupportedOperationException();
        }
    }
}
