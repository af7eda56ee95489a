package dev.carpool.core.query;

import org.jspecify.annotations.Nullable;

/**
 * A schema that a user has created.
 *
 * @param id unique, and kept by a rename
 */
public record Schema(
        String id, String name, String ownerName, @Nullable String comment) {
    public Schema withOwnerName(String newOwnerName) {
        return new Schema(id, name, newOwnerName, comment);
    }
}
