package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.UserList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UserFileTest {
    @Test
    void rotationKeepsTheClustersDefinitionAfterTheDirectoryWasRewritten(@TempDir Path directory) throws IOException {
        List<Account> accounts = List.of(new Account("ana", "analyst", 0, Map.of(), null, null));
        UserFile configured = UserFile.read(directory.resolve("users.json")).withAccounts(accounts);
        UserList narrowed = new UserList(
                5,
                configured
                        .withAccounts(List.of(new Account("ana", "analyst", 0, Map.of(), List.of(1), null)))
                        .listVerifiers());
        UserFile rewritten = configured
                .withChangesOf(narrowed)
                .markPublished(narrowed, narrowed)
                .withAccounts(accounts);

        UserFile rotated = rewritten.withChangesOf(narrowed).startRotation("ana");

        assertThat(rotated.getEntry("ana").verifiers().privileges())
                .isEqualTo(narrowed.users().getLast().privileges());
    }
}
