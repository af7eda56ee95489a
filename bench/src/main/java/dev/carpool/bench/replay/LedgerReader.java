package dev.carpool.bench.replay;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.Parallel;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/** Reads the byte ledgers of all sites, and the hubs' counters of the same links. */
final class LedgerReader {
    /** Matches only a positive value. */
    private static final Pattern PENDING_BYTES = Pattern.compile("(?m)^carpool_store_pending_bytes(\\{.*})? [1-9]");

    private static final int THREAD_COUNT = 16;
    private static final Duration TOTALS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LIST_TIMEOUT = Duration.ofSeconds(60);

    private final ApiClient client;
    private final List<URI> hubs;
    private final Map<Integer, URI> sites;
    private final Map<URI, String> latestMetrics = new ConcurrentHashMap<>();
    private final Map<Integer, LedgerTotals> latestTotals = new ConcurrentHashMap<>();
    private final Set<Integer> unreadSiteIds = ConcurrentHashMap.newKeySet();

    LedgerReader(ApiClient client, ClusterEndpoints cluster) {
        this.client = client;
        this.hubs = cluster.hubs();
        this.sites = cluster.sites();
    }

    /** Returns the sum over the hubs. A hub that does not respond counts with its previous metrics. */
    HubTotals readHubTotals() throws InterruptedException {
        for (URI hub : hubs) {
            try {
                latestMetrics.put(hub, client.readText(hub, "/metrics", TOTALS_TIMEOUT));
            } catch (IOException _) {
                // A replay continues while a hub is down.
            }
        }
        return HubTotals.parseMetrics(String.join("\n", latestMetrics.values()));
    }

    /** Returns the sum over the sites. A site that does not respond counts with its previous totals. */
    LedgerTotals readTotals() throws InterruptedException {
        unreadSiteIds.clear();
        readAllSites(
                "/v1/bytes",
                TOTALS_TIMEOUT,
                (siteId, body) -> latestTotals.put(
                        siteId,
                        new LedgerTotals(
                                body.path("transfer_bytes_sent").asLong(),
                                body.path("control_bytes_sent").asLong(),
                                body.path("bytes_received").asLong())));
        return latestTotals.values().stream().reduce(LedgerTotals.ZERO, LedgerTotals::plus);
    }

    /** Returns the transfer bytes by query id, summed over the sites. */
    Map<String, Long> readQueryBytes() throws InterruptedException {
        Map<String, Long> bytes = new ConcurrentHashMap<>();
        readAllSites(
                "/v1/bytes/queries",
                LIST_TIMEOUT,
                (_, body) -> body.valueStream()
                        .filter(entry -> entry.hasNonNull("query_id"))
                        .forEach(entry -> bytes.merge(
                                entry.path("query_id").asText(),
                                entry.path("bytes_sent").asLong(),
                                Long::sum)));
        return bytes;
    }

    /** The sites that failed a read since the start of the last readTotals. */
    List<Integer> getUnreadSiteIds() {
        return unreadSiteIds.stream().sorted().toList();
    }

    private void readAllSites(String path, Duration timeout, BiConsumer<Integer, JsonNode> consumer)
            throws InterruptedException {
        Parallel.runAll(
                THREAD_COUNT,
                sites.entrySet().stream()
                        .<Callable<Integer>>map(site -> () -> {
                            ApiClient.Response response = client.sendRequest(site.getValue(), path, null, timeout);
                            if (response.status() == 200) {
                                consumer.accept(site.getKey(), response.body());
                            } else {
                                unreadSiteIds.add(site.getKey());
                            }
                            return response.status();
                        })
                        .toList());
    }

    /** Returns whether a hub that responds has chosen columns that have yet to arrive. Any thread may call it. */
    boolean isCopyingColumns() throws InterruptedException {
        for (URI hub : hubs) {
            try {
                if (PENDING_BYTES
                        .matcher(client.readText(hub, "/metrics", TOTALS_TIMEOUT))
                        .find()) {
                    return true;
                }
            } catch (IOException _) {
                // A replay continues while a hub is down.
            }
        }
        return false;
    }
}
