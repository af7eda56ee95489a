package dev.carpool.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.ResultPage;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HubResultReaderTest {
    private static final List<List<String>> ROWS = List.of(List.of("1"));
    private static final long DIGEST = 7;

    private final List<String> otherHubs = new ArrayList<>();

    /** Each hub behaves as its name says. */
    private final ResultReader reader = new HubResultReader(
            new HubCaller() {
                @Override
                public <Q, R> CompletableFuture<R> call(
                        String hub, RpcMethod<Q, R> method, Q request, Duration timeout) {
                    return switch (hub) {
                        case "paused" -> new CompletableFuture<>();
                        case "down" ->
                            CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, hub));
                        case "wiped" ->
                            CompletableFuture.failedFuture(new CarpoolException(ErrorCode.UNDEFINED_OBJECT, hub));
                        default ->
                            CompletableFuture.completedFuture(method.responseType()
                                    .cast(ResultPage.create(
                                            (ResultPage.Key) request,
                                            hub.equals("intact") ? DIGEST : 8,
                                            ResultPage.encodeRows(ROWS))));
                    };
                }
            },
            () -> otherHubs);

    @ParameterizedTest
    @ValueSource(strings = {"paused", "down", "wiped", "corrupt"})
    void readsTheOtherCopy(String firstHub) {
        assertThat(readPage(firstHub, "intact")).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @CsvSource({
        "corrupt, corrupt, DATA_CORRUPTED",
        "wiped, wiped, UNDEFINED_OBJECT",
        "removed, wiped, UNDEFINED_OBJECT",
        "wiped, down, CONNECTION_FAILURE"
    })
    void failsWhenNoCopyIsReadable(String firstHub, String secondHub, ErrorCode expectedCode) {
        assertThatThrownBy(() -> readPage(firstHub, secondHub))
                .extracting(error -> CarpoolException.from(error).getCode())
                .isEqualTo(expectedCode);
    }

    @Test
    void reportsUnreachableCopiesOnlyIfAnotherHubReplies() {
        assertThatThrownBy(() -> readPage("down")).cause().isExactlyInstanceOf(CarpoolException.class);

        otherHubs.add("wiped");
        assertThatThrownBy(() -> readPage("down")).hasCauseInstanceOf(ResultReader.CopiesUnreachableException.class);
    }

    @Test
    void findsACopyThatARepairPutOnAnotherHub() {
        otherHubs.addAll(List.of("wiped", "intact"));

        assertThat(readPage("down", "wiped")).isEqualTo(ROWS);
    }

    private List<List<String>> readPage(String... hubs) {
        Stream.of(hubs).filter(hub -> !hub.equals("removed")).forEach(otherHubs::add);
        return reader.readPage(new ResultHandle("result", List.of(hubs), 1, 1, DIGEST), 0)
                .join();
    }
}
