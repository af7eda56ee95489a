package dev.carpool.coordinator.access;

import dev.carpool.coordinator.roles.OwnerChanges;
import dev.carpool.coordinator.roles.RoleChange;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.List;

/** One step of a statement that changes roles, grants or owners. */
public sealed interface AccessChange {
    /** Changes the set, or throws PostgreSQL's error. */
    void applyTo(RelationSet relations);

    /** A change of roles or grants. */
    record OfRoles(RoleChange change) implements AccessChange {
        @Override
        public void applyTo(RelationSet relations) {
            relations.getRoles().applyChange(change);
        }
    }

    /** ALTER TABLE or ALTER VIEW with OWNER TO. */
    record RelationOwner(View view, String ownerName) implements AccessChange {
        @Override
        public void applyTo(RelationSet relations) {
            View current = relations.getCurrent(view);
            relations.checkOwner(current);
            relations.getRoles().checkMember(ownerName);
            if (current.isTemporary()) {
                relations.getViews().put(current.name(), current.withOwnerName(ownerName));
            } else if (!current.ownerName().equals(ownerName)) {
                View reassigned = current.withOwnerName(ownerName);
                relations.getViews().put(current.name(), reassigned);
                relations.getRoles().applyChange(new RoleChange.Transfer(current.id(), current.ownerName()));
                relations
                        .getRoles()
                        .applyChange(new RoleChange.RevokeViews(
                                OwnerChanges.findAffectedIds(reassigned, relations.getViews())));
            }
        }
    }

    /** ALTER SCHEMA with OWNER TO. */
    record SchemaOwner(String schemaName, String ownerName) implements AccessChange {
        @Override
        public void applyTo(RelationSet relations) {
            Schema schema = relations.getOwnedSchema(schemaName);
            relations.getRoles().checkMember(ownerName);
            if (!schema.ownerName().equals(ownerName)) {
                relations.getSchemas().put(schemaName, schema.withOwnerName(ownerName));
                relations.getRoles().applyChange(new RoleChange.Transfer(schema.id(), schema.ownerName()));
            }
        }
    }

    /** REASSIGN OWNED. */
    record ReassignOwned(List<String> oldNames, String newName) implements AccessChange {
        @Override
        public void applyTo(RelationSet relations) {
            oldNames.forEach(relations.getRoles()::checkMember);
            relations.getRoles().checkMember(newName);
            findViews(relations, oldNames).forEach(view -> new RelationOwner(view, newName).applyTo(relations));
            findSchemaNames(relations, oldNames).forEach(name -> new SchemaOwner(name, newName).applyTo(relations));
        }
    }

    /** DROP OWNED. */
    record DropOwned(List<String> roleNames, boolean isCascade) implements AccessChange {
        @Override
        public void applyTo(RelationSet relations) {
            relations.getRoles().applyChange(new RoleChange.RevokeAll(roleNames));
            new ViewChange.Drop(findViews(relations, roleNames), false, isCascade).applyTo(relations);
            new ViewChange.DropSchemas(findSchemaNames(relations, roleNames), false, isCascade).applyTo(relations);
        }
    }

    private static List<View> findViews(RelationSet relations, List<String> ownerNames) {
        return relations.getViews().values().stream()
                .filter(view -> ownerNames.contains(view.ownerName()) && !view.isTemporary())
                .toList();
    }

    private static List<String> findSchemaNames(RelationSet relations, List<String> ownerNames) {
        return relations.getSchemas().values().stream()
                .filter(schema -> ownerNames.contains(schema.ownerName()))
                .map(Schema::name)
                .toList();
    }
}
