package dev.carpool.coordinator.access;

import static dev.carpool.sql.value.SqlErrors.fail;

import com.unboundid.ldap.sdk.LDAPException;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.coordinator.roles.RoleEditor;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.LdapSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.User;
import dev.carpool.core.syntax.Token;
import dev.carpool.transport.security.Credentials;
import dev.carpool.transport.security.ScramVerifier;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Signs in the roles that have LOGIN, by their password or through LDAP, and keeps the LDAP memberships current. */
public final class LoginService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LoginService.class);
    private static final int MAX_LDAP_CONNECTION_COUNT = 32;
    private static final Duration LDAP_QUEUE_TIMEOUT = Duration.ofSeconds(20);
    private static final String CREDENTIAL_PREFIX = "role:";

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofVirtual().name("ldap-refresh").factory());
    private final Semaphore ldapPermits = new Semaphore(MAX_LDAP_CONNECTION_COUNT, true);
    /** The sign-ins of one node take turns, since all but one of concurrent changes of the roles must be repeated. */
    private final Object commitLock = new Object();

    private final Settings settings;
    private final QueryLog log;
    private final RoleService roles;
    private final LdapRefresher refresher = new LdapRefresher(this::callWithEntryReader, System::nanoTime);

    @FunctionalInterface
    private interface LdapCall<T> {
        T call(LdapConnection connection) throws LDAPException;
    }

    public LoginService(Settings settings, QueryLog log, RoleService roles) {
        this.settings = settings;
        this.log = log;
        this.roles = roles;
        if (isLdapEnabled()) {
            long intervalSeconds = settings.get(LdapSettings.REFRESH_INTERVAL).toSeconds();
            var _ = timer.scheduleWithFixedDelay(
                    this::refreshLdapUsers, intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
        }
    }

    public boolean isLdapEnabled() {
        return !settings.get(LdapSettings.URL).isEmpty();
    }

    /** Returns the role of this name if it can sign in with a password of its own. It needs a majority. */
    public Optional<Role> findPasswordRole(String name) {
        return roles.getLatestDirectory()
                .getState()
                .findLoginRole(name)
                .filter(role -> role.scramVerifier() != null && !isRevoked(role));
    }

    /** Returns the role that a password belongs to. Throws INVALID_PASSWORD, or CONNECTION_FAILURE if LDAP is unavailable. */
    public Role authenticate(String name, String password) {
        Optional<Role> role = findPasswordRole(name);
        return (role.isPresent()
                        ? role.filter(found -> matchesPassword(found, password))
                        : authenticateWithLdap(name, password))
                .orElseThrow(
                        () -> fail(ErrorCode.INVALID_PASSWORD, "password authentication failed for user \"%s\"", name));
    }

    /** Returns whether the connections that a role has opened may continue. As in PostgreSQL, they survive a new password. */
    public boolean isValid(Role signedIn) {
        return log.getTable()
                .getRoles()
                .findLoginRole(signedIn.name())
                .filter(role -> role.loginSerial() == signedIn.loginSerial() && !isLoginRevoked(role))
                .isPresent();
    }

    /** Returns what stands for the token of a role in its HTTP sessions. It changes with the password. */
    public static String formatCredential(Role role) {
        return CREDENTIAL_PREFIX + Credentials.digestToken(role.loginSerial() + " " + role.scramVerifier()) + ":"
                + role.name();
    }

    /** Returns the user of a {@link #formatCredential} that is still valid. It does not block. */
    public Optional<User> findUser(String credential) {
        return !credential.startsWith(CREDENTIAL_PREFIX)
                ? Optional.empty()
                : log.getTable()
                        .getRoles()
                        .findLoginRole(credential.split(":", 3)[2])
                        .filter(role -> formatCredential(role).equals(credential) && !isRevoked(role))
                        .map(Role::toUser);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private boolean isLoginRevoked(Role role) {
        return roles.getRevocations().containsKey(role.getLoginRevocationKey());
    }

    private boolean isRevoked(Role role) {
        return isLoginRevoked(role) || roles.getRevocations().containsKey(role.getPasswordRevocationKey());
    }

    private static boolean matchesPassword(Role role, String password) {
        ScramVerifier stored = ScramVerifier.parse(Objects.requireNonNull(role.scramVerifier()));
        return !password.isEmpty() && stored.matchesPassword(password);
    }

    /** A name that is not yet a role becomes one only if it is in a group of some role. */
    private Optional<Role> authenticateWithLdap(String name, String password) {
        if (!isLdapEnabled() || !isLdapName(roles.getDirectory(), name)) {
            return Optional.empty();
        }
        LdapConnection.Entry entry = callLdap(connection -> {
                    Optional<LdapConnection.Entry> found = connection.findUser(name, listMappedGroups());
                    return found.isPresent() && connection.checkPassword(found.get(), password)
                            ? found
                            : Optional.<LdapConnection.Entry>empty();
                })
                .orElse(null);
        if (entry == null) {
            return Optional.empty();
        }
        changeRoles((directory, editor) -> {
            Set<String> roleNames = findGroupRoles(directory, entry);
            if (isLdapName(directory, name) && (directory.hasRole(name) || !roleNames.isEmpty())) {
                editor.setLdapUser(name, entry.distinguishedName(), roleNames);
            }
        });
        return log.getTable()
                .getRoles()
                .findLoginRole(name)
                .filter(role -> entry.distinguishedName().equals(role.ldapEntry()) && !isRevoked(role));
    }

    /** No directory entry can sign in as a defined user, a group role, or a role with a password. */
    private static boolean isLdapName(RoleDirectory directory, String name) {
        Role role = directory.getState().rolesByName().get(name);
        return !directory.isDefinedName(name)
                && Token.truncateIdentifier(name).equals(name)
                && (role == null || (role.canLogin() && role.scramVerifier() == null));
    }

    private static Set<String> findGroupRoles(RoleDirectory directory, LdapConnection.Entry entry) {
        return directory.getState().rolesByName().values().stream()
                .filter(role -> role.ldapGroup() != null && entry.groupNames().contains(role.ldapGroup()))
                .map(Role::name)
                .collect(Collectors.toSet());
    }

    private Set<String> listMappedGroups() {
        return log.getTable().getRoles().rolesByName().values().stream()
                .map(Role::ldapGroup)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    private int callWithEntryReader(LdapRefresher.Action action) {
        Set<String> groupNames = listMappedGroups();
        return callLdap(connection -> action.run(name -> connection.findUser(name, groupNames)));
    }

    private void refreshLdapUsers() {
        try {
            List<Role> signedIn = log.getTable().getRoles().rolesByName().values().stream()
                    .filter(role -> role.ldapEntry() != null)
                    .toList();
            Map<Role, Optional<LdapConnection.Entry>> entriesByRole =
                    refresher.findEntries(log.findLeaderTerm().isPresent() ? signedIn : List.of());
            if (entriesByRole.isEmpty()) {
                return;
            }
            changeRoles((directory, editor) -> entriesByRole.forEach((role, entry) -> {
                if (role.equals(directory.getState().rolesByName().get(role.name()))) {
                    editor.setLdapUser(
                            role.name(),
                            entry.map(LdapConnection.Entry::distinguishedName).orElse(null),
                            entry.map(found -> findGroupRoles(directory, found)).orElse(Set.of()));
                }
            }));
        } catch (RuntimeException e) {
            LOG.warn("Cannot refresh the LDAP memberships; retrying: {}", e.toString());
        }
    }

    private void changeRoles(BiConsumer<RoleDirectory, RoleEditor> change) {
        synchronized (commitLock) {
            while (true) {
                RoleDirectory directory = roles.getDirectory();
                RoleEditor editor = roles.createEditor(directory);
                change.accept(directory, editor);
                if (editor.createChange().isEmpty() || roles.tryCommit(directory, editor, null)) {
                    return;
                }
            }
        }
    }

    /** The client is not authenticated, so only the log has the cause of a failure. */
    private <T> T callLdap(LdapCall<T> action) {
        try {
            if (!ldapPermits.tryAcquire(LDAP_QUEUE_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
                throw new IOException("all %d connections are busy".formatted(MAX_LDAP_CONNECTION_COUNT));
            }
            try (LdapConnection connection = LdapConnection.open(settings)) {
                return action.call(connection);
            } finally {
                ldapPermits.release();
            }
        } catch (LDAPException | IOException | GeneralSecurityException | InterruptedException | CarpoolException e) {
            LOG.warn("Cannot use the LDAP directory: ldap.url={}: {}", settings.get(LdapSettings.URL), e.toString());
            throw new CarpoolException(
                    ErrorCode.CONNECTION_FAILURE,
                    "the LDAP directory is unavailable; the coordinator's log has the cause",
                    e);
        }
    }
}
