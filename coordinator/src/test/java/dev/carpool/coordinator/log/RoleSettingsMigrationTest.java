package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.coordinator.roles.RoleState;
import dev.carpool.core.config.Revocations;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoleSettingsMigrationTest {
    @ParameterizedTest
    @CsvSource({"4, Finance", "5, finance"})
    void storedSearchPathKeepsItsMeaning(byte formatVersion, String expectedName) throws IOException {
        Role role = new Role(
                "ana",
                true,
                true,
                null,
                null,
                null,
                null,
                Map.of("search_path", "Finance, $user, public"),
                1,
                1,
                0,
                1,
                List.of());
        Command command = new Command.ChangeRoles(
                0,
                0,
                new RoleState.Change(
                        1, List.of(role), Set.of(), List.of(), Set.of(), null, Set.of(), List.of(), Set.of()),
                Revocations.NONE,
                null);
        byte[] entry = LogFormat.encodeEntry(List.of(LogFormat.encodeCommand(command)));
        entry[0] = formatVersion;
        QueryTable original = new QueryTable();
        original.apply(command, 1);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        LogFormat.writeSnapshot(original.createSnapshot(), output);
        byte[] snapshot = output.toByteArray();
        snapshot[0] = formatVersion;

        QueryTable replayed = new QueryTable();
        replayed.apply(LogFormat.decodeEntry(new ByteArrayInputStream(entry)).getFirst(), 1);
        QueryTable restored = new QueryTable();
        restored.restoreSnapshot(LogFormat.readSnapshot(new ByteArrayInputStream(snapshot)));

        assertThat(List.of(replayed, restored))
                .extracting(table -> Requester.parseSearchPath(
                        table.getRoles().rolesByName().get("ana").settings().get("search_path")))
                .containsOnly(List.of(expectedName, "$user", "public"));
    }
}
