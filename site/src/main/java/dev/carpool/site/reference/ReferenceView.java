package dev.carpool.site.reference;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.storage.replica.HistoryTable;
import dev.carpool.transport.protocol.ReferenceProjection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The reference columns of one transfer, readable at each of its versions.
 *
 * @param epoch changes whenever the replica may be replaced by one that has other rows at the same versions
 */
public record ReferenceView(Catalog catalog, List<Part> parts, long epoch) {
    public ReferenceView(Catalog catalog, List<Part> parts) {
        this(catalog, parts, 0);
    }

    /** A replicated projection, and the version of its last change up to the transfer's later version. */
    public record Part(ReferenceProjection projection, HistoryTable table, long lastChangeVersion) {}

    /** Returns a relation with the columns of a table that the transfer reads. */
    public String getSnapshotSql(String table, long version) {
        List<Part> tableParts = getParts(table);
        String keySql = catalog.getTable(table).primaryKey().stream()
                .map(SqlText::quoteIdentifier)
                .collect(Collectors.joining(", "));
        StringBuilder sql = new StringBuilder("(SELECT * FROM ")
                .append(tableParts.getFirst().table().getSnapshotSql(version));
        for (Part part : tableParts.subList(1, tableParts.size())) {
            sql.append(" JOIN %s USING (%s)".formatted(part.table().getSnapshotSql(version), keySql));
        }
        return sql.append(")").toString();
    }

    /** Returns a relation of signed rows for each projection of a table that changed between two versions. */
    public List<String> getChangesSql(String table, long earlierVersion, long laterVersion) {
        return getParts(table).stream()
                .filter(part -> part.lastChangeVersion() > earlierVersion)
                .map(part -> part.table().getChangesSql(earlierVersion, laterVersion))
                .toList();
    }

    /** Returns a version since which neither a column nor the set of keys changed, up to the transfer's later version. */
    public long getLastChangeVersion(String table, String column) {
        return getParts(table).stream()
                .filter(part -> part.projection().columns().contains(column))
                .mapToLong(Part::lastChangeVersion)
                .min()
                .orElseThrow();
    }

    public boolean hasColumn(String table, String column) {
        return getParts(table).stream()
                .anyMatch(part -> part.projection().columns().contains(column));
    }

    private List<Part> getParts(String table) {
        return parts.stream()
                .filter(part -> part.projection().table().equals(table))
                .toList();
    }
}
