package dev.carpool.transport.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the peers of open connections again when the trusted authorities change. TLS checks only at the handshake. */
public final class TrustMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(TrustMonitor.class);
    private static final long POLL_INTERVAL_MS = 2000;
    private static final Set<Registration> REGISTRATIONS = ConcurrentHashMap.newKeySet();

    static {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().daemon().name("trust-monitor").factory())
                .scheduleWithFixedDelay(
                        TrustMonitor::checkPeers, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private TrustMonitor() {}

    /** One connection. Closing it ends the checks. */
    public static final class Registration implements AutoCloseable {
        private final Path caFile;
        private final List<X509Certificate> chain;
        private final Runnable onUntrusted;
        private Set<Certificate> acceptedAuthorities = Set.of();
        private Set<Certificate> lastAuthorities = Set.of();

        private Registration(Path caFile, List<X509Certificate> chain, Runnable onUntrusted) {
            this.caFile = caFile;
            this.chain = chain;
            this.onUntrusted = onUntrusted;
        }

        @Override
        public void close() {
            REGISTRATIONS.remove(this);
        }

        /** A file that is being copied may lack an authority, so only a content that was read twice counts. */
        private void checkPeer(Set<Certificate> authorities) {
            if (!authorities.isEmpty()
                    && authorities.equals(lastAuthorities)
                    && !authorities.equals(acceptedAuthorities)) {
                if (isTrusted(chain, authorities)) {
                    acceptedAuthorities = authorities;
                } else {
                    onUntrusted.run();
                }
            }
            lastAuthorities = authorities;
        }
    }

    /** Calls onUntrusted, which must not block, a few seconds after caFile has stopped vouching for the chain. */
    public static Registration register(Path caFile, List<X509Certificate> chain, Runnable onUntrusted) {
        Registration registration = new Registration(caFile, chain, onUntrusted);
        REGISTRATIONS.add(registration);
        return registration;
    }

    private static void checkPeers() {
        Map<Path, Set<Certificate>> authoritiesByFile = new HashMap<>();
        for (Registration registration : REGISTRATIONS) {
            try {
                registration.checkPeer(
                        authoritiesByFile.computeIfAbsent(registration.caFile, TrustMonitor::readAuthorities));
            } catch (RuntimeException e) {
                LOG.warn("Cannot check a peer against {}", registration.caFile, e);
            }
        }
    }

    static Set<Certificate> readAuthorities(Path caFile) {
        try (InputStream input = Files.newInputStream(caFile)) {
            return Set.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
        } catch (IOException | GeneralSecurityException e) {
            LOG.debug("Cannot read {}", caFile, e);
            return Set.of();
        }
    }

    /** The handshake has checked the dates, so a wrong clock closes no connection. */
    static boolean isTrusted(List<X509Certificate> chain, Set<Certificate> authorities) {
        try {
            PKIXParameters parameters = new PKIXParameters(authorities.stream()
                    .map(authority -> new TrustAnchor((X509Certificate) authority, null))
                    .collect(Collectors.toSet()));
            parameters.setRevocationEnabled(false);
            parameters.setDate(chain.getFirst().getNotBefore());
            List<X509Certificate> path = chain.stream()
                    .takeWhile(certificate -> !authorities.contains(certificate))
                    .toList();
            CertPathValidator.getInstance("PKIX")
                    .validate(CertificateFactory.getInstance("X.509").generateCertPath(path), parameters);
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
