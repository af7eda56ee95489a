package dev.carpool.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.bench.replay.ApiClient;
import dev.carpool.bench.replay.ClusterEndpoints;
import dev.carpool.bench.replay.CoordinatorClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the leader's view of the cluster. */
@Command(
        name = "status",
        description =
                "Prints the leader, the zones, the hubs and each site's lag, link use and bytes."
                        + " Exits with 3 if there is no leader, a hub is unreachable, a saved table has lost rows, or a site is disconnected, stalled or has an undeclared absence.")
final class StatusCommand implements Callable<Integer> {
    private static final int DEGRADED_EXIT_CODE = 3;
    private static final double BYTES_PER_MEGABIT = 125_000;

    private static final List<Field> HUB_FIELDS = List.of(
            createTextField("hub", hub -> hub.path("name").asText()),
            createTextField("zone", hub -> hub.path("zone").asText()),
            createTextField("state", hub -> hub.path("live").asBoolean() ? "live" : "UNREACHABLE"),
            createNumberField("connected_site_count"),
            createNumberField("retained_slice_count"));
    private static final List<Field> SITE_FIELDS = List.of(
            createNumberField("site_id"),
            createTextField("region", site -> site.path("region").asText()),
            createTextField("state", StatusCommand::formatSiteState),
            createTextField("hubs", site -> joinTexts(site.path("hubs"))),
            createNumberField("lag_ms"),
            new Field(new TextTable.Column("link_use", true), StatusCommand::formatUtilization),
            createNumberField("bytes_sent"),
            createNumberField("bytes_received"));

    private final PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);

    @Mixin
    private ClientOptions clientOptions = new ClientOptions();

    @Option(names = "--json", description = "Prints the JSON of GET /v1/status.")
    private boolean isJson;

    private record Field(TextTable.Column column, Function<JsonNode, String> formatter) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterEndpoints cluster = clientOptions.readEndpoints();
        JsonNode status;
        try (ApiClient api = new ApiClient(cluster)) {
            status = ClientOptions.requireSuccess(new CoordinatorClient(api, cluster.coordinators(), 0)
                    .readResource("/v1/status", ClientOptions.getFailoverDeadline()));
        }
        if (isJson) {
            output.println(status.toPrettyString());
        } else if (status.has("unavailable_reason")) {
            output.println(status.path("node").asText() + ": "
                    + status.path("unavailable_reason").asText());
        } else {
            printStatus(status);
        }
        boolean isHealthy = !status.has("unavailable_reason")
                && status.path("lost_table_count").asInt() == 0
                && status.path("hubs")
                        .valueStream()
                        .allMatch(hub -> hub.path("live").asBoolean())
                && status.path("sites")
                        .valueStream()
                        .allMatch(site -> site.path("connected").asBoolean()
                                && !site.hasNonNull("stall_cause")
                                && site.path("undeclared_absences").isEmpty());
        return isHealthy ? 0 : DEGRADED_EXIT_CODE;
    }

    private void printStatus(JsonNode status) {
        Stream.of("leader", "sharing", "snapshot_version", "active_query_count", "backlog_ms")
                .forEach(name ->
                        output.printf("%-20s%s%n", name, status.path(name).asText()));
        status.path("zones").forEach(this::printZone);
        if (status.path("lost_table_count").asInt() > 0) {
            output.printf(
                    "%s saved tables have LOST rows that no coordinator has; the coordinators' logs name them%n",
                    status.path("lost_table_count"));
        }
        printTable(HUB_FIELDS, status.path("hubs"));
        printTable(SITE_FIELDS, status.path("sites"));
        status.path("sites").forEach(this::printSourceHealth);
    }

    private void printZone(JsonNode zone) {
        output.printf(
                "%-20s%s%n",
                "zone " + zone.path("name").asText() + " ",
                zone.path("survives_loss").asBoolean()
                        ? "the cluster would survive its loss"
                        : "the cluster would NOT survive its loss: "
                                + zone.path("loss_effects")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .collect(Collectors.joining("; ")));
    }

    private void printSourceHealth(JsonNode site) {
        int siteId = site.path("site_id").asInt();
        if (site.hasNonNull("stall_cause")) {
            output.printf(
                    "site %d is stalled: %s%n", siteId, site.path("stall_cause").asText());
        }
        if (!site.path("absent_tables").isEmpty()) {
            output.printf("site %d has absent tables: %s%n", siteId, joinTexts(site.path("absent_tables")));
        }
        site.path("source_warnings")
                .forEach(warning -> output.printf("site %d: warning: %s%n", siteId, warning.asText()));
    }

    private static String formatSiteState(JsonNode site) {
        if (site.hasNonNull("stall_cause")) {
            return "STALLED";
        }
        return site.path("connected").asBoolean() ? "connected" : "DISCONNECTED";
    }

    private static String joinTexts(JsonNode array) {
        return array.valueStream().map(JsonNode::asText).collect(Collectors.joining(","));
    }

    private void printTable(List<Field> fields, JsonNode entries) {
        output.println();
        new TextTable(output, fields.stream().map(Field::column).toList())
                .printRows(entries.valueStream()
                        .map(entry -> fields.stream()
                                .map(field -> field.formatter().apply(entry))
                                .toList())
                        .toList());
    }

    private static Field createTextField(String title, Function<JsonNode, String> formatter) {
        return new Field(new TextTable.Column(title, false), formatter);
    }

    private static Field createNumberField(String name) {
        return new Field(
                new TextTable.Column(name, true),
                entry -> entry.hasNonNull(name)
                        ? String.format(Locale.ROOT, "%,d", entry.path(name).asLong())
                        : "-");
    }

    private static String formatUtilization(JsonNode site) {
        double bytesPerSecond = Math.max(
                site.path("bytes_sent_per_second").asDouble(),
                site.path("bytes_received_per_second").asDouble());
        double bandwidthMbit = site.path("bandwidth_mbit").asDouble();
        return String.format(
                Locale.ROOT,
                "%.1f%% of %.0f Mbit/s",
                100 * bytesPerSecond / (bandwidthMbit * BYTES_PER_MEGABIT),
                bandwidthMbit);
    }
}
