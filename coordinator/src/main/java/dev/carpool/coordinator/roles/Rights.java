package dev.carpool.coordinator.roles;

import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Privileges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a session's current role may do, at one version of the roles. */
public final class Rights {
    private final RoleDirectory directory;
    private final String roleName;
    private final boolean isOperator;
    private final IntRanges siteLimit;
    private final Map<String, IntRanges> limitsByInheritedRole;
    private final Set<String> granteeNames = new HashSet<>();
    private final Map<ObjectPrivilege, Grant> objectGrants = new HashMap<>();
    /** The privileges on source tables of each inherited role, with the sites at which they apply. */
    private final List<Privileges> contributions = new ArrayList<>();

    private final Privileges privileges;
    private final boolean hasUniformSites;

    private record ObjectPrivilege(Permission.ObjectKind kind, String objectId, Privilege privilege) {}

    Rights(
            RoleDirectory directory,
            String roleName,
            boolean isOperator,
            IntRanges siteLimit,
            Map<String, IntRanges> limitsByInheritedRole) {
        this.directory = directory;
        this.roleName = roleName;
        this.isOperator = isOperator;
        this.siteLimit = siteLimit;
        this.limitsByInheritedRole = limitsByInheritedRole;
        limitsByInheritedRole.forEach(this::addGrants);
        if (!limitsByInheritedRole.isEmpty()) {
            addGrants(Permission.PUBLIC, siteLimit);
        }
        IntRanges sites = contributions.stream()
                .map(Rights::getSites)
                .reduce(IntRanges::union)
                .orElse(siteLimit);
        privileges = new Privileges(sites.equals(IntRanges.ALL) ? null : sites, mergeTables(contributions));
        hasUniformSites = contributions.stream()
                .allMatch(contribution -> getSites(contribution).equals(sites));
    }

    public RoleDirectory getDirectory() {
        return directory;
    }

    /** Returns the current role, which owns the objects that the session creates. */
    public String getRoleName() {
        return roleName;
    }

    public boolean isOperator() {
        return isOperator;
    }

    /** Returns the limit of the role, and of the memberships through which it was set. */
    public IntRanges getSiteLimit() {
        return siteLimit;
    }

    /** Returns the visible columns of the source tables, and the sites at which any of them is visible. */
    public Privileges getPrivileges() {
        return privileges;
    }

    /** Returns whether every source table is visible at all sites of {@link #getPrivileges}. */
    public boolean hasUniformSites() {
        return hasUniformSites;
    }

    /** Returns the sites at which every visible column of a table has been granted. */
    public IntRanges getTableSites(TableSchema table) {
        IntRanges sites = getSites(privileges);
        for (ColumnSchema column : hasUniformSites ? List.<ColumnSchema>of() : privileges.filterColumns(table)) {
            sites = sites.intersect(
                    findColumnSites(table.declaredName(), column.declaredName()).orElse(IntRanges.EMPTY));
        }
        return sites;
    }

    /** Returns whether the role has the rights of an owner over a saved table or a schema of ownerName. */
    public boolean isOwner(String ownerName) {
        return isOperator || limitsByInheritedRole.containsKey(ownerName);
    }

    /**
     * Returns whether the role may change and grant a view of ownerName. A member with fewer sites than the owner may
     * not, since it could grant itself any query with the owner's rights.
     */
    public boolean isViewOwner(String ownerName) {
        IntRanges limit = limitsByInheritedRole.get(ownerName);
        return isOperator || (limit != null && limit.containsAll(getSites(directory.getRights(ownerName).privileges)));
    }

    /** Returns whether the role may set the other one. */
    public boolean isMemberOf(String otherName) {
        return isOperator || directory.getMemberships(roleName).containsKey(otherName);
    }

    /** Returns whether a privilege on an object has been granted to the role, to one that it inherits, or to PUBLIC. */
    public boolean hasGrant(Permission.ObjectKind kind, String objectId, Privilege privilege) {
        return objectGrants.containsKey(new ObjectPrivilege(kind, objectId, privilege));
    }

    /** Returns whether a grant lets the role read a view or a saved table, or use a schema. */
    boolean hasReadGrant(String objectId) {
        return hasGrant(Permission.ObjectKind.VIEW, objectId, Privilege.SELECT)
                || hasGrant(Permission.ObjectKind.SAVED_TABLE, objectId, Privilege.SELECT)
                || hasGrant(Permission.ObjectKind.SCHEMA, objectId, Privilege.USAGE);
    }

    /** Returns whether the present owner of a view has granted it. */
    public boolean hasViewGrant(String viewId, String ownerName) {
        Grant grant = objectGrants.get(new ObjectPrivilege(Permission.ObjectKind.VIEW, viewId, Privilege.SELECT));
        return grant != null && ownerName.equals(grant.ownerName());
    }

    /** Returns the roles whose grants apply, including PUBLIC. */
    public Set<String> getGranteeNames() {
        return granteeNames;
    }

    public static IntRanges getSites(Privileges privileges) {
        return Objects.requireNonNullElse(privileges.sites(), IntRanges.ALL);
    }

    /** Returns whether these rights have every inherited role and every source column of other, at the same sites. */
    boolean includes(Rights other) {
        return other.limitsByInheritedRole.entrySet().stream()
                        .allMatch(role -> Optional.ofNullable(limitsByInheritedRole.get(role.getKey()))
                                .filter(limit -> limit.containsAll(role.getValue()))
                                .isPresent())
                && other.contributions.stream().allMatch(this::includesContribution);
    }

    /** A contribution of all tables is a user's definition, which an inherited role implies. */
    private boolean includesContribution(Privileges contribution) {
        return contribution.tables() == null
                || contribution.tables().entrySet().stream()
                        .allMatch(table -> table.getValue().stream()
                                .allMatch(column -> findColumnSites(table.getKey(), column)
                                        .filter(sites -> sites.containsAll(getSites(contribution)))
                                        .isPresent()));
    }

    /** Returns the sites at which a column of a source table is visible; nothing if it has not been granted. */
    private Optional<IntRanges> findColumnSites(String tableName, String columnName) {
        return contributions.stream()
                .filter(contribution -> contribution.allowsColumns(tableName, List.of(columnName)))
                .map(Rights::getSites)
                .reduce(IntRanges::union);
    }

    private void addGrants(String grantee, IntRanges sites) {
        granteeNames.add(grantee);
        Map<String, Set<String>> tables = new HashMap<>();
        for (Grant grant : directory.getGrants(grantee)) {
            Permission permission = grant.permission();
            if (permission.kind() == Permission.ObjectKind.SOURCE_TABLE) {
                tables.computeIfAbsent(permission.objectId(), _ -> new HashSet<>())
                        .add(Objects.requireNonNullElse(permission.column(), Privileges.ALL_COLUMNS));
            } else {
                objectGrants.put(
                        new ObjectPrivilege(permission.kind(), permission.objectId(), permission.privilege()), grant);
            }
        }
        // A user named "public" may predate roles, and its definition is not everybody's.
        Stream<Privileges> defined =
                directory.findDefinedUser(grantee).filter(_ -> limitsByInheritedRole.containsKey(grantee)).stream()
                        .map(user -> new Privileges(sites, user.privileges().tables()));
        Stream.concat(defined, Stream.of(new Privileges(sites, tables)))
                .filter(contribution ->
                        contribution.tables() == null || !contribution.tables().isEmpty())
                .forEach(contributions::add);
    }

    private static @Nullable Map<String, Set<String>> mergeTables(List<Privileges> contributions) {
        Map<String, Set<String>> merged = new HashMap<>();
        for (Privileges contribution : contributions) {
            if (contribution.tables() == null) {
                return null;
            }
            contribution
                    .tables()
                    .forEach((table, columns) ->
                            merged.computeIfAbsent(table, _ -> new HashSet<>()).addAll(columns));
        }
        return merged;
    }
}
