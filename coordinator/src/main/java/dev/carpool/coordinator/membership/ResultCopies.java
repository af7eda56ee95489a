package dev.carpool.coordinator.membership;

import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.PageKeys;
import dev.carpool.protocol.ResultPage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Asks the hubs which results they hold. The log's list of hubs reflects neither lost disks nor repairs. */
final class ResultCopies {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final HubCaller hubs;

    ResultCopies(HubCaller hubs) {
        this.hubs = hubs;
    }

    /**
     * Throws OBJECT_NOT_IN_PREREQUISITE_STATE if a removed hub has a page that no reachable remaining hub has. A hub that is
     * down has none to lose.
     */
    void checkRemoval(List<ResultHandle> results, Set<String> currentHubs, Set<String> requestedHubs) {
        if (requestedHubs.containsAll(currentHubs)) {
            return;
        }
        List<ResultPage.Key> keys = results.stream()
                .flatMap(result -> IntStream.range(0, result.pageCount())
                        .mapToObj(pageIndex -> new ResultPage.Key(result.resultId(), pageIndex)))
                .toList();
        for (String hub : currentHubs) {
            keys = requestedHubs.contains(hub) ? findMissingPages(hub, keys) : keys;
        }
        Set<String> endangeredIds = new HashSet<>();
        for (String hub : currentHubs) {
            if (!requestedHubs.contains(hub)) {
                Set<ResultPage.Key> missingKeys = Set.copyOf(findMissingPages(hub, keys));
                keys.stream()
                        .filter(key -> !missingKeys.contains(key))
                        .forEach(key -> endangeredIds.add(key.resultId()));
            }
        }
        if (!endangeredIds.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "%d results have no copy on the remaining hubs %s. Retry once they are copied or have expired, after query.retention_ms, or stop the hub first to discard them"
                            .formatted(endangeredIds.size(), new TreeSet<>(requestedHubs)));
        }
    }

    /** Returns every key if the hub is unreachable. */
    private List<ResultPage.Key> findMissingPages(String hub, List<ResultPage.Key> keys) {
        try {
            return keys.stream()
                    .gather(Gatherers.windowFixed(PageKeys.MAX_KEY_COUNT))
                    .map(batch -> hubs.call(hub, HubMethods.FIND_MISSING_PAGES, new PageKeys(batch), TIMEOUT))
                    .flatMap(reply -> CarpoolException.joinOrThrow(reply).keys().stream())
                    .toList();
        } catch (CarpoolException e) {
            if (e.getCode() == ErrorCode.CONNECTION_FAILURE) {
                return keys;
            }
            throw e;
        }
    }
}
