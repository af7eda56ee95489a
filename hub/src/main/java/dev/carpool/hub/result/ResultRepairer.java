package dev.carpool.hub.result;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.protocol.HubCaller;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the second copy of result pages. It refills a hub that restarts without them, and copies them to a third
 * hub, preferably in another zone, if that one stays unreachable. After its own restart, it first asks the other hubs which of its pages they hold.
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
    private final Set<ResultPage.Key> unlocatedKeys;

    private final Set<String> searchedHubs = new HashSet<>();
    private int searchPassCount;

    /** The pages whose other copy each hub holds. Those without one are under this hub's own name. */
    private final Map<String, Set<ResultPage.Key>> keysByHub = new ConcurrentHashMap<>();

    private final Map<String, Long> verifiedEpochs = new HashMap<>();
    private final Map<String, Integer> failedPassCounts = new HashMap<>();

    public ResultRepairer(
            String hubName,
            ResultLog log,
            HubCaller peers,
            Supplier<List<NodeAddress>> hubAddresses,
            InstantSource clock) {
        this.clock = clock;
        unlocatedKeys = new HashSet<>(log.getKeys());
        this.hubName = hubName;
        this.log = log;
        this.peers = peers;
        this.hubAddresses = hubAddresses;
    }

    /** Records the hub with the other copy of a page in the log; this hub itself if there is none. */
    public void recordCopy(ResultPage.Key key, String hub) {
        keysByHub.computeIfAbsent(hub, _ -> ConcurrentHashMap.newKeySet()).add(key);
    }

    public MissingPages findMissingPages(PageKeys request) {
        return new MissingPages(
                epoch + log.getDiscardedCount(),
                request.keys().stream().filter(key -> !log.hasPage(key)).toList());
    }

    /** Checks each hub that holds copies once, and blocks until the repairs end. One thread calls it. */
    public void runPass() {
        log.scrubPages();
        locateCopies();
        keysByHub.forEach((hub, keys) -> {
            keys.removeIf(this::isExpired);
            if (keys.isEmpty() || (!hub.equals(hubName) && verifyCopies(hub, keys))) {
                failedPassCounts.remove(hub);
            } else if (hub.equals(hubName) || failedPassCounts.merge(hub, 1, Integer::sum) > MAX_FAILED_PASS_COUNT) {
                moveCopies(hub, keys);
            }
        });
    }

    /**
     * A copy is kept for a whole retention, so without a limit on a result's age, hubs that restart often would pass it
     * back and forth for ever. The limit leaves a second retention for the query's duration and for clock skew.
     */
    private boolean isExpired(ResultPage.Key key) {
        return !log.hasPage(key)
                || clock.instant().getEpochSecond() - key.parseEpochSecond()
                        > 2 * log.getRetention().toSeconds();
    }

    /** A page that no reachable hub holds gets a new copy, once every hub has replied or stays unreachable. */
    private void locateCopies() {
        unlocatedKeys.removeIf(this::isExpired);
        if (unlocatedKeys.isEmpty()) {
            return;
        }
        searchedHubs.add(hubName);
        List<String> hubs = hubAddresses.get().stream().map(NodeAddress::name).toList();
        hubs.stream().filter(hub -> !searchedHubs.contains(hub)).forEach(this::searchHub);
        if (searchedHubs.containsAll(hubs) || ++searchPassCount > MAX_FAILED_PASS_COUNT) {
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

    private void moveCopies(String failedHub, Set<ResultPage.Key> keys) {
        List<ResultPage.Key> movedKeys = List.copyOf(keys);
        List<NodeAddress> others = new ArrayList<>(hubAddresses.get());
        Collections.shuffle(others);
        List<String> candidates = NodeAddress.sortOtherZonesFirst(others, hubName).stream()
                .filter(hub -> !hub.equals(failedHub))
                .toList();
        for (String hub : candidates) {
            if (sendMissingPages(hub, movedKeys)) {
                movedKeys.forEach(key -> recordCopy(key, hub));
                movedKeys.forEach(keys::remove);
                LOG.info("Copied result pages: page_count={}, hub={}", movedKeys.size(), hub);
                return;
            }
        }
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
