package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.Database;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What PostgreSQL says about the site's tables, in one snapshot. A table that the source lacks is not listed.
 *
 * @param unloggedNames the declared names of the tables that PostgreSQL cannot replicate, which are not listed either
 * @param namesakes by the declared name of a table or column that the source lacks, its name in another schema or letter case
 * @param isStandbyCandidate whether {@code synchronous_standby_names} may match the site's replication connection
 * @param hasWalLimit whether {@code max_slot_wal_keep_size} is set
 * @param sessionDefaults the settings that are checked only when a session starts: read-only mode and time zones
 * @param readMicros a time after every commit that {@code snapshot} shows, on the source's clock
 * @param readLsn a position in the WAL after those commits
 */
record SourceCatalog(
        List<TableSchema> schemas,
        List<SourceTable> tables,
        Set<String> unloggedNames,
        Map<String, String> namesakes,
        TransactionSnapshot snapshot,
        boolean isStandbyCandidate,
        boolean hasWalLimit,
        String sessionDefaults,
        long readMicros,
        long readLsn) {
    private static final String SQL = readSql();

    record Declaration(
            String name, @Nullable String namespace, List<String> columnNames, Map<String, KnownColumn> knownColumns) {}

    /** The parts of a generated column that PostgreSQL shows only under a lock of its table. */
    record KnownColumn(SourceTable.Generation generation, boolean hasPartitionExpressions) {}

    record Reply(
            TransactionSnapshot snapshot,
            boolean isStandbyCandidate,
            boolean hasWalLimit,
            String sessionDefaults,
            long readMicros,
            long readLsn,
            Map<String, String> namesakes,
            Map<String, SourceTable.Relation> tables) {}

    static SourceCatalog read(Connection connection, List<TableSchema> schemas, String publication)
            throws SQLException {
        return read(connection, schemas, publication, Map.of());
    }

    /**
     * Reads the catalog again, but keeps this one's expressions of generated columns. DDL that changes one also changes
     * the rest of its table's fingerprint.
     */
    SourceCatalog readWithoutLocks(Connection connection, String publication) throws SQLException {
        Map<String, Map<String, KnownColumn>> knownColumnsByTable = new HashMap<>();
        for (SourceTable table : tables) {
            table.relation().columns().forEach((name, column) -> {
                if (column.generation() != null) {
                    knownColumnsByTable
                            .computeIfAbsent(table.schema().name(), _ -> new HashMap<>())
                            .put(name, new KnownColumn(column.generation(), column.hasPartitionExpressions()));
                }
            });
        }
        return read(connection, schemas, publication, knownColumnsByTable);
    }

    /** Reads the catalog without any table's lock. It lacks the expressions of generated columns, and so their fingerprints. */
    static SourceCatalog readWithoutExpressions(Connection connection, List<TableSchema> schemas, String publication)
            throws SQLException {
        KnownColumn placeholder = new KnownColumn(new SourceTable.Generation("NULL", Map.of()), false);
        Map<String, Map<String, KnownColumn>> knownColumnsByTable = new HashMap<>();
        for (TableSchema schema : schemas) {
            knownColumnsByTable.put(
                    schema.name(),
                    schema.columns().stream().collect(Collectors.toMap(ColumnSchema::declaredName, _ -> placeholder)));
        }
        return read(connection, schemas, publication, knownColumnsByTable);
    }

    private static SourceCatalog read(
            Connection connection,
            List<TableSchema> schemas,
            String publication,
            Map<String, Map<String, KnownColumn>> knownColumnsByTable)
            throws SQLException {
        List<Declaration> declarations = schemas.stream()
                .map(schema -> new Declaration(
                        schema.declaredName(),
                        schema.namespace(),
                        schema.columns().stream()
                                .map(ColumnSchema::declaredName)
                                .toList(),
                        knownColumnsByTable.getOrDefault(schema.name(), Map.of())))
                .toList();
        try {
            String json = Database.query(
                            connection,
                            SQL,
                            row -> row.getString(1),
                            publication,
                            Json.MAPPER.writeValueAsString(declarations))
                    .getFirst();
            Reply reply = Json.MAPPER.readValue(json, Reply.class);
            List<SourceTable> tables = schemas.stream()
                    .flatMap(schema -> Stream.ofNullable(reply.tables.get(schema.declaredName()))
                            .filter(relation -> !relation.isUnlogged())
                            .map(relation -> new SourceTable(schema, relation)))
                    .toList();
            Set<String> unloggedNames = new TreeSet<>(reply.tables.keySet());
            tables.forEach(table -> unloggedNames.remove(table.schema().declaredName()));
            return new SourceCatalog(
                    schemas,
                    tables,
                    unloggedNames,
                    reply.namesakes,
                    reply.snapshot,
                    reply.isStandbyCandidate,
                    reply.hasWalLimit,
                    reply.sessionDefaults,
                    reply.readMicros,
                    reply.readLsn);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<SourceTable> findTable(Predicate<SourceTable> predicate) {
        return tables.stream().filter(predicate).findFirst();
    }

    boolean hasTable(TableSchema schema) {
        return findTable(table -> table.schema().name().equals(schema.name())).isPresent();
    }

    boolean hasPartitionedTable() {
        return findTable(table -> table.relation().isPartitioned()).isPresent();
    }

    boolean isUnlogged(TableSchema schema) {
        return unloggedNames.contains(schema.declaredName());
    }

    /** Returns each table's fingerprint, by {@link SourcePosition#getKey}. */
    Map<String, TableFingerprint> getFingerprints() {
        return tables.stream()
                .collect(Collectors.toMap(table -> SourcePosition.getKey(table.schema()), SourceTable::getFingerprint));
    }

    /** Returns this catalog if a session that started with {@code earlier} can continue, and otherwise throws. */
    SourceCatalog requireSameAs(SourceCatalog earlier) {
        if (!getFingerprints().equals(earlier.getFingerprints())
                || !unloggedNames.equals(earlier.unloggedNames)
                || !namesakes.equals(earlier.namesakes)
                || isStandbyCandidate != earlier.isStandbyCandidate
                || hasWalLimit != earlier.hasWalLimit
                || !sessionDefaults.equals(earlier.sessionDefaults)
                || findTable(table -> !table.relation().isPublished()
                                || !table.findDefects().isEmpty())
                        .isPresent()) {
            throw new SessionRestartException("PostgreSQL's catalog or settings changed");
        }
        return this;
    }

    /** Reads the catalog again, and throws unless the session can continue with it. */
    SourceCatalog readUnchanged(Connection connection, String publication) throws SQLException {
        return read(connection, schemas, publication).requireSameAs(this);
    }

    private static String readSql() {
        try (InputStream input = Objects.requireNonNull(SourceCatalog.class.getResourceAsStream("catalog.sql"))) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
