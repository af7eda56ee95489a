package dev.carpool.engine.compute;

import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expressions;
import dev.carpool.storage.columnar.LookupTables;
import dev.carpool.storage.columnar.UnsupportedAggregationException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the reference columns that some expressions read. It stands for a snapshot that may no longer be
 * readable, so a plan on it works only while the code maps of those versions are cached.
 */
record ReferenceVersions(long incarnation, List<ColumnVersion> versions) implements LookupTables {
    /** The last change of one column. */
    record ColumnVersion(String table, String column, long version) {}

    static ReferenceVersions of(Stream<Expression> expressions, @Nullable LookupTables tables) {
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

    @Override
    public String getRelationSql(String table) {
        throw new UnsupportedAggregationException("An earlier version is no longer cached: table=" + table);
    }

    @Override
    public long getLastChangeVersion(String table, String column) {
        return versions.stream()
                .filter(entry -> entry.table().equals(table) && entry.column().equals(column))
                .findFirst()
                .orElseThrow()
                .version();
    }

    @Override
    public long getIncarnation() {
        return incarnation;
    }
}
