package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.site.postgres.PostgresSource.AbsenceDeclaration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds what the PostgreSQL sites of a running cluster lack to their absent_tables settings. */
public final class ClusterAbsences {
    private final ClusterDirectory directory;
    private final Consumer<String> output;

    public ClusterAbsences(ClusterDirectory directory, Consumer<String> output) {
        this.directory = directory;
        this.output = output;
    }

    /**
     * Prints the undeclared absences, and declares them if {@code isConfirmed}. Returns whether every site is known to
     * have none left.
     *
     * @param topologyFile null for a cluster on this machine
     */
    public boolean declareAbsences(@Nullable Path topologyFile, boolean isConfirmed)
            throws IOException, InterruptedException {
        try (ClusterClient client = new ClusterClient(directory.readClusterFile());
                var _ = directory.lockMembership()) {
            ClusterSpec.require(
                    topologyFile != null || Files.exists(directory.getSpecFile()),
                    "A deployment needs --topology, which holds its settings");
            Settings settings = new Settings(
                    (topologyFile == null ? directory.readSpec() : ClusterSpec.read(topologyFile)).settings());
            Map<Integer, String> valuesBySiteId = new TreeMap<>();
            boolean hasAllReports = true;
            for (JsonNode site : client.getSiteStatuses()) {
                int siteId = site.path("site_id").asInt();
                Set<String> names = AbsentTables.getNames(settings, siteId);
                for (JsonNode name : site.path("undeclared_absences")) {
                    output.accept("site %d lacks %s".formatted(siteId, name.asText()));
                    names.add(name.asText());
                    valuesBySiteId.put(siteId, String.join(",", names));
                }
                if (settings.findQualified(SourceSettings.SOURCE, siteId).isPresent()
                        && (!site.path("connected").asBoolean() || site.hasNonNull("stall_cause"))) {
                    output.accept("Pending: site %d is disconnected or stalled, so its absences may be unknown"
                            .formatted(siteId));
                    hasAllReports = false;
                }
            }
            if (valuesBySiteId.isEmpty()) {
                output.accept("No site reports an undeclared absence.");
                return hasAllReports;
            }
            if (!isConfirmed) {
                output.accept(
                        "Nothing was changed. If none of these exists under another name or in another schema, repeat the command with --confirm.");
                return false;
            }
            writeSettings(topologyFile, valuesBySiteId);
            return sendSettings(client, valuesBySiteId) && hasAllReports;
        }
    }

    private void writeSettings(@Nullable Path topologyFile, Map<Integer, String> valuesBySiteId) throws IOException {
        Map<String, String> settings = new LinkedHashMap<>();
        valuesBySiteId.forEach((siteId, value) -> settings.put(AbsentTables.getKey(siteId), value));
        putSettingsIfExists(topologyFile, settings);
        putSettingsIfExists(directory.getSpecFile(), settings);
        for (Map.Entry<Integer, String> entry : valuesBySiteId.entrySet()) {
            putSettingsIfExists(
                    directory.getNodeFile(SiteLink.getNodeName(entry.getKey())),
                    Map.of(AbsentTables.getKey(entry.getKey()), entry.getValue()));
        }
    }

    private static void putSettingsIfExists(@Nullable Path file, Map<String, String> settings) throws IOException {
        if (file != null && Files.exists(file)) {
            JsonFiles.putSettings(file, settings);
        }
    }

    /** Returns whether every site has applied its value. */
    private boolean sendSettings(ClusterClient client, Map<Integer, String> valuesBySiteId)
            throws IOException, InterruptedException {
        ClusterFile cluster = directory.readClusterFile();
        boolean isComplete = true;
        for (Map.Entry<Integer, String> entry : valuesBySiteId.entrySet()) {
            String name = SiteLink.getNodeName(entry.getKey());
            try {
                client.putResource(
                        cluster.getNode(name), "/v1/absent_tables", new AbsenceDeclaration(entry.getValue()));
                output.accept("Declared %s=%s".formatted(AbsentTables.getKey(entry.getKey()), entry.getValue()));
            } catch (IOException e) {
                output.accept(
                        "Pending: %s has not applied its declaration (%s). Repeat this command, or restart the site on %s"
                                .formatted(name, e, directory.getNodeFile(name)));
                isComplete = false;
            }
        }
        return isComplete;
    }
}
