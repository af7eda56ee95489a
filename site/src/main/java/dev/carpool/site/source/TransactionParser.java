package dev.carpool.site.source;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.SiteLink;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.Change;
import dev.carpool.storage.version.Transaction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Validates the body of {@code POST /v1/transactions} against the catalog. */
final class TransactionParser {
    static final int MAX_CHANGE_COUNT = 100_000;
    static final int MAX_KEY_LENGTH = 1024;

    private final Catalog catalog;
    private final int siteId;

    record Request(
            @Nullable String idempotencyKey,
            long minVersion,
            @Nullable List<@Nullable RequestedChange> changes) {}

    record RequestedChange(
            @Nullable String table,
            @Nullable String operation,
            @Nullable Map<String, @Nullable Object> row) {}

    TransactionParser(Catalog catalog, int siteId) {
        this.catalog = catalog;
        this.siteId = siteId;
    }

    Transaction parse(Request request) {
        List<@Nullable RequestedChange> requestedChanges = require(request.changes(), "changes");
        String key = request.idempotencyKey();
        if (key != null && key.isEmpty()) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "idempotency_key is empty");
        }
        checkLimit("characters in idempotency_key", key == null ? 0 : key.length(), MAX_KEY_LENGTH);
        checkLimit("changes", requestedChanges.size(), MAX_CHANGE_COUNT);
        List<Change> changes = new ArrayList<>(requestedChanges.size());
        for (RequestedChange change : requestedChanges) {
            try {
                changes.add(parseChange(require(change, "the change")));
            } catch (CarpoolException e) {
                throw new CarpoolException(e.getCode(), "changes[%d]: %s".formatted(changes.size(), e.getMessage()), e);
            }
        }
        return new Transaction(
                key, key == null ? null : computeDigest(requestedChanges, changes), request.minVersion(), changes);
    }

    /**
     * Covers only what the writer sent, by declared names and by value. So a retry matches after a column was added or
     * widened, and whatever the order and spelling of its fields.
     */
    private UUID computeDigest(List<@Nullable RequestedChange> requestedChanges, List<Change> changes) {
        List<Object> items = new ArrayList<>();
        for (int changeIndex = 0; changeIndex < changes.size(); changeIndex++) {
            Change change = changes.get(changeIndex);
            TableSchema table = catalog.getTable(change.table());
            Map<String, @Nullable Object> row = require(
                    require(requestedChanges.get(changeIndex), "the change").row(), "row");
            Map<String, @Nullable String> values = new TreeMap<>();
            for (int index = 0; index < table.columns().size(); index++) {
                ColumnSchema column = table.columns().get(index);
                String value = change.values().get(index);
                if (row.containsKey(column.declaredName())) {
                    values.put(
                            column.declaredName(),
                            value != null && column.type().isExactNumber()
                                    ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                                    : value);
                }
            }
            items.add(List.of(table.declaredName(), change.operation(), values));
        }
        return Json.computeDigest(items);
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
        List<@Nullable String> texts = getTexts(table, require(change.row(), "row"), operation.equals("upsert"));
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
            TableSchema table, Map<String, @Nullable Object> row, boolean appliesDefaults) {
        List<@Nullable String> texts = new ArrayList<>(table.columns().size());
        int knownCount = 0;
        for (ColumnSchema column : table.columns()) {
            String omittedText = column.name().equals(table.siteColumn())
                    ? Integer.toString(siteId)
                    : appliesDefaults && column.defaultValue() != null
                            ? column.defaultValue().text()
                            : null;
            Object value = row.getOrDefault(column.declaredName(), omittedText);

            knownCount += row.containsKey(column.declaredName()) ? 1 : 0;
            texts.add(value == null ? null : toText(value, column.type(), column));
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

    /** Returns PostgreSQL's input format. A JSON string already has that format, also for a json or array column. */
    private static String toText(Object value, SqlType type, ColumnSchema column) {
        if (!(value instanceof Map || value instanceof List)) {
            return value.toString();
        }
        if (type.equals(SqlType.JSON) || type.equals(SqlType.JSONB)) {
            return Json.toText(value);
        }
        if (type.isArray() && value instanceof List<?> elements) {
            return ArrayText.format(elements, element -> toText(element, type.toElementType(), column));
        }
        throw new CarpoolException(
                ErrorCode.DATATYPE_MISMATCH, "column \"%s\": expected a JSON scalar".formatted(column.declaredName()));
    }

    private static <T> T require(@Nullable T value, String name) {
        if (value == null) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, name + " is missing");
        }
        return value;
    }

    private static void checkLimit(String unit, int count, int limit) {
        if (count > limit) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The transaction has %d %s, but the limit is %d".formatted(count, unit, limit));
        }
    }
}
