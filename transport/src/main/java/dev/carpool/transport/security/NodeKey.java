package dev.carpool.transport.security;

import dev.carpool.core.config.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's key and certificate chain, read with the JDK alone. Netty's reader would load all of Bouncy Castle. */
record NodeKey(PrivateKey privateKey, List<X509Certificate> certificates) {
    private static final Pattern PKCS8_BLOCK = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

    /** Returns empty unless the files hold a PKCS #8 key and certificates. Netty reads other formats and reports errors. */
    static Optional<NodeKey> read(TlsFiles files) {
        try (InputStream input = Files.newInputStream(files.certificateFile())) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            Matcher block = PKCS8_BLOCK.matcher(Files.readString(files.keyFile()));
            if (certificates.isEmpty() || !block.find()) {
                return Optional.empty();
            }
            PrivateKey key = KeyFactory.getInstance(
                            certificates.getFirst().getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
            checkPair(key, certificates.getFirst());
            return Optional.of(new NodeKey(key, certificates));
        } catch (IOException | GeneralSecurityException _) {
            return Optional.empty();
        }
    }

    static Signature createSignature(Key key) throws GeneralSecurityException {
        return Signature.getInstance(Map.of("EC", "SHA256withECDSA", "RSA", "SHA256withRSA")
                .getOrDefault(key.getAlgorithm(), key.getAlgorithm()));
    }

    private static void checkPair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature = createSignature(key);
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new IllegalArgumentException("The key does not belong to the certificate");
        }
    }
}
