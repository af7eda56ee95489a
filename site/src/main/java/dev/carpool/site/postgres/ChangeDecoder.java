package dev.carpool.site.postgres;

import dev.carpool.storage.version.Change;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the messages of one stream to changes. Tables and columns outside Carpool's schema are ignored. */
final class ChangeDecoder {
    private final Map<Long, TableDecoder> decoders = new LinkedHashMap<>();
    private Repair repair;
    /** The last relation that was described since the previous change. The next row is stored in it. */
    private PgOutput.@Nullable Relation leaf;

    ChangeDecoder(SourceCatalog catalog, Repair repair, ColumnBackfill backfill, int siteId, Connection connection) {
        this.repair = repair;
        catalog.tables()
                .forEach(table -> decoders.put(
                        table.relation().oid(),
                        new TableDecoder(
                                table, column -> backfill.isPending(table.schema(), column), siteId, connection)));
    }

    /** The repair's snapshot must not be consulted for ever, since transaction ids wrap around. */
    void endRepair() {
        repair = new Repair(repair.snapshot(), List.of());
    }

    void addRelation(PgOutput.Relation relation) {
        leaf = relation;
        setTupleColumns(relation);
    }

    void setTupleColumns(PgOutput.Relation relation) {
        TableDecoder decoder = decoders.get(relation.oid());
        if (decoder != null) {
            decoder.setTupleColumns(relation.columnNames());
        }
    }

    List<Change> decodeTruncate(PgOutput.Truncate truncate) {
        leaf = null;
        return truncate.oids().stream()
                .flatMap(oid -> Stream.ofNullable(decoders.get(oid)))
                .map(TableDecoder::decodeTruncate)
                .toList();
    }

    /** Throws {@link CopyRequiredException} or {@link SessionRestartException} if the row contradicts the catalog. */
    List<Change> decodeRow(PgOutput.Row row, int xid) throws SQLException {
        PgOutput.Relation newLeaf = leaf;
        leaf = null;
        TableDecoder decoder = decoders.get(row.oid());
        Optional<RepairPlanner.TableRepair> coveringRepair = repair.findCoveringRepair(row.oid(), xid);
        if (decoder == null
                || coveringRepair.filter(found -> found.keptRowsSql() == null).isPresent()) {
            return List.of();
        }
        SourceTable table = decoder.getTable();
        if (newLeaf != null
                && coveringRepair.isEmpty()
                && !table.relation().leaves().containsKey(newLeaf.oid())) {
            throw new SessionRestartException(
                    "The stream has rows of a former partition of " + table.getSqlName(),
                    table.schema().name());
        }
        if (newLeaf != null && !decoder.isSufficientIdentity(newLeaf.identityColumns())) {
            throw new CopyRequiredException("The replica identity of %s changed.".formatted(table.getSqlName()));
        }
        return decoder.decodeRow(row);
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
