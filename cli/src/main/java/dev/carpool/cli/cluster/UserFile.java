package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Account;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** users.json: every user's secrets, for the operator to hand out. Nodes receive only verifiers. */
record UserFile(int formatVersion, List<Entry> users) {
    static final String OPERATOR_NAME = "carpool";

    private static final int FORMAT_VERSION = 1;

    UserFile {
        JsonFiles.checkFormatVersion(formatVersion, FORMAT_VERSION);
    }

    record Entry(Account account, String token, String password, User verifiers) {}

    static UserFile read(Path file) throws IOException {
        return Files.exists(file) ? JsonFiles.read(file, UserFile.class) : new UserFile(FORMAT_VERSION, List.of());
    }

    /** Rewrites the file for the accounts, as {@link #withAccounts} describes. */
    static UserFile update(Path file, List<Account> accounts) throws IOException {
        UserFile result = read(file).withAccounts(accounts);
        JsonFiles.write(file, result);
        return result;
    }

    /** Returns the operator, then the accounts. An account keeps its secrets while it keeps its role and site. */
    UserFile withAccounts(List<Account> accounts) {
        List<Entry> entries = Stream.concat(
                        Stream.of(new Account(OPERATOR_NAME, "operator", 0, Map.of(), null, null)), accounts.stream())
                .map(this::createEntry)
                .toList();
        ClusterSpec.require(
                entries.stream().map(entry -> entry.account().name()).distinct().count() == entries.size(),
                "a user name occurs twice, or is the reserved name " + OPERATOR_NAME);
        return new UserFile(FORMAT_VERSION, entries);
    }

    /** Gives a user a new token and password. The old ones stay valid until {@link #finishRotation}. */
    UserFile startRotation(String name) {
        return replaceEntry(name, entry -> {
            ClusterSpec.require(
                    entry.verifiers().previous() == null,
                    "User " + name + " still has previous secrets; revoke them first with --finish");
            String token = Credentials.generateSecret();
            String password = Credentials.generateSecret();
            return new Entry(
                    entry.account(), token, password, Credentials.rotateSecrets(entry.verifiers(), token, password));
        });
    }

    UserFile finishRotation(String name) {
        return replaceEntry(
                name,
                entry -> new Entry(
                        entry.account(),
                        entry.token(),
                        entry.password(),
                        entry.verifiers()
                                .withVerifiers(entry.verifiers().listVerifiers().getFirst(), null)));
    }

    Entry getEntry(String name) {
        return users.stream()
                .filter(entry -> entry.account().name().equals(name))
                .findFirst()
                .orElseThrow(() ->
                        new CarpoolException(ErrorCode.UNDEFINED_OBJECT, "The cluster has no user named " + name));
    }

    List<User> listVerifiers() {
        return users.stream().map(Entry::verifiers).toList();
    }

    private UserFile replaceEntry(String name, UnaryOperator<Entry> change) {
        Entry old = getEntry(name);
        return new UserFile(
                FORMAT_VERSION,
                users.stream()
                        .map(entry -> entry.equals(old) ? change.apply(entry) : entry)
                        .toList());
    }

    private Entry createEntry(Account account) {
        Entry secrets = users.stream()
                .filter(entry -> entry.account().name().equals(account.name())
                        && entry.account().role().equals(account.role())
                        && entry.account().siteId() == account.siteId())
                .findFirst()
                .orElseGet(() -> generateSecrets(account));
        User user = secrets.verifiers();
        return new Entry(
                account,
                secrets.token(),
                secrets.password(),
                new User(
                        user.name(),
                        user.role(),
                        user.siteId(),
                        user.tokenSha256(),
                        user.scramVerifier(),
                        user.previous(),
                        account.settings(),
                        account.getPrivileges()));
    }

    private static Entry generateSecrets(Account account) {
        String token = Credentials.generateSecret();
        String password = Credentials.generateSecret();
        return new Entry(
                account,
                token,
                password,
                Credentials.createUser(account.name(), account.getUserRole(), account.siteId(), token, password));
    }
}
