package dev.carpool.coordinator.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SessionStateTest {
    @Test
    void sessionExpiresAndIsDroppedAtTheNextSignIn() {
        SessionState.Session session = new SessionState.Session("a", "ann", "token", 0, 100);
        SessionState state = SessionState.INITIAL.addSession(session, 0);

        assertThat(state.isValid(session, 99)).isTrue();
        assertThat(state.isValid(session, 100)).isFalse();
        assertThat(state.addSession(new SessionState.Session("b", "bob", "token", 0, 200), 100)
                        .findSession("a"))
                .isEmpty();
    }

    @Test
    void signInsOfOneUserDisplaceOnlyItsOwnOldestSessions() {
        SessionState state = SessionState.INITIAL.addSession(new SessionState.Session("b", "bob", "token", 0, 1), 0);
        for (int index = 0; index <= SessionState.MAX_SESSIONS_PER_USER; index++) {
            state = state.addSession(new SessionState.Session("a" + index, "ann", "token", 0, 1), 0);
        }

        assertThat(state.sessions())
                .extracting(SessionState.Session::sha256)
                .contains("b", "a1")
                .doesNotContain("a0");
    }

    @Test
    void repeatedCommandsNeitherReviveASessionNorEndALaterOne() {
        SessionState.Session ended = new SessionState.Session("a", "ann", "token", 0, 1);
        SessionState.Session later = new SessionState.Session("b", "ann", "token", 1, 1);

        SessionState state = SessionState.INITIAL
                .addSession(ended, 0)
                .endSessions("ann", 0)
                .addSession(later, 0)
                .endSessions("ann", 0)
                .addSession(ended, 0);

        assertThat(state.sessions()).containsExactly(later);
    }
}
