package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/** Creates TLS contexts from PEM files. Get a node's context from its supplier for each new connection. */
public final class TlsContexts {
    private static final String NODE_PROTOCOL = "TLSv1.3";

    private TlsContexts() {}

    /** For HTTPS and the PostgreSQL protocol, whose clients present no certificate. */
    public static Supplier<SslContext> createServerContext(TlsFiles files) {
        return buildReloading(files, () -> createServerBuilder(files));
    }

    public static Supplier<SslContext> createMutualServerContext(TlsFiles files) {
        return buildReloading(
                files,
                () -> createServerBuilder(files)
                        .trustManager(files.caFile().toFile())
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(NODE_PROTOCOL));
    }

    /** Verifies no host name: the caller must compare {@link #getPeerName} with the expected node name. */
    public static Supplier<SslContext> createMutualClientContext(TlsFiles files) {
        return buildReloading(
                files,
                () -> createClientBuilder(files)
                        .trustManager(files.caFile().toFile())
                        .endpointIdentificationAlgorithm(null)
                        .protocols(NODE_PROTOCOL));
    }

    /** For {@code java.net.http.HttpClient}; trusts only caFile. */
    public static SSLContext createJdkClientContext(Path caFile) {
        return ((JdkSslContext)
                        buildContext(caFile, () -> SslContextBuilder.forClient().trustManager(caFile.toFile())))
                .context();
    }

    /** Returns the common name of the peer's certificate. */
    public static String getPeerName(SSLSession session) throws SSLPeerUnverifiedException, InvalidNameException {
        return getCommonName((X509Certificate) session.getPeerCertificates()[0]);
    }

    /** Throws CONFIG_FILE_ERROR if the certificate is another node's, since peers would take this node for that one. */
    public static void checkNodeName(TlsFiles files, String nodeName) {
        try {
            String name = getCommonName(readCertificate(files));
            if (!name.equals(nodeName)) {
                throw new CarpoolException(
                        ErrorCode.CONFIG_FILE_ERROR,
                        "%s is the certificate of %s, but this node is %s"
                                .formatted(files.certificateFile(), name, nodeName));
            }
        } catch (IOException | InvalidNameException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR, "Cannot load %s: %s".formatted(files.certificateFile(), e), e);
        }
    }

    public static X509Certificate readCertificate(TlsFiles files) throws IOException {
        try (InputStream input = Files.newInputStream(files.certificateFile())) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (CertificateException e) {
            throw new IOException(e);
        }
    }

    static String getCommonName(X509Certificate certificate) throws SSLPeerUnverifiedException, InvalidNameException {
        String subject = certificate.getSubjectX500Principal().getName();
        return new LdapName(subject)
                .getRdns().stream()
                        .filter(attribute -> attribute.getType().equalsIgnoreCase("CN"))
                        .map(attribute -> attribute.getValue().toString())
                        .findFirst()
                        .orElseThrow(() -> new SSLPeerUnverifiedException("Certificate subject has no CN: " + subject));
    }

    private static SslContextBuilder createServerBuilder(TlsFiles files) {
        return NodeKey.read(files)
                .map(key -> SslContextBuilder.forServer(key.privateKey(), key.certificates()))
                .orElseGet(() -> SslContextBuilder.forServer(
                        files.certificateFile().toFile(), files.keyFile().toFile()));
    }

    private static SslContextBuilder createClientBuilder(TlsFiles files) {
        SslContextBuilder builder = SslContextBuilder.forClient();
        return NodeKey.read(files)
                .map(key -> builder.keyManager(key.privateKey(), key.certificates()))
                .orElseGet(() -> builder.keyManager(
                        files.certificateFile().toFile(), files.keyFile().toFile()));
    }

    private static Supplier<SslContext> buildReloading(TlsFiles files, Supplier<SslContextBuilder> builder) {
        return new ReloadingContext(files, () -> buildContext(files, builder));
    }

    private static SslContext buildContext(Object source, Supplier<SslContextBuilder> builder) {
        try {
            return builder.get().sslProvider(SslProvider.JDK).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, "Cannot load %s: %s".formatted(source, e), e);
        }
    }
}
