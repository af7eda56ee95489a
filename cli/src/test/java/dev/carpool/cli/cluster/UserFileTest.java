package dev.carpool.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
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

    @Test
    void repeatedConfirmationKeepsTheLiveSecretsAfterALostReply(@TempDir Path directory) throws IOException {
        List<Account> accounts = List.of(new Account("till", "source", 1, Map.of(), null, null));
        UserFile lost = UserFile.update(directory.resolve("users.json"), accounts)
                .startRotation("till")
                .finishRotation("till");
        AtomicReference<UserList> cluster = new AtomicReference<>(new UserList(5, lost.listVerifiers()));
        ClusterUsers users = new ClusterUsers(new ClusterDirectory(directory));

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatIOException()
                    .isThrownBy(() -> users.confirmAccounts(accounts, cluster.get(), requested -> {
                        cluster.updateAndGet(current -> current.replaceUsers(current.version() + 1, requested));
                        throw new IOException("The reply was lost");
                    }));
        }

        assertThat(cluster.get().users().getLast().listVerifiers())
                .map(User.Verifiers::tokenSha256)
                .containsExactly(
                        Credentials.digestToken(
                                UserFile.read(users.getFile()).getEntry("till").token()),
                        Credentials.digestToken(lost.getEntry("till").token()));
    }
}
