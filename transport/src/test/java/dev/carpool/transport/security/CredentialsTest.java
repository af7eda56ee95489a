package dev.carpool.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.User;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CredentialsTest {
    @Test
    void verifierProducesServerSignatureOfRfc7677() {
        String nonce = "rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";
        String salt = "W22ZaJ0SNY7soEsUEjb6gQ==";
        String message = "n=user,r=rOprNGfwEbeRWgbNEkqO,r=" + nonce + ",s=" + salt + ",i=4096,c=biws,r=" + nonce;
        ScramVerifier verifier = ScramVerifier.parse(
                ScramVerifier.create("pencil", Base64.getDecoder().decode(salt)).toText());
        assertThat(ScramVerifier.hmac(verifier.serverKey(), message.getBytes(StandardCharsets.UTF_8)))
                .asBase64Encoded()
                .isEqualTo("6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    }

    @Test
    void authenticatorAcceptsOnlyTheToken() {
        String token = Credentials.generateSecret();
        User user = Credentials.createUser("analyst", User.UserRole.ANALYST, 0, token, "password");
        Authenticator authenticator = new Authenticator(List.of(user));
        assertThat(authenticator.findTokenUser(Credentials.digestToken(token))).contains(user);
        assertThat(authenticator.findTokenUser(Credentials.digestToken(user.tokenSha256())))
                .isEmpty();
        assertThat(authenticator.findUser("analyst")).contains(user);
    }

    @Test
    void onlyOwnerReadsPrivateKeys(@TempDir Path directory) throws IOException {
        TlsFiles files = CertificateAuthority.loadOrCreate(directory).issue("hub-1", List.of("::1"), directory);
        for (Path file : List.of(files.keyFile(), directory.resolve("ca.key"))) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void contextChangesOnlyOnceTheKeyAndTheCertificateMatch(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = CertificateAuthority.loadOrCreate(directory);
        TlsFiles files = authority.issue("hub-1", List.of(), directory.resolve("current"));
        TlsFiles next = authority.issue("hub-1", List.of("hub.example.com"), directory.resolve("next"));
        Supplier<SslContext> context = TlsContexts.createMutualServerContext(files);
        SslContext initial = context.get();

        Files.copy(next.keyFile(), files.keyFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(context.get()).isSameAs(initial);
        Files.copy(next.certificateFile(), files.certificateFile(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(context.get()).isNotSameAs(initial);
    }
}
