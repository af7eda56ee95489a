package dev.carpool.hub.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.NodeAddress;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.transport.protocol.LinkProtocol;
import dev.carpool.transport.protocol.SiteRequest;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import dev.carpool.transport.security.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class SiteChannelTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final AtomicLong nowNanos = new AtomicLong();
    private final SiteChannel channel = new SiteChannel(1, new MemoryPool(1 << 20), new TimeoutClock(nowNanos::get));

    @Test
    void connectivityIsReadWithoutTheLock() {
        synchronized (channel) {
            assertThat(CompletableFuture.supplyAsync(
                            () -> channel.isConnected() || channel.isSilent(), Thread::startVirtualThread))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(false);
        }
    }

    @Test
    void siteThatSendsBytesStaysConnectedWhileItsProbeWaits(@TempDir Path directory) {
        RpcHandlers handlers = new RpcHandlers()
                .register(LinkProtocol.REQUESTS, (_, _) -> Empty.INSTANCE)
                .registerAsync(LinkProtocol.PROBE, (_, _) -> new CompletableFuture<>());
        try (RpcServer site = RpcServer.start("127.0.0.1", 0, createOptions("site-1", directory), handlers);
                RpcClient hub = RpcClient.start(
                        new NodeAddress("site-1", "127.0.0.1", site.getPort(), 0, "north"),
                        createOptions("hub-1", directory),
                        new RpcHandlers())) {
            var _ = channel.submit(new PendingRequest(new SiteRequest.GetStatistics(), _ -> true));
            channel.attachConnection(hub.awaitConnection(TIMEOUT).join(), 1);
            for (int roundCount = 0; roundCount < 3; roundCount++) {
                nowNanos.addAndGet(Duration.ofMinutes(1).toNanos());
                hub.call(LinkProtocol.REQUESTS, new byte[0], TIMEOUT).join();
                channel.checkTimeouts();

                assertThat(channel.isSilent()).isTrue();
                assertThat(channel.isConnected()).isTrue();
            }
        }
    }

    private static RpcOptions createOptions(String nodeName, Path directory) {
        return RpcOptions.of(
                nodeName,
                CertificateAuthority.loadOrCreate(directory).issue(nodeName, List.of("127.0.0.1"), directory));
    }
}
