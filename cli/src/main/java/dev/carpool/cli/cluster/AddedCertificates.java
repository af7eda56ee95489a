package dev.carpool.cli.cluster;

import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.security.CertificateAuthority;
import dev.carpool.transport.security.TlsContexts;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Binds the name of an added node to its certificate, so that a removed machine of that name stays refused. */
final class AddedCertificates {
    private AddedCertificates() {}

    /** Issues the certificates of the nodes that only {@code requested} has, and returns it with their dates. */
    static Topology issueCertificates(
            ClusterDirectory directory, ClusterSpec spec, Topology current, Topology requested) throws IOException {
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
                TlsFiles files = authority.loadOrIssue(
                        name,
                        CertificateNames.listNames(
                                node.getValue(),
                                Topology.getNames(requested.coordinators()).contains(name),
                                new Settings(spec.settings())),
                        directory.getNodeDirectory(name).resolve("tls"));
                minNotBeforeByName.put(
                        name,
                        TlsContexts.readCertificate(files)
                                .getNotBefore()
                                .toInstant()
                                .getEpochSecond());
            }
        }
        return requested.withMinNotBefore(minNotBeforeByName);
    }
}
