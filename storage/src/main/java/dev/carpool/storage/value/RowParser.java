package dev.carpool.storage.value;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates the rows of one table at one site: types, NOT NULL and the site column. */
public final class RowParser {
    private final TableSchema table;
    private final String siteIdText;

    public RowParser(TableSchema table, int siteId) {
        this.table = table;
        this.siteIdText = Integer.toString(siteId);
    }

    public TableSchema getTable() {
        return table;
    }

    /** Returns the canonical text of a row, given a value or null for each column. */
    public List<@Nullable String> parseRow(List<@Nullable String> texts) {
        return parseRow(texts, List.of());
    }

    /** Like {@link #parseRow(List)}, but the columns at {@code omittedIndexes} have their {@link #getOmittedValue}. */
    public List<@Nullable String> parseRow(List<@Nullable String> texts, List<Integer> omittedIndexes) {
        List<@Nullable String> values = new ArrayList<>(texts.size());
        for (int index = 0; index < texts.size(); index++) {
            values.add(
                    omittedIndexes.contains(index)
                            ? getOmittedValue(table.columns().get(index))
                            : parseNewValue(table.columns().get(index), texts.get(index)));
        }
        return values;
    }

    /** Like {@link #parseRow(List)}, but a column outside the primary key may be missing, and is null in the result. */
    public List<@Nullable String> parseKey(List<@Nullable String> texts) {
        List<@Nullable String> values = new ArrayList<>(texts.size());
        for (int index = 0; index < texts.size(); index++) {
            ColumnSchema column = table.columns().get(index);
            boolean isKey = table.primaryKey().contains(column.name());
            String text = texts.get(index) == null && column.name().equals(table.siteColumn())
                    ? siteIdText
                    : texts.get(index);
            String value = isKey || text != null ? parseValue(column, text) : null;
            values.add(isKey ? value : null);
        }
        return values;
    }

    /** Returns the value of a column that the source lacks: the site id, the declared default, or null. */
    public @Nullable String getOmittedValue(ColumnSchema column) {
        if (column.name().equals(table.siteColumn())) {
            return siteIdText;
        }
        return column.defaultValue() == null ? null : parseValue(column, getDefaultText(column));
    }

    /** Returns the input text of a column's default; null for NULL, and without a default. */
    public static @Nullable String getDefaultText(ColumnSchema column) {
        String text =
                column.defaultValue() == null ? null : column.defaultValue().text();
        return text == null ? null : LegacyLiterals.rewriteDefault(text, column.type());
    }

    public static CarpoolException addColumnName(CarpoolException error, ColumnSchema column) {
        return new CarpoolException(
                error.getCode(), "column \"%s\": %s".formatted(column.declaredName(), error.getMessage()), error);
    }

    /** A key that identifies a stored row is exempt from the precision, which may have been declared after that row. */
    private @Nullable String parseNewValue(ColumnSchema column, @Nullable String text) {
        String value = parseValue(column, text);
        if (text != null
                && value != null
                && column.timePrecision() != null
                && !ValueParser.fitsTimePrecision(value, column.timePrecision())) {
            throw addColumnName(
                    ValueParser.createLossError(
                            text,
                            "%s with precision %d".formatted(column.type().getPostgresName(), column.timePrecision())),
                    column);
        }
        return value;
    }

    private @Nullable String parseValue(ColumnSchema column, @Nullable String text) {
        boolean isSiteColumn = column.name().equals(table.siteColumn());
        try {
            if (text == null) {
                if (!column.isNullable() || isSiteColumn) {
                    throw new CarpoolException(ErrorCode.NOT_NULL_VIOLATION, "null value violates not-null constraint");
                }
                return null;
            }
            String value = ValueParser.parse(text, column.type());
            if (isSiteColumn && !value.equals(siteIdText)) {
                throw new CarpoolException(
                        ErrorCode.CHECK_VIOLATION,
                        "the row belongs to site %s, but this is site %s".formatted(value, siteIdText));
            }
            return value;
        } catch (CarpoolException e) {
            throw addColumnName(e, column);
        }
    }
}
