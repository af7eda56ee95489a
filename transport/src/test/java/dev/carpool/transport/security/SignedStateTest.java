package dev.carpool.transport.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.core.config.Topology;
import dev.carpool.transport.rpc.MethodId;
import dev.carpool.transport.rpc.Priority;
import dev.carpool.transport.rpc.RpcClient;
import dev.carpool.transport.rpc.RpcHandlers;
import dev.carpool.transport.rpc.RpcMethod;
import dev.carpool.transport.rpc.RpcOptions;
import dev.carpool.transport.rpc.RpcServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignedStateTest {

    private static final SignedState.SiteChange CHANGE = createChange(7);

    @TempDir
    Path directory;

    private TlsFiles hubTls;
    private TlsFiles siteTls;

    @BeforeEach
    void issueCertificates() throws IOException {
        hubTls = issueCertificate("trusted", "hub-1");
        siteTls = issueCertificate("trusted", "site-1");
    }

    @Test
    void restartedSiteReturnsOnlyTheSignedVersion() {
        NodeConfig config = createSiteConfig();

        assertThat(callSite(createHandlers(config), site -> SignedState.CHANGE.exchangeValue(site, hubTls, CHANGE)))
                .isEmpty();

        assertThat(callSite(createHandlers(config), site -> SignedState.CHANGE.findNewerValue(site, hubTls, 6)))
                .contains(CHANGE);
        assertThat(callSite(createHandlers(config), site -> SignedState.CHANGE.findNewerValue(site, hubTls, 7)))
                .isEmpty();
    }

    @Test
    void signatureIsRenewedBeforeItsAuthorityIsRetired() throws IOException {
        TlsFiles rotatedHubTls = issueCertificate("next", "hub-2");
        String nextAuthority = Files.readString(rotatedHubTls.caFile());
        Files.writeString(siteTls.caFile(), nextAuthority, StandardOpenOption.APPEND);
        NodeConfig config = createSiteConfig();

        callSite(createHandlers(config), site -> SignedState.CHANGE.exchangeValue(site, hubTls, CHANGE));

        callSite(createHandlers(config), site -> SignedState.CHANGE.exchangeValue(site, rotatedHubTls, CHANGE));

        assertThat(callSite(createHandlers(config), site -> SignedState.CHANGE.findNewerValue(site, rotatedHubTls, 6)))
                .contains(CHANGE);
    }

    @ParameterizedTest
    @CsvSource({
        "trusted, hub-2, site-1, 7, true",
        "trusted, site-2, site-1, 7, false",
        "other, hub-2, site-1, 7, false",
        "trusted, hub-2, site-2, 7, false",
        "trusted, hub-2, site-1, 6, false"
    })
    void hubAcceptsOnlyWhatAHubSignedForThatSite(
            String authority, String signer, String siteName, long signedVersion, boolean isAccepted) throws Exception {
        String content = String.join("\n", "carpool", "change", siteName, Json.toText(createChange(signedVersion)));
        SignedDocument document = new SignedDocument(
                Json.toText(CHANGE),
                NodeSignature.signContent(
                        issueCertificate(authority, signer), content.getBytes(StandardCharsets.UTF_8)));
        RpcHandlers handlers = new RpcHandlers()
                .register(
                        new RpcMethod<>(
                                MethodId.READ_SIGNED_STATE,
                                SignedState.ReadRequest.class,
                                SignedState.ReadReply.class,
                                Priority.DELTA),
                        (_, _) -> new SignedState.ReadReply(7, "", document, 0));

        assertThat(callSite(handlers, site -> SignedState.CHANGE.findNewerValue(site, hubTls, 5)))
                .isEqualTo(isAccepted ? Optional.of(CHANGE) : Optional.empty());
    }

    private static SignedState.SiteChange createChange(long version) {
        return new SignedState.SiteChange(new ChangeId(version, 1), 0, null);
    }

    private NodeConfig createSiteConfig() {
        return new NodeConfig(
                "site-1",
                Role.SITE,
                1,
                "127.0.0.1",
                0,
                0,
                directory,
                null,
                directory.resolve("marker"),
                siteTls,
                List.of(),
                Catalog.of(List.of()),
                new Topology(List.of(), List.of(), List.of(), 0),
                Settings.EMPTY);
    }

    private static RpcHandlers createHandlers(NodeConfig config) {
        RpcHandlers handlers = new RpcHandlers();
        SignedState.register(handlers, config, () -> 0, _ -> {});
        return handlers;
    }

    private Optional<SignedState.SiteChange> callSite(
            RpcHandlers handlers, Function<RpcClient, CompletableFuture<Optional<SignedState.SiteChange>>> call) {
        try (RpcServer server = RpcServer.start("127.0.0.1", 0, RpcOptions.of("site-1", siteTls), handlers);
                RpcClient client = RpcClient.start(
                        new NodeAddress("site-1", "127.0.0.1", server.getPort(), 0, "main"),
                        RpcOptions.of("hub-1", hubTls),
                        new RpcHandlers())) {
            return call.apply(client).join();
        }
    }

    private TlsFiles issueCertificate(String authority, String name) throws IOException {
        return CertificateAuthority.loadOrCreate(directory.resolve(authority))
                .issue(name, List.of("127.0.0.1"), directory.resolve(name));
    }
}
