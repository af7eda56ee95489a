package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.WriteTracker;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubCopies;
import dev.carpool.protocol.PageKeys;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultRepairerTest {
    private static final List<String> HUB_NAMES = List.of("hub-1", "hub-2", "hub-3");
    private static final long DIGEST = 42;
    private static final List<List<String>> ROWS = List.of(List.of("1"));
    private static final ResultPage PAGE = ResultPage.create(
            new ResultPage.Key(ResultPage.createResultId(new SplittableRandom(1), 1000), 0),
            DIGEST,
            ResultPage.encodeRows(ROWS));

    private final Map<String, Hub> liveHubs = new HashMap<>();
    private final Map<String, Path> directoriesByHub = new HashMap<>();
    private final Map<String, String> zonesByHub = new TreeMap<>(Map.of("hub-1", "a", "hub-2", "a", "hub-3", "a"));
    private final Semaphore storeCalls = new Semaphore(0);
    private CompletableFuture<Boolean> storeGate = CompletableFuture.completedFuture(true);
    private final AtomicLong nanos = new AtomicLong();
    private int startCount;
    private Instant now = Instant.ofEpochSecond(1000);

    @TempDir
    private Path directory;

    private record Hub(ResultLog log, ResultRepairer repairer, WriteTracker writes) {}

    @BeforeEach
    void startHubs() {
        HUB_NAMES.forEach(this::startEmptyHub);
        getHub("hub-1").log().appendPage(PAGE).join();
    }

    @AfterEach
    void stopHubs() {
        liveHubs.values().forEach(hub -> hub.log().close());
    }

    @Test
    void refillsAHubThatRestartsWithAnEmptyDisk() {
        storeSecondCopy();
        stopHub("hub-2");
        runPasses(1);
        startEmptyHub("hub-2");

        runPasses(1);

        assertThat(getHub("hub-2").log().readPage(PAGE.key()).decodeRows(PAGE.key(), DIGEST))
                .isEqualTo(ROWS);
        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isFalse();
    }

    @Test
    void copiesToAThirdHubOnceTheSecondStaysUnreachable() {
        storeSecondCopy();
        stopHub("hub-2");

        runPasses(ResultRepairer.MAX_FAILED_PASS_COUNT);
        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isFalse();
        runPasses(1);
        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void avoidsAHubWhoseDiskHasStalledAndFillsItAfterwards() {
        stopHub("hub-3");
        getHub("hub-1").repairer().recordCopy(PAGE.key(), "hub-1");
        try (var _ = getHub("hub-2").writes().beginWrite()) {
            nanos.addAndGet(WriteTracker.STALL_THRESHOLD.toNanos());
            runPasses(1);
            assertThat(storeCalls.availablePermits()).isZero();
        }

        runPasses(1);

        assertThat(getHub("hub-2").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void copiesASinglePageOnceAnotherHubIsLive() {
        stopHub("hub-2");
        stopHub("hub-3");
        getHub("hub-1").repairer().recordCopy(PAGE.key(), "hub-1");
        runPasses(1);
        startEmptyHub("hub-3");

        runPasses(1);

        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void restartedHubFindsTheOtherCopyAndKeepsRepairingIt() {
        storeSecondCopy();
        restartHub("hub-1");
        runPasses(2);
        assertThat(countCopies()).isEqualTo(2);

        stopHub("hub-2");
        startEmptyHub("hub-2");
        runPasses(1);

        assertThat(getHub("hub-2").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void restartedHubReplacesACopyThatWasLostMeanwhile() {
        storeSecondCopy();
        stopHub("hub-2");
        restartHub("hub-1");
        runPasses(ResultRepairer.MAX_FAILED_PASS_COUNT);
        assertThat(countCopies()).isEqualTo(1);

        runPasses(1);

        assertThat(countCopies()).isEqualTo(2);
    }

    @Test
    void oldResultIsNotCopiedAgain() {
        now = now.plus(Duration.ofHours(3));
        restartHub("hub-1");

        runPasses(2);

        assertThat(countCopies()).isEqualTo(1);
    }

    @Test
    void clockJumpDoesNotEndTheRepair() {
        storeSecondCopy();
        now = now.plus(Duration.ofHours(3));
        runPasses(1);
        stopHub("hub-2");
        startEmptyHub("hub-2");

        runPasses(1);

        assertThat(countCopies()).isEqualTo(2);
    }

    @Test
    void repairResumesOnceTheClockOfARestartIsCorrected() {
        now = now.plus(Duration.ofHours(3));
        restartHub("hub-1");
        runPasses(1);
        now = now.minus(Duration.ofHours(3));

        runPasses(1);

        assertThat(countCopies()).isEqualTo(2);
    }

    @Test
    void replacesACorruptCopy() throws IOException {
        storeSecondCopy();
        Path file = Objects.requireNonNull(directoriesByHub.get("hub-2")).resolve("0".repeat(19) + ".pages");
        byte[] content = Files.readAllBytes(file);
        content[content.length - 1] ^= 1;
        Files.write(file, content);

        getHub("hub-2").repairer().runPass();
        runPasses(1);

        assertThat(getHub("hub-2").log().readPage(PAGE.key()).decodeRows(PAGE.key(), DIGEST))
                .isEqualTo(ROWS);
    }

    @Test
    void sendsPagesWithoutWaitingForEachOne() throws InterruptedException {
        for (int index = 1; index <= 20; index++) {
            ResultPage page = ResultPage.create(
                    new ResultPage.Key(PAGE.key().resultId(), index), DIGEST, ResultPage.encodeRows(ROWS));
            getHub("hub-1").log().appendPage(page).join();
            getHub("hub-1").repairer().recordCopy(page.key(), "hub-2");
        }
        storeGate = new CompletableFuture<>();

        CompletableFuture<Void> pass = CompletableFuture.runAsync(() -> runPasses(1), Thread::startVirtualThread);

        assertThat(storeCalls.tryAcquire(20, 60, TimeUnit.SECONDS)).isTrue();
        storeGate.complete(true);
        pass.join();
        assertThat(getHub("hub-2").log().getKeys()).hasSize(20);
    }

    @Test
    void emptyHubIsRefillingUntilItHasThePagesOfItsReachablePeers() {
        storeSecondCopy();
        stopHub("hub-2");
        stopHub("hub-3");
        startEmptyHub("hub-2");
        ResultRefiller refiller = new ResultRefiller(
                List.of("hub-1", "hub-3"),
                new DirectCaller("hub-2"),
                getHub("hub-2").repairer()::refillHub);

        assertThat(refiller.exchangePages("hub-3")).isTrue();
        storeGate = CompletableFuture.failedFuture(new CarpoolException(ErrorCode.DISK_FULL, "full"));
        assertThat(refiller.exchangePages("hub-1")).isFalse();
        assertThat(refiller.findRefillReason()).isPresent();
        storeGate = CompletableFuture.completedFuture(true);
        assertThat(refiller.exchangePages("hub-1")).isTrue();

        assertThat(refiller.findRefillReason()).isEmpty();
        assertThat(getHub("hub-2").log().hasPage(PAGE.key())).isTrue();
        long epoch = getHub("hub-2").repairer().describeCopies().epoch();
        assertThat(getHub("hub-1").repairer().describeCopies().peers())
                .contains(new HubCopies.PeerPages("hub-2", epoch, 1));
    }

    @Test
    void refillIncludesPagesFromBeforeTheSendersRestart() {
        storeSecondCopy();
        restartHub("hub-1");
        stopHub("hub-2");
        startEmptyHub("hub-2");
        assertThat(getHub("hub-1").repairer().describeCopies().unverifiedPageCount())
                .isEqualTo(1);

        assertThat(getHub("hub-1").repairer().refillHub("hub-2")).isTrue();

        assertThat(countCopies()).isEqualTo(2);
        assertThat(getHub("hub-1").repairer().describeCopies().unverifiedPageCount())
                .isZero();
    }

    @Test
    void replacesTheCopyOfARemovedHubAtOnce() {
        storeSecondCopy();
        stopHub("hub-2");
        zonesByHub.remove("hub-2");

        runPasses(1);

        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void movesACopyToAnotherZoneOnceThatIsReachable() {
        zonesByHub.put("hub-3", "b");
        stopHub("hub-3");
        storeSecondCopy();
        startEmptyHub("hub-3");

        runPasses(1);

        assertThat(getHub("hub-3").log().hasPage(PAGE.key())).isTrue();
    }

    @Test
    void runningHubIsRefillingWhileAPeerHasTheOnlyCopy() {
        stopHub("hub-3");
        getHub("hub-1").repairer().recordCopy(PAGE.key(), "hub-1");
        List<String> peerNames = List.of("hub-1", "hub-3");
        assertThat(SingleCopyCheck.findRefillReason(peerNames, new DirectCaller("hub-2")))
                .contains("Refilling result pages that have one copy: page_count=1");

        runPasses(1);

        assertThat(SingleCopyCheck.findRefillReason(peerNames, new DirectCaller("hub-2")))
                .isEmpty();
        assertThat(countCopies()).isEqualTo(2);
    }

    private long countCopies() {
        return liveHubs.values().stream()
                .filter(hub -> hub.log().hasPage(PAGE.key()))
                .count();
    }

    private void storeSecondCopy() {
        getHub("hub-2").log().appendPage(PAGE).join();
        getHub("hub-1").repairer().recordCopy(PAGE.key(), "hub-2");
        runPasses(1);
    }

    private void runPasses(int passCount) {
        for (int index = 0; index < passCount; index++) {
            getHub("hub-1").repairer().runPass();
        }
    }

    private Hub getHub(String name) {
        return Objects.requireNonNull(liveHubs.get(name));
    }

    private void stopHub(String name) {
        getHub(name).log().close();
        liveHubs.remove(name);
    }

    private void restartHub(String name) {
        stopHub(name);
        startHub(name);
    }

    private void startEmptyHub(String name) {
        directoriesByHub.put(name, directory.resolve("disk-" + startCount++));
        startHub(name);
    }

    private void startHub(String name) {
        WriteTracker writes = new WriteTracker(nanos::get);
        ResultLog log = ResultLog.open(
                new ResultLog.Options(Objects.requireNonNull(directoriesByHub.get(name)), Duration.ofHours(1), 1 << 20),
                () -> 0,
                writes);
        liveHubs.put(
                name,
                new Hub(
                        log,
                        new ResultRepairer(
                                name,
                                log,
                                new DirectCaller(name),
                                () -> zonesByHub.entrySet().stream()
                                        .map(hub -> new NodeAddress(hub.getKey(), "", 0, 0, "", hub.getValue()))
                                        .toList(),
                                () -> now),
                        writes));
    }

    private final class DirectCaller implements HubCaller {
        private final String callerName;

        DirectCaller(String callerName) {
            this.callerName = callerName;
        }

        @Override
        public <Q, R> CompletableFuture<R> call(String name, RpcMethod<Q, R> method, Q request, Duration timeout) {
            Hub hub = liveHubs.get(name);
            if (hub == null) {
                return CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, name));
            }
            if (method.equals(ResultRefiller.METHOD)) {
                return CompletableFuture.completedFuture(method.responseType()
                        .cast(new ResultRefiller.Reply(hub.repairer().refillHub(callerName))));
            }
            if (method.equals(HubCopies.METHOD)) {
                return CompletableFuture.completedFuture(method.responseType()
                        .cast(new HubCopies(hub.repairer().describeCopies(), IntRanges.EMPTY, IntRanges.EMPTY, null)));
            }
            storeCalls.release(request instanceof ResultPage ? 1 : 0);
            CompletableFuture<?> reply = request instanceof PageKeys keys
                    ? CompletableFuture.completedFuture(keys).thenApply(hub.repairer()::findMissingPagesForPeer)
                    : hub.log().appendPage((ResultPage) request).thenCombine(storeGate, (_, _) -> Empty.INSTANCE);
            return reply.thenApply(method.responseType()::cast);
        }
    }
}
