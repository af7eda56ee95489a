package dev.carpool.engine.aggregate;

import dev.carpool.core.IntRanges;
import dev.carpool.engine.compute.ReplicaSource;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.scan.ScanSource;
import dev.carpool.engine.table.SiteSnapshot;
import dev.carpool.storage.Database;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The state of the inputs at which aggregates are read or built.
 *
 * @param table has the reference tables at the version, if they are held
 * @param snapshots the sites whose state the reader has fixed. The others come from the replicas.
 */
public record Inputs(
        ScanSource.StoredRows table,
        Database database,
        long version,
        Map<Integer, SiteSnapshot> snapshots,
        ReplicaSource replicas) {
    @Nullable
    public LookupTables getReferences() {
        return table.context().references();
    }

    /** Returns the inputs at a version, without fixed sites. */
    public Inputs moveTo(long newVersion) {
        ComputeContext context = table.context();
        LookupTables references = replicas.findReferences(newVersion);
        return new Inputs(
                new ScanSource.StoredRows(
                        new ComputeContext(context.catalog(), context.aggregator(), context.caches(), references),
                        table.table(),
                        table.date()),
                database,
                newVersion,
                Map.of(),
                replicas);
    }

    /** Returns the same inputs with the latest change logs, which a read needs if an aggregate has moved on while it waited. */
    Inputs refreshLogs() {
        return fixSites(snapshots.values().stream()
                .map(site -> {
                    SiteSnapshot latest = replicas.findSite(site.siteId(), site.version());
                    return (latest != null
                                    && ShardRows.SiteVersion.of(latest).equals(ShardRows.SiteVersion.of(site))
                                    && latest.headVersion() > site.headVersion())
                            ? latest
                            : site;
                })
                .toList());
    }

    public Inputs fixSites(List<SiteSnapshot> sites) {
        return new Inputs(
                table,
                database,
                version,
                sites.stream().collect(Collectors.toMap(SiteSnapshot::siteId, site -> site)),
                replicas);
    }

    /** Throws {@link UnsupportedAggregationException} if one of the sites is not held. */
    public ShardRows openSites(IntRanges siteIds) {
        ShardRows rows = openSitesWith(siteIds, _ -> true);
        if (!rows.siteIds.equals(siteIds)) {
            throw new UnsupportedAggregationException("Sites are not held: siteIds=" + siteIds.subtract(rows.siteIds));
        }
        return rows;
    }

    /** Returns some sites, and the others of their shards that are held. */
    ShardRows openShardsOf(IntRanges siteIds) {
        return openSitesWith(
                replicas.getShards().stream().filter(siteIds::intersects).reduce(siteIds, IntRanges::union), _ -> true);
    }

    /** Returns those of some sites that are held and pass a test. */
    public ShardRows openSitesWith(IntRanges siteIds, Predicate<SiteSnapshot> filter) {
        List<SiteSnapshot> sites = new ArrayList<>();
        siteIds.stream().forEach(siteId -> {
            SiteSnapshot site =
                    snapshots.containsKey(siteId) ? snapshots.get(siteId) : replicas.findSite(siteId, version);
            if (site != null && filter.test(site)) {
                sites.add(site);
            }
        });
        return table.context().caches().getShardRows(table.context().aggregator(), table.getSchema(), sites);
    }
}
