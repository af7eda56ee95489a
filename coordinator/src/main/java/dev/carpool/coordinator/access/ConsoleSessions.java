package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.Command;
import dev.carpool.coordinator.log.QueryLog;
import dev.carpool.coordinator.log.SessionState;
import dev.carpool.core.CpuStarvation;
import dev.carpool.core.config.User;
import dev.carpool.transport.http.Routes;
import dev.carpool.transport.security.Credentials;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Exchanges a user's token for a session token, which every coordinator accepts until it expires or its user signs out. */
public final class ConsoleSessions {
    private static final Duration LIFETIME = Duration.ofHours(24);
    private static final long COMMIT_TIMEOUT_MS = 3000;

    /** A token names the log's epoch, and an index by which the log has its session. */
    private static final Pattern TOKEN =
            Pattern.compile("carpool-session-(?<epoch>\\d{1,18})-(?<index>\\d{1,18})-(?<secret>.+)");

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
        return startSession(userName, userTokenSha256, this::tryCommit);
    }

    /** Starts a session that every coordinator accepts, however slow the log is, or throws CANNOT_CONNECT_NOW. */
    public Token startReplicatedSession(String userName, String userTokenSha256) {
        return startSession(userName, userTokenSha256, command -> {
            log.commit(command);
            return true;
        });
    }

    private Token startSession(String userName, String userTokenSha256, Predicate<Command> tryCommit) {
        boolean hasMajority = tryCommit.test(new Command.Barrier());
        String secret = Credentials.generateSecret();
        long nowMs = System.currentTimeMillis();
        SessionState.Session session = new SessionState.Session(
                Credentials.digestToken(secret),
                userName,
                userTokenSha256,
                log.getTable().getSessions().getGeneration(userName),
                nowMs + LIFETIME.toMillis());
        long logIndex = 0;
        if (hasMajority && tryCommit.test(new Command.StartSession(session, nowMs))) {
            logIndex = getAppliedIndex();
            announceCommit();
        } else {
            String key = formatLocalKey(userTokenSha256);
            SessionState.Session local = new SessionState.Session(
                    session.sha256(),
                    key,
                    userTokenSha256,
                    log.getTable().getSessions().getGeneration(key),
                    session.expiresAtMs());
            localSessions.updateAndGet(sessions -> sessions.addSession(local, nowMs));
        }
        return new Token("carpool-session-" + getEpochVersion() + "-" + logIndex + "-" + secret, session.expiresAtMs());
    }

    /** Ends all sessions of a user, also those under its former names, or throws CANNOT_CONNECT_NOW without a majority. */
    public void endSessions(User user) {
        log.commit(new Command.Barrier());
        List<String> tokenDigests =
                user.listVerifiers().stream().map(User.Verifiers::tokenSha256).toList();
        Stream<String> sessionUserNames = log.getTable().getSessions().sessions().stream()
                .filter(session -> tokenDigests.contains(session.userTokenSha256()))
                .map(SessionState.Session::userName);
        Stream<String> localKeys =
                tokenDigests.stream().filter(digest -> !digest.isEmpty()).map(ConsoleSessions::formatLocalKey);
        Stream.of(Stream.of(user.name()), sessionUserNames, localKeys)
                .flatMap(names -> names)
                .distinct()
                .forEach(this::raiseGeneration);
    }

    /** A local session has its token's generation, since no other coordinator knows under which name it began. */
    private static String formatLocalKey(String userTokenSha256) {
        return "token " + userTokenSha256;
    }

    private void raiseGeneration(String userName) {
        log.commit(
                new Command.EndSessions(userName, log.getTable().getSessions().getGeneration(userName)));
        announceCommit();
    }

    /** Implements {@link Routes.TokenResolver}. A token without a valid session stands for itself. */
    public Optional<String> resolveToken(String bearerToken) {
        String bearerSha256 = Credentials.digestToken(bearerToken);
        Matcher token = TOKEN.matcher(bearerToken);
        if (!token.matches()) {
            return Optional.of(bearerSha256);
        }
        String sha256 = Credentials.digestToken(token.group("secret"));
        Optional<SessionState.Session> local =
                Objects.requireNonNull(localSessions.get()).findSession(sha256);
        // A replica that replays its log after a restart may have a session, but not yet its end.
        if (local.isEmpty() && (!log.hasCaughtUp() || isAheadOfReplica(token))) {
            return Optional.empty();
        }
        SessionState logged = log.getTable().getSessions();
        return Optional.of(local.or(() -> logged.findSession(sha256))
                .filter(session -> logged.isValid(session, System.currentTimeMillis()))
                .map(SessionState.Session::userTokenSha256)
                .orElse(bearerSha256));
    }

    /** Returns whether this replica has yet to apply the token's sign-in. A restore can lower the index, but raises the epoch. */
    private boolean isAheadOfReplica(Matcher token) {
        int epochOrder = Long.compare(Long.parseLong(token.group("epoch")), getEpochVersion());
        return epochOrder == 0 ? Long.parseLong(token.group("index")) > getAppliedIndex() : epochOrder > 0;
    }

    private long getEpochVersion() {
        return log.getTable().getRestoreState().epochVersion();
    }

    private long getAppliedIndex() {
        return log.getCommitMarks().lastEntry().index();
    }

    /** Makes the followers apply the last command now: they learn of a commit with the next entry or heartbeat. */
    private void announceCommit() {
        var _ = tryCommit(new Command.Barrier());
    }

    private boolean tryCommit(Command command) {
        return log.append(command)
                .handle((_, error) -> error == null)
                .completeOnTimeout(false, COMMIT_TIMEOUT_MS * CpuStarvation.getFactor(), TimeUnit.MILLISECONDS)
                .join();
    }
}
