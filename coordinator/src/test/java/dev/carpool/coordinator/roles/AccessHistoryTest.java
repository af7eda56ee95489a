package dev.carpool.coordinator.roles;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.roles.AccessFact.Granted;
import dev.carpool.coordinator.roles.AccessFact.Ownership;
import dev.carpool.coordinator.roles.AccessFact.RoleAttributes;
import dev.carpool.coordinator.roles.AccessFact.UserDefinition;
import dev.carpool.coordinator.roles.AccessHistory.Period;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccessHistoryTest {
    @Test
    void everyKindOfFactSurvivesSerialization() {
        AccessHistory history = AccessHistory.EMPTY.replaceFacts(
                Set.of(
                        new Granted(Permission.ofRole("ana", "north", Privilege.MEMBER)),
                        new Ownership("id", "ana", null)),
                Set.of(
                        new RoleAttributes("north", 1, true, IntRanges.of(3)),
                        new UserDefinition("ana", User.UserRole.ANALYST, Privileges.ALL)),
                7);

        assertThat(Json.fromText(Json.toText(history), AccessHistory.class)).isEqualTo(history);
    }

    @Test
    void fullHistoryForgetsTheOldestEndedPeriodButNoStart() {
        AccessFact ended = new RoleAttributes("north", 1, true, IntRanges.of(3));
        AccessFact present = new RoleAttributes("north", 1, true, null);
        Set<AccessFact> others = IntStream.range(0, AccessHistory.MAX_ENDED_COUNT)
                .<AccessFact>mapToObj(number -> new RoleAttributes("other" + number, 1, true, null))
                .collect(Collectors.toSet());

        AccessHistory history = AccessHistory.EMPTY
                .replaceFacts(Set.of(ended), Set.of(present), 7)
                .replaceFacts(others, Set.of(), 8);

        assertThat(history.listPeriods(Set.of(present), 0).stream().filter(period -> !others.contains(period.fact())))
                .containsExactly(new Period(present, 7, Long.MAX_VALUE));
    }
}
