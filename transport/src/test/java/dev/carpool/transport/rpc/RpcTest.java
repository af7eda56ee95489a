package dev.carpool.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class RpcTest {
    record Payload(String description, List<byte[]> chunks) {}

    private static final RpcMethod<Payload, Payload> ECHO =
            new RpcMethod<>(1, "echo", Payload.class, Payload.class, Priority.DELTA);
    private static final RpcMethod<Empty, Empty> PROBE =
            new RpcMethod<>(2, "probe", Empty.class, Empty.class, Priority.CONTROL);
    private static final RpcMethod<byte[], Empty> UPLOAD =
            new RpcMethod<>(3, "upload", byte[].class, Empty.class, Priority.BULK);
    private static final Duration TIMEOUT = Duration.ofSeconds(50);

    @TempDir
    Path directory;

    private final RpcHandlers serverHandlers = new RpcHandlers().register(ECHO, (request, _) -> request);
    private final RpcHandlers clientHandlers = new RpcHandlers();
    private final Deque<AutoCloseable> resources = new ArrayDeque<>();
    private final Random random = new Random(1);
    private TestingProxy proxy;

    @BeforeEach
    void startServer() throws IOException {
        RpcServer server = RpcServer.start("127.0.0.1", 0, createOptions("hub-1"), serverHandlers);
        resources.push(server);
        proxy = new TestingProxy(server.getPort());
        resources.push(proxy);
    }

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void concurrentCallsKeepTheirAttachments() {
        RpcClient client = startClient("hub-1", createOptions("hub-2"));
        List<Payload> requests = IntStream.range(0, 200)
                .mapToObj(index -> new Payload(
                        HexFormat.of().formatHex(generateBytes(random.nextInt(30_000))),
                        List.of(
                                generateBytes(index == 0 ? 30_000_000 : random.nextInt(50_000)),
                                new byte[0],
                                generateBytes(index))))
                .toList();
        var responses = requests.stream()
                .map(request -> client.call(ECHO, request, TIMEOUT))
                .toList();
        for (int index = 0; index < requests.size(); index++) {
            Payload response = responses.get(index).join();
            assertThat(response.description()).isEqualTo(requests.get(index).description());
            assertThat(Arrays.deepEquals(
                            response.chunks().toArray(),
                            requests.get(index).chunks().toArray()))
                    .isTrue();
        }
    }

    /** The pacer's clock stands still, so it lets only a few batches pass. */
    @Test
    void pacedConnectionSendsControlMessagesAheadOfWaitingBulk() {
        AtomicLong nanos = new AtomicLong();
        SendPacer pacer = new SendPacer(() -> 2, nanos::get);
        serverHandlers.register(UPLOAD, (_, _) -> Empty.INSTANCE).register(PROBE, (_, _) -> Empty.INSTANCE);
        RpcClient client = startClient("hub-1", createOptions("site-7").withPacers(_ -> pacer));

        CompletableFuture<Empty> upload = client.call(UPLOAD, generateBytes(50_000), TIMEOUT);
        client.call(PROBE, Empty.INSTANCE, TIMEOUT).join();

        assertThat(upload).isNotDone();
        while (!upload.isDone()) {
            nanos.addAndGet(pacer.getDelayNanos(Priority.BULK));
            Thread.onSpinWait();
        }
        upload.join();
        assertThat(Duration.ofNanos(nanos.get())).isBetween(Duration.ofMillis(180), Duration.ofMillis(260));
    }

    @Test
    void serverCallsClientOnAcceptedConnection() {
        CompletableFuture<RpcConnection> accepted = new CompletableFuture<>();
        serverHandlers.addListener(new ConnectionListener() {
            @Override
            public void onConnected(RpcConnection connection) {
                accepted.complete(connection);
            }
        });
        clientHandlers.register(
                ECHO,
                (_, call) -> new Payload(
                        call.getPeerName() + " " + Thread.currentThread().isVirtual(), List.of()));
        startClient("hub-1", createOptions("site-7"));
        assertThat(accepted.join().getPeerName()).isEqualTo("site-7");
        assertThat(accepted.join()
                        .call(ECHO, new Payload("", List.of()), TIMEOUT)
                        .join()
                        .description())
                .isEqualTo("hub-1 true");
    }

    @Test
    void errorsAndPeerRestrictionsReachCaller() {
        serverHandlers.restrictTo("hub-2"::equals).register(PROBE, (_, _) -> {
            throw new CarpoolException(ErrorCode.DIVISION_BY_ZERO, "division by zero");
        });
        RpcClient hub = startClient("hub-1", createOptions("hub-2"));
        assertThat(awaitError(hub.call(PROBE, Empty.INSTANCE, TIMEOUT), ErrorCode.DIVISION_BY_ZERO))
                .hasMessage("division by zero");
        awaitError(hub.call(UPLOAD, new byte[1], TIMEOUT), ErrorCode.CANNOT_CONNECT_NOW);
        awaitError(
                startClient("hub-1", createOptions("site-7")).call(PROBE, Empty.INSTANCE, TIMEOUT),
                ErrorCode.INSUFFICIENT_PRIVILEGE);
    }

    @Test
    void unexpectedNameAndForeignAuthorityAreRefused() {
        RpcClient misdirected = startClient("hub-9", createOptions("site-7"));
        assertThat(awaitError(misdirected.call(PROBE, Empty.INSTANCE, TIMEOUT), ErrorCode.CONNECTION_FAILURE))
                .hasMessageContaining("Expected a certificate for hub-9, but got hub-1");
        Path foreignDirectory = directory.resolve("foreign");
        TlsFiles foreign =
                CertificateAuthority.loadOrCreate(foreignDirectory).issue("site-8", List.of(), foreignDirectory);
        TlsFiles files = new TlsFiles(directory.resolve("ca.pem"), foreign.certificateFile(), foreign.keyFile());
        awaitError(
                startClient("hub-1", RpcOptions.of("site-8", files)).call(PROBE, Empty.INSTANCE, TIMEOUT),
                ErrorCode.CONNECTION_FAILURE);
    }

    @Test
    void cancellationAndTimeoutReachHandler() throws InterruptedException {
        List<CompletableFuture<Empty>> handlerFutures = new CopyOnWriteArrayList<>();
        serverHandlers.registerAsync(PROBE, (_, _) -> {
            CompletableFuture<Empty> future = new CompletableFuture<>();
            handlerFutures.add(future);
            return future;
        });
        RpcClient client = startClient("hub-1", createOptions("hub-2"));
        CompletableFuture<Empty> call = client.call(PROBE, Empty.INSTANCE, TIMEOUT);
        waitUntil(() -> handlerFutures.size() == 1);
        call.cancel(false);
        waitUntil(() -> handlerFutures.getFirst().isCancelled());
        assertThat(awaitError(client.call(PROBE, Empty.INSTANCE, Duration.ofMillis(500)), ErrorCode.CONNECTION_FAILURE))
                .isInstanceOf(RpcTimeoutException.class);
        waitUntil(() -> handlerFutures.size() == 2 && handlerFutures.getLast().isCancelled());
    }

    @Test
    void partitionFailsPendingCallAndClientReconnects() {
        RpcClient client = startClient("hub-1", createOptions("hub-2"));
        Payload payload = new Payload("text", List.of());
        assertThat(client.call(ECHO, payload, TIMEOUT).join()).isEqualTo(payload);
        proxy.dropping = true;
        CarpoolException error = awaitError(client.call(ECHO, payload, TIMEOUT), ErrorCode.CONNECTION_FAILURE);
        proxy.dropping = false;
        assertThat(error).hasMessageContaining("Lost the connection to hub-1");
        assertThat(client.awaitConnection(TIMEOUT)
                        .join()
                        .call(ECHO, payload, TIMEOUT)
                        .join())
                .isEqualTo(payload);
    }

    @Test
    void deltaOvertakesBulkOnSlowLinkAndCancelledBulkStops() throws InterruptedException {
        serverHandlers.register(UPLOAD, (_, _) -> Empty.INSTANCE);
        RpcClient client = startClient("hub-1", createOptions("site-7"));
        proxy.clientBytesPerMs = 125;
        // The link stops at each byte limit, so a delay of this thread adds no bytes.
        proxy.maxClientBytes = 100_001;
        CompletableFuture<Empty> bulk = client.call(UPLOAD, generateBytes(20_000_000), TIMEOUT);
        waitUntil(() -> proxy.clientBytes.get() > 100_000);
        long startBytes = proxy.clientBytes.get();
        CompletableFuture<Payload> delta = client.call(ECHO, new Payload("delta", List.of()), TIMEOUT);
        // The proxy passes the limit by less than one read.
        proxy.maxClientBytes = startBytes + 400_000 - TestingProxy.BUFFER_BYTES;
        assertThat(delta)
                .as("A delta behind fewer than 400,000 bytes of bulk data")
                .succeedsWithin(TIMEOUT);
        assertThat(bulk.cancel(false)).isTrue();
        proxy.maxClientBytes = Long.MAX_VALUE;
        client.call(ECHO, new Payload("delta", List.of()), TIMEOUT).join();
        proxy.clientBytesPerMs = Integer.MAX_VALUE;
        client.call(UPLOAD, generateBytes(100_000), TIMEOUT).join();
        assertThat(proxy.clientBytes.get()).isLessThan(2_000_000);
    }

    @Test
    void smallBulkMessageOvertakesALargeOneOnTheBackbone() throws InterruptedException {
        serverHandlers.register(UPLOAD, (_, _) -> Empty.INSTANCE);
        RpcClient client = startClient("hub-1", createOptions("hub-2"));
        proxy.maxClientBytes = 12_000_000;
        proxy.clientBytesPerMs = 10_000;
        CompletableFuture<Empty> large = client.call(UPLOAD, generateBytes(20_000_000), TIMEOUT);
        waitUntil(() -> proxy.clientBytes.get() > 100_000);

        assertThat(client.call(UPLOAD, generateBytes(1000), TIMEOUT)).succeedsWithin(TIMEOUT);
        assertThat(large.cancel(false)).isTrue();
        proxy.maxClientBytes = Long.MAX_VALUE;
    }

    @Test
    void countersEqualProxyBytes() throws InterruptedException {
        AtomicLong tagged = new AtomicLong();
        AtomicLong untagged = new AtomicLong();
        AtomicLong received = new AtomicLong();
        RpcClient client = startClient("hub-1", createOptions("site-7").withByteListener(new ByteListener() {
            @Override
            public void onSent(long taggedBytes, long untaggedBytes) {
                tagged.addAndGet(taggedBytes);
                untagged.addAndGet(untaggedBytes);
            }

            @Override
            public void onReceived(long bytes) {
                received.addAndGet(bytes);
            }
        }));
        List<AtomicLong> meters = Stream.generate(AtomicLong::new).limit(20).toList();
        List<CompletableFuture<Payload>> calls = new ArrayList<>();
        for (int index = 0; index < meters.size(); index++) {
            Payload payload = new Payload("chunk", List.of(generateBytes(index * 7000)));
            calls.add(client.call(ECHO, payload, CallOptions.of(TIMEOUT).withMeter(meters.get(index)::addAndGet)));
            calls.add(client.call(ECHO, new Payload("untagged", List.of()), TIMEOUT));
        }
        calls.forEach(CompletableFuture::join);
        waitUntil(() ->
                tagged.get() + untagged.get() == proxy.clientBytes.get() && received.get() == proxy.serverBytes.get());
        assertThat(meters.stream().mapToLong(AtomicLong::get).sum()).isEqualTo(tagged.get());
        for (int index = 1; index < meters.size(); index++) {
            assertThat(meters.get(index).get()).isBetween(index * 7000L, index * 7100L + 100);
        }
    }

    @Test
    void repeatedContentAndOneWayMessagesCostFewBytes() throws InterruptedException {
        AtomicInteger uploadCount = new AtomicInteger();
        serverHandlers.register(UPLOAD, (_, _) -> {
            uploadCount.incrementAndGet();
            return Empty.INSTANCE;
        });
        // The reply to a ping would count as the server's bytes.
        Liveness withoutPings = new Liveness(Duration.ofHours(1), Duration.ofHours(1), Duration.ofHours(1));
        RpcClient client = startClient("hub-1", createOptions("site-7").withLiveness(withoutPings, withoutPings));
        Payload definition = new Payload(HexFormat.of().formatHex(generateBytes(1000)), List.of());
        client.call(ECHO, definition, TIMEOUT).join();
        AtomicLong repeatBytes = new AtomicLong();
        client.call(ECHO, definition, CallOptions.of(TIMEOUT).withMeter(repeatBytes::addAndGet))
                .join();
        assertThat(repeatBytes.get()).isBetween(1L, 80L);

        long serverBytes = proxy.serverBytes.get();
        AtomicLong oneWayBytes = new AtomicLong();
        client.send(UPLOAD, generateBytes(100), CallOptions.of(TIMEOUT).withMeter(oneWayBytes::addAndGet))
                .join();
        waitUntil(() -> uploadCount.get() == 1 && oneWayBytes.get() > 0);
        assertThat(oneWayBytes.get()).isBetween(100L, 160L);
        assertThat(proxy.serverBytes.get()).isEqualTo(serverBytes);
    }

    @Test
    void connectionEndsWhenThePeersAuthorityIsNoLongerTrusted() throws Exception {
        RpcOptions options = createOptions("site-7");
        CompletableFuture<RpcConnection> closed = new CompletableFuture<>();
        serverHandlers.addListener(new ConnectionListener() {
            @Override
            public void onDisconnected(RpcConnection connection) {
                closed.complete(connection);
            }
        });
        startClient("hub-1", options)
                .call(ECHO, new Payload("", List.of()), TIMEOUT)
                .join();

        CertificateAuthority.loadOrCreate(directory.resolve("next"));
        Files.write(options.tls().caFile(), Files.readAllBytes(directory.resolve("next/ca.pem")));

        assertThat(closed.get().getPeerName()).isEqualTo("site-7");
    }

    private RpcOptions createOptions(String nodeName) {
        return RpcOptions.of(
                nodeName,
                CertificateAuthority.loadOrCreate(directory).issue(nodeName, List.of("127.0.0.1"), directory));
    }

    private RpcClient startClient(String peerName, RpcOptions options) {
        RpcClient client = RpcClient.start(
                new NodeAddress(peerName, "127.0.0.1", proxy.getPort(), 0, "north"), options, clientHandlers);
        resources.push(client);
        return client;
    }

    private byte[] generateBytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static CarpoolException awaitError(CompletableFuture<?> future, ErrorCode expectedCode) {
        Throwable thrown = catchThrowable(future::join);
        assertThat(thrown).isNotNull();
        CarpoolException error = CarpoolException.from(thrown);
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
        return error;
    }

    /** The class's timeout fails the test if condition never holds. */
    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }
}
