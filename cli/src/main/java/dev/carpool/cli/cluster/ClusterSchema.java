package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ProgressWait.Pending;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.DurableFiles;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SchemaChange;
import dev.carpool.core.catalog.SchemaDrops;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.SiteLink;
import dev.carpool.site.source.SchemaStatus;
import dev.carpool.storage.load.FileImporter;
import dev.carpool.storage.version.StoreOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /**
     * A checked change that has not been committed.
     *
     * @param deletions the tables and columns whose only values it deletes
     * @param addedTables the declared names of the tables that it adds
     */
    record Plan(
            long expectedVersion,
            List<TableSchema> declaredTables,
            List<String> steps,
            List<String> deletions,
            List<String> addedTables,
            CatalogSnapshot catalog) {
        void checkDeletions(boolean allowsDrop) {
            ClusterSpec.require(
                    allowsDrop || deletions.isEmpty(),
                    "The schema change is refused, and nothing was altered. Sites with the embedded source would delete their only copy of:\n"
                            + String.join("\n", deletions)
                            + "\nA new name is a drop and an addition. To delete these values, repeat the command with --allow-drop.");
        }
    }

    public ClusterSchema(ClusterDirectory directory, Consumer<String> progress) {
        this.directory = directory;
        this.progress = progress;
    }

    /**
     * Changes a cluster on this machine, waits until its running sites have followed, and returns the steps.
     *
     * @param changedSettings settings that belong to the schema; an empty value removes one
     */
    public List<String> setSchema(
            Path schemaFile, Map<String, String> changedSettings, boolean isDryRun, boolean allowsDrop)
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
            checkImportDirectories(spec, plan);
            if (!isDryRun) {
                plan.checkDeletions(allowsDrop);
                CatalogSnapshot catalog = commitChange(client, plan);
                DurableFiles.replaceFile(current.schema(), Files.readAllBytes(schemaFile));
                JsonFiles.write(directory.getSpecFile(), spec.with(current.schema(), spec.settings()));
                waitForSites(client, catalog.version());
                checkImports(client, spec, plan);
            }
            return plan.steps();
        }
    }

    /**
     * Records the defaults of a running cluster's schema file that are no constants, such as {@code now()}. The catalog of
     * an earlier release lacks them, so its sites would store NULL for an omitted value.
     */
    public void recordUnsupportedDefaults() throws IOException, InterruptedException {
        try (var _ = directory.lockMembership();
                ClusterClient client = new ClusterClient(directory.readClusterFile())) {
            ClusterSpec spec = directory.readSpec();
            CatalogSnapshot current = client.getCatalog();
            List<TableSchema> declaredTables =
                    ClusterDirectory.parseCatalog(spec).tables();
            List<TableSchema> tables = addDefaultErrors(current, declaredTables);
            if (tables.equals(current.tables())) {
                return;
            }
            SchemaChange.Result change = SchemaChange.derive(current, tables);
            change.steps().forEach(step -> progress.accept("Applying the schema file: " + step));
            Plan plan = new Plan(current.version(), tables, change.steps(), List.of(), List.of(), change.catalog());
            waitForSites(client, commitChange(client, plan).version());
        } catch (CarpoolException e) {
            progress.accept("Cannot compare the cluster's defaults with its schema file: " + e.getMessage());
        }
    }

    /** Returns the catalog's tables with the unsupported defaults of declaredTables, and with none of their other differences. */
    private static List<TableSchema> addDefaultErrors(CatalogSnapshot catalog, List<TableSchema> declaredTables) {
        return Lists.map(
                catalog.tables(),
                table -> table.withColumns(Lists.map(
                        table.columns(),
                        column -> declaredTables.stream()
                                .filter(declared -> declared.declaredName().equals(table.declaredName())
                                        && column.defaultValue() == null
                                        && column.defaultError() == null)
                                .flatMap(declared -> declared.findDeclaredColumn(column.declaredName()).stream())
                                .findFirst()
                                .map(declared -> column.withDefaultError(declared.defaultError()))
                                .orElse(column))));
    }

    /** Throws if the cluster cannot get the schema of a specification. It alters nothing. */
    static Plan planChange(ClusterClient client, ClusterSpec spec) throws IOException, InterruptedException {
        CatalogSnapshot latest = client.getLatestCatalog();
        return planChange(spec, client.getCatalog(), latest);
    }

    /** {@code latest} is newer than {@code current} if the sites have changes that restored coordinators lack. */
    static Plan planChange(ClusterSpec spec, CatalogSnapshot current, CatalogSnapshot latest) throws IOException {
        List<TableSchema> declaredTables = ClusterDirectory.parseCatalog(spec).tables();
        if (latest.version() > current.version() && hasTables(latest, declaredTables)) {
            return new Plan(
                    current.version(),
                    declaredTables,
                    List.of("take over the sites' catalog_version=" + latest.version()),
                    findDeletions(spec, current, latest),
                    List.of(),
                    latest);
        }
        SchemaChange.Result change = SchemaChange.derive(current, declaredTables);
        for (TableSchema table : change.catalog().tables()) {
            for (ColumnSchema column : table.columns()) {
                if (column.addedVersion() > current.version() && column.requiresValue()) {
                    checkNoEmbeddedSite(spec, table, column);
                }
            }
        }
        List<String> addedTables = change.catalog().tables().stream()
                .filter(table -> table.addedVersion() > current.version())
                .map(TableSchema::declaredName)
                .toList();
        return new Plan(
                current.version(),
                declaredTables,
                change.steps(),
                findDeletions(spec, current, change.catalog()),
                addedTables,
                change.catalog());
    }

    private static boolean hasTables(CatalogSnapshot catalog, List<TableSchema> declaredTables) {
        try {
            return SchemaChange.derive(catalog, declaredTables).steps().isEmpty();
        } catch (CarpoolException _) {
            // The tables differ in a way that no change can apply.
            return false;
        }
    }

    /** Lists the dropped tables and columns that a site with the embedded source holds. */
    static List<String> findDeletions(ClusterSpec spec, CatalogSnapshot current, CatalogSnapshot next) {
        return SchemaDrops.listDrops(
                current.tables().stream()
                        .filter(table -> !findEmbeddedSites(spec, table).isEmpty())
                        .toList(),
                next);
    }

    private static List<ClusterSpec.Site> findEmbeddedSites(ClusterSpec spec, TableSchema table) {
        return spec.sites().stream()
                .filter(site -> table.isReference() == (site.siteId() == SiteLink.REFERENCE_SITE_ID)
                        && !spec.settings().containsKey("source." + site.siteId()))
                .toList();
    }

    private static List<ClusterSpec.Site> findImportingSites(ClusterSpec spec, Plan plan) {
        return plan.addedTables().stream()
                .flatMap(name -> findEmbeddedSites(
                        spec, plan.catalog().findDeclaredTable(name).orElseThrow())
                        .stream())
                .distinct()
                .toList();
    }

    /** Refuses a misnamed file before the change is committed. The directories of a local cluster are on this machine. */
    private static void checkImportDirectories(ClusterSpec spec, Plan plan) {
        for (ClusterSpec.Site site : findImportingSites(spec, plan)) {
            Path importDirectory = site.importDirectory();
            if (importDirectory != null && Files.exists(importDirectory)) {
                new FileImporter(importDirectory, StoreOptions.of(importDirectory, site.siteId(), plan.catalog()))
                        .checkInputs();
            }
        }
    }

    /** Throws if a running site could not import an added table. */
    private void checkImports(ClusterClient client, ClusterSpec spec, Plan plan)
            throws IOException, InterruptedException {
        List<String> failures = new ArrayList<>();
        for (ClusterSpec.Site site : findImportingSites(spec, plan)) {
            ClusterFile.Node node = directory.readClusterFile().getNode(SiteLink.getNodeName(site.siteId()));
            client.findResource(node, "/v1/schema_status", SchemaStatus.class).stream()
                    .flatMap(status -> status.missingColumns().stream())
                    .filter(plan.addedTables()::contains)
                    .forEach(table -> failures.add("%s could not import table %s".formatted(node.name(), table)));
        }
        ClusterSpec.require(
                failures.isEmpty(),
                "The schema is changed, but %s. carpool status shows the cause."
                        .formatted(String.join(", and ", failures)));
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
        findEmbeddedSites(spec, table).stream().findFirst().ifPresent(site -> {
            column.checkDefault();
            throw new CarpoolException(
                    ErrorCode.CONFIG_FILE_ERROR,
                    ("The schema change is refused, and nothing was altered:\ncolumn %s.%s is NOT NULL without a constant"
                                    + " default, so the rows of site %d, which has the embedded source, would have no value")
                            .formatted(table.declaredName(), column.declaredName(), site.siteId()));
        });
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
            progress.accept("%s cannot read %s from its source."
                    .formatted(site.name(), String.join(", ", status.missingColumns())));
        }
        return Optional.empty();
    }
}
