package dev.carpool.site.transfer;

import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.site.ledger.ByteLedger;
import dev.carpool.site.segment.SegmentScheduler;
import dev.carpool.storage.Database;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Routes;
import java.time.InstantSource;
import java.util.Optional;

/** Builds, starts and closes the components that serve a site's transfers: scans, spool, byte ledger and links. */
public final class SiteTransfers implements AutoCloseable {
    private final ByteLedger ledger;
    private final ScanPools pools;
    private final SegmentScheduler maintenance;
    private final PayloadProducer producer;
    private final HubLinks links;
    private final TransferFiles files;

    private SiteTransfers(NodeConfig config, Database database, VersionedStore store) {
        Settings settings = config.settings();
        ledger = new ByteLedger(
                config.dataDirectory().resolve("ledger"),
                config.name(),
                settings.get(SiteSettings.LEDGER_RETENTION),
                InstantSource.system(),
                System::nanoTime);
        Spool spool = new Spool(
                config.dataDirectory().resolve("spool"),
                new Spool.Limits(
                        settings.get(SiteSettings.TRANSFER_SPOOL_MIB) << 20,
                        settings.get(SiteSettings.TRANSFER_MAX_MIB) << 20,
                        settings.get(SiteSettings.TRANSFER_SPOOL_EXPIRY)),
                InstantSource.system());
        pools = new ScanPools(config.getSiteSetting(SiteSettings.SITE_SCAN_THREADS));
        maintenance = SegmentScheduler.create(config, database, store, pools::isServingQueries);
        producer = new PayloadProducer(config, database, store, maintenance.getSegments(), pools, spool);
        links = new HubLinks(config, store, producer, spool, ledger);
        files = new TransferFiles(ledger, spool, store.getHealth().getWriteTracker());
    }

    /** Starts the background work and the dialing of the hubs, and returns at once. */
    public static SiteTransfers start(NodeConfig config, Database database, VersionedStore store) {
        SiteTransfers transfers = new SiteTransfers(config, database, store);
        transfers.maintenance.start(
                StoreOptions.of(config).historyRetention(),
                transfers.producer::maintainProofs,
                transfers.producer::prepareScans);
        transfers.links.start();
        transfers.files.start();
        return transfers;
    }

    /** Adds the byte ledger's routes. */
    public void addRoutes(Routes routes) {
        files.addRoutes(routes);
    }

    public HubLinks getLinks() {
        return links;
    }

    public ByteLedger getLedger() {
        return ledger;
    }

    public Optional<String> findUnavailableReason() {
        return links.findUnavailableReason().or(maintenance::findUnavailableReason);
    }

    @Override
    public void close() {
        links.close();
        files.close();
        pools.close();
        maintenance.close();
        producer.getScanner().close();
        ledger.flush();
    }
}
