package dev.carpool.engine.scan;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.LookupTables;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The versions of the reference columns that some expressions read. Where they are equal, so are the expressions' values. */
public record ReferenceVersions(long incarnation, List<ColumnVersion> versions) {
    /** The last change of one column. */
    record ColumnVersion(String table, String column, long version) {}

    public static ReferenceVersions of(Stream<Expression> expressions, @Nullable LookupTables tables) {
        List<ColumnVersion> versions = expressions
                .flatMap(Expressions::streamLookups)
                .map(lookup -> new ColumnVersion(
                        lookup.table(),
                        lookup.column(),
                        Objects.requireNonNull(tables).getLastChangeVersion(lookup.table(), lookup.column())))
                .distinct()
                .toList();
        return new ReferenceVersions((versions.isEmpty() || tables == null) ? 0 : tables.getIncarnation(), versions);
    }

    public boolean hasChangeAfter(long version) {
        return versions.stream().anyMatch(column -> column.version() > version);
    }
}
