package dev.carpool.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.MissingPages;
import dev.carpool.protocol.PageKeys;
import dev.carpool.transport.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A hub's name tells its state. The log lists the hubs "empty" and "full". */
class ResultCopiesTest {
    private static final List<ResultHandle> RESULTS = List.of(new ResultHandle("r", List.of("empty", "full"), 1, 2, 0));

    private final ResultCopies copies = new ResultCopies(new HubCaller() {
        @Override
        public <Q, R> CompletableFuture<R> call(String name, RpcMethod<Q, R> method, Q request, Duration timeout) {
            return name.equals("down")
                    ? CompletableFuture.failedFuture(new CarpoolException(ErrorCode.CONNECTION_FAILURE, name))
                    : CompletableFuture.completedFuture(method.responseType()
                            .cast(new MissingPages(0, name.equals("empty") ? ((PageKeys) request).keys() : List.of())));
        }
    });

    @Test
    void refusesToRemoveTheOnlyCopy() {
        assertThatThrownBy(() -> copies.checkRemoval(RESULTS, Set.of("full", "empty", "down"), Set.of("empty", "down")))
                .hasMessageContaining("1 results have no copy");
    }

    @Test
    void countsARepairedCopyAndIgnoresAStoppedHub() {
        assertThatCode(() -> {
                    copies.checkRemoval(RESULTS, Set.of("full", "empty", "repaired"), Set.of("repaired"));
                    copies.checkRemoval(RESULTS, Set.of("down", "empty"), Set.of("empty"));
                })
                .doesNotThrowAnyException();
    }
}
