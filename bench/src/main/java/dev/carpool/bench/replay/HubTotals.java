package dev.carpool.bench.replay;

import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The hubs' reads of fragments, and the payload bytes of their site links, since the hubs started.
 *
 * @param siteReadCount the reads that waited for a transfer from a site
 * @param aggregateBytes whole aggregates and their diffs
 */
public record HubTotals(
        long readCount, long siteReadCount, long aggregateBytes, long columnBytes, long changeLogBytes) {
    public static final HubTotals ZERO = new HubTotals(0, 0, 0, 0, 0);

    private static final Pattern SAMPLE = Pattern.compile(
            "(?m)^carpool_(store_reads|link_payload_bytes)_total\\{.*?(?:source|kind)=\"(\\w+)\".*} (\\S+)$");

    /** Sums the counters in the Prometheus text of some hubs. */
    static HubTotals parseMetrics(String text) {
        Map<String, Long> values = SAMPLE.matcher(text)
                .results()
                .collect(Collectors.toMap(
                        match -> match.group(1) + "." + match.group(2),
                        match -> (long) Double.parseDouble(match.group(3)),
                        Long::sum));
        return new HubTotals(
                values.entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith("store_reads."))
                        .mapToLong(Map.Entry::getValue)
                        .sum(),
                values.getOrDefault("store_reads.site", 0L),
                values.getOrDefault("link_payload_bytes.cells", 0L)
                        + values.getOrDefault("link_payload_bytes.diffs", 0L),
                values.getOrDefault("link_payload_bytes.columns", 0L),
                values.getOrDefault("link_payload_bytes.change_log", 0L));
    }

    public HubTotals minus(HubTotals earlier) {
        return new HubTotals(
                readCount - earlier.readCount,
                siteReadCount - earlier.siteReadCount,
                aggregateBytes - earlier.aggregateBytes,
                columnBytes - earlier.columnBytes,
                changeLogBytes - earlier.changeLogBytes);
    }
}
