package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.site.postgres.SourceCatalog.SourceTable;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.Change.Operation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the row messages of one stream to changes. Tables and columns outside Carpool's schema are ignored. */
final class ChangeDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChangeDecoder.class);

    private final SourceCatalog catalog;
    private final int siteId;
    private final Map<Long, Layout> layouts = new HashMap<>();

    /** {@code tupleIndexes} has the position in a tuple of each of the table's columns. */
    private record Layout(RowParser parser, List<Integer> tupleIndexes) {}

    ChangeDecoder(SourceCatalog catalog, int siteId) {
        this.catalog = catalog;
        this.siteId = siteId;
    }

    /** Logs the row's key and the value for the operator, and returns an error without them, which anyone may see. */
    static CarpoolException redactError(CarpoolException error, TableSchema table, List<@Nullable String> texts) {
        LOGGER.error(
                "Table \"{}\", row {}={}: {}",
                table.name(),
                table.primaryKey(),
                Change.getKey(table, texts),
                error.getMessage());
        return new CarpoolException(
                error.getCode(),
                "table \"%s\" has a value that does not fit its column; the site's log names the row"
                        .formatted(table.name()));
    }

    void addRelation(PgOutput.Relation relation) {
        catalog.findTable(table -> table.oid() == relation.oid())
                .map(SourceTable::schema)
                .ifPresent(table -> {
                    List<Integer> indexes = table.columns().stream()
                            .map(column -> relation.columnNames().indexOf(column.name()))
                            .toList();
                    boolean hasKey = table.primaryKey().stream()
                            .allMatch(name -> name.equals(table.siteColumn())
                                    || relation.identityColumns().contains(name));
                    if (indexes.contains(-1) || !hasKey) {
                        throw new CopyRequiredException(
                                "The columns or the replica identity of table \"%s\" changed.".formatted(table.name()));
                    }
                    layouts.put(
                            relation.oid(), new Layout(new RowParser(table, siteId, ValueParser.LOSSLESS), indexes));
                });
    }

    List<Change> decodeTruncate(PgOutput.Truncate truncate) {
        return truncate.oids().stream()
                .flatMap(oid -> Stream.ofNullable(layouts.get(oid)))
                .map(layout -> new Change(layout.parser().getTable().name(), Operation.TRUNCATE, List.of()))
                .toList();
    }

    /** An update of the key becomes a delete and an upsert. */
    List<Change> decodeRow(PgOutput.Row row) {
        Layout layout = layouts.get(row.oid());
        if (layout == null) {
            return List.of();
        }
        TableSchema table = layout.parser().getTable();
        PgOutput.Tuple oldTuple = row.oldTuple();
        PgOutput.Tuple newTuple = row.newTuple();
        List<@Nullable String> oldTexts = oldTuple == null ? null : selectColumns(layout, oldTuple);
        List<@Nullable String> newTexts = newTuple == null ? null : selectColumns(layout, newTuple);
        try {
            List<@Nullable String> oldKey = oldTexts == null ? null : parseOldKey(layout.parser(), oldTexts);
            if (newTuple == null || newTexts == null) {
                return List.of(new Change(table.name(), Operation.DELETE, Objects.requireNonNull(oldKey)));
            }
            List<Integer> unchangedIndexes = new ArrayList<>();
            for (int index = 0; index < newTexts.size(); index++) {
                if (newTuple.unchanged().get(layout.tupleIndexes().get(index))) {
                    // The old tuple has the value if it is part of the replica identity.
                    newTexts.set(index, oldTexts == null ? null : oldTexts.get(index));
                    if (newTexts.get(index) == null) {
                        unchangedIndexes.add(index);
                    }
                }
            }
            List<@Nullable String> values = layout.parser().parseRow(newTexts, unchangedIndexes);
            Change upsert = new Change(
                    table.name(),
                    Operation.UPSERT,
                    values,
                    unchangedIndexes.isEmpty()
                            ? null
                            : new Change.Unchanged(unchangedIndexes, oldKey == null ? values : oldKey));
            return oldKey == null || Change.getKey(table, oldKey).equals(Change.getKey(table, values))
                    ? List.of(upsert)
                    : List.of(new Change(table.name(), Operation.DELETE, oldKey), upsert);
        } catch (CarpoolException e) {
            // The row may have been corrected since, and only a copy gets past it.
            throw new CopyRequiredException(
                    redactError(e, table, newTexts != null ? newTexts : Objects.requireNonNull(oldTexts))
                                    .getMessage() + ".");
        }
    }

    /** The source's primary key may omit the site column. */
    private List<@Nullable String> parseOldKey(RowParser parser, List<@Nullable String> texts) {
        List<ColumnSchema> columns = parser.getTable().columns();
        for (int index = 0; index < columns.size(); index++) {
            if (texts.get(index) == null
                    && columns.get(index).name().equals(parser.getTable().siteColumn())) {
                texts.set(index, Integer.toString(siteId));
            }
        }
        return parser.parseKey(texts);
    }

    private static List<@Nullable String> selectColumns(Layout layout, PgOutput.Tuple tuple) {
        List<@Nullable String> texts = new ArrayList<>(layout.tupleIndexes().size());
        layout.tupleIndexes().forEach(index -> texts.add(tuple.texts().get(index)));
        return texts;
    }
}
