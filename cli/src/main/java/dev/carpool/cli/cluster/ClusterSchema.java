package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ProgressWait.Pending;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.site.source.SchemaStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Changes the schema of a running cluster. */
public final class ClusterSchema {
    private static final String SCHEMA_SETTINGS = "site_column\\..*|reference_tables|schema\\.exclude";
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

    private final ClusterDirectory directory;
    private final Consumer<String> progress;

    /** A checked change that has not been committed. */
    record Plan(long expectedVersion, List<TableSchema> declaredTables, List<String> steps) {}

    public ClusterSchema(ClusterDirectory directory, Consumer<String> progress) {
        this.directory = directory;
        this.progress = progress;
    }

    /**
     * Changes a cluster on this machine, waits until its running sites have followed, and returns the steps.
     *
     * @param changedSettings settings that belong to the schema; an empty value removes one
     */
    public List<String> setSchema(Path schemaFile, Map<String, String> changedSettings, boolean isDryRun)
            throws IOException, InterruptedException {
        directory.checkLocal();
        ClusterSpec.require(Files.isRegularFile(schemaFile), "--schema=" + schemaFile + " is not a file");
        changedSettings
                .keySet()
                .forEach(key -> ClusterSpec.require(
                        key.matches(SCHEMA_SETTINGS),
                        "Setting " + key + " is not site_column.<table>, reference_tables or schema.exclude"));
        try (var _ = directory.lockMembership();
                ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            ClusterSpec current = directory.readSpec();
            Map<String, String> settings = new TreeMap<>(current.settings());
            settings.remove("reference_tables");
            settings.putAll(changedSettings);
            settings.values().removeIf(String::isEmpty);
            ClusterSpec spec = LocalSpecBuilder.changeSchema(current.with(schemaFile, settings), client.getCatalog());
            Plan plan = planChange(client, spec);
            if (!isDryRun) {
                CatalogSnapshot catalog = commitChange(client, plan);
                Files.copy(schemaFile, current.schema(), StandardCopyOption.REPLACE_EXISTING);
                JsonFiles.write(directory.getSpecFile(), spec.with(current.schema(), spec.settings()));
                waitForSites(client, catalog.version());
            }
            return plan.steps();
        }
    }

    /** Throws if the cluster cannot get the schema of a specification. It alters nothing. */
    static Plan planChange(ClusterClient client, ClusterSpec spec) throws IOException, InterruptedException {
        List<TableSchema> declaredTables = ClusterDirectory.parseCatalog(spec).tables();
        CatalogSnapshot current = client.getCatalog();
        SchemaChange.Result change = SchemaChange.derive(current, declaredTables);
        for (TableSchema table : change.catalog().tables()) {
            for (ColumnSchema column : table.columns()) {
                boolean hasValue = column.isNullable()
                        || (column.defaultValue() != null
                                && column.defaultValue().text() != null);
                if (column.addedVersion() > current.version() && !hasValue) {
                    checkNoEmbeddedSite(spec, table, column);
                }
            }
        }
        return new Plan(current.version(), declaredTables, change.steps());
    }

    /** Commits a change, and records the catalog in the node directories, from which a replaced machine starts. */
    CatalogSnapshot commitChange(ClusterClient client, Plan plan) throws IOException, InterruptedException {
        CatalogSnapshot catalog = client.changeCatalog(plan.expectedVersion(), plan.declaredTables());
        directory.updateNodeFiles("catalog", catalog);
        for (ClusterFile.Node node : directory.readClusterFile().getNodes(Role.COORDINATOR)) {
            // A coordinator that has answered this request compiles with the new catalog.
            var _ = client.findResource(node, "/v1/catalog", CatalogSnapshot.class);
        }
        return catalog;
    }

    private static void checkNoEmbeddedSite(ClusterSpec spec, TableSchema table, ColumnSchema column) {
        for (ClusterSpec.Site site : spec.sites()) {
            ClusterSpec.require(
                    table.isReference() != (site.siteId() == SiteLink.REFERENCE_SITE_ID)
                            || spec.settings().containsKey("source." + site.siteId()),
                    ("The schema change is refused, and nothing was altered:\ncolumn %s.%s is NOT NULL without a constant"
                                    + " default, so the rows of site %d, which has the embedded source, would have no value")
                            .formatted(table.declaredName(), column.declaredName(), site.siteId()));
        }
    }

    /** The change is committed, so a site that is stopped or stalled is reported, and not awaited. */
    private void waitForSites(ClusterClient client, long version) throws IOException, InterruptedException {
        List<ClusterFile.Node> remaining =
                new ArrayList<>(directory.readClusterFile().getNodes(Role.SITE));
        ProgressWait.waitWhileProgressing(
                        () -> {
                            List<Pending> pending = new ArrayList<>();
                            for (ClusterFile.Node site : List.copyOf(remaining)) {
                                findPending(client, site, version)
                                        .ifPresentOrElse(pending::add, () -> remaining.remove(site));
                            }
                            return pending;
                        },
                        progress,
                        STALL_TIMEOUT)
                .forEach(site -> progress.accept("Pending: " + site));
    }

    private Optional<Pending> findPending(ClusterClient client, ClusterFile.Node site, long version)
            throws InterruptedException {
        SchemaStatus status = client.findResource(site, "/v1/schema_status", SchemaStatus.class)
                .orElse(null);
        if (status == null) {
            progress.accept(site.name() + " does not answer, and gets the schema when it connects.");
            return Optional.empty();
        }
        Optional<String> reason = client.findUnhealthyReason(site);
        if (reason.isPresent() || status.catalogVersion() < version) {
            return Optional.of(new Pending(
                    site.name(),
                    reason.orElse("waiting for the schema"),
                    reason.equals(Optional.of(SchemaStatus.ALTERING_REASON))));
        }
        if (!status.pending().isEmpty()) {
            return Optional.of(new Pending(site.name(), "reading " + String.join(", ", status.pending()), true));
        }
        if (!status.missingColumns().isEmpty()) {
            progress.accept("%s cannot read %s from its database."
                    .formatted(site.name(), String.join(", ", status.missingColumns())));
        }
        return Optional.empty();
    }
}
