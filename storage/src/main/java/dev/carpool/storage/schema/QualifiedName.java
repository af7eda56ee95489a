package dev.carpool.storage.schema;

import org.jspecify.annotations.Nullable;

/** A name such as {@code pos.sales}; {@code namespace} is null if the name is unqualified. */
record QualifiedName(@Nullable String namespace, String name) {
    /** An unqualified name refers to an object of any namespace. */
    boolean matches(QualifiedName other) {
        return name.equals(other.name)
                && (namespace == null || other.namespace == null || namespace.equals(other.namespace));
    }

    @Override
    public String toString() {
        return namespace == null ? name : namespace + "." + name;
    }
}
