package dev.carpool.site.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommitAuditTest {
    private static final User TILL = Credentials.createUser("till", User.UserRole.SOURCE, 1, "till", "till");
    private static final User OTHER = Credentials.createUser("other", User.UserRole.SOURCE, 1, "other", "other");
    private static final UserList USERS = new UserList(1, List.of(TILL, OTHER));

    @TempDir
    Path directory;

    private final List<String> events = new ArrayList<>();

    @Test
    void reportsTheCommitsOfARevokedTokenOnceAcrossRestarts() {
        CommitAudit audit = openAudit(openUsers());
        for (long version : List.of(10L, 20L, 30L)) {
            audit.recordCommit(TILL.tokenSha256(), "till", version);
            audit.recordCommit(OTHER.tokenSha256(), "other", version + 1);
        }
        // The site stores the revocation, and stops before the audit.
        openUsers().update(USERS.replaceUsers(15, List.of(OTHER)));

        openAudit(openUsers());
        openAudit(openUsers());

        assertThat(events)
                .containsExactly(
                        "till: revoked_version=15, later_commit_count=2, first_later_commit_version=20, last_commit_version=30");
    }

    @Test
    void reportsACommitThatEndsAfterTheRevocationAlsoUnderASlowClock() {
        LiveUsers users = openUsers();
        CommitAudit audit = openAudit(users);
        users.update(USERS.replaceUsers(15, List.of(OTHER)));

        audit.recordCommit(TILL.tokenSha256(), "till", 10);

        assertThat(events).containsExactly("till: revoked_version=15, later_commit_count=0, last_commit_version=10");
    }

    @Test
    void compactedFileOmitsNoLaterCommit() throws IOException {
        CommitAudit audit = openAudit(openUsers());
        for (long version = 1; version <= 50_000; version++) {
            audit.recordCommit(TILL.tokenSha256(), "till", version);
        }
        assertThat(Files.size(directory.resolve("commits"))).isLessThan(1 << 20);
        LiveUsers users = openUsers();
        openAudit(users);

        users.update(USERS.replaceUsers(18_001, List.of(OTHER)));

        assertThat(Long.parseLong(events.getFirst().replaceAll(".*later_commit_count=(\\d+).*", "$1")))
                .isBetween(32_000L, 32_500L);
    }

    @Test
    void synchronizationFailsUntilAFailedRecordIsOnTheDisk() throws IOException {
        CommitAudit audit = openAudit(openUsers());
        Path obstacle = Files.createDirectories(directory.resolve("commits/obstacle"));
        audit.recordCommit(TILL.tokenSha256(), "till", 20);

        assertThatThrownBy(audit::synchronizeFile)
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode()).isEqualTo(ErrorCode.IO_ERROR));
        Files.delete(obstacle);
        Files.delete(directory.resolve("commits"));
        audit.synchronizeFile();

        openUsers().update(USERS.replaceUsers(15, List.of(OTHER)));
        openAudit(openUsers());
        assertThat(events).singleElement().asString().contains("later_commit_count=1,");
    }

    private CommitAudit openAudit(LiveUsers users) {
        CommitAudit audit =
                new CommitAudit(directory.resolve("commits"), (user, detail) -> events.add(user + ": " + detail));
        audit.followUsers(users);
        return audit;
    }

    private LiveUsers openUsers() {
        return new LiveUsers(new NodeConfig(
                "site-1",
                Role.SITE,
                1,
                "127.0.0.1",
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                null,
                USERS.users(),
                null,
                null,
                Settings.EMPTY));
    }
}
