package dev.carpool.hub.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.fairness.ResultLimit;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.ReserveResult;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.rpc.Empty;
import dev.carpool.transport.rpc.RpcMethod;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores results on a merge hub and its replica, whose logs are small. */
@Timeout(60)
class ResultSpaceTest implements HubCaller {
    private final AtomicLong nanos = new AtomicLong();
    private final SplittableRandom ids = new SplittableRandom(1);

    @TempDir
    private Path directory;

    private ResultLog localLog;
    private ResultLog replicaLog;

    @AfterEach
    void closeLogs() {
        localLog.close();
        replicaLog.close();
    }

    @ParameterizedTest
    @CsvSource({"8, 64", "64, 8"})
    void aResultThatOneHubCannotHoldLeavesNoPageAndNoReservation(int localMib, int replicaMib) {
        openLogs(localMib, replicaMib);

        assertRefused(1, 10_000);

        assertThat(localLog.getKeys()).isEmpty();
        assertThat(replicaLog.getKeys()).isEmpty();
        storeResult(2, 6000);
    }

    @Test
    void oneUserLeavesSpaceToAnotherUntilItsResultsExpire() {
        openLogs(8, 8);
        storeResult(1, 6600);

        assertRefused(1, 800);
        storeResult(2, 800);

        nanos.addAndGet(Duration.ofMinutes(61).toNanos());
        storeResult(2, 1);
        storeResult(1, 6600);
    }

    @Test
    void theReservationOfAFailedMergeHubExpires() {
        openLogs(8, 8);
        replicaLog.getSpace().reserveResult(new ReserveResult("abandoned", 1, 6 << 20));
        assertRefused(2, 3000);

        nanos.addAndGet(Duration.ofSeconds(61).toNanos());

        storeResult(2, 3000);
    }

    /** Calls the replica. */
    @Override
    public <Q, R> CompletableFuture<R> call(String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
        CompletableFuture<?> reply = request instanceof ReserveResult reservation
                ? CompletableFuture.runAsync(() -> replicaLog.getSpace().reserveResult(reservation))
                : replicaLog.appendPage((ResultPage) request);
        return reply.thenApply(_ -> method.responseType().cast(Empty.INSTANCE));
    }

    private void openLogs(long localMib, long replicaMib) {
        localLog = ResultLog.open(
                new ResultLog.Options(directory.resolve("local"), Duration.ofHours(1), localMib << 20), nanos::get);
        replicaLog = ResultLog.open(
                new ResultLog.Options(directory.resolve("replica"), Duration.ofHours(1), replicaMib << 20), nanos::get);
    }

    private void assertRefused(int shareId, int kibCount) {
        assertThatThrownBy(() -> storeResult(shareId, kibCount))
                .hasFieldOrPropertyWithValue("code", ErrorCode.DISK_FULL);
    }

    /** Each row has 1 KiB that does not compress. */
    private void storeResult(int shareId, int kibCount) {
        ResultReplicator replicator = new ResultReplicator(
                "local", localLog, this, new ResultRepairer("local", localLog, this, List::of, InstantSource.system()));
        Random random = new Random(1);
        byte[] value = new byte[1024];
        try (EncodedResult result = EncodedResult.encodeRows(new ResultLimit("limit", 64), directory, output -> {
            for (int row = 0; row < kibCount; row++) {
                random.nextBytes(value);
                output.accept(List.of(Base64.getEncoder().encodeToString(value)));
            }
        })) {
            List<String> hubs = CarpoolException.joinOrThrow(new WorkOwner(new Share(shareId, 1))
                    .call(() ->
                            replicator.storeResult(ResultPage.createResultId(ids, 1000), result, List.of("replica"))));
            assertThat(hubs).containsExactly("local", "replica");
        }
    }
}
