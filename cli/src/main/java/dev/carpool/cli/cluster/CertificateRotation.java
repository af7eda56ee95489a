package dev.carpool.cli.cluster;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.config.Settings;
import dev.carpool.transport.security.CertificateAuthority;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Replaces the certificate authority, and every node's certificate and key. Any two nodes accept each other while they
 * are at most one step apart, so the files of a step may reach the machines in any order.
 */
public final class CertificateRotation {
    private final ClusterDirectory directory;
    private final Path authority;
    private final Path nextAuthority;

    /** The steps, in order. An interrupted one can be repeated. */
    public enum Step {
        /** Creates the next authority, and trusts both. */
        TRUST,
        /** Gives every node a key and a certificate from the next authority. */
        ISSUE,
        /** Stops trusting the previous authority. */
        FINISH
    }

    public CertificateRotation(ClusterDirectory directory) {
        this.directory = directory;
        authority = directory.resolve("authority");
        nextAuthority = authority.resolve("next");
    }

    /** Rewrites the {@code tls} directory of every node. */
    public void runStep(Step step) throws IOException {
        List<ClusterFile.Node> nodes = directory.readClusterFile().nodes();
        try (var _ = directory.lockMembership()) {
            String bundle = updateAuthority(step);
            CertificateAuthority issuer = CertificateAuthority.loadOrCreate(authority);
            for (ClusterFile.Node node : nodes) {
                Path tlsDirectory = directory.getNodeDirectory(node.name()).resolve("tls");
                boolean isCoordinator = node.postgresUrl() != null;
                Settings settings = isCoordinator
                        ? NodeFile.read(directory.getNodeFile(node.name())).settings()
                        : Settings.EMPTY;
                issuer.loadOrIssue(
                        node.name(),
                        CertificateNames.listNames(
                                node.httpUrl().replaceAll("^https?://|:\\d+$", ""), isCoordinator, settings),
                        tlsDirectory);
                DurableFiles.replacePrivateFile(
                        tlsDirectory.resolve("ca.pem"), bundle.getBytes(StandardCharsets.UTF_8));
            }
            if (step == Step.FINISH) {
                Files.delete(nextAuthority.resolve("ca.pem"));
                Files.delete(nextAuthority.resolve("ca.key"));
            }
        }
    }

    /** Returns the trusted certificates. The first is that of the key which signs. */
    private String updateAuthority(Step step) throws IOException {
        if (step == Step.TRUST) {
            CertificateAuthority.loadOrCreate(nextAuthority);
        }
        ClusterSpec.require(
                Files.exists(nextAuthority.resolve("ca.pem")),
                "No rotation is in progress; start one with the step trust");
        String next = Files.readString(nextAuthority.resolve("ca.pem"));
        String trusted = Files.readString(authority.resolve("ca.pem"));
        String bundle = switch (step) {
            case TRUST -> trusted.contains(next) ? trusted : trusted + next;
            case ISSUE -> {
                DurableFiles.replacePrivateFile(
                        authority.resolve("ca.key"), Files.readAllBytes(nextAuthority.resolve("ca.key")));
                yield next + trusted.replace(next, "");
            }
            case FINISH -> {
                ClusterSpec.require(
                        trusted.startsWith(next),
                        "The nodes still have their old certificates; run the step issue first");
                yield next;
            }
        };
        DurableFiles.replacePrivateFile(authority.resolve("ca.pem"), bundle.getBytes(StandardCharsets.UTF_8));
        return bundle;
    }
}
