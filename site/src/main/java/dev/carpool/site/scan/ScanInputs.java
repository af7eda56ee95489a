package dev.carpool.site.scan;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.DuckDbErrors;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.transport.codec.Compression;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Consumer;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** The relations that one definition reads at a site, and the connection on which its scan runs. */
record ScanInputs(
        DuckDBConnection connection,
        int siteId,
        Catalog catalog,
        AggregateDefinition definition,
        StoreReader reader,
        ReferenceView references,
        @Nullable DerivedRows derivedRows) {

    ScanInputs(
            DuckDBConnection connection,
            int siteId,
            Catalog catalog,
            AggregateDefinition definition,
            StoreReader reader,
            ReferenceView references) {
        this(connection, siteId, catalog, definition, reader, references, null);
    }

    ScanInputs withDefinition(AggregateDefinition other) {
        return new ScanInputs(connection, siteId, catalog, other, reader, references);
    }

    /** Returns the source's rows on some dates, with {@link AggregateRows#SITE}. */
    String getRowsSql(long version, IntRanges dates) {
        return switch (definition.source()) {
            case Source.Table table -> restrictRows(reader.getSnapshotSql(table.name(), version), dates);
            case Source.Derived derived -> addSiteColumn(getDerivedSql(derived, version, dates), "true");
        };
    }

    /** Restricts a relation with the source's columns to some dates, and adds {@link AggregateRows#SITE}. */
    String restrictRows(String relationSql, IntRanges dates) {
        String predicate =
                definition.source() instanceof Source.Table table ? getDatesSql(table.name(), dates) : "true";
        return addSiteColumn(relationSql, predicate);
    }

    /** Returns a SELECT of the definition's aggregate rows over some rows, with its lookups at a version. */
    String getAggregateRowsSql(String rowsSql, long lookupVersion) {
        return Rollup.fromRows(definition, null).toSql(rowsSql, catalog, table -> getTableSql(table, lookupVersion));
    }

    /** Returns a SELECT of the non-empty aggregate rows at a version. */
    String getSnapshotAggregateRowsSql(long version, IntRanges dates) {
        return "SELECT * FROM (%s) WHERE row_count > 0"
                .formatted(getAggregateRowsSql(getRowsSql(version, dates), version));
    }

    <T> T call(Database.ConnectionFunction<T> function) {
        try {
            return function.apply(connection);
        } catch (SQLException e) {
            throw DuckDbErrors.translate(e);
        }
    }

    /** Encodes a SELECT of the definition's aggregate rows for a link. */
    void exportAggregateRows(String selectSql, Compression compression, Consumer<byte[]> output) {
        call(_ -> ChunkIo.exportAggregateRows(connection, selectSql, definition, compression, output));
    }

    boolean hasRows(String selectSql) {
        return !call(_ -> Database.query(connection, "SELECT 1 FROM (" + selectSql + ") LIMIT 1", _ -> true))
                .isEmpty();
    }

    LookupJoins createJoins(long version) {
        return new LookupJoins(catalog, table -> getTableSql(table, version));
    }

    Optional<Column> findDateColumn() {
        return definition.source() instanceof Source.Table table
                ? catalog.getTable(table.name())
                        .findDateColumn()
                        .map(column -> new Column(column.name(), column.type()))
                : Optional.empty();
    }

    private String addSiteColumn(String relationSql, String predicate) {
        return "(SELECT *, CAST(%d AS INTEGER) AS %s FROM %s AS r WHERE %s)"
                .formatted(siteId, quoteIdentifier(AggregateRows.SITE.name()), relationSql, predicate);
    }

    String getTableSql(String table, long version) {
        return catalog.getTable(table).isReference()
                ? references.getSnapshotSql(table, version)
                : reader.getSnapshotSql(table, version);
    }

    private String getDatesSql(String table, IntRanges dates) {
        return definition.source().findDatedTable().equals(Optional.of(table))
                ? DateRanges.toStoredPredicateSql(catalog.getTable(table), dates)
                : "true";
    }

    private String getInputSql(Source.Derived derived, String table, long version, IntRanges dates) {
        return Optional.ofNullable(derivedRows)
                .filter(_ -> derived.findDatedTable().equals(Optional.of(table)))
                .flatMap(rows -> rows.findRowsSql(this, version, dates))
                .orElseGet(() -> "(SELECT * FROM %s AS t WHERE %s)"
                        .formatted(getTableSql(table, version), getDatesSql(table, dates)));
    }

    private String getDerivedSql(Source.Derived derived, long version, IntRanges dates) {
        return Optional.ofNullable(derivedRows)
                .flatMap(rows -> rows.findOutputSql(this, derived, version, dates))
                .orElseGet(() -> derived.toSql(table -> getInputSql(derived, table, version, dates)));
    }
}
