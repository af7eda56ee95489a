package dev.carpool.coordinator.access;

import dev.carpool.coordinator.log.ViewState;
import dev.carpool.coordinator.roles.Permission;
import dev.carpool.coordinator.roles.Privilege;
import dev.carpool.coordinator.roles.ResultScope;
import dev.carpool.coordinator.roles.Rights;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A grant on a relation applies only with USAGE on its schema, which every role has on public. */
final class SchemaUsage {
    private SchemaUsage() {}

    static boolean canUseSchema(Rights rights, View view, Map<String, Schema> schemas) {
        Schema schema = schemas.get(view.schemaName());
        return schema == null
                || rights.isOwner(schema.ownerName())
                || rights.hasGrant(Permission.ObjectKind.SCHEMA, schema.id(), Privilege.USAGE);
    }

    /** Returns whether the roles of a result can use the present schemas of its relations. SET SCHEMA and OWNER TO revoke no grant. */
    static boolean permitsResult(@Nullable ResultScope scope, RoleDirectory directory, ViewState state) {
        return scope == null
                || scope.objectIdsByRole().entrySet().stream().allMatch(entry -> {
                    Rights rights = directory.getRights(entry.getKey());
                    return entry.getValue().isEmpty()
                            || state.viewsByName().values().stream()
                                    .filter(view -> entry.getValue().contains(view.id()))
                                    .allMatch(view -> rights.isOwner(view.ownerName())
                                            || canUseSchema(rights, view, state.schemasByName()));
                });
    }
}
