package dev.carpool.hub.store;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.hub.link.Freshness;
import dev.carpool.hub.link.SiteGateway;
import dev.carpool.hub.link.SiteGateway.SiteAdvance;
import dev.carpool.hub.link.SiteGateway.TableChanges;
import dev.carpool.hub.store.StandbyProtocol.ConfirmationOffer;
import dev.carpool.hub.store.StandbyProtocol.IntervalOffer;
import dev.carpool.hub.store.StandbyProtocol.SubscriptionOffer;
import dev.carpool.hub.store.StandbyProtocol.TimelineOffer;
import dev.carpool.transport.codec.ChunkCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The versions that one site has confirmed to this hub. One advance for each version serves every aggregate. */
final class SiteTimeline {
    private static final int MAX_CONFIRMATIONS = 4096;

    private final int siteId;
    private final SiteGateway gateway;
    private final StoreSettings settings;
    private final Executor executor;
    private final Map<Subscription, Long> subscriptionNanos = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Confirmation>> requests = new HashMap<>();
    private final NavigableMap<Long, Confirmation> confirmations = new TreeMap<>();
    private CompletableFuture<Confirmation> lastAdvance = CompletableFuture.completedFuture(null);
    private ChangeHistory history = new ChangeHistory();
    private long incarnation = Long.MIN_VALUE;
    private long headVersion;
    private long oldestCopiedVersion = Long.MAX_VALUE;

    /** A site's word that a version is closed, in the history that the incarnation names. */
    record Confirmation(long incarnation, Freshness freshness) {}

    private record Subscription(String table, Set<String> columns) {}

    SiteTimeline(int siteId, SiteGateway gateway, StoreSettings settings, Executor executor) {
        this.siteId = siteId;
        this.gateway = gateway;
        this.settings = settings;
        this.executor = executor;
    }

    /** Closes a version at the site and extends the history to it, unless that is done or in flight. */
    synchronized CompletableFuture<Confirmation> confirm(long version, List<Long> queryIds) {
        Confirmation confirmation = confirmations.get(version);
        if (confirmation != null) {
            return CompletableFuture.completedFuture(confirmation);
        }
        CompletableFuture<Confirmation> request = requests.get(version);
        if (request == null) {
            CompletableFuture<Confirmation> previous = lastAdvance;
            boolean extendsHistory = settings.isRetaining() && version > headVersion;
            request = CompletableFuture.supplyAsync(
                    () -> {
                        try {
                            return extendsHistory ? advance(previous, version, queryIds) : close(version, queryIds);
                        } finally {
                            removeRequest(version);
                        }
                    },
                    executor);
            requests.put(version, request);
            lastAdvance = extendsHistory ? request : previous;
        }
        return request;
    }

    /** Puts columns of a table into the change log of the next advances, until the subscription timeout. */
    void subscribe(String table, Set<String> columns) {
        subscriptionNanos.put(new Subscription(table, columns), System.nanoTime());
    }

    /** Forgets everything about an older incarnation. Returns whether this one is current. */
    synchronized boolean observeIncarnation(long observedIncarnation) {
        if (observedIncarnation > incarnation) {
            incarnation = observedIncarnation;
            confirmations.clear();
            history = new ChangeHistory();
            headVersion = 0;
            oldestCopiedVersion = Long.MAX_VALUE;
        }
        return observedIncarnation == incarnation;
    }

    /** Makes a history that has not started yet start early enough for cells copied from another hub. */
    synchronized void observeCopiedVersion(long version) {
        oldestCopiedVersion = Math.min(oldestCopiedVersion, version);
    }

    /** Returns what another hub lacks if its timeline of this site ends at afterVersion. */
    synchronized Optional<TimelineOffer> createOffer(long afterVersion) {
        if (headVersion <= afterVersion) {
            return Optional.empty();
        }
        long now = System.nanoTime();
        return Optional.of(new TimelineOffer(
                siteId,
                incarnation,
                headVersion,
                history.createOffers(afterVersion),
                confirmations.tailMap(afterVersion, false).entrySet().stream()
                        .map(entry -> new ConfirmationOffer(
                                entry.getKey(),
                                now - entry.getValue().freshness().completeAtNanos(),
                                entry.getValue().freshness().latestCommitVersion()))
                        .toList(),
                subscriptionNanos.entrySet().stream()
                        .map(entry -> new SubscriptionOffer(
                                entry.getKey().table(), entry.getKey().columns(), now - entry.getValue()))
                        .toList()));
    }

    /**
     * Extends this timeline with another hub's, so that a failover needs nothing of the site that the other hub had.
     * Ages count back from requestedAtNanos, so network delay can only increase them.
     */
    synchronized void adoptOffer(TimelineOffer offer, long requestedAtNanos) {
        if (!observeIncarnation(offer.incarnation()) || offer.headVersion() <= headVersion) {
            return;
        }
        List<IntervalOffer> intervals = offer.intervals().stream()
                .filter(interval -> interval.toVersion() > headVersion)
                .toList();
        if (intervals.isEmpty() || intervals.getFirst().fromVersion() > headVersion) {
            history = new ChangeHistory();
        }
        intervals.forEach(history::appendOffer);
        headVersion = offer.headVersion();
        for (ConfirmationOffer copied : offer.confirmations()) {
            Freshness freshness =
                    new Freshness(requestedAtNanos - copied.ageNanos(), copied.latestCommitVersion(), IntRanges.EMPTY);
            confirmations.putIfAbsent(copied.version(), new Confirmation(incarnation, freshness));
        }
        trimConfirmations();
        for (SubscriptionOffer copied : offer.subscriptions()) {
            subscriptionNanos.merge(
                    new Subscription(copied.table(), copied.columns()),
                    requestedAtNanos - copied.ageNanos(),
                    (own, other) -> own - other > 0 ? own : other);
        }
    }

    synchronized long getIncarnation() {
        return incarnation;
    }

    synchronized long getHeadVersion() {
        return headVersion;
    }

    /** Returns whether {@link #confirm} succeeds for a version while the site is unreachable. */
    synchronized boolean isConfirmable(long version) {
        return version <= headVersion && confirmations.floorKey(version) != null;
    }

    /** Reads the history of an incarnation, which is empty once another has replaced it. */
    synchronized <T extends @Nullable Object> T readHistory(
            long expectedIncarnation, Function<ChangeHistory, T> reader) {
        return reader.apply(expectedIncarnation == incarnation ? history : new ChangeHistory());
    }

    synchronized void trimHistory() {
        history.trim(System.nanoTime() - settings.history().toNanos());
    }

    private Confirmation advance(CompletableFuture<Confirmation> previous, long version, List<Long> queryIds) {
        if (!previous.isDone()) {
            try {
                StoreWorkers.await(previous);
            } catch (CarpoolException e) {
                // Otherwise queued advances would each wait for the same unreachable site in turn.
                if (e.getCode() == ErrorCode.CONNECTION_FAILURE
                        && !gateway.getConnectedSites().contains(siteId)) {
                    throw e;
                }
            }
        }
        long fromVersion;
        synchronized (this) {
            fromVersion = headVersion != 0 ? headVersion : Math.min(oldestCopiedVersion, version);
        }
        if (fromVersion >= version) {
            return close(version, queryIds);
        }
        Map<String, List<String>> columns = getSubscribedColumns();
        SiteAdvance advance;
        try {
            advance = StoreWorkers.await(gateway.advance(siteId, fromVersion, version, columns, queryIds));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            // The rows are gone, so every date counts as changed in the gap.
            synchronized (this) {
                history = new ChangeHistory();
                headVersion = 0;
                oldestCopiedVersion = Long.MAX_VALUE;
            }
            return close(version, queryIds);
        }
        Map<String, TableChanges> changes = new HashMap<>();
        advance.changes().forEach((table, change) -> changes.put(table, transcode(change)));
        synchronized (this) {
            if (advance.incarnation() == incarnation && (headVersion == fromVersion || headVersion == 0)) {
                history.append(fromVersion, version, columns, changes);
                headVersion = version;
            }
            return addConfirmation(version, advance);
        }
    }

    private Confirmation close(long version, List<Long> queryIds) {
        try {
            return addConfirmation(
                    version, StoreWorkers.await(gateway.advance(siteId, version, version, Map.of(), queryIds)));
        } catch (CarpoolException e) {
            synchronized (this) {
                if (e.getCode() != ErrorCode.CONNECTION_FAILURE || !isConfirmable(version)) {
                    throw e;
                }
                // A later version is closed, so this one is. An earlier one omits more, so its freshness is a bound.
                return confirmations.floorEntry(version).getValue();
            }
        }
    }

    private synchronized Confirmation addConfirmation(long version, SiteAdvance advance) {
        Confirmation confirmation = new Confirmation(
                advance.incarnation(),
                new Freshness(advance.completeAtNanos(), advance.latestCommitVersion(), IntRanges.EMPTY));
        if (observeIncarnation(advance.incarnation())) {
            confirmations.put(version, confirmation);
            headVersion = headVersion == 0 ? version : headVersion;
            trimConfirmations();
        }
        return confirmation;
    }

    private synchronized void trimConfirmations() {
        while (confirmations.size() > MAX_CONFIRMATIONS) {
            confirmations.pollFirstEntry();
        }
    }

    private synchronized void removeRequest(long version) {
        requests.remove(version);
    }

    private Map<String, List<String>> getSubscribedColumns() {
        long cutoffNanos = System.nanoTime() - settings.subscriptionTimeout().toNanos();
        subscriptionNanos.values().removeIf(nanos -> nanos - cutoffNanos < 0);
        return subscriptionNanos.keySet().stream()
                .collect(Collectors.groupingBy(
                        Subscription::table,
                        TreeMap::new,
                        Collectors.flatMapping(
                                subscription -> subscription.columns().stream(),
                                Collectors.collectingAndThen(
                                        Collectors.toCollection(TreeSet<String>::new), List::copyOf))));
    }

    /** Every aggregate reads the log, so it is kept in the format that decodes fastest. */
    private static TableChanges transcode(TableChanges changes) {
        return new TableChanges(
                changes.dates(),
                changes.chunks().stream().map(ChunkCodec::toFastChunk).toList());
    }
}
