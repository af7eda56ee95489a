package dev.carpool.coordinator.roles;

import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the grants that a change of owner ends. */
public final class OwnerChanges {
    private OwnerChanges() {}

    /**
     * Returns the id of a relation that has a new owner, and those of the new owner's views that read it, if it is a view.
     * The readers of these views would otherwise run its query with the new owner's rights.
     */
    public static Set<String> findAffectedIds(View reassigned, Map<String, View> views) {
        Set<String> ids = new HashSet<>(Set.of(reassigned.id()));
        Set<String> names = new HashSet<>(Set.of(reassigned.name()));
        for (int previousCount = 0; !reassigned.isTable() && previousCount < names.size(); ) {
            previousCount = names.size();
            for (View view : views.values()) {
                if (view.ownerName().equals(reassigned.ownerName())
                        && view.streamInputViewNames().anyMatch(names::contains)) {
                    names.add(view.name());
                    ids.add(view.id());
                }
            }
        }
        return ids;
    }

    /** Returns the {@link #findAffectedIds} of all relations whose owner differs between two states. */
    public static Set<String> findAffectedIds(Map<String, View> before, Map<String, View> after) {
        Map<String, String> ownersById = before.values().stream().collect(Collectors.toMap(View::id, View::ownerName));
        return after.values().stream()
                .filter(view ->
                        !ownersById.getOrDefault(view.id(), view.ownerName()).equals(view.ownerName()))
                .flatMap(view -> findAffectedIds(view, after).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the owner of each view, saved table and schema by its id. */
    public static Map<String, String> indexOwners(Collection<View> views, Collection<Schema> schemas) {
        Map<String, String> ownersById = new HashMap<>();
        views.stream().filter(view -> !view.isTemporary()).forEach(view -> ownersById.put(view.id(), view.ownerName()));
        schemas.forEach(schema -> ownersById.put(schema.id(), schema.ownerName()));
        return ownersById;
    }
}
