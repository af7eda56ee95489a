package dev.carpool.bench.planning;

import dev.carpool.bench.Directories;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.Topology;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.core.query.FragmentFilter.Domain;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.planner.ClusterView;
import dev.carpool.sql.function.PostgresFunctions;
import dev.carpool.storage.Database;
import dev.carpool.storage.FilterQuery;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.schema.SchemaParser;
import dev.carpool.storage.version.StoreOptions;
import dev.carpool.storage.version.VersionedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The planner's inputs for a generated chain, without a cluster. Sites beyond the generated ones copy their statistics. */
public final class SimulatedChain implements AutoCloseable {
    public static final Set<String> REFERENCE_TABLES =
            Set.of("sites", "suppliers", "products", "promotions", "calendar");
    private static final int SITES_PER_HUB = 32;

    private final Database references = Database.openInMemory();
    private final Map<FragmentFilter, IntRanges> selections = new HashMap<>();
    private final Catalog catalog;
    private final IntRanges sites;
    private final ClusterView view;

    /** A siteCount of 0 means the generated sites. */
    public SimulatedChain(Path dataDirectory, int siteCount, double linkMbit) throws IOException {
        catalog = SchemaParser.parse(
                Files.readString(dataDirectory.resolve("schema.sql")), REFERENCE_TABLES, Settings.EMPTY);
        Map<Integer, Map<String, TableStatistics>> statistics = new HashMap<>();
        for (int siteId = 0; Files.exists(dataDirectory.resolve("site_" + siteId)); siteId++) {
            statistics.put(siteId, readStatistics(dataDirectory, siteId));
        }
        int generatedCount = statistics.size() - 1;
        sites = IntRanges.range(1, Math.max(siteCount, generatedCount) + 1);
        sites.stream().forEach(siteId -> statistics.putIfAbsent(siteId, statistics.get(1 + siteId % generatedCount)));

        references.run(PostgresFunctions::install);
        for (String table : REFERENCE_TABLES) {
            references.execute("CREATE TABLE %s AS FROM read_parquet(%s)"
                    .formatted(
                            table,
                            SqlText.quoteLiteral(dataDirectory
                                    .resolve("site_0/" + table + ".parquet")
                                    .toString())));
        }
        references.execute("""
                INSERT INTO sites SELECT s.* REPLACE (i AS site_id)
                FROM range(%d, %d) r(i) JOIN sites s ON s.site_id = 1 + i %% %d""".formatted(generatedCount + 1, sites.getEnd(0), generatedCount));

        List<SiteLink> links = sites.stream()
                .mapToObj(siteId -> new SiteLink(siteId, "default", linkMbit, 0))
                .toList();
        List<NodeAddress> hubs = IntStream.range(0, Math.ceilDiv(links.size(), SITES_PER_HUB))
                .mapToObj(index -> new NodeAddress("hub-" + index, "", 0, 0, "default"))
                .toList();
        Map<String, IntRanges> connectedSites = new HashMap<>();
        hubs.forEach(hub -> connectedSites.put(hub.name(), IntRanges.range(0, sites.getEnd(0))));
        view = new ClusterView(new Topology(List.of(), hubs, links, 10_000), connectedSites, statistics);
    }

    Catalog getCatalog() {
        return catalog;
    }

    ClusterView getView() {
        return view;
    }

    /** Returns the fragments that read anything, with their filters evaluated. */
    List<Slice> resolveFragments(CompiledQuery query) {
        return resolveAllFragments(query).stream()
                .filter(slice -> !slice.sites().isEmpty() && !slice.dates().isEmpty())
                .toList();
    }

    List<Slice> resolveAllFragments(CompiledQuery query) {
        return query.fragments().stream()
                .map(fragment -> new Slice(
                        fragment.definition(),
                        select(Domain.SITES, fragment.siteFilter(), sites),
                        select(Domain.DATES, fragment.dateFilter(), fragment.dates())))
                .toList();
    }

    public Map<String, TableStatistics> getStatistics(int siteId) {
        return view.statistics().getOrDefault(siteId, Map.of());
    }

    /** Returns the site ids or the dates that pass a filter. */
    public synchronized IntRanges evaluateFilter(FragmentFilter filter) {
        return selections.computeIfAbsent(
                filter, _ -> FilterQuery.evaluate(references, catalog, filter, sites, SqlText::quoteIdentifier));
    }

    @Override
    public void close() {
        references.close();
    }

    private IntRanges select(Domain domain, List<Expression> conjuncts, IntRanges values) {
        return conjuncts.isEmpty() ? values : values.intersect(evaluateFilter(new FragmentFilter(domain, conjuncts)));
    }

    private Map<String, TableStatistics> readStatistics(Path dataDirectory, int siteId) throws IOException {
        Path directory = Files.createTempDirectory("carpool-statistics");
        StoreOptions options = StoreOptions.of(directory, siteId, catalog);
        int threadCount = Runtime.getRuntime().availableProcessors();
        try (Database database =
                        Database.open(new Database.Options(null, threadCount, 8192, directory.resolve("spill")));
                VersionedStore store = VersionedStore.open(
                        database, options, new FileImporter(dataDirectory.resolve("site_" + siteId), options))) {
            return store.getStatistics();
        } finally {
            Directories.deleteRecursively(directory);
        }
    }
}
