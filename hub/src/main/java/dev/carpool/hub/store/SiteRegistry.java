package dev.carpool.hub.store;

import dev.carpool.core.DurableFiles;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.config.SiteLink;
import dev.carpool.engine.compute.ReplicaSource;
import dev.carpool.storage.segment.SegmentDirectory;
import dev.carpool.storage.transfer.TransferModelCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The sites of which a hub holds data. It is thread-safe. */
public final class SiteRegistry {
    private final StoreServices services;
    private final Path directory;
    private final DiskBudget diskBudget;
    private final ColumnEstimator estimator;
    private final ShardPolicies policies;
    private final BackgroundGate backgroundGate;
    private final AwaitedColumns awaitedColumns;
    private final Map<Integer, RetainedSite> sites = new ConcurrentHashMap<>();
    private final TransferModelCache<ColumnFetcher.SiteTable> modelCache = new TransferModelCache<>();
    private final HubReplicas replicas;
    private final LogBudget logBudget;

    SiteRegistry(StoreServices services, Path directory, DiskBudget diskBudget) {
        this.services = services;
        this.directory = directory;
        this.diskBudget = diskBudget;
        this.logBudget = new LogBudget(services.maxChangeBytes());
        this.replicas = new HubReplicas(sites, services.references());
        this.policies = new ShardPolicies(services.settings(), services.clock(), diskBudget);
        this.backgroundGate = new BackgroundGate(services.clock());
        this.awaitedColumns = new AwaitedColumns(services.workers().getWorkerCount(), backgroundGate::isSaturated);
        this.estimator = new ColumnEstimator(
                services.catalog(),
                services.settings(),
                services.gateway(),
                services.clock(),
                services.maxChangeBytes());
    }

    /** Restores the sites that have files. */
    void loadSites() {
        try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
            paths.toList().parallelStream()
                    .flatMapToInt(path -> SiteLink.findSiteId(path.getFileName().toString()).stream())
                    .forEach(siteId -> getSite(siteId).files().loadState());
        } catch (IOException e) {
            throw DurableFiles.translate(e, directory);
        }
    }

    public RetainedSite getSite(int siteId) {
        RetainedSite site = sites.get(siteId);
        return site != null ? site : sites.computeIfAbsent(siteId, this::createSite);
    }

    public ReplicaSource getReplicas() {
        return replicas;
    }

    void setShards(List<IntRanges> shards) {
        policies.setShards(shards);
        replicas.setShards(shards);
    }

    BackgroundGate getBackgroundGate() {
        return backgroundGate;
    }

    public ShardPolicies getPolicies() {
        return policies;
    }

    Optional<RetainedSite> findSite(int siteId) {
        return Optional.ofNullable(sites.get(siteId));
    }

    Collection<RetainedSite> getSites() {
        return sites.values();
    }

    /** Returns the retained aggregates, each with the sites that hold the same dates. */
    List<Slice> getRetainedSlices() {
        Map<Slice, IntStream.Builder> sitesBySlice = new HashMap<>();
        sites.forEach((siteId, site) -> site.store()
                .getState()
                .aggregates()
                .getSlices()
                .forEach(slice -> sitesBySlice
                        .computeIfAbsent(slice, _ -> IntStream.builder())
                        .add(siteId)));
        // Maintenance removes the aggregates of dropped columns only later, and until then they must serve no plan.
        return sitesBySlice.entrySet().stream()
                .filter(entry -> entry.getKey().definition().isCurrent(services.catalog()))
                .map(entry -> new Slice(
                        entry.getKey().definition(),
                        IntRanges.from(entry.getValue().build()),
                        entry.getKey().dates()))
                .toList();
    }

    /** Returns the retained columns, each with the sites that hold the same dates. */
    List<HeldColumns> getHeldColumns() {
        Map<HeldColumns, IntStream.Builder> sitesByColumns = new HashMap<>();
        sites.forEach((siteId, site) -> site.store()
                .getState()
                .tables()
                .forEach((table, replica) -> replica.getDatesByColumns()
                        .forEach((names, dates) -> sitesByColumns
                                .computeIfAbsent(
                                        new HeldColumns(table, names, IntRanges.EMPTY, dates), _ -> IntStream.builder())
                                .add(siteId))));
        return sitesByColumns.entrySet().stream()
                .map(entry -> new HeldColumns(
                        entry.getKey().table(),
                        entry.getKey().columns(),
                        IntRanges.from(entry.getValue().build()),
                        entry.getKey().dates()))
                .toList();
    }

    private RetainedSite createSite(int siteId) {
        SiteStore store = new SiteStore(
                siteId, services.catalog(), services.settings(), services.gateway(), services.clock(), logBudget);
        ColumnFetcher fetcher = new ColumnFetcher(services, backgroundGate, estimator, modelCache, store);
        Materializer materializer = new Materializer(
                services.catalog(),
                services.settings(),
                services.clock(),
                estimator,
                fetcher,
                diskBudget,
                policies,
                awaitedColumns,
                store);
        policies.addSite(siteId, materializer);
        return new RetainedSite(
                store,
                materializer,
                new SiteMaintenance(
                        services.catalog(),
                        services.settings(),
                        services.gateway(),
                        services.workers(),
                        services.clock(),
                        logBudget,
                        store),
                new SiteFiles(
                        services.gateway(),
                        services.clock(),
                        store,
                        new SegmentDirectory(directory.resolve(SiteLink.getNodeName(siteId))),
                        diskBudget));
    }
}
