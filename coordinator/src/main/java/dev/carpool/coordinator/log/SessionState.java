package dev.carpool.coordinator.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The console sessions in the query log.
 *
 * @param sessions oldest first
 * @param generationsByUser the number of each user's sign-outs; 0 if absent
 */
public record SessionState(List<Session> sessions, Map<String, Long> generationsByUser) {
    public static final SessionState INITIAL = new SessionState(List.of(), Map.of());

    static final int MAX_SESSIONS_PER_USER = 64;

    /**
     * One sign-in.
     *
     * @param sha256 the digest of the session's own token
     * @param userTokenSha256 the digest of the token that signed in, whose revocation ends the session
     * @param generation the user's generation at the sign-in
     */
    public record Session(String sha256, String userName, String userTokenSha256, long generation, long expiresAtMs) {}

    public long getGeneration(String userName) {
        return generationsByUser.getOrDefault(userName, 0L);
    }

    public Optional<Session> findSession(String sha256) {
        return sessions.stream()
                .filter(session -> session.sha256().equals(sha256))
                .findFirst();
    }

    /** Returns whether a session has neither expired at nowMs nor been ended by a sign-out. */
    public boolean isValid(Session session, long nowMs) {
        return nowMs < session.expiresAtMs() && session.generation() >= getGeneration(session.userName());
    }

    /** Adds a session. It drops the invalid ones, and the user's oldest one beyond MAX_SESSIONS_PER_USER. */
    public SessionState addSession(Session added, long nowMs) {
        List<Session> valid = Stream.concat(sessions.stream(), Stream.of(added))
                .distinct()
                .filter(session -> isValid(session, nowMs))
                .collect(Collectors.toCollection(ArrayList::new));
        List<Session> userSessions = valid.stream()
                .filter(session -> session.userName().equals(added.userName()))
                .toList();
        if (userSessions.size() > MAX_SESSIONS_PER_USER) {
            valid.remove(userSessions.getFirst());
        }
        return new SessionState(valid, generationsByUser);
    }

    SessionState removeAllSessions() {
        return new SessionState(List.of(), generationsByUser);
    }

    SessionState endSessions(String userName, long generation) {
        Map<String, Long> generations = new TreeMap<>(generationsByUser);
        generations.merge(userName, generation + 1, Math::max);
        return new SessionState(sessions, generations);
    }
}
