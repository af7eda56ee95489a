package dev.carpool.cli.cluster;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.security.CertificateAuthority;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Binds the name of an added node to its certificate, so that a removed machine of that name stays refused. */
final class AddedCertificates {
    /** The earliest notBefore that a name may have when it is added, if that is not the one of its certificate in the directory. */
    record Bound(long minNotBefore) {}

    private AddedCertificates() {}

    /** Issues the certificates of the nodes that only {@code requested} has, and returns it with their dates. */
    static Topology issueCertificates(
            ClusterDirectory directory,
            ClusterSpec spec,
            Topology current,
            Topology requested,
            boolean isRestore,
            Consumer<String> output)
            throws IOException, InterruptedException {
        Map<String, String> hostsByName = new HashMap<>();
        Stream.concat(requested.coordinators().stream(), requested.hubs().stream())
                .forEach(node -> hostsByName.put(node.name(), node.host()));
        spec.sites().forEach(site -> hostsByName.put(SiteLink.getNodeName(site.siteId()), site.host()));
        Map<String, Long> minNotBeforeByName = new HashMap<>(current.minNotBeforeByName());
        minNotBeforeByName.keySet().retainAll(hostsByName.keySet());
        Set<String> currentNames = current.getNodeNames();
        CertificateAuthority authority = CertificateAuthority.loadOrCreate(directory.resolve("authority"));
        for (Map.Entry<String, String> node : hostsByName.entrySet()) {
            String name = node.getKey();
            if (!currentNames.contains(name)) {
                List<String> hosts = CertificateNames.listNames(
                        node.getValue(),
                        Topology.getNames(requested.coordinators()).contains(name),
                        new Settings(spec.settings()));
                minNotBeforeByName.put(name, issueCertificate(directory, authority, name, hosts, isRestore, output));
            }
        }
        return requested.withMinNotBefore(minNotBeforeByName);
    }

    /**
     * Records that the certificates of the nodes that only {@code previous} has must not serve their names again.
     * Call it before the commit, since a repeated command finds no difference. It has no effect while a node is a member.
     */
    static void recordRemovals(ClusterDirectory directory, Topology previous, Topology current) throws IOException {
        for (String name : ClusterUpdate.computeDifference(previous, current).removed()) {
            Path tlsDirectory = directory.getNodeDirectory(name).resolve("tls");
            if (Files.exists(tlsDirectory.resolve(name + ".pem"))) {
                JsonFiles.write(getBoundFile(directory, name), new Bound(readNotBefore(tlsDirectory, name) + 1));
            }
        }
    }

    /** Returns the minNotBefore of an added name, which the certificate in its directory then meets. */
    private static long issueCertificate(
            ClusterDirectory directory,
            CertificateAuthority authority,
            String name,
            List<String> hosts,
            boolean isRestore,
            Consumer<String> output)
            throws IOException, InterruptedException {
        Path tlsDirectory = directory.getNodeDirectory(name).resolve("tls");
        Path boundFile = getBoundFile(directory, name);
        if (isRestore && !Files.exists(tlsDirectory.resolve(name + ".pem")) && !Files.exists(boundFile)) {
            // The machine was added after the backup, and has a certificate of an unknown date.
            DurableFiles.createDirectories(directory.getNodeDirectory(name));
            JsonFiles.write(boundFile, new Bound(0));
        }
        var _ = authority.loadOrIssue(name, hosts, tlsDirectory);
        if (!Files.exists(boundFile)) {
            return readNotBefore(tlsDirectory, name);
        }
        long minNotBefore = JsonFiles.read(boundFile, Bound.class).minNotBefore();
        if (readNotBefore(tlsDirectory, name) < minNotBefore) {
            // Certificates are dated in whole seconds.
            Thread.sleep(Duration.ofSeconds(1));
            var _ = authority.issue(name, hosts, tlsDirectory);
            output.accept("Nodes: %s was removed, and has a new certificate. Copy %s to its machine"
                    .formatted(name, tlsDirectory));
        }
        return Math.min(minNotBefore, readNotBefore(tlsDirectory, name));
    }

    private static long readNotBefore(Path tlsDirectory, String name) throws IOException {
        TlsFiles files = new TlsFiles(
                tlsDirectory.resolve("ca.pem"),
                tlsDirectory.resolve(name + ".pem"),
                tlsDirectory.resolve(name + ".key"));
        return TlsContexts.readCertificate(files).getNotBefore().toInstant().getEpochSecond();
    }

    private static Path getBoundFile(ClusterDirectory directory, String name) {
        return directory.getNodeDirectory(name).resolve("certificate-bound.json");
    }
}
