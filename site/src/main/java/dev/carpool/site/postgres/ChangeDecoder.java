package dev.carpool.site.postgres;

import dev.carpool.storage.Database;
import dev.carpool.storage.version.Change;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the messages of one stream to changes. Tables and columns outside Carpool's schema are ignored. */
final class ChangeDecoder {
    private final Map<Long, TableDecoder> decoders = new LinkedHashMap<>();
    private final Map<Long, SourceTable> tablesByLeafOid = new HashMap<>();

    /** By the oid of a followed table, the leaves that this stream has described. */
    private final Map<Long, Set<Long>> describedLeaves = new HashMap<>();

    private final Database database;
    private Repair repair;
    private long describedRootOid;
    /** The last relation that was described since the previous change. The next row is stored in it. */
    private PgOutput.@Nullable Relation leaf;

    ChangeDecoder(
            SourceCatalog catalog,
            Repair repair,
            Database database,
            Function<SourceTable, TableDecoder> createDecoder) {
        this.repair = repair;
        this.database = database;
        for (SourceTable table : catalog.tables()) {
            decoders.put(table.relation().oid(), createDecoder.apply(table));
            table.relation().leaves().keySet().forEach(oid -> tablesByLeafOid.put(oid, table));
        }
    }

    /** The repair's snapshot must not be consulted for ever, since transaction ids wrap around. */
    void endRepair() {
        repair = new Repair(repair.snapshot(), repair.snapshotMicros(), List.of());
    }

    void addRelation(PgOutput.Relation relation) {
        leaf = relation;
        setTupleColumns(relation);
    }

    private void setTupleColumns(PgOutput.Relation relation) {
        TableDecoder decoder = decoders.get(relation.oid());
        if (decoder != null) {
            decoder.setTupleColumns(relation.columnNames());
        }
        if (describedRootOid != 0) {
            describedLeaves
                    .computeIfAbsent(describedRootOid, _ -> new HashSet<>())
                    .add(relation.oid());
        }
        describedRootOid = decoder != null && decoder.getTable().relation().isPartitioned() ? relation.oid() : 0;
    }

    /** Omits the tables whose oids do not satisfy {@code isSelected}. */
    List<Change> decodeTruncate(PgOutput.Truncate truncate, LongPredicate isSelected) {
        leaf = null;
        return truncate.oids().stream()
                .filter(isSelected::test)
                .flatMap(oid -> Stream.ofNullable(decoders.get(oid)))
                .map(TableDecoder::decodeTruncate)
                .toList();
    }

    /**
     * Throws {@link CopyRequiredException} or {@link SessionRestartException} if the row contradicts the catalog. It ignores
     * the tables whose oids do not satisfy {@code isSelected}.
     */
    List<Change> decodeRow(PgOutput.Row row, int xid, LongPredicate isSelected)
            throws SQLException, IOException, InterruptedException {
        PgOutput.Relation newLeaf = leaf;
        leaf = null;
        if (newLeaf != null) {
            checkRoot(newLeaf.oid(), row.oid(), xid, isSelected);
        }
        TableDecoder decoder = decoders.get(row.oid());
        if (decoder == null || !isSelected.test(row.oid()) || isReadAgain(row.oid(), xid)) {
            return List.of();
        }
        SourceTable table = decoder.getTable();
        RepairPlanner.TableRepair partialRepair =
                repair.findCoveringRepair(row.oid(), xid).orElse(null);
        if (newLeaf != null
                && (partialRepair == null || !partialRepair.coversFormerPartitions())
                && !table.relation().leaves().containsKey(newLeaf.oid())) {
            throw new SessionRestartException(
                    "The stream has rows of a former partition of " + table.getSqlName(),
                    table,
                    RepairScope.FORMER_PARTITIONS);
        }
        if (newLeaf != null && !decoder.isSufficientIdentity(newLeaf.identityColumns())) {
            throw new CopyRequiredException("The replica identity of %s changed.".formatted(table.getSqlName()));
        }
        List<Change> changes = decoder.decodeRow(row, xid);
        if (partialRepair == null
                || partialRepair.keptOids().containsAll(describedLeaves.getOrDefault(row.oid(), Set.of()))) {
            return changes;
        }
        // The store lacks the rows that a partition was attached with, and the repair replaces all that it does not
        // keep.
        String keptRowsSql = Objects.requireNonNull(partialRepair.keptRowsSql());
        return changes.stream()
                .filter(change -> !KeptRows.needsStoredRow(table.schema(), change)
                        || KeptRows.isKept(database, table.schema(), keptRowsSql, change))
                .toList();
    }

    /** While a followed table is a partition of another published table, its rows carry the oid of that one. */
    private void checkRoot(long leafOid, long rootOid, int xid, LongPredicate isSelected) {
        SourceTable table = tablesByLeafOid.get(leafOid);
        if (table == null
                || table.relation().oid() == rootOid
                || !isSelected.test(table.relation().oid())) {
            return;
        }
        boolean isCovered = repair.findCoveringRepair(table.relation().oid(), xid)
                .filter(found -> !found.keptOids().contains(leafOid))
                .isPresent();
        if (!isCovered) {
            throw new SessionRestartException(
                    "The stream has rows of %s under another table".formatted(table.getSqlName()),
                    table,
                    RepairScope.ALL_ROWS);
        }
    }

    private boolean isReadAgain(long tableOid, int xid) {
        return repair.findCoveringRepair(tableOid, xid)
                .filter(found -> found.keptRowsSql() == null)
                .isPresent();
    }

    /** Returns the error of a row that the source has at this point of the stream, and that the site cannot hold. */
    Optional<String> findInvalidRowMessage() {
        for (TableDecoder decoder : decoders.values()) {
            Optional<String> message = decoder.findInvalidRowMessage();
            if (message.isPresent()) {
                return message;
            }
        }
        return Optional.empty();
    }

    /** See {@link UnverifiedRows}. */
    boolean hasUnverifiedRows() {
        return decoders.values().stream()
                .anyMatch(decoder -> !decoder.getUnverifiedRows().isEmpty());
    }

    /** See {@link UnverifiedRows#observeLsn}. */
    void observeLsn(long lsn) {
        decoders.values().forEach(decoder -> decoder.getUnverifiedRows().observeLsn(lsn));
    }

    /** An invalid row of a repaired table may have left with its partition, and then no change would ever correct it. */
    void checkRepairedTables() {
        for (RepairPlanner.TableRepair tableRepair : repair.tables()) {
            Optional<String> message = Objects.requireNonNull(
                            decoders.get(tableRepair.table().relation().oid()))
                    .findInvalidRowMessage();
            if (message.isPresent() && tableRepair.keptRowsSql() != null) {
                throw new CopyRequiredException(message.get() + ".");
            }
        }
    }
}
