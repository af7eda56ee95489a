package dev.carpool.cli.cluster;

import dev.carpool.cli.cluster.ClusterSpec.Machine;
import dev.carpool.cli.cluster.ClusterSpec.Site;
import dev.carpool.cli.wan.LinkProfile;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.AbsentTables;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.storage.schema.SchemaParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the specification of a cluster on this machine from a data directory. */
final class LocalSpecBuilder {
    private static final Pattern SITE_DIRECTORY = Pattern.compile("site_(\\d{1,9})");
    private static final Pattern VISIBLE_ENTRY = Pattern.compile("[^.].*");
    private static final Pattern SITE_LIKE_ENTRY = Pattern.compile("(?i)\\s*site[\\W_]*\\d.*");
    private static final Pattern TABLE_FILE = Pattern.compile("(?i)([^.].*)\\.(parquet|csv)");
    private static final Pattern SOURCE_SETTING = Pattern.compile("source\\.(\\d{1,9})");
    private static final int SITES_PER_HUB = 32;

    private LocalSpecBuilder() {}

    static ClusterSpec build(LocalClusterOptions options, Path schemaFile, Path ownerFile, Consumer<String> progress)
            throws IOException {
        Map<Integer, Path> importDirectories = findSiteDirectories(options);
        SortedSet<Integer> siteIds = new TreeSet<>(importDirectories.keySet());
        siteIds.add(SiteLink.REFERENCE_SITE_ID);
        options.settings().keySet().stream()
                .map(SOURCE_SETTING::matcher)
                .filter(Matcher::matches)
                .forEach(match -> siteIds.add(Integer.parseInt(match.group(1))));
        ClusterSpec.require(
                siteIds.size() > 1,
                "The cluster has no site: --data needs a site_<id> directory with an id above 0, or --set source.<id>=URL");
        int coordinatorCount = Objects.requireNonNullElse(options.coordinatorCount(), 3);
        int hubCount = Objects.requireNonNullElse(options.hubCount(), Math.clamp(siteIds.size() / SITES_PER_HUB, 2, 8));
        ClusterSpec.require(
                coordinatorCount >= 1 && coordinatorCount <= 7,
                "--coordinators=" + coordinatorCount + " is not from 1 to 7");
        ClusterSpec.require(hubCount >= 1 && hubCount <= 256, "--hubs=" + hubCount + " is not from 1 to 256");

        int port = PortAllocator.reserve(4 * coordinatorCount + 2 * hubCount + siteIds.size(), ownerFile);
        List<Machine> coordinators = new ArrayList<>();
        for (; coordinators.size() < coordinatorCount; port += 4) {
            coordinators.add(new Machine(
                    null,
                    ClusterDirectory.LOOPBACK,
                    port,
                    ClusterSpec.DEFAULT_REGION,
                    options.getZone(coordinators.size())));
        }
        List<Machine> hubs = new ArrayList<>();
        for (; hubs.size() < hubCount; port += 2) {
            hubs.add(new Machine(
                    null, ClusterDirectory.LOOPBACK, port, ClusterSpec.DEFAULT_REGION, options.getZone(hubs.size())));
        }
        List<Site> sites = new ArrayList<>();
        for (int siteId : siteIds) {
            LinkProfile link = options.wanProfile() == null
                    ? LinkProfile.UNSHAPED
                    : LinkProfile.parse(options.wanProfile(), siteId);
            sites.add(new Site(
                    siteId,
                    ClusterDirectory.LOOPBACK,
                    port++,
                    ClusterSpec.DEFAULT_REGION,
                    link.bandwidthMbit(),
                    link.roundTripMs(),
                    importDirectories.get(siteId)));
        }
        return new ClusterSpec(
                schemaFile,
                findReferenceTables(options, importDirectories, progress),
                coordinators,
                hubs,
                sites,
                List.of(),
                options.settings(),
                0);
    }

    /**
     * Completes a specification whose schema file has changed. An added table is a reference table if the
     * reference_tables setting names it or site 0 has its file. Without any file, it is one if it lacks the site column
     * that all site tables declare, unless its rows may be in the other sites' databases.
     */
    static ClusterSpec changeSchema(ClusterSpec spec, Catalog current) throws IOException {
        Settings settings = new Settings(spec.settings());
        Catalog declared = Catalog.of(SchemaParser.parseTables(Files.readString(spec.schema()), settings));
        // Like the importer, this ignores the case of file names.
        Map<String, Boolean> isReferenceByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (Site site : spec.sites()) {
            Path directory = site.importDirectory();
            if (directory != null && Files.isDirectory(directory)) {
                matchEntries(directory, TABLE_FILE)
                        .forEach(match ->
                                isReferenceByName.put(match.group(1), site.siteId() == SiteLink.REFERENCE_SITE_ID));
            }
        }
        current.tables().forEach(table -> isReferenceByName.put(table.declaredName(), table.isReference()));
        Predicate<TableSchema> hasSiteColumn =
                table -> table.findColumn(SchemaParser.getSiteColumnName(table.name(), settings))
                        .isPresent();
        boolean declaresSiteColumns = declared.tables().stream()
                .filter(table -> !isReferenceByName.getOrDefault(table.name(), true))
                .allMatch(hasSiteColumn);
        SortedSet<String> referenceTables = new TreeSet<>(settings.get(SourceSettings.REFERENCE_TABLES));
        List<String> sourceSiteIds = settings.getQualifiers(SourceSettings.SOURCE);
        boolean hasReferenceSource = sourceSiteIds.contains(Integer.toString(SiteLink.REFERENCE_SITE_ID));
        boolean hasOtherSource = sourceSiteIds.size() > (hasReferenceSource ? 1 : 0);
        for (TableSchema table : declared.tables()) {
            String name = table.name();
            boolean isInferred = !isReferenceByName.containsKey(name)
                    && !referenceTables.contains(name)
                    && !settings.getQualifiers(SourceSettings.SITE_COLUMN).contains(name)
                    && declaresSiteColumns
                    && !hasSiteColumn.test(table);
            ClusterSpec.require(
                    !(isInferred && hasReferenceSource && hasOtherSource),
                    ("Table %1$s has no site column, and may be in the database of site 0 or in those of the other sites."
                                    + " Add --set reference_tables=%1$s or --set site_column.%1$s=site_id")
                            .formatted(name));
            if (isReferenceByName.getOrDefault(name, isInferred && !hasOtherSource)) {
                referenceTables.add(name);
            }
        }
        Map<String, String> values = new TreeMap<>(spec.settings());
        current.tables().stream()
                .map(TableSchema::declaredName)
                .filter(name -> declared.findTable(name).isEmpty())
                .forEach(name -> values.remove("site_column." + name));
        for (Site site : spec.sites()) {
            Set<String> absentNames = AbsentTables.getNames(settings, site.siteId());
            absentNames.removeAll(AbsentTables.findUnknownNames(absentNames, declared.tables()));
            values.replace(AbsentTables.getKey(site.siteId()), String.join(",", absentNames));
        }
        return spec.with(spec.schema(), values).withReferenceTables(List.copyOf(referenceTables));
    }

    /** Returns whether {@code options} give the sites, import directories and reference tables of {@code spec}. */
    static boolean hasSameSites(ClusterSpec spec, LocalClusterOptions options) throws IOException {
        Map<Integer, Path> directories = findSiteDirectories(options);
        return directories.equals(spec.sites().stream()
                        .filter(site -> site.importDirectory() != null)
                        .collect(Collectors.toMap(Site::siteId, Site::importDirectory)))
                && findReferenceTables(options, directories, _ -> {}).equals(spec.referenceTables());
    }

    /** Throws if a restart would ignore the directory of a site. */
    static void checkNoAddedSite(ClusterSpec spec, @Nullable Path dataDirectory) throws IOException {
        if (dataDirectory != null && Files.isDirectory(dataDirectory)) {
            checkSiteNames(dataDirectory, List.of());
            for (Matcher match : matchEntries(dataDirectory, SITE_DIRECTORY)) {
                ClusterSpec.require(
                        spec.sites().stream().anyMatch(site -> site.siteId() == Integer.parseInt(match.group(1))),
                        "The cluster has no site for %s. Restart it with --directory alone, and then use cluster add-site"
                                .formatted(dataDirectory.resolve(match.group())));
            }
        }
    }

    /** Refuses each entry that looks like a site's, by its name or its files, since ignoring it would leave rows out. */
    private static void checkSiteNames(Path dataDirectory, List<String> tableNames) throws IOException {
        List<String> misnamed = new ArrayList<>();
        for (Matcher entry : matchEntries(dataDirectory, VISIBLE_ENTRY)) {
            Path path = dataDirectory.resolve(entry.group());
            if (!SITE_DIRECTORY.matcher(entry.group()).matches()
                    && (SITE_LIKE_ENTRY.matcher(entry.group()).matches()
                            || (Files.isDirectory(path)
                                    && Files.isReadable(path)
                                    && findTableFiles(path, tableNames).stream().anyMatch(tableNames::contains)))) {
                misnamed.add(entry.group());
            }
        }
        ClusterSpec.require(
                misnamed.isEmpty(),
                "--data=%s has %s, which would be ignored: name each site's directory site_<id>, or move it elsewhere"
                        .formatted(dataDirectory, new TreeSet<>(misnamed)));
    }

    /** Returns the names of a directory's table files, in the case of {@code tableNames} if one of those matches. */
    private static List<String> findTableFiles(Path directory, List<String> tableNames) throws IOException {
        return matchEntries(directory, TABLE_FILE).stream()
                .map(match -> tableNames.stream()
                        .filter(match.group(1)::equalsIgnoreCase)
                        .findFirst()
                        .orElse(match.group(1)))
                .toList();
    }

    private static List<TableSchema> parseTables(LocalClusterOptions options) throws IOException {
        return SchemaParser.parseTables(
                Files.readString(Objects.requireNonNull(options.schemaFile())), new Settings(options.settings()));
    }

    private static List<String> parseTableNames(LocalClusterOptions options) throws IOException {
        return parseTables(options).stream().map(TableSchema::name).toList();
    }

    private static Map<Integer, Path> findSiteDirectories(LocalClusterOptions options) throws IOException {
        Path dataDirectory = options.dataDirectory();
        Map<Integer, Path> directories = new TreeMap<>();
        if (dataDirectory != null) {
            ClusterSpec.require(Files.isDirectory(dataDirectory), "--data=" + dataDirectory + " is not a directory");
            checkSiteNames(dataDirectory, parseTableNames(options));
            for (Matcher match : matchEntries(dataDirectory, SITE_DIRECTORY)) {
                Path previous = directories.put(
                        Integer.parseInt(match.group(1)),
                        dataDirectory.toAbsolutePath().resolve(match.group()));
                ClusterSpec.require(previous == null, previous + " and " + match.group() + " name the same site");
            }
        }
        return directories;
    }

    /** Returns the tables that have a file under site_0, and those that the reference_tables setting names. */
    private static List<String> findReferenceTables(
            LocalClusterOptions options, Map<Integer, Path> importDirectories, Consumer<String> progress)
            throws IOException {
        SortedSet<String> tables = new TreeSet<>();
        Path directory = importDirectories.get(SiteLink.REFERENCE_SITE_ID);
        if (directory != null) {
            tables.addAll(findTableFiles(directory, parseTableNames(options)));
        }
        tables.addAll(new Settings(options.settings()).get(SourceSettings.REFERENCE_TABLES));
        if (tables.isEmpty()) {
            tables.addAll(inferReferenceTables(options, importDirectories.values()));
            if (!tables.isEmpty()) {
                progress.accept(
                        "Site 0 has no files, so the reference tables are inferred: %s. --set reference_tables=... overrides this."
                                .formatted(String.join(", ", tables)));
            }
        }
        return List.copyOf(tables);
    }

    /**
     * Returns the tables that no site has a file of and that lack a site column. If site 0 follows a database, they include
     * a table of the sites themselves, whose primary key is the site column.
     */
    private static List<String> inferReferenceTables(LocalClusterOptions options, Collection<Path> importDirectories)
            throws IOException {
        Settings settings = new Settings(options.settings());
        boolean hasReferenceSource = settings.findQualified(SourceSettings.SOURCE, SiteLink.REFERENCE_SITE_ID)
                .isPresent();
        if (!hasReferenceSource && options.settings().keySet().stream().anyMatch(SOURCE_SETTING.asMatchPredicate())) {
            // The table's rows may be in the sites' databases, which need no site column.
            return List.of();
        }
        Set<String> importedTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        for (Path directory : importDirectories) {
            matchEntries(directory, TABLE_FILE).forEach(match -> importedTables.add(match.group(1)));
        }
        List<TableSchema> tables = parseTables(options);
        List<String> names = tables.stream()
                .filter(table -> {
                    String siteColumn = SchemaParser.getSiteColumnName(table.name(), settings);
                    return table.columns().stream()
                                    .noneMatch(column -> column.name().equals(siteColumn))
                            || (hasReferenceSource && table.primaryKey().equals(List.of(siteColumn)));
                })
                .map(TableSchema::name)
                .filter(name -> !importedTables.contains(name))
                .toList();
        ClusterSpec.require(
                names.size() < tables.size() || !hasReferenceSource,
                "No table has a site column, so name the tables of site 0 with --set reference_tables=TABLE,...");
        return names.size() < tables.size() ? names : List.of();
    }

    private static List<Matcher> matchEntries(Path directory, Pattern pattern) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> pattern.matcher(entry.getFileName().toString()))
                    .filter(Matcher::matches)
                    .toList();
        }
    }
}
