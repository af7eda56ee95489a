package dev.carpool.site;

import dev.carpool.core.ComponentStack;
import dev.carpool.core.Node;
import dev.carpool.core.SourceHealth;
import dev.carpool.core.catalog.LiveCatalog;
import dev.carpool.core.config.NodeConfig;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.site.postgres.PostgresSource;
import dev.carpool.site.source.EmbeddedSource;
import dev.carpool.site.source.SchemaStatus;
import dev.carpool.site.source.SettingWriter;
import dev.carpool.site.source.SiteSource;
import dev.carpool.site.transfer.HubLinks;
import dev.carpool.site.transfer.SiteTransfers;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.DatabaseRecovery;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.http.Access;
import dev.carpool.transport.http.HttpResponse;
import dev.carpool.transport.http.HttpServer;
import dev.carpool.transport.http.Routes;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A site process: its source, its versioned store, its links to the hubs, and its HTTP API. */
public final class SiteNode implements Node {
    private static final Logger LOGGER = LoggerFactory.getLogger(SiteNode.class);
    /** A site waits this long for a hub before it accepts writes, which would extend an old disk's history. */
    private static final Duration HANDSHAKE_WAIT = Duration.ofSeconds(5);

    private static final long MAX_PURGE_INTERVAL_SECONDS = 600;

    /** Closed from first to last, the reverse of the order in which they were opened. */
    private final ComponentStack components = new ComponentStack();

    private final SettingWriter settingWriter;
    private final AtomicLong historyRowCount = new AtomicLong();
    private Supplier<Optional<String>> failureCheck = Optional::empty;
    private int httpPort;

    private SiteNode(SettingWriter settingWriter) {
        this.settingWriter = settingWriter;
    }

    public static SiteNode start(NodeConfig config) {
        return start(config, SettingWriter.NONE);
    }

    /** Returns once the site listens. The embedded source has finished its import by then. */
    public static SiteNode start(NodeConfig config, SettingWriter settingWriter) {
        SiteNode node = new SiteNode(settingWriter);
        try {
            node.openResources(config.withCatalog(LiveCatalog.open(config)));
            return node;
        } catch (RuntimeException e) {
            node.close();
            throw e;
        }
    }

    public int getHttpPort() {
        return httpPort;
    }

    @Override
    public Optional<String> findStorageFailure() {
        return failureCheck.get();
    }

    @Override
    public void close() {
        components.close();
    }

    private void openResources(NodeConfig config) {
        Routes routes = new Routes().addMetrics();
        Database database = components.push(DatabaseRecovery.openDatabase(getDatabaseOptions(config)));
        // Otherwise DuckDB returns freed memory only during later allocations, of which an idle site has none.
        database.execute("SET allocator_background_threads = true");
        // A statement that spills past this fails alone. A full disk would stop the site.
        database.execute("SET max_temp_directory_size = '%dMiB'"
                .formatted(Math.max(64, config.dataDirectory().toFile().getUsableSpace() >> 21)));
        database.run(PostgresFunctions::install);
        SiteSource source = components.push(config.settings()
                .findQualified(SourceSettings.SOURCE, config.siteId())
                .<SiteSource>map(url -> PostgresSource.start(config, settingWriter, database, url))
                .orElseGet(() -> EmbeddedSource.open(config, database)));
        VersionedStore store = source.getStore();
        LiveCatalog catalog = LiveCatalog.from(config.catalog());
        catalog.update(store.getCatalog());
        catalog.addCheck(store.getLifecycle()::checkNoDrops);
        AtomicBoolean isAltering = new AtomicBoolean();
        catalog.addPreparer(next -> {
            isAltering.set(true);
            try {
                source.changeCatalog(next);
            } finally {
                isAltering.set(false);
            }
        });
        source.addRoutes(routes);
        routes.add("GET", "/v1/schema_status", Access.OPERATOR, _ -> HttpResponse.json(200, SchemaStatus.of(store)));
        SiteTransfers transfers = components.push(SiteTransfers.start(config, database, store));
        HubLinks links = transfers.getLinks();
        transfers.addRoutes(routes);
        source.followUsers(links.getUsers());
        Supplier<SourceHealth> healthSupplier = () -> new SourceHealth(
                        store.getHealth()
                                .findWriteRefusal()
                                .or(source::findUnavailableReason)
                                .or(links::findSchemaMismatch)
                                .orElse(null),
                        source.getAbsentTables(),
                        Stream.concat(source.getWarnings().stream(), transfers.getLedger().findDamage().stream())
                                .toList(),
                        source.getUndeclaredAbsences())
                .withPartialStall(source.findPartialStallCause().orElse(null));
        links.reportSourceHealth(healthSupplier);
        routes.add("GET", "/v1/source_health", Access.OPERATOR, _ -> HttpResponse.json(200, healthSupplier.get()));
        failureCheck = store.getHealth()::findDiskFailure;
        routes.addHealth(() -> store.getHealth()
                .findWriteRefusal()
                .or(() -> Optional.of(SchemaStatus.ALTERING_REASON).filter(_ -> isAltering.get()))
                .or(source::findUnavailableReason)
                .or(transfers::findUnavailableReason));

        ScheduledExecutorService purger = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("history-purge").daemon().factory());
        components.push(purger);
        // The history exceeds its retention by at most one interval.
        long intervalSeconds =
                Math.clamp(StoreOptions.of(config).historyRetention().toSeconds() / 10, 1, MAX_PURGE_INTERVAL_SECONDS);
        Metrics.gauge("carpool.site.history.rows", historyRowCount);
        var _ = purger.scheduleWithFixedDelay(
                () -> purgeHistory(store), intervalSeconds, intervalSeconds, TimeUnit.SECONDS);
        if ((store.getHealth().findUnavailableReason().isEmpty()
                        || store.getVerifier().isProvisional())
                && !config.topology().hubs().isEmpty()) {
            links.awaitFirstHandshake(HANDSHAKE_WAIT);
        }
        httpPort = components
                .push(HttpServer.start(config, links.getUsers(), routes))
                .getPort();
    }

    private static Database.Options getDatabaseOptions(NodeConfig config) {
        return new Database.Options(
                config.dataDirectory().resolve("site.duckdb"),
                config.getSiteSetting(SiteSettings.SITE_THREAD_COUNT),
                config.getSiteSetting(SiteSettings.SITE_MEMORY_LIMIT_MIB),
                config.dataDirectory().resolve("spill"));
    }

    private void purgeHistory(VersionedStore store) {
        try {
            store.purgeHistory();
            historyRowCount.set(store.countHistoryRows());
        } catch (RuntimeException e) {
            LOGGER.warn("Cannot purge the history; retrying after the purge interval", e);
        }
    }
}
