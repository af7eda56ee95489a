package dev.carpool.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.Role;
import dev.carpool.core.config.Setting;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SiteLink;
import dev.carpool.core.config.SiteSettings;
import dev.carpool.core.config.SourceSettings;
import dev.carpool.core.config.TransportSettings;
import dev.carpool.core.config.User.UserRole;
import dev.carpool.gateway.session.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A topology file: everything that an operator decides about a cluster. docs/deployment.md describes the fields.
 *
 * @param schema relative to the topology file
 * @param sites includes site 0
 */
public record ClusterSpec(
        Path schema,
        List<String> referenceTables,
        List<Machine> coordinators,
        List<Machine> hubs,
        List<Site> sites,
        List<Account> users,
        Map<String, String> settings,
        double backboneMbit) {
    /** The settings whose qualifier must be a site of the cluster. */
    static final List<Setting<?>> SITE_SETTINGS = List.of(
            SourceSettings.SOURCE,
            TransportSettings.LINK_MAX_MBIT,
            SiteSettings.SITE_THREAD_COUNT,
            SiteSettings.SITE_MEMORY_LIMIT_MIB,
            SiteSettings.SITE_SCAN_THREADS);

    static final String DEFAULT_REGION = SiteLink.DEFAULT_REGION;

    public ClusterSpec {
        require(schema != null, "schema is missing");
        require(coordinators != null && !coordinators.isEmpty(), "the cluster needs at least one coordinator");
        require(hubs != null && !hubs.isEmpty(), "the cluster needs at least one hub");
        require(sites != null && sites.stream().anyMatch(site -> site.siteId() == 0), "sites must include site_id=0");
        require(sites.stream().map(Site::siteId).distinct().count() == sites.size(), "a site_id occurs twice");
        coordinators = assignNames(coordinators, Role.COORDINATOR);
        hubs = assignNames(hubs, Role.HUB);
        referenceTables = Objects.requireNonNullElse(referenceTables, List.of());
        users = Objects.requireNonNullElse(users, List.of());
        settings = Objects.requireNonNullElse(settings, Map.of());
        backboneMbit = backboneMbit > 0 ? backboneMbit : 10_000;
    }

    /**
     * A coordinator or a hub. It uses the ports from {@code port} on: HTTP, RPC and, for a coordinator, Raft and
     * PostgreSQL.
     *
     * @param name defaults to the role and the position in the list, such as hub-2
     * @param zone the failure domain
     */
    public record Machine(@Nullable String name, String host, int port, String region, String zone) {
        public Machine {
            require(host != null, "a coordinator or hub has no host");
            require(
                    name == null || name.matches("(hub|coordinator)-[a-z0-9-]+"),
                    "name=" + name + " does not start with hub- or coordinator-");
            port = port > 0 ? port : 7400;
            zone = Objects.requireNonNullElse(zone, NodeAddress.DEFAULT_ZONE);
            require(!zone.isBlank(), "the zone of host=" + host + " is blank");
            region = Objects.requireNonNullElse(region, DEFAULT_REGION);
        }
    }

    /**
     * A site, which serves HTTP on {@code port}.
     *
     * @param importDirectory a path on the site's machine
     */
    public record Site(
            int siteId,
            String host,
            int port,
            String region,
            double bandwidthMbit,
            double roundTripMs,
            @Nullable Path importDirectory) {
        public Site {
            require(siteId >= 0, "site_id=" + siteId + " is negative");
            require(host != null, "site_id=" + siteId + " has no host");
            port = port > 0 ? port : 7410;
            region = Objects.requireNonNullElse(region, DEFAULT_REGION);
            bandwidthMbit = bandwidthMbit > 0 ? bandwidthMbit : 100;
        }
    }

    /**
     * A user besides the operator.
     *
     * @param siteId the site that a source writes to
     * @param settings the defaults of the user's PostgreSQL sessions
     * @param sites the only sites whose rows an analyst may read; null for all
     * @param tables the only columns that an analyst may read, by table; null for all tables
     */
    public record Account(
            String name,
            String role,
            int siteId,
            Map<String, String> settings,
            @Nullable List<Integer> sites,
            @Nullable Map<String, Set<String>> tables) {
        public Account {
            settings = Objects.requireNonNullElse(settings, Map.<String, String>of()).entrySet().stream()
                    .collect(Collectors.toMap(entry -> entry.getKey().toLowerCase(Locale.ROOT), Map.Entry::getValue));
            Session.checkSettings(settings);
            require(
                    name != null && name.matches("[\\w.-]+"),
                    "user name=" + name + " has characters other than letters, digits and _.-");
            require(
                    Set.of("analyst", "source", "operator").contains(String.valueOf(role)),
                    "user role=" + role + " is not analyst, source or operator");
            require(
                    role.equals("analyst") || (sites == null && tables == null),
                    "user " + name + " has sites or tables, which only an analyst can have");
        }

        Privileges getPrivileges() {
            return new Privileges(
                    sites == null ? null : IntRanges.from(sites.stream().mapToInt(Integer::intValue)), tables);
        }

        /** Throws if {@code tables} names something that the schema lacks. */
        void checkTables(Catalog catalog) {
            Objects.requireNonNullElse(tables, Map.<String, Set<String>>of()).forEach((tableName, columnNames) -> {
                Optional<TableSchema> table = catalog.findDeclaredTable(tableName);
                require(
                        table.isPresent(),
                        "user %s: the schema has no table %s; change the user before a schema change drops what it may read"
                                .formatted(name, tableName));
                require(
                        columnNames != null && !columnNames.isEmpty(),
                        "user %s: table %s needs columns, or [\"*\"]".formatted(name, tableName));
                columnNames.forEach(column -> require(
                        column.equals(Privileges.ALL_COLUMNS)
                                || table.orElseThrow()
                                        .findDeclaredColumn(column)
                                        .isPresent(),
                        "user %s: table %s has no column %s; change the user before a schema change drops what it may read"
                                .formatted(name, tableName, column)));
            });
        }

        UserRole getUserRole() {
            return UserRole.valueOf(role.toUpperCase(Locale.ROOT));
        }
    }

    public static ClusterSpec read(Path file) throws IOException {
        ClusterSpec spec = JsonFiles.read(file, ClusterSpec.class);
        for (JsonNode user : JsonFiles.read(file, JsonNode.class).path("users")) {
            require(
                    user.hasNonNull("site_id") || !user.path("role").asText().equals("source"),
                    "user " + user.path("name").asText() + " is a source, and needs a site_id");
        }
        return spec.with(file.toAbsolutePath().resolveSibling(spec.schema), spec.settings);
    }

    void checkSettings() {
        Settings parsed = new Settings(settings);
        List<String> unknownKeys = parsed.getUnknownKeys();
        require(
                unknownKeys.isEmpty(),
                "Setting " + String.join(", ", unknownKeys)
                        + " does not exist; docs/configuration.md lists the settings");
        parsed.checkValues();
        for (Setting<?> setting : SITE_SETTINGS) {
            for (String siteId : parsed.getQualifiers(setting)) {
                require(
                        sites.stream().anyMatch(site -> siteId.equals(Integer.toString(site.siteId()))),
                        "Setting %s.%s does not name a site of the cluster".formatted(setting.getKey(), siteId));
            }
        }
    }

    ClusterSpec with(Path newSchema, Map<String, String> newSettings) {
        return new ClusterSpec(newSchema, referenceTables, coordinators, hubs, sites, users, newSettings, backboneMbit);
    }

    ClusterSpec withNodes(List<Machine> newCoordinators, List<Machine> newHubs, List<Site> newSites) {
        return new ClusterSpec(
                schema, referenceTables, newCoordinators, newHubs, newSites, users, settings, backboneMbit);
    }

    ClusterSpec withReferenceTables(List<String> names) {
        return new ClusterSpec(schema, names, coordinators, hubs, sites, users, settings, backboneMbit);
    }

    ClusterSpec withUsers(List<Account> newUsers) {
        return new ClusterSpec(schema, referenceTables, coordinators, hubs, sites, newUsers, settings, backboneMbit);
    }

    static String getDefaultName(Role role, int number) {
        return role.name().toLowerCase(Locale.ROOT) + "-" + number;
    }

    private static List<Machine> assignNames(List<Machine> machines, Role role) {
        List<Machine> named = new ArrayList<>();
        for (Machine machine : machines) {
            String name = Objects.requireNonNullElse(machine.name(), getDefaultName(role, named.size() + 1));
            require(named.stream().noneMatch(other -> name.equals(other.name())), "name=" + name + " occurs twice");
            named.add(new Machine(name, machine.host(), machine.port(), machine.region(), machine.zone()));
        }
        return List.copyOf(named);
    }

    static void require(boolean condition, String message) {
        if (!condition) {
            throw new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, message);
        }
    }
}
