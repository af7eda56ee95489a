package dev.carpool.coordinator.membership;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.config.Topology;
import dev.carpool.protocol.HubCaller;
import dev.carpool.transport.protocol.LinkProtocol.HighWaterMark;
import dev.carpool.transport.protocol.ListSiteMarks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Refuses to add a dropped table or column name until every site has applied its drop. Writers send names, so a site
 * that still has the old table would accept writes that are meant for the new one.
 */
final class NameReuseCheck {
    private static final Duration HUB_TIMEOUT = Duration.ofSeconds(2);
    /** After a change, a connected site needs a new handshake to report it. */
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A later incarnation replaces a site's history, even by one with an older catalog. */
    private static final Comparator<HighWaterMark> MARK_ORDER =
            Comparator.comparingLong(HighWaterMark::incarnation).thenComparingLong(HighWaterMark::catalogVersion);

    private NameReuseCheck() {}

    /** Throws OBJECT_NOT_IN_PREREQUISITE_STATE if {@code next} adds a name whose drop some site has not reported. */
    static void checkChange(CatalogSnapshot current, CatalogSnapshot next, Topology topology, HubCaller hubs) {
        Map<String, Long> dropVersions = SchemaDrops.findReusedNames(current, next);
        if (dropVersions.isEmpty()) {
            return;
        }
        long startNanos = System.nanoTime();
        List<String> problems = listProblems(dropVersions, topology.getSiteIds(), requestMarks(topology, hubs));
        while (!problems.isEmpty()) {
            if (System.nanoTime() - startNanos > REPORT_TIMEOUT.toNanos()) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        ("The schema change is refused, and nothing was altered. A dropped name can return only after every"
                                        + " site has applied its drop:\n%s\nConnect or remove those sites, or use another name.")
                                .formatted(String.join("\n", problems)));
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            problems = listProblems(dropVersions, topology.getSiteIds(), requestMarks(topology, hubs));
        }
    }

    /** Describes each of {@code dropVersions} that a site has not reached. A site without a mark has reached none. */
    static List<String> listProblems(
            Map<String, Long> dropVersions, IntRanges siteIds, List<ListSiteMarks.Reply> replies) {
        Map<Integer, HighWaterMark> marks = replies.stream()
                .flatMap(reply -> reply.marksByHub().values().stream())
                .flatMap(marksBySite -> marksBySite.entrySet().stream())
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, BinaryOperator.maxBy(MARK_ORDER)));
        List<String> problems = new ArrayList<>();
        dropVersions.forEach((name, dropVersion) -> {
            List<Integer> laggingSiteIds = siteIds.stream()
                    .filter(siteId ->
                            !marks.containsKey(siteId) || marks.get(siteId).catalogVersion() < dropVersion)
                    .boxed()
                    .toList();
            if (!laggingSiteIds.isEmpty()) {
                problems.add("%s: sites %s have not reported catalog_version=%d"
                        .formatted(name, laggingSiteIds, dropVersion));
            }
        });
        return problems;
    }

    /** A hub that does not reply contributes no marks. */
    private static List<ListSiteMarks.Reply> requestMarks(Topology topology, HubCaller hubs) {
        ListSiteMarks request = new ListSiteMarks(topology.getSiteIds());
        List<CompletableFuture<ListSiteMarks.Reply>> calls = topology.hubs().stream()
                .map(hub -> hubs.call(hub.name(), ListSiteMarks.METHOD, request, HUB_TIMEOUT)
                        .exceptionally(_ -> new ListSiteMarks.Reply(Map.of())))
                .toList();
        return calls.stream().map(CompletableFuture::join).toList();
    }
}
