package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UserListTest {

    @Test
    void newerSiteViewRemovesOnlyUsersWhoseTablesWereReduced() {
        Privileges products = new Privileges(null, Map.of("products", Set.of("*")));
        UserList restored = new UserList(
                1,
                List.of(
                        createUser("ana", User.UserRole.ANALYST, "a", Privileges.ALL),
                        createUser("bob", User.UserRole.ANALYST, "b", products)));
        UserList newer = new UserList(
                9,
                List.of(
                        createUser("ana", User.UserRole.ANALYST, "a", products),
                        createUser("bob", User.UserRole.ANALYST, "b", Privileges.ALL)));

        assertThat(restored.applyRevocations(1, newer.getSiteView(1)).users())
                .containsExactly(restored.users().getLast());
    }

    @Test
    void newerSiteViewFinishesARotation() {
        User finished = createUser("ana", User.UserRole.ANALYST, "new", Privileges.ALL);
        User rotating =
                finished.withVerifiers(finished.listVerifiers().getFirst(), new User.Verifiers("old", "old password"));

        assertThat(applyRevocations(rotating, finished)).containsExactly(finished);
    }

    @Test
    void firstOperatorGetsItsCurrentTokenAndLosesItsOldPassword() {
        User old = createUser("carpool", User.UserRole.OPERATOR, "old", Privileges.ALL);
        User current = createUser("carpool", User.UserRole.OPERATOR, "new", Privileges.ALL);

        User result = applyRevocations(old, current).getFirst();

        assertThat(result.listVerifiers())
                .extracting(User.Verifiers::tokenSha256)
                .containsExactly("new");
        assertThat(result.scramVerifier()).isNotEqualTo(old.scramVerifier());
        assertThat(applyRevocations(result, current)).containsExactly(result);
    }

    private static List<User> applyRevocations(User restored, User newer) {
        return new UserList(1, List.of(restored))
                .applyRevocations(1, new UserList(9, List.of(newer)).getSiteView(1))
                .users();
    }

    private static User createUser(String name, User.UserRole role, String token, Privileges privileges) {
        return new User(name, role, 0, token, token + " password", null, Map.of(), privileges);
    }
}
