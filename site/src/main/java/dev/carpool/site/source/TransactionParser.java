package dev.carpool.site.source;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.SiteLink;
import dev.carpool.site.source.TransactionRequest.RequestedChange;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.Transaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Validates the body of {@code POST /v1/transactions} against the catalog. */
final class TransactionParser {
    /** The length of the JSON of a change without values. */
    private static final int MIN_CHANGE_BYTES = 43;

    /** A parsed transaction takes up to about this many times the size of its body, apart from omitted columns. */
    private static final int EXPANSION_FACTOR = 10;

    private final Catalog catalog;
    private final int siteId;
    private final long maxBytes;

    /** {@code maxBytes} limits {@link Change#estimateBytes} of a transaction. */
    TransactionParser(Catalog catalog, int siteId, long maxBytes) {
        this.catalog = catalog;
        this.siteId = siteId;
        this.maxBytes = maxBytes;
    }

    /** Returns a parser that accepts microseconds in every time, as the releases without declared precisions did. */
    TransactionParser withoutTimePrecision() {
        List<TableSchema> tables = catalog.tables().stream()
                .map(table -> new TableSchema(
                        table.name(),
                        table.columns().stream()
                                .map(column -> column.withTimePrecision(null))
                                .toList(),
                        table.primaryKey(),
                        table.siteColumn(),
                        table.declaredName(),
                        table.droppedColumns(),
                        table.namespace(),
                        table.addedVersion(),
                        table.dateKey()))
                .toList();
        return new TransactionParser(Catalog.of(tables), siteId, maxBytes);
    }

    /** Estimates the heap that parsing a body takes, up to the limit. */
    long estimateBytes(int bodyLength) {
        long defaultBytes = catalog.tables().stream()
                .mapToLong(table -> Change.estimateBytes(List.of(new Change(
                        table.name(),
                        Change.Operation.UPSERT,
                        table.columns().stream()
                                .<@Nullable String>map(column -> column.defaultValue() == null
                                        ? null
                                        : column.defaultValue().text())
                                .toList()))))
                .max()
                .orElse(0);
        return Math.min(
                maxBytes, (long) EXPANSION_FACTOR * bodyLength + defaultBytes * (bodyLength / MIN_CHANGE_BYTES));
    }

    /** {@code request} is what {@code body} was read as. */
    Transaction parse(TransactionRequest request, byte[] body) {
        require(request.changes(), "changes");
        List<Change> changes = new ArrayList<>();
        ListDigest digest = new ListDigest();
        AtomicLong byteCount = new AtomicLong();
        TransactionRequest.readChanges(body, requested -> {
            try {
                Change change = parseChange(require(requested, "the change"));
                if (byteCount.addAndGet(Change.estimateBytes(List.of(change))) > maxBytes) {
                    throw new CarpoolException(
                            ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                            "the changes up to here take over %d MiB, a quarter of the site's heap; split the transaction"
                                    .formatted(maxBytes >> 20));
                }
                if (request.idempotencyKey() != null) {
                    digest.addItem(describeChange(
                            require(require(requested, "the change").row(), "row"), change));
                }
                changes.add(change);
            } catch (CarpoolException e) {
                throw new CarpoolException(e.getCode(), "changes[%d]: %s".formatted(changes.size(), e.getMessage()), e);
            }
        });
        String key = request.idempotencyKey();
        return new Transaction(
                key, key == null ? null : digest.finish(), request.getRequestDigest(), request.minVersion(), changes);
    }

    /**
     * Covers only what the writer sent, by declared names and by value. So a retry matches whatever the order and spelling
     * of its fields.
     */
    private List<Object> describeChange(TransactionRequest.Row row, Change change) {
        TableSchema table = catalog.getTable(change.table());
        Map<String, @Nullable String> values = new TreeMap<>();
        for (int index = 0; index < table.columns().size(); index++) {
            ColumnSchema column = table.columns().get(index);
            String value = change.values().get(index);
            if (row.values().containsKey(column.declaredName())) {
                values.put(
                        column.declaredName(),
                        value != null && column.type().isExactNumber()
                                ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                                : value);
            }
        }
        return List.of(table.declaredName(), change.operation(), values);
    }

    private Change parseChange(RequestedChange change) {
        TableSchema table = catalog.findDeclaredTable(require(change.table(), "table"))
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(change.table())));
        if (table.isReference() != (siteId == SiteLink.REFERENCE_SITE_ID)) {
            throw new CarpoolException(
                    ErrorCode.CHECK_VIOLATION,
                    "%s table \"%s\" cannot be written at site %d"
                            .formatted(table.isReference() ? "reference" : "site", table.declaredName(), siteId));
        }
        RowParser parser = new RowParser(table, siteId);
        String operation = require(change.operation(), "operation");
        List<@Nullable String> texts =
                getTexts(table, require(change.row(), "row").values(), operation.equals("upsert"));
        return switch (operation) {
            case "upsert" -> new Change(table.name(), Change.Operation.UPSERT, parser.parseRow(texts));
            case "delete" -> {
                if (table.primaryKey().isEmpty()) {
                    throw new CarpoolException(
                            ErrorCode.FEATURE_NOT_SUPPORTED,
                            "cannot delete from table \"%s\", which has no primary key"
                                    .formatted(table.declaredName()));
                }
                yield new Change(table.name(), Change.Operation.DELETE, parser.parseKey(texts));
            }
            default ->
                throw new CarpoolException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "operation %s is not upsert or delete".formatted(ValueParser.quote(operation)));
        };
    }

    /** A delete takes no defaults, since an incomplete key must not select a row. */
    private List<@Nullable String> getTexts(
            TableSchema table, Map<String, @Nullable RequestedValue> row, boolean appliesDefaults) {
        List<@Nullable String> texts = new ArrayList<>(table.columns().size());
        int knownCount = 0;
        for (ColumnSchema column : table.columns()) {
            boolean isSent = row.containsKey(column.declaredName());
            String omittedText = column.name().equals(table.siteColumn())
                    ? Integer.toString(siteId)
                    : appliesDefaults && !isSent ? RowParser.getDefaultText(column) : null;
            RequestedValue value = row.get(column.declaredName());
            if (appliesDefaults && !isSent) {
                column.checkDefault();
            }
            knownCount += isSent ? 1 : 0;
            texts.add(value != null ? value.toInputText(column.type(), column) : isSent ? null : omittedText);
        }
        if (knownCount < row.size()) {
            String name = row.keySet().stream()
                    .filter(key -> table.findDeclaredColumn(key).isEmpty())
                    .findFirst()
                    .orElseThrow();
            throw new CarpoolException(
                    ErrorCode.UNDEFINED_COLUMN,
                    "column \"%s\" of relation \"%s\" does not exist".formatted(name, table.declaredName()));
        }
        return texts;
    }

    private static <T> T require(@Nullable T value, String name) {
        if (value == null) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, name + " is missing");
        }
        return value;
    }
}
