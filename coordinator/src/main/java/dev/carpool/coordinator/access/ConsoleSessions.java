package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.SessionState;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.Credentials;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/** Exchanges a user's token for a session token, which every coordinator accepts until it expires or its user signs out. */
public final class ConsoleSessions {
    private static final Duration LIFETIME = Duration.ofHours(24);
    private static final String TOKEN_PREFIX = "carpool-session-";
    private static final long COMMIT_TIMEOUT_MS = 3000;

    private final QueryLog log;

    /** The sessions that began without a majority, so that the console also opens during an outage. */
    private final AtomicReference<SessionState> localSessions = new AtomicReference<>(SessionState.INITIAL);

    /** A new session's bearer token, of which the coordinators keep only a digest. */
    public record Token(String token, long expiresAtMs) {}

    ConsoleSessions(QueryLog log) {
        this.log = log;
    }

    /** Starts a session. Without a majority, it is valid only in this process. */
    public Token startSession(String userName, String userTokenSha256) {
        boolean hasMajority = tryCommit(new Command.Barrier());
        String token = TOKEN_PREFIX + Credentials.generateSecret();
        long nowMs = System.currentTimeMillis();
        SessionState.Session session = new SessionState.Session(
                Credentials.digestToken(token),
                userName,
                userTokenSha256,
                log.getTable().getSessions().getGeneration(userName),
                nowMs + LIFETIME.toMillis());
        if (hasMajority && tryCommit(new Command.StartSession(session, nowMs))) {
            announceCommit();
        } else {
            localSessions.updateAndGet(sessions -> sessions.addSession(session, nowMs));
        }
        return new Token(token, session.expiresAtMs());
    }

    /** Ends all sessions of a user, or throws CANNOT_CONNECT_NOW without a majority. */
    public void endSessions(String userName) {
        log.commit(new Command.Barrier());
        log.commit(
                new Command.EndSessions(userName, log.getTable().getSessions().getGeneration(userName)));
        announceCommit();
    }

    /** Implements {@link Routes.TokenResolver}. A token without a valid session stands for itself. */
    public Optional<String> resolveToken(String bearerToken) {
        String sha256 = Credentials.digestToken(bearerToken);
        if (!bearerToken.startsWith(TOKEN_PREFIX)) {
            return Optional.of(sha256);
        }
        Optional<SessionState.Session> local =
                Objects.requireNonNull(localSessions.get()).findSession(sha256);
        // A replica that replays its log after a restart may have a session, but not yet its end.
        if (local.isEmpty() && !log.hasCaughtUp()) {
            return Optional.empty();
        }
        SessionState logged = log.getTable().getSessions();
        return Optional.of(local.or(() -> logged.findSession(sha256))
                .filter(session -> logged.isValid(session, System.currentTimeMillis()))
                .map(SessionState.Session::userTokenSha256)
                .orElse(sha256));
    }

    void endAllSessions() {
        log.getTable().getSessions().sessions().stream()
                .map(SessionState.Session::userName)
                .distinct()
                .forEach(this::endSessions);
    }

    /** Makes the followers apply the last command now: they learn of a commit with the next entry or heartbeat. */
    private void announceCommit() {
        var _ = tryCommit(new Command.Barrier());
    }

    private boolean tryCommit(Command command) {
        return log.append(command)
                .handle((_, error) -> error == null)
                .completeOnTimeout(false, COMMIT_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }
}
