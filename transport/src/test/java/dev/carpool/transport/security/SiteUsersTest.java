package dev.carpool.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.transport.rpc.CallOptions;
import dev.carpool.transport.rpc.RpcCaller;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each publication restarts the site. */
final class SiteUsersTest {
    private static final User TILL = Credentials.createUser("till", User.UserRole.SOURCE, 1, "till", "till");
    private static final User ROOT = Credentials.createUser("root", User.UserRole.OPERATOR, 0, "root", "root");
    private static final UserList ORIGINAL = new UserList(5, List.of(ROOT, TILL));
    private static final UserList WITHOUT_TILL = ORIGINAL.replaceUsers(7, List.of(ROOT));

    @TempDir
    Path directory;

    private TlsFiles hubTls;
    private NodeConfig config;
    private int sentDocumentCount;

    @BeforeEach
    void configureNodes() {
        hubTls = issueCertificate("trusted", "hub-1");
        config = new NodeConfig(
                "site-1",
                Role.SITE,
                1,
                "127.0.0.1",
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                issueCertificate("trusted", "site-1"),
                ORIGINAL.users(),
                null,
                null,
                Settings.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 5, 7, 9})
    void siteKeepsAndReturnsARevocationWhateverVersionItReceives(long restoredVersion) {
        publishUsers(WITHOUT_TILL);

        SiteUsers.Result result = publishUsers(new UserList(restoredVersion, ORIGINAL.users()));

        assertThat(result.newerView()).contains(WITHOUT_TILL.getSiteView(1));
        assertThat(new LiveUsers(config).get().users()).extracting(User::name).containsExactly("root");
    }

    @Test
    void localLockoutNeitherLeavesTheSiteNorCausesAnotherTransfer() {
        publishUsers(WITHOUT_TILL);
        new LiveUsers(config).lockOutUser("root");

        assertThat(publishUsers(WITHOUT_TILL)).isEqualTo(new SiteUsers.Result(true, Optional.empty()));
        assertThat(sentDocumentCount).isEqualTo(1);
        assertThat(publishUsers(WITHOUT_TILL.replaceUsers(8, List.of(ROOT))).newerView())
                .isEmpty();
        assertThat(new LiveUsers(config).get().users()).isEmpty();
    }

    @Test
    void damagedUsersFileLosesNoSignedRevocation() throws IOException {
        publishUsers(WITHOUT_TILL);
        Files.writeString(directory.resolve("marker.users.json"), "damaged");

        publishUsers(new UserList(9, ORIGINAL.users()));

        assertThat(new LiveUsers(config).get().users()).extracting(User::name).containsExactly("root");
    }

    @Test
    void signatureIsRenewedBeforeItsAuthorityIsRetired() throws IOException {
        publishUsers(WITHOUT_TILL);
        TlsFiles rotatedTls = issueCertificate("next", "hub-2");
        Files.writeString(config.tls().caFile(), Files.readString(rotatedTls.caFile()), StandardOpenOption.APPEND);

        publishUsers(createHandlers(), rotatedTls, WITHOUT_TILL);

        assertThat(publishUsers(createHandlers(), rotatedTls, ORIGINAL).newerView())
                .isPresent();
    }

    @ParameterizedTest
    @CsvSource({
        "trusted, hub-2, site-1, true",
        "trusted, site-1, site-1, false",
        "other, hub-2, site-1, false",
        "trusted, hub-2, site-2, false"
    })
    void hubAcceptsOnlyRevocationsThatAHubSignedForThatSite(
            String authority, String signer, String siteName, boolean isAccepted) {
        SignedDocument document = SignedDocument.signValue(
                issueCertificate(authority, signer), SiteUsers.KIND, siteName, ORIGINAL.replaceUsers(7, List.of()));
        RpcHandlers handlers =
                new RpcHandlers().register(SiteUsers.METHOD, (_, _) -> new SiteUsers.Reply(7, false, document));

        assertThat(publishUsers(handlers, hubTls, ORIGINAL).newerView().isPresent())
                .isEqualTo(isAccepted);
    }

    private RpcHandlers createHandlers() {
        RpcHandlers handlers = new RpcHandlers();
        SiteUsers.register(handlers, config, new LiveUsers(config));
        return handlers;
    }

    private SiteUsers.Result publishUsers(UserList users) {
        return publishUsers(createHandlers(), hubTls, users);
    }

    private SiteUsers.Result publishUsers(RpcHandlers handlers, TlsFiles signerTls, UserList users) {
        try (RpcServer site = RpcServer.start("127.0.0.1", 0, RpcOptions.of("site-1", config.tls()), handlers);
                RpcClient client = RpcClient.start(
                        new NodeAddress("site-1", "127.0.0.1", site.getPort(), 0, "main"),
                        RpcOptions.of("hub-1", hubTls),
                        new RpcHandlers())) {
            return SiteUsers.publishView(new CountingCaller(client), signerTls, users.getSiteView(1))
                    .join();
        }
    }

    private TlsFiles issueCertificate(String authority, String name) {
        return CertificateAuthority.loadOrCreate(directory.resolve(authority))
                .issue(name, List.of("127.0.0.1"), directory.resolve(name));
    }

    /** Counts the requests that carry a document. */
    private final class CountingCaller implements RpcCaller {
        private final RpcCaller delegate;

        CountingCaller(RpcCaller delegate) {
            this.delegate = delegate;
        }

        @Override
        public String getPeerName() {
            return delegate.getPeerName();
        }

        @Override
        public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request, CallOptions options) {
            sentDocumentCount += ((SiteUsers.Request) request).document() == null ? 0 : 1;
            return delegate.call(method, request, options);
        }

        @Override
        public <Q> CompletableFuture<Void> send(RpcMethod<Q, ?> method, Q request, CallOptions options) {
            throw new UnsupportedOperationException("SiteUsers sends no one-way requests");
        }
    }
}
