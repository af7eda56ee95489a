package dev.carpool.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UserListTest {
    private static final Privileges PRODUCTS = new Privileges(null, Map.of("products", Set.of("*")));

    @Test
    void restoredListLosesOnlyUsersWhoseRightsWereReduced() {
        User bob = createAnalyst("bob", "b", PRODUCTS);
        UserList restored = createList(
                createAnalyst("ana", "a", Privileges.ALL),
                bob,
                createUser("root", User.UserRole.OPERATOR, 0),
                createUser("till", User.UserRole.SOURCE, 1));
        UserList newer = restored.replaceUsers(
                9,
                List.of(
                        createAnalyst("ana", "a", PRODUCTS), createAnalyst("bob", "b", Privileges.ALL),
                        createUser("root", User.UserRole.ANALYST, 0), createUser("till", User.UserRole.SOURCE, 2)));
        UserList changedAfterRestore = restored.replaceUsers(20, restored.users());

        assertThat(changedAfterRestore
                        .addRevocations(newer.getSiteView(1).revocations())
                        .users())
                .containsExactly(bob);
    }

    @Test
    void rightsThatAreGrantedAgainSurviveTheirEarlierRevocation() {
        User ana = createAnalyst("ana", "a", Privileges.ALL);
        UserList reduced = createList(ana).replaceUsers(2, List.of(createAnalyst("ana", "a", PRODUCTS)));

        assertThat(reduced.merge(reduced.replaceUsers(3, List.of(ana))).users()).containsExactly(ana);
    }

    @Test
    void revocationsOfASiteFinishARotation() {
        User finished = createAnalyst("ana", "new", Privileges.ALL);
        UserList rotating = createList(
                finished.withVerifiers(finished.listVerifiers().getFirst(), new User.Verifiers("old", "old password")));
        Revocations revocations =
                rotating.replaceUsers(2, List.of(finished)).getSiteView(1).revocations();

        assertThat(rotating.addRevocations(revocations).users()).containsExactly(finished);
    }

    @Test
    void revocationsOfASiteIncludeAPasswordThatItNeverHad() {
        User ana = createAnalyst("ana", "a", Privileges.ALL);
        UserList restored = createList(ana);
        UserList newer =
                restored.replaceUsers(2, List.of(ana.withVerifiers(new User.Verifiers("a", "new password"), null)));

        assertThat(restored.addRevocations(newer.getSiteView(1).revocations()).users())
                .isEmpty();
    }

    @Test
    void siteViewOmitsTheRevocationsOfOtherSitesSources() {
        UserList users = createList(createUser("till", User.UserRole.SOURCE, 1)).replaceUsers(2, List.of());

        assertThat(users.getSiteView(1).revocations().findTokenVersion("till")).contains(2L);
        assertThat(users.getSiteView(2).revocations().getEntries()).isEmpty();
    }

    @Test
    void jsonHasTheRevocationsAndThatOfEarlierReleasesHasNone() {
        UserList users = createList(createAnalyst("ana", "a", PRODUCTS))
                .replaceUsers(2, List.of(createAnalyst("bob", "b", PRODUCTS)));

        assertThat(Json.fromText(Json.toText(users), UserList.class)).isEqualTo(users);
        assertThat(Json.fromText("{\"version\": 7, \"users\": []}", UserList.class))
                .isEqualTo(new UserList(7, List.of()));
    }

    @Test
    void revokedSecretsOrRightsSuspendAUserAndItsRemovalEndsIt() {
        UserList restored = createList(
                createAnalyst("rotated", "a", PRODUCTS),
                createAnalyst("narrowed", "b", Privileges.ALL),
                createAnalyst("replaced", "c", Privileges.ALL));
        List<User> remaining =
                List.of(createAnalyst("rotated", "new", PRODUCTS), createAnalyst("narrowed", "b", PRODUCTS));
        UserList lost = restored.replaceUsers(
                        2,
                        Stream.concat(remaining.stream(), Stream.of(createAnalyst("replaced", "c", PRODUCTS)))
                                .toList())
                .replaceUsers(3, remaining);

        UserList suspended = restored.addRevocations(lost.getSiteView(1).revocations());

        assertThat(suspended.users()).isEmpty();
        assertThat(suspended.suspendedNames()).containsExactlyInAnyOrder("rotated", "narrowed");
        UserList resumed = suspended.replaceUsers(
                4, List.of(remaining.getFirst(), createAnalyst("replaced", "d", PRODUCTS)), Set.of("narrowed"));
        assertThat(resumed.idsByName()).isEqualTo(Map.of("rotated", 0L, "narrowed", 0L, "replaced", 4L));
        assertThat(resumed.suspendedNames()).containsExactly("narrowed");
        assertThat(restored.addRevocations(
                                resumed.replaceUsers(5, resumed.users()).revocations())
                        .suspendedNames())
                .containsExactly("rotated");
    }

    @Test
    void grantVersionOfAnEarlierReleaseIsTheId() {
        assertThat(Json.fromText(
                                "{\"version\": 7, \"users\": [], \"grant_versions_by_name\": {\"ana\": 5}}",
                                UserList.class)
                        .idsByName())
                .isEqualTo(Map.of("ana", 5L));
    }

    @Test
    void slotKeepsOnlyItsHighestRevokedSerial() {
        Revocations earlier = Revocations.ofSlots(Map.of(1, 10L, 2, 30L));
        Revocations later = Revocations.ofSlots(Map.of(1, 20L));

        Revocations merged = earlier.union(later);

        assertThat(merged).isEqualTo(later.union(earlier)).isEqualTo(Revocations.ofSlots(Map.of(1, 20L, 2, 30L)));
        assertThat(merged.containsAll(earlier)).isTrue();
        assertThat(earlier.containsAll(merged)).isFalse();
        assertThat(merged.subtract(earlier)).isEqualTo(later);
        assertThat(earlier.subtract(merged)).isEqualTo(Revocations.NONE);
    }

    private static UserList createList(User... users) {
        return new UserList(1, List.of(users));
    }

    private static User createAnalyst(String name, String token, Privileges privileges) {
        return new User(name, User.UserRole.ANALYST, 0, token, token + " password", null, Map.of(), privileges);
    }

    private static User createUser(String name, User.UserRole role, int siteId) {
        return new User(name, role, siteId, name, name + " password", null, Map.of(), Privileges.ALL);
    }
}
