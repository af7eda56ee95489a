package dev.carpool.coordinator.query;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueryTextLimitTest {
    private final Map<String, Long> activeLengthsByUser = new HashMap<>();
    private final QueryTextLimit limit = new QueryTextLimit(32 * 1000, () -> activeLengthsByUser);

    @Test
    void countsActiveAndReservedTextAndLeavesAFifthForOtherUsers() {
        activeLengthsByUser.put("ann", 500L);
        limit.reserve("ann", 300);

        assertThatThrownBy(() -> limit.reserve("ann", 1)).isInstanceOf(OverloadException.class);
        limit.reserve("bob", 200);
        assertThatThrownBy(() -> limit.reserve("cat", 1)).isInstanceOf(OverloadException.class);
        assertThatCode(() -> limit.reserve("ann", 0)).doesNotThrowAnyException();
    }

    @Test
    void admitsQueriesAboveTheLimitOneAtATime() {
        limit.reserve("ann", 5000);
        assertThatThrownBy(() -> limit.reserve("bob", 5000)).isInstanceOf(OverloadException.class);

        limit.release("ann", 5000);

        assertThatCode(() -> limit.reserve("bob", 5000)).doesNotThrowAnyException();
    }
}
