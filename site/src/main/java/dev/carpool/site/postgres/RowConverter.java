package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts the source's rows of one table to canonical text, exactly or not at all. */
final class RowConverter {
    /** Starts the stand-in of a value that is too long or not valid in its encoding. PostgreSQL's text has no NUL. */
    static final String UNREADABLE_PREFIX = "\0";

    static final int MAX_VALUE_BYTES = ValueParser.MAX_TEXT_LENGTH;

    private static final Logger LOGGER = LoggerFactory.getLogger(RowConverter.class);

    private final SourceTable table;
    private final List<ColumnSchema> columns;
    private final RowParser parser;
    /** The text columns whose values must not be normalized: 8 and 008 are different keys, and trailing spaces count. */
    private final int[] verbatimIndexes;

    private final Map<Integer, UnaryOperator<String>> conversions = new HashMap<>();

    RowConverter(SourceTable table, int siteId) {
        this.table = table;
        this.columns = table.schema().columns();
        this.parser = new RowParser(table.schema(), siteId);
        this.verbatimIndexes = IntStream.range(0, columns.size())
                .filter(index -> isVerbatim(columns.get(index)))
                .toArray();
        for (ColumnSchema column : columns) {
            table.findColumn(column)
                    .flatMap(source -> TypeConversions.findConversion(source, column.type()))
                    .ifPresent(conversion -> conversions.put(columns.indexOf(column), conversion));
        }
    }

    /**
     * Returns the row's values. The columns at {@code omittedIndexes} get the site id or their default.
     *
     * @throws CarpoolException without any value of the row, so that anyone may see it. The values go to the log.
     */
    List<@Nullable String> convertRow(List<@Nullable String> texts, List<Integer> omittedIndexes) {
        try {
            for (int index = 0; index < texts.size(); index++) {
                String text = texts.get(index);
                if (text != null && text.startsWith(UNREADABLE_PREFIX) && !omittedIndexes.contains(index)) {
                    throw createError(
                            index,
                            "the value is longer than %d bytes, or is not valid in the database's encoding"
                                    .formatted(MAX_VALUE_BYTES));
                }
            }
            List<@Nullable String> values = parser.parseRow(convertTypes(texts, omittedIndexes), omittedIndexes);
            for (int index : verbatimIndexes) {
                String text = texts.get(index);
                if (text != null
                        && !text.equals(values.get(index))
                        && !omittedIndexes.contains(index)
                        && !isPadded(index, text, values.get(index))) {
                    throw createError(
                            index,
                            "the text %s would change to %s"
                                    .formatted(
                                            ValueParser.quote(text),
                                            ValueParser.quote(String.valueOf(values.get(index)))));
                }
            }
            return values;
        } catch (CarpoolException e) {
            throw redactError(e, texts);
        }
    }

    private List<@Nullable String> convertTypes(List<@Nullable String> texts, List<Integer> omittedIndexes) {
        List<@Nullable String> converted = conversions.isEmpty() ? texts : new ArrayList<>(texts);
        conversions.forEach((index, conversion) -> {
            String text = texts.get(index);
            if (text != null && !omittedIndexes.contains(index)) {
                try {
                    converted.set(index, conversion.apply(text));
                } catch (CarpoolException e) {
                    throw RowParser.addColumnName(e, columns.get(index));
                }
            }
        });
        return converted;
    }

    private boolean isVerbatim(ColumnSchema column) {
        return table.findColumn(column).filter(SourceTable.Column::isText).isPresent()
                && (table.schema().primaryKey().contains(column.name())
                        || column.type().kind() == SqlType.Kind.VARCHAR);
    }

    private boolean isPadded(int index, String text, @Nullable String value) {
        return table.findColumn(columns.get(index)).orElseThrow().baseType().equals("bpchar")
                && value != null
                && text.startsWith(value)
                && text.chars().skip(value.length()).allMatch(character -> character == ' ');
    }

    private CarpoolException createError(int index, String message) {
        return RowParser.addColumnName(new CarpoolException(ErrorCode.DATA_EXCEPTION, message), columns.get(index));
    }

    private CarpoolException redactError(CarpoolException error, List<@Nullable String> texts) {
        TableSchema schema = table.schema();
        List<String> key = IntStream.range(0, columns.size())
                .filter(index -> texts.get(index) != null
                        && (schema.primaryKey().isEmpty()
                                || schema.primaryKey()
                                        .contains(columns.get(index).name())))
                .mapToObj(index -> columns.get(index).declaredName() + "="
                        + ValueParser.quote(String.valueOf(texts.get(index))).replace(UNREADABLE_PREFIX, ""))
                .toList();
        LOGGER.error("Table \"{}\", row {}: {}", schema.declaredName(), key, error.getMessage());
        String columnName = columns.stream()
                .map(ColumnSchema::declaredName)
                .filter(name -> error.getMessage().startsWith("column \"%s\": ".formatted(name)))
                .findFirst()
                .orElseThrow();
        return new CarpoolException(
                ErrorCode.DATA_EXCEPTION,
                "column \"%s\" of table \"%s\" has a value that its declaration cannot hold (%s); correct the row, which the site's log names"
                        .formatted(
                                columnName,
                                schema.declaredName(),
                                error.getCode().name().toLowerCase(Locale.ROOT)));
    }
}
