package dev.carpool.gateway.postgres;

import dev.carpool.coordinator.access.LoginService;
import dev.carpool.coordinator.roles.Role;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.User;
import dev.carpool.transport.security.Authenticator;
import dev.carpool.transport.security.LiveUsers;
import java.io.IOException;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * An authenticated client.
 *
 * @param isValid returns whether the users and roles still allow its connection
 */
record Login(User user, BooleanSupplier isValid) {
    private static final int CLEARTEXT_PASSWORD = 3;

    /** Authenticates a defined user or a role with a password by SCRAM, and any other name through LDAP if that is set up. */
    static Login authenticate(MessageStream stream, LiveUsers users, LoginService logins, String userName)
            throws IOException {
        Optional<User> defined = users.getAuthenticator().findUser(userName);
        if (defined.isPresent()) {
            String verifier = ScramExchange.authenticate(stream, defined, userName);
            return new Login(defined.get(), () -> hasSameRights(users.getAuthenticator(), defined.get(), verifier));
        }
        Optional<Role> passwordRole = logins.findPasswordRole(userName);
        if (passwordRole.isPresent() || !logins.isLdapEnabled()) {
            var _ = ScramExchange.authenticate(stream, passwordRole.map(Role::toUser), userName);
        } else if (!stream.isEncrypted()) {
            throw new CarpoolException(
                    ErrorCode.INVALID_AUTHORIZATION_SPECIFICATION,
                    "a sign-in through LDAP requires TLS; connect with sslmode=verify-full");
        }
        Role role = passwordRole.isPresent()
                ? passwordRole.get()
                : logins.authenticate(
                        userName,
                        ScramExchange.exchange(stream, CLEARTEXT_PASSWORD, "").readString());
        return new Login(role.toUser(), () -> logins.isValid(role));
    }

    /** Returns whether the password of a verifier would still give a defined user the same rights. */
    private static boolean hasSameRights(Authenticator authenticator, User user, String scramVerifier) {
        return authenticator
                .findUser(user.name())
                .filter(current ->
                        current.role() == user.role() && current.privileges().equals(user.privileges()))
                .stream()
                .flatMap(current -> current.listVerifiers().stream())
                .anyMatch(verifiers -> verifiers.scramVerifier().equals(scramVerifier));
    }
}
