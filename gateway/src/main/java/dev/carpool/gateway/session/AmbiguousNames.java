package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;

/** Detects a view or saved table whose name a schema change has also given to a site or reference table. */
final class AmbiguousNames {
    private AmbiguousNames() {}

    /** Returns whether the requester can also read a site or reference table under the name of relation. */
    static boolean isAmbiguous(RelationSet relations, View relation) {
        return relations.isSourceTable(new RelationName(relation.schemaName(), relation.getLocalName()));
    }

    /** Returns relation, or throws DUPLICATE_TABLE as a query of its name does. */
    static View requireUnambiguous(RelationSet relations, View relation) {
        if (isAmbiguous(relations, relation)) {
            throw fail(
                    ErrorCode.DUPLICATE_TABLE,
                    "\"%s\" is the name of a %s and of a table that was added later; drop or rename the %2$s",
                    relation.getLocalName(),
                    relation.isTable() ? "saved table" : "view");
        }
        return relation;
    }
}
