package dev.carpool.bench.shard;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.core.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The nodes' cumulative Prometheus series, by name with labels, each summed over the nodes. */
public record Counters(@JsonValue SortedMap<String, Double> values) {
    private static final Pattern SAMPLE =
            Pattern.compile("(?m)^(carpool_(?!interface_)\\w+_(?:total|sum|count)(?:\\{.*})?) (\\S+)$");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int THREAD_COUNT = 16;

    static Counters readCounters(ApiClient client, List<NodeProcess> nodes) throws InterruptedException {
        return parseMetrics(String.join(
                "\n",
                Parallel.runAll(
                        THREAD_COUNT,
                        nodes.stream()
                                .<Callable<String>>map(node -> () -> readMetrics(client, node))
                                .toList())));
    }

    /** Sites and hubs run the same evaluator, whose counters get other names for a site. */
    private static String readMetrics(ApiClient client, NodeProcess node) throws IOException, InterruptedException {
        String text = client.readText(node.httpUrl(), "/metrics", TIMEOUT);
        return node.role() == Role.SITE ? text.replace("carpool_compute_", "carpool_site_compute_") : text;
    }

    static Counters parseMetrics(String text) {
        SortedMap<String, Double> values = new TreeMap<>();
        SAMPLE.matcher(text)
                .results()
                .forEach(match -> values.merge(match.group(1), Double.valueOf(match.group(2)), Double::sum));
        return new Counters(values);
    }

    Counters minus(Counters earlier) {
        SortedMap<String, Double> increases = new TreeMap<>(values);
        increases.replaceAll((series, value) -> value - earlier.values.getOrDefault(series, 0.0));
        return new Counters(increases);
    }

    /** Returns the sum of the metrics over all labels, or null if no node has one of them. */
    @Nullable
    Double findSum(String... names) {
        return values.entrySet().stream()
                .filter(series -> List.of(names).contains(series.getKey().split("\\{", 2)[0]))
                .map(Map.Entry::getValue)
                .reduce(Double::sum)
                .orElse(null);
    }
}
