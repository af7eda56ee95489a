package dev.carpool.core.query;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The name of a table or view as a statement spells it.
 *
 * @param schemaName null if the name is unqualified
 */
public record RelationName(@Nullable String schemaName, String localName) {
    public static final String PUBLIC_SCHEMA = "public";
    public static final String TEMPORARY_SCHEMA = "pg_temp";

    /** Returns nothing if the parts name another database. */
    public static Optional<RelationName> parse(List<String> parts) {
        return parts.size() > 3 || (parts.size() == 3 && !parts.getFirst().equals("carpool"))
                ? Optional.empty()
                : Optional.of(
                        new RelationName(parts.size() == 1 ? null : parts.get(parts.size() - 2), parts.getLast()));
    }

    public static CarpoolException createSystemTableError() {
        return new CarpoolException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "carpool.queries and carpool.sites can be read only by a SELECT that names no other tables than those of the catalog");
    }

    /** Returns whether this is carpool.queries or carpool.sites, which the coordinator holds. */
    public boolean isSystemTable() {
        return "carpool".equals(schemaName) && (localName.equals("queries") || localName.equals("sites"));
    }

    /** Returns the {@link View#name} of a relation. */
    public static String toKey(String schemaName, String localName) {
        return schemaName.equals(PUBLIC_SCHEMA) ? localName : schemaName + "." + localName;
    }

    /** Returns the schemas in which to look for this name, in order. Unless searchPath has them, pg_temp is searched first and public last. */
    public List<String> getSearchedSchemas(List<String> searchPath) {
        return schemaName != null
                ? List.of(schemaName)
                : Stream.of(
                                searchPath.contains(TEMPORARY_SCHEMA) ? List.<String>of() : List.of(TEMPORARY_SCHEMA),
                                searchPath,
                                List.of(PUBLIC_SCHEMA))
                        .flatMap(List::stream)
                        .toList();
    }

    /** Returns the relation of this local name in one schema. */
    public Optional<View> findIn(String searchedSchema, Map<String, View> views) {
        return Optional.ofNullable(views.get(toKey(searchedSchema, localName)))
                .filter(view -> view.schemaName().equals(searchedSchema));
    }

    @Override
    public String toString() {
        return schemaName == null ? localName : schemaName + "." + localName;
    }
}
