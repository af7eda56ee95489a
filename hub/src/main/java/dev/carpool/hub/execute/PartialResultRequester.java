package dev.carpool.hub.execute;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.protocol.HubCaller;
import dev.carpool.protocol.HubMethods;
import dev.carpool.protocol.PartialResult;
import dev.carpool.protocol.RequestPartialResults;
import dev.carpool.protocol.RunTasks;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Asks other hubs to push partial results of one window. Each has at most one outstanding request, so later ones share a call. It is thread-safe. */
final class PartialResultRequester {
    private final RunTasks window;
    private final HubCaller peers;
    private final PartialResultInbox inbox;

    /** Has an entry for each hub with an outstanding request. */
    @GuardedBy("this")
    private final Map<String, Set<PartialResult>> unsentByHub = new HashMap<>();

    PartialResultRequester(RunTasks window, HubCaller peers, PartialResultInbox inbox) {
        this.window = window;
        this.peers = peers;
        this.inbox = inbox;
    }

    /** A failed request fails the inbox's waits for its partial results. */
    void requestPartialResults(String hub, List<PartialResult> partialResults) {
        synchronized (this) {
            Set<PartialResult> unsent = unsentByHub.putIfAbsent(hub, new LinkedHashSet<>());
            if (unsent != null) {
                unsent.addAll(partialResults);
                return;
            }
        }
        RequestPartialResults request = new RequestPartialResults(window.term(), window.windowId(), partialResults);
        var _ = peers.call(hub, HubMethods.REQUEST_PARTIAL_RESULTS, request, PartialResultFetcher.TIMEOUT)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        inbox.failWaits(partialResults, error);
                    }
                    List<PartialResult> next = takeUnsent(hub);
                    if (!next.isEmpty()) {
                        requestPartialResults(hub, next);
                    }
                });
    }

    private synchronized List<PartialResult> takeUnsent(String hub) {
        return List.copyOf(Objects.requireNonNull(unsentByHub.remove(hub)));
    }
}
