package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.config.User;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** users.json: every user's secrets, for the operator to hand out. Nodes receive only verifiers. */
record UserFile(int formatVersion, List<Entry> users) {
    static final String OPERATOR_NAME = "carpool";

    private static final int FORMAT_VERSION = 1;

    UserFile {
        JsonFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }

    record Entry(Account account, String token, String password, User verifiers) {}

    /** Rewrites the file with the operator first, then the accounts. Unchanged accounts keep their secrets. */
    static UserFile update(Path file, List<Account> accounts) throws IOException {
        List<Entry> existing =
                Files.exists(file) ? JsonFiles.read(file, UserFile.class).users() : List.of();
        List<Entry> entries = Stream.concat(Stream.of(new Account(OPERATOR_NAME, "operator", 0)), accounts.stream())
                .map(account -> existing.stream()
                        .filter(entry -> entry.account().equals(account))
                        .findFirst()
                        .orElseGet(() -> createEntry(account)))
                .toList();
        ClusterSpec.require(
                entries.stream().map(entry -> entry.account().name()).distinct().count() == entries.size(),
                "a user name occurs twice, or is the reserved name " + OPERATOR_NAME);
        UserFile result = new UserFile(FORMAT_VERSION, entries);
        JsonFiles.write(file, result);
        return result;
    }

    private static Entry createEntry(Account account) {
        String token = Credentials.generateSecret();
        String password = Credentials.generateSecret();
        return new Entry(
                account,
                token,
                password,
                Credentials.createUser(account.name(), account.getUserRole(), account.siteId(), token, password));
    }
}
