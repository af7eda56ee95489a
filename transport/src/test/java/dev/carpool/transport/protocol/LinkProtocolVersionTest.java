package dev.carpool.transport.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.UserList;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A site refuses unknown fields, so one that stayed connected across a change of these would never learn of a revocation. */
class LinkProtocolVersionTest {
    private static final Map<Integer, List<String>> USER_FIELDS_BY_VERSION = Map.of(
            12,
            List.of("version", "users", "grantVersionsByName", "revocations"),
            13,
            List.of("version", "users", "idsByName", "definitionVersionsByName", "suspendedNames", "revocations"),
            14,
            List.of("version", "users", "idsByName", "definitionVersionsByName", "suspendedNames", "revocations"));

    @Test
    void fieldsOfTheUsersAreThoseOfTheProtocolVersion() {
        assertThat(Arrays.stream(UserList.class.getRecordComponents()).map(RecordComponent::getName))
                .containsExactlyElementsOf(USER_FIELDS_BY_VERSION.get(LinkProtocol.VERSION));
    }
}
