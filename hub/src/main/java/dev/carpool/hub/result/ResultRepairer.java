package dev.carpool.hub.result;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubCopies;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.MissingPages;
import dev.carpool.protocol.PageKeys;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the second copy of result pages. It refills a hub that restarts without them, and copies them to a third
 * hub if that one stays unreachable, was removed, or is in the same zone. After its own restart, it first asks the other hubs which of its pages they hold.
 */
public final class ResultRepairer {
    public static final Duration PASS_INTERVAL = Duration.ofSeconds(5);

    /** A restart takes fewer passes than this, and usually keeps the disk. */
    static final int MAX_FAILED_PASS_COUNT = 6;

    private static final Logger LOG = LoggerFactory.getLogger(ResultRepairer.class);
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_PENDING_PAGE_COUNT = 256;
    private static final long MAX_PENDING_BYTES = 1 << 20;

    private final long epoch = ThreadLocalRandom.current().nextLong();
    private final String hubName;
    private final ResultLog log;
    private final HubCaller peers;
    private final Supplier<List<NodeAddress>> hubAddresses;
    private final InstantSource clock;

    /** The pages from before this hub started, until a hub with their other copy is found. */
    private final Set<ResultPage.Key> unlocatedKeys = ConcurrentHashMap.newKeySet();

    /** The pages that were {@linkplain #isOld old} at their arrival or at this hub's start. They get no further copy. */
    private final Set<ResultPage.Key> oldKeys = ConcurrentHashMap.newKeySet();

    private final Set<String> searchedHubs = new HashSet<>();
    private int searchPassCount;

    /** The pages whose other copy each hub holds. Those without one are under this hub's own name. */
    private final Map<String, Set<ResultPage.Key>> keysByHub = new ConcurrentHashMap<>();

    private final Map<String, Long> verifiedEpochs = new ConcurrentHashMap<>();
    private final Map<String, Integer> failedPassCounts = new HashMap<>();

    public ResultRepairer(
            String hubName,
            ResultLog log,
            HubCaller peers,
            Supplier<List<NodeAddress>> hubAddresses,
            InstantSource clock) {
        this.clock = clock;
        this.log = log;
        log.getKeys().forEach(key -> (isOld(key) ? oldKeys : unlocatedKeys).add(key));
        this.hubName = hubName;
        this.peers = peers;
        this.hubAddresses = hubAddresses;
    }

    /** Records the hub with the other copy of a page in the log; this hub itself if there is none. */
    public void recordCopy(ResultPage.Key key, String hub) {
        (isOld(key) ? oldKeys : getKeys(hub)).add(key);
    }

    public MissingPages findMissingPages(PageKeys request) {
        return new MissingPages(
                getEpoch(),
                request.keys().stream().filter(key -> !log.hasPage(key)).toList());
    }

    /** Like {@link #findMissingPages}, but throws while the disk has stalled, so that the peer's pass waits for no write here. */
    public MissingPages findMissingPagesForPeer(PageKeys request) {
        log.findStall().ifPresent(reason -> {
            throw new CarpoolException(ErrorCode.CANNOT_CONNECT_NOW, reason);
        });
        return findMissingPages(request);
    }

    /** Any thread may call it. */
    public HubCopies.Results describeCopies() {
        int unverifiedCount = unlocatedKeys.size();
        List<HubCopies.PeerPages> peerPages = new ArrayList<>();
        for (Map.Entry<String, Set<ResultPage.Key>> entry : keysByHub.entrySet()) {
            Long verifiedEpoch =
                    entry.getKey().equals(hubName) ? Long.valueOf(getEpoch()) : verifiedEpochs.get(entry.getKey());
            if (verifiedEpoch == null) {
                unverifiedCount += entry.getValue().size();
            } else {
                peerPages.add(new HubCopies.PeerPages(
                        entry.getKey(), verifiedEpoch, entry.getValue().size()));
            }
        }
        return new HubCopies.Results(getEpoch(), unverifiedCount, peerPages);
    }

    /** Checks each other hub once, and blocks until the repairs end. One thread calls it and {@link #refillHub}. */
    public void runPass() {
        log.scrubPages();
        reviewOldKeys();
        locateCopies(!unlocatedKeys.isEmpty() && ++searchPassCount > MAX_FAILED_PASS_COUNT);
        Map<String, String> zonesByHub =
                hubAddresses.get().stream().collect(Collectors.toMap(NodeAddress::name, NodeAddress::zone));
        Predicate<String> isInOwnZone = hub -> Objects.equals(zonesByHub.get(hub), zonesByHub.get(hubName));
        zonesByHub.keySet().forEach(this::getKeys);
        keysByHub.forEach((hub, keys) -> {
            keys.removeIf(this::isExpired);
            if (hub.equals(hubName) || !zonesByHub.containsKey(hub)) {
                moveCopies(hub, _ -> true);
            } else if (verifyCopies(hub, keys)) {
                failedPassCounts.remove(hub);
                if (isInOwnZone.test(hub)) {
                    moveCopies(hub, isInOwnZone.negate());
                }
            } else if (failedPassCounts.merge(hub, 1, Integer::sum) > MAX_FAILED_PASS_COUNT) {
                moveCopies(hub, _ -> true);
            }
        });
    }

    /** Sends a hub the pages that it has lost, and copies those without any second copy. Returns whether none is left. */
    public boolean refillHub(String hub) {
        reviewOldKeys();
        locateCopies(false);
        keysByHub.values().forEach(keys -> keys.removeIf(this::isExpired));
        Set<String> hubs = Topology.getNames(hubAddresses.get());
        return (verifyCopies(hub, getKeys(hub)) || getKeys(hub).isEmpty())
                && (unlocatedKeys.isEmpty() || searchedHubs.contains(hub))
                && keysByHub.keySet().stream()
                        .filter(other -> other.equals(hubName) || !hubs.contains(other))
                        .allMatch(other -> moveCopies(other, _ -> true));
    }

    private long getEpoch() {
        return epoch + log.getDiscardedCount();
    }

    @CanIgnoreReturnValue
    private Set<ResultPage.Key> getKeys(String hub) {
        return keysByHub.computeIfAbsent(hub, _ -> ConcurrentHashMap.newKeySet());
    }

    /**
     * A copy is kept for a whole retention, so without a limit on a result's age, hubs that restart often would pass it
     * back and forth for ever. The limit leaves a second retention for the query's duration and for clock skew.
     */
    private boolean isOld(ResultPage.Key key) {
        return clock.instant().getEpochSecond() - key.parseEpochSecond()
                > 2 * log.getRetention().toSeconds();
    }

    private boolean isExpired(ResultPage.Key key) {
        return !log.hasPage(key);
    }

    /** Resumes the repair of the pages that were old only by a wrong clock. */
    private void reviewOldKeys() {
        oldKeys.removeIf(this::isExpired);
        List<ResultPage.Key> recentKeys =
                oldKeys.stream().filter(key -> !isOld(key)).toList();
        if (!recentKeys.isEmpty()) {
            unlocatedKeys.addAll(recentKeys);
            recentKeys.forEach(oldKeys::remove);
            searchedHubs.clear();
            searchPassCount = 0;
        }
    }

    /** A page that no reachable hub holds gets a new copy, once every hub has replied, or at the last attempt. */
    private void locateCopies(boolean isLastAttempt) {
        unlocatedKeys.removeIf(this::isExpired);
        if (unlocatedKeys.isEmpty()) {
            return;
        }
        searchedHubs.add(hubName);
        List<String> hubs = hubAddresses.get().stream().map(NodeAddress::name).toList();
        hubs.stream().filter(hub -> !searchedHubs.contains(hub)).forEach(this::searchHub);
        if (searchedHubs.containsAll(hubs) || isLastAttempt) {
            unlocatedKeys.forEach(key -> recordCopy(key, hubName));
            unlocatedKeys.clear();
        }
    }

    private void searchHub(String hub) {
        try {
            for (List<ResultPage.Key> batch : splitKeys(unlocatedKeys)) {
                Set<ResultPage.Key> missingKeys =
                        Set.copyOf(requestMissingPages(hub, batch).keys());
                batch.stream().filter(key -> !missingKeys.contains(key)).forEach(key -> {
                    recordCopy(key, hub);
                    unlocatedKeys.remove(key);
                });
            }
            searchedHubs.add(hub);
        } catch (CompletionException e) {
            LOG.debug("Cannot search for result copies at hub={}", hub, e);
        }
    }

    private static List<List<ResultPage.Key>> splitKeys(Collection<ResultPage.Key> keys) {
        return keys.stream()
                .gather(Gatherers.windowFixed(PageKeys.MAX_KEY_COUNT))
                .toList();
    }

    /** Returns whether the hub responds and holds the pages. They are compared only after its restart. */
    private boolean verifyCopies(String hub, Set<ResultPage.Key> keys) {
        Optional<Long> currentEpoch = findEpoch(hub);
        if (currentEpoch.isEmpty()
                || (!currentEpoch.get().equals(verifiedEpochs.get(hub)) && !sendMissingPages(hub, List.copyOf(keys)))) {
            return false;
        }
        verifiedEpochs.put(hub, currentEpoch.get());
        return true;
    }

    /** Gives the pages whose other copy is on oldHub a copy on a candidate, preferably in another zone. Returns whether all have one. */
    @CanIgnoreReturnValue
    private boolean moveCopies(String oldHub, Predicate<String> isCandidate) {
        Set<ResultPage.Key> keys = getKeys(oldHub);
        List<ResultPage.Key> movedKeys = List.copyOf(keys);
        if (movedKeys.isEmpty()) {
            return true;
        }
        List<NodeAddress> others = new ArrayList<>(hubAddresses.get());
        Collections.shuffle(others);
        List<String> candidates = NodeAddress.sortOtherZonesFirst(others, hubName).stream()
                .filter(hub -> !hub.equals(oldHub) && isCandidate.test(hub))
                .toList();
        for (String hub : candidates) {
            if (verifyCopies(hub, getKeys(hub)) && sendMissingPages(hub, movedKeys)) {
                movedKeys.forEach(key -> recordCopy(key, hub));
                movedKeys.forEach(keys::remove);
                LOG.info("Copied result pages: page_count={}, hub={}", movedKeys.size(), hub);
                return true;
            }
        }
        return false;
    }

    private Optional<Long> findEpoch(String hub) {
        try {
            return Optional.of(requestMissingPages(hub, List.of()).epoch());
        } catch (CompletionException e) {
            LOG.debug("Cannot check the result copies of hub={}", hub, e);
            return Optional.empty();
        }
    }

    /** Returns whether the hub now holds every page that this one can read. */
    private boolean sendMissingPages(String hub, List<ResultPage.Key> keys) {
        try {
            for (List<ResultPage.Key> batch : splitKeys(keys)) {
                sendPages(hub, requestMissingPages(hub, batch).keys());
            }
            return true;
        } catch (CompletionException e) {
            LOG.debug("Cannot copy result pages to hub={}", hub, e);
            return false;
        }
    }

    /** Sends several pages at a time, so that the hub stores them with one fsync. */
    private void sendPages(String hub, List<ResultPage.Key> keys) {
        List<CompletableFuture<?>> calls = new ArrayList<>();
        long byteCount = 0;
        for (ResultPage.Key key : keys) {
            ResultPage page = findPage(key).orElse(null);
            if (page != null) {
                calls.add(peers.call(hub, HubMethods.STORE_PAGE, page, PAGE_TIMEOUT));
                byteCount += page.payload().length;
            }
            if (calls.size() >= MAX_PENDING_PAGE_COUNT || byteCount >= MAX_PENDING_BYTES) {
                calls.forEach(CompletableFuture::join);
                calls.clear();
                byteCount = 0;
            }
        }
        calls.forEach(CompletableFuture::join);
    }

    private MissingPages requestMissingPages(String hub, List<ResultPage.Key> keys) {
        return peers.call(hub, HubMethods.FIND_MISSING_PAGES, new PageKeys(keys), CHECK_TIMEOUT)
                .join();
    }

    /** A page that has expired or is unreadable must not hold up the others. */
    private Optional<ResultPage> findPage(ResultPage.Key key) {
        try {
            return Optional.of(log.readPage(key));
        } catch (CarpoolException e) {
            LOG.info("Cannot copy a result page: {}", e.getMessage());
            return Optional.empty();
        }
    }
}
