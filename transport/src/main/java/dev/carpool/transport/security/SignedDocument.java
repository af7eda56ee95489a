package dev.carpool.transport.security;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.rpc.RpcOptions;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Optional;

/** JSON that a hub has signed for one site. The signature also covers the document's kind and that site's name. */
record SignedDocument(String json, NodeSignature signature) {
    static SignedDocument signValue(TlsFiles tls, String kind, String siteName, Object value) {
        String json = Json.toText(value);
        try {
            return new SignedDocument(json, NodeSignature.signContent(tls, createContent(kind, siteName, json)));
        } catch (GeneralSecurityException e) {
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR, "Cannot sign with %s: %s".formatted(tls.keyFile(), e), e);
        }
    }

    /** Returns the value if a trusted node other than a site has signed it for kind and siteName. */
    <T> Optional<T> verifyValue(TlsFiles tls, String kind, String siteName, Class<T> type) {
        return signature
                .findSigner(tls, createContent(kind, siteName, json))
                .filter(signer -> !RpcOptions.isSiteName(signer))
                .map(_ -> Json.fromText(json, type));
    }

    private static byte[] createContent(String kind, String siteName, String json) {
        return String.join("\n", "carpool", kind, siteName, json).getBytes(StandardCharsets.UTF_8);
    }
}
