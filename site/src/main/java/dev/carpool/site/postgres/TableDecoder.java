package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.Change.Operation;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the row messages of one table to changes, and tracks the source's rows that the site cannot hold. */
final class TableDecoder {
    private static final int MAX_INVALID_ROW_COUNT = 10_000;

    private final SourceTable table;
    private final String name;
    private final boolean isKeyless;
    private final List<ColumnSchema> columns;
    private final RowConverter converter;
    private final GeneratedColumns generatedColumns;
    private final Predicate<ColumnSchema> isPending;
    /** The columns that identify a row at the source: its primary key, or all of them. */
    private final List<Integer> identityIndexes;

    private final List<Integer> otherIndexes;
    private final TransactionSnapshot catalogSnapshot;
    private final long positionXmin;

    /** By column index and label, the LSN from which the stream's text means that label. */
    private final Map<Integer, Map<String, Long>> enumLabelLsns = new HashMap<>();

    private final Map<UUID, Deque<InvalidRow>> invalidRows = new LinkedHashMap<>();
    private int invalidRowCount;
    /** The position in a tuple of each column, or -1. */
    private List<Integer> tupleIndexes = List.of();

    private List<Integer> omittedIndexes = List.of();
    private boolean hasAllColumns;

    /**
     * A current row of the source that is not valid.
     *
     * @param storedKey the key under which the store still has the row's last valid image; null if it has none
     * @param storedIndexes the columns whose values have not changed since that image
     */
    private record InvalidRow(
            String message, @Nullable List<@Nullable String> storedKey, List<Integer> storedIndexes) {}

    /** The stream may still have rows from before the source got a column that {@code isPending}, and from before
     * DDL with a transaction id from {@code positionXmin} on. */
    TableDecoder(
            SourceTable table,
            Predicate<ColumnSchema> isPending,
            int siteId,
            ControlConnection control,
            TransactionSnapshot catalogSnapshot,
            long positionXmin,
            Map<String, Long> labelLsns) {
        this.generatedColumns = new GeneratedColumns(table, control);
        this.catalogSnapshot = catalogSnapshot;
        this.positionXmin = positionXmin;
        this.isPending = isPending;
        this.table = table;
        this.name = table.schema().name();
        this.isKeyless = table.schema().primaryKey().isEmpty();
        this.columns = table.schema().columns();
        this.converter = new RowConverter(table, siteId);
        this.identityIndexes = new ArrayList<>();
        this.otherIndexes = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            SourceTable.Column source = table.findColumn(columns.get(index)).orElse(null);
            boolean isIdentity = source != null
                    && (isKeyless
                            || table.relation()
                                    .keyNames()
                                    .contains(columns.get(index).declaredName()));
            (isIdentity ? identityIndexes : otherIndexes).add(index);
            if (source != null && source.hasEnumElements()) {
                enumLabelLsns.put(
                        index,
                        source.fingerprint().enumLabels().entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getValue, label -> labelLsns.getOrDefault(label.getKey(), 0L))));
            }
        }
    }

    SourceTable getTable() {
        return table;
    }

    void setTupleColumns(List<String> streamedNames) {
        List<String> columnNames = generatedColumns.setStreamedNames(streamedNames);
        tupleIndexes = columns.stream()
                .map(column -> table.findColumn(column).isPresent() ? columnNames.indexOf(column.declaredName()) : -1)
                .toList();
        omittedIndexes = IntStream.range(0, columns.size())
                .filter(index -> tupleIndexes.get(index) < 0)
                .boxed()
                .toList();
        hasAllColumns = table.getFingerprint().columns().keySet().stream()
                .allMatch(name ->
                        Objects.requireNonNull(table.relation().columns().get(name))
                                        .mayHaveTupleIndex(
                                                columnNames.indexOf(name),
                                                xid -> catalogSnapshot.isAtOrAfter(xid, positionXmin))
                                || table.schema()
                                        .findDeclaredColumn(name)
                                        .filter(isPending)
                                        .isPresent());
    }

    /** A relation without a replica identity has only inserts, since PostgreSQL refuses its other changes. */
    boolean isSufficientIdentity(Set<String> identityColumns) {
        return identityColumns.isEmpty()
                || identityIndexes.stream()
                        .allMatch(index -> omittedIndexes.contains(index)
                                || generatedColumns.isGenerated(
                                        columns.get(index).declaredName())
                                || identityColumns.contains(columns.get(index).declaredName()));
    }

    /** Returns the error of the oldest row that is still not valid. */
    Optional<String> findInvalidRowMessage() {
        return invalidRowCount == 0
                ? Optional.empty()
                : Optional.of(invalidRows.values().iterator().next().getFirst().message);
    }

    UnverifiedRows getUnverifiedRows() {
        return generatedColumns.getUnverifiedRows();
    }

    Change decodeTruncate() {
        getUnverifiedRows().clear();
        invalidRows.clear();
        invalidRowCount = 0;
        return new Change(name, Operation.TRUNCATE, List.of());
    }

    /** An update of the identity becomes a delete and an upsert. An invalid row yields no upsert until it is corrected. */
    List<Change> decodeRow(PgOutput.Row streamedRow, int xid) throws SQLException, IOException, InterruptedException {
        if (!hasAllColumns) {
            throw new SessionRestartException(
                    "The stream lacks a column of " + table.getSqlName(), table, RepairScope.ALL_ROWS);
        }
        PgOutput.Row row = generatedColumns.completeRow(streamedRow, xid);
        PgOutput.Tuple newTuple = row.newTuple();
        PgOutput.Tuple oldTuple = row.oldTuple();
        List<@Nullable String> oldTexts = selectColumns(oldTuple == null ? Objects.requireNonNull(newTuple) : oldTuple);
        InvalidRow previous = row.isInsert() ? null : removeInvalidRow(oldTexts);
        List<@Nullable String> storedKey =
                row.isInsert() ? null : previous == null ? convertIdentity(oldTexts) : previous.storedKey;
        List<Change> changes = new ArrayList<>(2);
        if (newTuple == null) {
            return storedKey == null ? List.of() : List.of(new Change(name, Operation.DELETE, storedKey));
        }
        List<@Nullable String> texts = oldTuple == null ? oldTexts : selectColumns(newTuple);
        List<Integer> unchangedIndexes = fillUnchangedValues(newTuple, texts, oldTexts);
        boolean isMoved = isKeyless
                || (oldTuple != null
                        && identityIndexes.stream()
                                .anyMatch(index -> !Objects.equals(texts.get(index), oldTexts.get(index))));
        if (storedKey != null && isMoved) {
            changes.add(new Change(name, Operation.DELETE, storedKey));
        }
        checkEnumLabels(texts, row.lsn());
        List<Integer> storedIndexes = previous == null
                ? unchangedIndexes
                : unchangedIndexes.stream()
                        .filter(previous.storedIndexes::contains)
                        .toList();
        List<@Nullable String> values;
        try {
            values = converter.convertRow(
                    texts,
                    unchangedIndexes.isEmpty()
                            ? omittedIndexes
                            : Stream.concat(omittedIndexes.stream(), unchangedIndexes.stream())
                                    .toList());
        } catch (CarpoolException e) {
            addInvalidRow(
                    texts,
                    new InvalidRow(e.getMessage(), isMoved ? null : storedKey, isMoved ? List.of() : storedIndexes));
            return changes;
        }
        if (storedIndexes.size() < unchangedIndexes.size()) {
            throw new CopyRequiredException(
                    "The stream omits a long value of a row of %s that was not valid.".formatted(table.getSqlName()));
        }
        changes.add(new Change(
                name,
                Operation.UPSERT,
                values,
                unchangedIndexes.isEmpty()
                        ? null
                        : new Change.Unchanged(unchangedIndexes, Objects.requireNonNull(storedKey))));
        return changes;
    }

    /** The old tuple has an unchanged value if it is part of the replica identity. Returns the indexes of the others. */
    private List<Integer> fillUnchangedValues(
            PgOutput.Tuple tuple, List<@Nullable String> texts, List<@Nullable String> oldTexts) {
        List<Integer> unchangedIndexes = new ArrayList<>();
        for (int index = 0; index < texts.size(); index++) {
            if (tupleIndexes.get(index) >= 0 && tuple.unchanged().get(tupleIndexes.get(index))) {
                texts.set(index, oldTexts.get(index));
                if (texts.get(index) == null) {
                    unchangedIndexes.add(index);
                }
            }
        }
        return unchangedIndexes;
    }

    /**
     * A label that was added, used and renamed between two reads of the catalog shows only in the stream: the catalog lacks
     * it, or has it from a commit after the row was written.
     */
    private void checkEnumLabels(List<@Nullable String> texts, long lsn) {
        enumLabelLsns.forEach((index, labelLsns) -> {
            String text = texts.get(index);
            for (Object label : text == null ? List.of() : getEnumLabels(index, text)) {
                Long labelLsn = labelLsns.get(String.valueOf(label));
                if (label != null && (labelLsn == null || lsn < labelLsn)) {
                    throw new SessionRestartException(
                            "An enum label of %s was renamed".formatted(table.getSqlName()),
                            table,
                            RepairScope.ALL_ROWS);
                }
            }
        });
    }

    private List<@Nullable Object> getEnumLabels(int index, String text) {
        if (table.findColumn(columns.get(index)).orElseThrow().isEnum()) {
            return List.of(text);
        }
        try {
            Map<String, String> labels = new HashMap<>();
            return ArrayText.parse(text, label -> labels.computeIfAbsent(label, _ -> label));
        } catch (CarpoolException e) {
            // The converter refuses an array with several dimensions, and an unreadable value.
            return List.of();
        }
    }

    private List<@Nullable String> convertIdentity(List<@Nullable String> texts) {
        try {
            return converter.convertRow(texts, isKeyless ? omittedIndexes : otherIndexes);
        } catch (CarpoolException e) {
            throw new CopyRequiredException(
                    "The stream changes a row of %s that the site never had.".formatted(table.getSqlName()));
        }
    }

    private void addInvalidRow(List<@Nullable String> texts, InvalidRow row) {
        if (invalidRowCount == MAX_INVALID_ROW_COUNT) {
            throw new CopyRequiredException(
                    "More than %d rows of %s are not valid.".formatted(MAX_INVALID_ROW_COUNT, table.getSqlName()));
        }
        invalidRows
                .computeIfAbsent(digestIdentity(texts), _ -> new ArrayDeque<>())
                .add(row);
        invalidRowCount++;
    }

    private @Nullable InvalidRow removeInvalidRow(List<@Nullable String> texts) {
        Deque<InvalidRow> copies = invalidRowCount == 0 ? null : invalidRows.get(digestIdentity(texts));
        if (copies == null) {
            return null;
        }
        if (copies.size() == 1) {
            invalidRows.remove(digestIdentity(texts));
        }
        invalidRowCount--;
        return copies.remove();
    }

    private UUID digestIdentity(List<@Nullable String> texts) {
        return UUID.nameUUIDFromBytes(Json.MAPPER
                .valueToTree(identityIndexes.stream().map(texts::get).toList())
                .toString()
                .getBytes(UTF_8));
    }

    private List<@Nullable String> selectColumns(PgOutput.Tuple tuple) {
        List<@Nullable String> texts = new ArrayList<>(tupleIndexes.size());
        tupleIndexes.forEach(index -> texts.add(index < 0 ? null : tuple.texts().get(index)));
        return texts;
    }
}
