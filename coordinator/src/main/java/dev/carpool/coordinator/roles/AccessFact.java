package dev.carpool.coordinator.roles;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.IntRanges;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One of the facts that together decide which tables a role may read by its own rights. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fact")
public sealed interface AccessFact {
    /** A membership, or a privilege to read a table or to use a schema. */
    record Granted(Permission permission) implements AccessFact {}

    /** The attributes of an existing role. */
    record RoleAttributes(
            String name,
            long id,
            boolean inherits,
            @Nullable IntRanges sites) implements AccessFact {
        Role toRole() {
            Role.Builder role = new Role.Builder(name);
            role.inherits = inherits;
            role.sites = sites;
            return role.build();
        }
    }

    /** The definition of an existing user. */
    record UserDefinition(String name, User.UserRole role, Privileges privileges) implements AccessFact {
        User toUser() {
            return new User(name, role, 0, "", "", null, Map.of(), privileges);
        }
    }

    /**
     * The owner of a saved table or a schema.
     *
     * @param schemaId null for a schema, and for a table in a built-in one
     */
    record Ownership(
            String objectId, String ownerName, @Nullable String schemaId) implements AccessFact {}

    static Set<AccessFact> ofRoles(RoleState state) {
        Set<AccessFact> facts = new HashSet<>();
        state.rolesByName()
                .values()
                .forEach(role -> facts.add(new RoleAttributes(role.name(), role.id(), role.inherits(), role.sites())));
        state.grants().stream()
                .map(Grant::permission)
                .filter(permission -> permission.isMembership()
                        || permission.privilege() == Privilege.USAGE
                        || (permission.privilege() == Privilege.SELECT
                                && permission.kind() != Permission.ObjectKind.VIEW))
                .forEach(permission -> facts.add(new Granted(permission)));
        return facts;
    }

    static Set<AccessFact> ofUsers(Collection<User> users) {
        return users.stream()
                .<AccessFact>map(user -> new UserDefinition(user.name(), user.role(), user.privileges()))
                .collect(Collectors.toSet());
    }

    static Map<String, Ownership> indexOwnerships(Collection<View> views, Map<String, Schema> schemasByName) {
        return Stream.concat(
                        views.stream()
                                .filter(View::isTable)
                                .map(table -> new Ownership(
                                        table.id(),
                                        table.ownerName(),
                                        Optional.ofNullable(schemasByName.get(table.schemaName()))
                                                .map(Schema::id)
                                                .orElse(null))),
                        schemasByName.values().stream()
                                .map(schema -> new Ownership(schema.id(), schema.ownerName(), null)))
                .collect(Collectors.toMap(Ownership::objectId, ownership -> ownership));
    }

    /** Returns the id of the saved table or schema that the fact is about. */
    default Optional<String> findObjectId() {
        return switch (this) {
            case Granted(Permission permission) when permission.hasOwnedObject() -> Optional.of(permission.objectId());
            case Ownership ownership -> Optional.of(ownership.objectId());
            default -> Optional.empty();
        };
    }
}
