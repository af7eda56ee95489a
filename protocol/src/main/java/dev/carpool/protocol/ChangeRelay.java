package dev.carpool.protocol;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteRestore;
import dev.carpool.core.config.TlsFiles;
import dev.carpool.transport.rpc.RpcConnection;
import dev.carpool.transport.security.SignedState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the signed {@link ChangeId} and catalog of each site that connects, and stores the log's latest change there. A
 * site's change is replaced only after the leader has found it in the log, so evidence of a restore is never overwritten.
 */
final class ChangeRelay {
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final TlsFiles tls;
    private final Map<RpcConnection, SiteState> statesByConnection = new HashMap<>();
    private final Map<String, SignedState.SiteChange> uncheckedChangesBySite = new HashMap<>();

    private static final class SiteState {
        final int siteId;
        CompletableFuture<?> pendingCall = CompletableFuture.completedFuture(true);
        long calledAtNanos;
        boolean isRead;
        long signedVersion;
        long restoreId;

        @Nullable
        CatalogSnapshot signedCatalog;

        SiteState(int siteId) {
            this.siteId = siteId;
        }

        SiteRestore toRestore() {
            return new SiteRestore(siteId, restoreId);
        }

        void recordCall(CompletableFuture<?> call) {
            pendingCall = call;
            calledAtNanos = System.nanoTime();
        }

        boolean canCall() {
            return pendingCall.isDone()
                    && (!pendingCall.isCompletedExceptionally()
                            || System.nanoTime() - calledAtNanos > RETRY_INTERVAL.toNanos());
        }
    }

    ChangeRelay(NodeConfig config) {
        catalog = config.catalog();
        tls = config.tls();
    }

    /** Completes once the site's change and catalog have been read. */
    synchronized CompletableFuture<?> addSite(int siteId, RpcConnection connection) {
        SiteState state = new SiteState(siteId);
        statesByConnection.put(connection, state);
        state.recordCall(readSite(connection, state));
        return state.pendingCall;
    }

    synchronized void removeSite(RpcConnection connection) {
        statesByConnection.remove(connection);
    }

    /** Sends the latest change to the sites that lack it, and repeats failed calls. */
    synchronized void publishChange(CommitIndexStore.Publication publication) {
        uncheckedChangesBySite
                .values()
                .removeIf(value -> publication.coveredChanges().contains(value.change()));
        statesByConnection.keySet().removeIf(connection -> !connection.isOpen());
        Map.copyOf(statesByConnection).forEach((connection, state) -> {
            if (state.signedVersion >= publication.latestChange().version() || !state.canCall()) {
                return;
            }
            if (!state.isRead) {
                state.recordCall(readSite(connection, state));
            } else if (!uncheckedChangesBySite.containsKey(connection.getPeerName())) {
                state.recordCall(signChange(connection, state, publication));
            }
        });
    }

    /** Returns, by site name, the changes that the leader has not found in its log yet. */
    synchronized Map<String, ChangeId> getUncheckedChanges() {
        return uncheckedChangesBySite.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().change()));
    }

    /** Returns the catalogs of {@link #getUncheckedChanges}. */
    synchronized Stream<CommitIndexStore.LoggedCatalog> streamUncheckedCatalogs() {
        return List.copyOf(uncheckedChangesBySite.values()).stream()
                .flatMap(value -> Stream.ofNullable(value.catalogId())
                        .map(id -> new CommitIndexStore.LoggedCatalog(
                                value.change().version(), id)));
    }

    /** Returns whether the leader has found the change of a connected site in its log. */
    synchronized boolean isChecked(RpcConnection connection) {
        SiteState state = statesByConnection.get(connection);
        return state != null && state.isRead && !uncheckedChangesBySite.containsKey(connection.getPeerName());
    }

    /** Returns the connected sites that have stored the change of version, and have no later catalog than this hub. */
    synchronized IntRanges getCurrentSites(long version) {
        long catalogVersion = catalog.getSnapshot().version();
        return IntRanges.from(statesByConnection.values().stream()
                .filter(state -> state.signedVersion >= version
                        && (state.signedCatalog == null || state.signedCatalog.version() <= catalogVersion))
                .mapToInt(state -> state.siteId));
    }

    /** Returns the connected sites that have reported whether they are restored. */
    synchronized CommitIndexStore.SiteReports getSiteReports() {
        List<SiteState> states = statesByConnection.values().stream()
                .filter(state -> state.isRead)
                .toList();
        return new CommitIndexStore.SiteReports(
                IntRanges.from(states.stream().mapToInt(state -> state.siteId)),
                states.stream()
                        .filter(state -> state.restoreId != 0)
                        .map(SiteState::toRestore)
                        .collect(Collectors.toSet()));
    }

    /** Returns the connected sites' catalogs that were newer than this hub's when they connected. */
    synchronized List<CatalogSnapshot> getSiteCatalogs() {
        return statesByConnection.values().stream()
                .flatMap(state -> Stream.ofNullable(state.signedCatalog))
                .toList();
    }

    private CompletableFuture<?> readSite(RpcConnection connection, SiteState state) {
        return SignedState.readReport(connection, tls)
                .thenAcceptBoth(
                        SignedState.CATALOG.findNewerValue(
                                connection, tls, catalog.getSnapshot().version()),
                        (report, signedCatalog) -> {
                            synchronized (this) {
                                report.signedChange()
                                        .ifPresent(
                                                value -> uncheckedChangesBySite.put(connection.getPeerName(), value));
                                state.signedCatalog = signedCatalog.orElse(null);
                                state.restoreId = report.restoreId();
                                state.isRead = true;
                            }
                        });
    }

    private CompletableFuture<?> signChange(
            RpcConnection connection, SiteState state, CommitIndexStore.Publication publication) {
        ChangeId change = publication.latestChange();
        long confirmedId = publication.confirmedRestores().contains(state.toRestore()) ? state.restoreId : 0;
        return SignedState.CHANGE
                .exchangeValue(
                        connection, tls, new SignedState.SiteChange(change, confirmedId, publication.catalogId()))
                .thenRun(() -> {
                    synchronized (this) {
                        state.signedVersion = change.version();
                        if (confirmedId != 0) {
                            state.restoreId = 0;
                        }
                    }
                });
    }
}
