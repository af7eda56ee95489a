package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.TlsFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;

/** Signs challenges with the key of the cluster's certificate authority, which no node holds. */
public final class AuthoritySignature {
    private AuthoritySignature() {}

    /** Returns the signature of text, in Base64, with the {@code ca.key} of authorityDirectory. */
    public static String signText(Path authorityDirectory, String text) {
        Path caFile = authorityDirectory.resolve("ca.pem");
        TlsFiles files = new TlsFiles(caFile, caFile, authorityDirectory.resolve("ca.key"));
        try {
            return NodeSignature.signContent(files, text.getBytes(StandardCharsets.UTF_8))
                    .value();
        } catch (GeneralSecurityException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR, "Cannot sign with %s: %s".formatted(files.keyFile(), e), e);
        }
    }

    /** Returns whether an authority in caFile has signed text with its own key. */
    public static boolean isValid(Path caFile, String text, String signature) {
        return TrustMonitor.readAuthorities(caFile).stream()
                .anyMatch(authority -> NodeSignature.isSignedBy(
                        authority.getPublicKey(), text.getBytes(StandardCharsets.UTF_8), signature));
    }
}
