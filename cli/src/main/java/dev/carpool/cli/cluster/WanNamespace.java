package dev.carpool.cli.cluster;

import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.cli.wan.WanConfig;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The network namespace of a cluster with shaped links. All nodes run inside it. One process inside shapes the sites'
 * packets, and one outside forwards the clients' ports into it. Without {@code --wan}, every method does nothing.
 */
final class WanNamespace {
    private final Path configFile;
    private final Path processFile;
    private final Path logFile;

    WanNamespace(ClusterDirectory directory) {
        configFile = directory.resolve("wan.json");
        processFile = directory.resolve("wan-processes.json");
        logFile = directory.resolve("logs").resolve("wan.log");
    }

    boolean isConfigured() {
        return Files.exists(configFile);
    }

    void configure(ClusterSpec spec, @Nullable String profile) throws IOException {
        Files.deleteIfExists(configFile);
        if (profile == null) {
            return;
        }
        ClusterSpec.require(
                spec.settings().keySet().stream().noneMatch(key -> key.startsWith("source.")),
                "--wan isolates the nodes in a network namespace, from which they cannot reach a source.<site_id> database");
        List<Integer> clientPorts = new ArrayList<>();
        spec.coordinators().forEach(machine -> clientPorts.addAll(List.of(machine.port(), machine.port() + 3)));
        spec.hubs().forEach(machine -> clientPorts.add(machine.port()));
        spec.sites().forEach(site -> clientPorts.add(site.port()));
        JsonFiles.write(
                configFile,
                new WanConfig(
                        spec.sites().stream()
                                .map(site ->
                                        new WanConfig.Link(site.siteId(), LinkProfile.parse(profile, site.siteId())))
                                .toList(),
                        spec.hubs().stream().map(hub -> hub.port() + 1).toList(),
                        clientPorts,
                        // The path of a Unix socket is limited to 108 bytes, so it cannot be in the cluster directory.
                        Path.of(
                                System.getProperty("java.io.tmpdir"),
                                "carpool-wan-" + Credentials.generateSecret().substring(0, 16),
                                "socket")));
    }

    /** Returns the mapping from a site id and a hub's host to the address that the site dials. */
    BiFunction<Integer, String, String> getDialedHosts(ClusterSpec spec) {
        List<Integer> siteIds =
                spec.sites().stream().map(ClusterSpec.Site::siteId).toList();
        return isConfigured() ? (siteId, _) -> WanConfig.getLinkAddress(siteIds.indexOf(siteId)) : (_, host) -> host;
    }

    /** Starts the namespace unless it is running, and returns the command prefix that enters it. */
    List<String> start() throws IOException, InterruptedException {
        if (!isConfigured()) {
            return List.of();
        }
        List<ProcessHandle> processes = findProcesses();
        if (processes.size() < 2) {
            Processes.stop(processes);
            Path socketFile = JsonFiles.read(configFile, WanConfig.class).socketFile();
            Files.deleteIfExists(socketFile);
            Process shaper = Processes.start(
                    List.of("unshare", "--user", "--map-root-user", "--net"),
                    List.of("wan", "shape", configFile.toString()),
                    logFile);
            while (!Files.exists(socketFile)) {
                if (shaper.waitFor(Duration.ofMillis(20))) {
                    throw new CarpoolException(
                            ErrorCode.CANNOT_CONNECT_NOW,
                            "--wan needs user namespaces, /dev/net/tun and the ip command. "
                                    + Processes.readLogTail(logFile));
                }
            }
            Process forwarder = Processes.start(List.of(), List.of("wan", "forward", configFile.toString()), logFile);
            JsonFiles.write(processFile, new long[] {shaper.pid(), forwarder.pid()});
            processes = List.of(shaper.toHandle(), forwarder.toHandle());
        }
        return List.of(
                "nsenter",
                "--user",
                "--net",
                "--preserve-credentials",
                "--target",
                Long.toString(processes.getFirst().pid()));
    }

    void stop() throws IOException, InterruptedException {
        Processes.stop(findProcesses());
        if (isConfigured()) {
            Path socketFile = JsonFiles.read(configFile, WanConfig.class).socketFile();
            Files.deleteIfExists(socketFile);
            Files.deleteIfExists(socketFile.getParent());
        }
    }

    void shapeLink(int siteId, LinkProfile profile) throws IOException {
        ClusterSpec.require(isConfigured(), "The cluster was not created with --wan");
        JsonFiles.write(configFile, JsonFiles.read(configFile, WanConfig.class).withProfile(siteId, profile));
    }

    private List<ProcessHandle> findProcesses() throws IOException {
        return Files.exists(processFile)
                ? Arrays.stream(JsonFiles.read(processFile, long[].class))
                        .boxed()
                        .flatMap(pid -> Processes.find(pid, configFile).stream())
                        .toList()
                : List.of();
    }
}
