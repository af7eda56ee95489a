package dev.carpool.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BodyBudgetTest {
    private static final int MAX_BODY_BYTES = 16 << 20;

    @ParameterizedTest
    @CsvSource({"64, 1", "256, 2", "512, 4", "8192, 6"})
    void limitsTheBodiesToAShareOfTheHeap(long heapMib, long expectedCount) {
        BodyBudget budget = new BodyBudget(MAX_BODY_BYTES, heapMib << 20);

        assertThat(countReservations(budget, "loader", User.UserRole.SOURCE)).isEqualTo(expectedCount);
        assertThat(countReservations(budget, "till", User.UserRole.SOURCE)).isOne();
        assertThat(countReservations(budget, "operator", User.UserRole.OPERATOR))
                .isOne();
    }

    private static long countReservations(BodyBudget budget, String name, User.UserRole role) {
        User user = new User(name, role, 0, "", "", null, Map.of(), Privileges.ALL);
        return IntStream.range(0, 10)
                .filter(_ -> budget.tryReserve(user, MAX_BODY_BYTES))
                .count();
    }
}
