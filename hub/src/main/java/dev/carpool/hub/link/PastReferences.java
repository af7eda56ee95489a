package dev.carpool.hub.link;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.link.ReferenceProtocol.PastRequest;
import dev.carpool.hub.link.ReferenceProtocol.PastResponse;
import dev.carpool.transport.protocol.ChangeReport;
import dev.carpool.transport.rpc.RpcCaller;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The reference tables at versions before a hub's own copy, taken from other hubs. A copy lacks a history that was too large to
 * transfer, but queries that read an offline site need one version of it. It is thread-safe.
 */
final class PastReferences {
    private static final Logger LOG = LoggerFactory.getLogger(PastReferences.class);
    private static final int MAX_COPY_COUNT = 8;
    private static final Duration IDLE_EXPIRY = Duration.ofHours(1);
    /** How long a version that no peer had is not requested again. */
    private static final Duration ABSENCE_EXPIRY = Duration.ofSeconds(5);

    private static final Duration PEER_TIMEOUT = Duration.ofMinutes(1);

    private final LocalReferences local;
    private final Executor databaseExecutor;
    private final Supplier<List<RpcCaller>> getPeers;
    private final AsyncCache<PastRequest, Optional<PastCopy>> copies;

    /** A copy that is readable at its base version only. */
    record PastCopy(ReferenceCopy copy, Freshness freshness) {}

    PastReferences(LocalReferences local, Executor databaseExecutor, Supplier<List<RpcCaller>> getPeers) {
        this.local = local;
        this.databaseExecutor = databaseExecutor;
        this.getPeers = getPeers;
        copies = Caffeine.newBuilder()
                .executor(Thread::startVirtualThread)
                .maximumSize(MAX_COPY_COUNT)
                .expireAfterAccess(IDLE_EXPIRY)
                .<PastRequest, Optional<PastCopy>>removalListener((_, past, _) -> Optional.ofNullable(past)
                        .flatMap(found -> found)
                        .ifPresent(found -> local.retireCopy(found.copy())))
                .buildAsync();
    }

    /** Returns the tables of the incarnation and layout of {@code current} at an earlier version, if another hub has them. */
    CompletableFuture<Optional<PastCopy>> openCopy(ReferenceCopy current, long version) {
        PastRequest key = new PastRequest(current.getIncarnation(), current.getLayout(), version);
        return copies.get(key, request -> {
            Optional<PastCopy> past = getPeers.get().stream()
                    .flatMap(peer -> tryReadCopy(peer, current, request).stream())
                    .findFirst();
            if (past.isEmpty()) {
                CompletableFuture.delayedExecutor(ABSENCE_EXPIRY.toMillis(), TimeUnit.MILLISECONDS)
                        .execute(() -> copies.synchronous().invalidate(request));
            }
            return past;
        });
    }

    /** Answers another hub from this hub's own copy. It runs on the database's executor. */
    PastResponse exportCopy(PastRequest request) {
        ReferenceCopy current = local.findCopy();
        long version = request.version();
        if (current == null
                || current.getIncarnation() != request.incarnation()
                || !current.getLayout().equals(request.layout())
                || version < current.getBaseVersion()
                || version > current.getToVersion()) {
            throw new CarpoolException(
                    ErrorCode.SNAPSHOT_TOO_OLD, "The hub holds no reference tables at version=" + version);
        }
        Freshness freshness = local.getFreshnessBound(current, version);
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - freshness.completeAtNanos()) + 1;
        return new PastResponse(
                current.exportSnapshot(version, freshness.latestCommitVersion(), ageMs)
                        .encode(current.getCatalog(), version),
                current.getBaseChangeVersions(version));
    }

    private Optional<PastCopy> tryReadCopy(RpcCaller peer, ReferenceCopy current, PastRequest request) {
        long sentAtNanos = System.nanoTime();
        PastResponse response;
        try {
            response = peer.call(ReferenceProtocol.READ_PAST, request, PEER_TIMEOUT)
                    .join();
        } catch (CompletionException e) {
            LOG.debug("No reference tables from hub={} at version={}", peer.getPeerName(), request.version(), e);
            return Optional.empty();
        }
        ChangeReport report = ChangeReport.decode(response.report(), current.getCatalog(), request.version());
        ReferenceCopy copy = CompletableFuture.supplyAsync(
                        () -> local.createPastCopy(current, report, response.changeVersions()), databaseExecutor)
                .join();
        long completeAtNanos = sentAtNanos - TimeUnit.MILLISECONDS.toNanos(report.omittedAgeMs());
        return Optional.of(
                new PastCopy(copy, new Freshness(completeAtNanos, report.latestCommitVersion(), IntRanges.EMPTY)));
    }
}
