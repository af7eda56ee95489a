package dev.carpool.transport.security;

import dev.carpool.core.config.TlsFiles;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import javax.naming.InvalidNameException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A signature with a node's TLS key, and that node's certificate path, both in Base64. */
record NodeSignature(String value, String certificatePath) {
    static NodeSignature signContent(TlsFiles files, byte[] content) throws GeneralSecurityException {
        NodeKey key =
                NodeKey.read(files).orElseThrow(() -> new KeyException(files.keyFile() + " is not a PKCS #8 key"));
        Signature signature = NodeKey.createSignature(key.privateKey());
        signature.initSign(key.privateKey());
        signature.update(content);
        return new NodeSignature(
                Base64.getEncoder().encodeToString(signature.sign()),
                Base64.getEncoder()
                        .encodeToString(CertificateFactory.getInstance("X.509")
                                .generateCertPath(key.certificates())
                                .getEncoded()));
    }

    /** Returns the signer's node name, if the signature covers content and a trusted authority issued its certificate. */
    Optional<String> findSigner(TlsFiles files, byte[] content) {
        try {
            List<X509Certificate> chain = decodeChain();
            if (chain.isEmpty() || !TrustMonitor.isTrusted(chain, TrustMonitor.readAuthorities(files.caFile()))) {
                return Optional.empty();
            }
            return isSignedBy(chain.getFirst().getPublicKey(), content, value)
                    ? Optional.of(TlsContexts.getCommonName(chain.getFirst()))
                    : Optional.empty();
        } catch (GeneralSecurityException
                | IllegalArgumentException
                | InvalidNameException
                | SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }

    /** Returns whether value is the Base64 signature of content with the private key of publicKey. */
    static boolean isSignedBy(PublicKey publicKey, byte[] content, String value) {
        try {
            Signature signature = NodeKey.createSignature(publicKey);
            signature.initVerify(publicKey);
            signature.update(content);
            return signature.verify(Base64.getDecoder().decode(value));
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns the name of the authority that issued the signer's certificate. Call it only if there is a signer. */
    String getIssuer() {
        try {
            return getIssuer(decodeChain());
        } catch (CertificateException e) {
            throw new IllegalStateException("certificatePath is not a certificate path", e);
        }
    }

    static String getIssuer(List<X509Certificate> chain) {
        return chain.getFirst().getIssuerX500Principal().getName();
    }

    private List<X509Certificate> decodeChain() throws CertificateException {
        return CertificateFactory.getInstance("X.509")
                .generateCertPath(new ByteArrayInputStream(Base64.getDecoder().decode(certificatePath)))
                .getCertificates()
                .stream()
                .map(X509Certificate.class::cast)
                .toList();
    }
}
