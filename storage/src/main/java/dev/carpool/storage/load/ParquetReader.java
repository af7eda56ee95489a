package dev.carpool.storage.load;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.version.StagingTable;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a Parquet file. If DuckDB can verify each column's cast by casting back, it reads the file directly. Otherwise
 * the values are parsed as text, like those of a CSV file.
 */
final class ParquetReader {
    private static final Pattern NUMBER_TYPE =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT)|FLOAT|DOUBLE|DECIMAL\\([0-9,]+\\)");
    private static final Pattern DATE_TYPE = Pattern.compile("DATE|TIMESTAMP(_S|_MS|_NS| WITH TIME ZONE)?");
    private static final Pattern NON_SCALAR_TYPE = Pattern.compile("BLOB|.*]|(STRUCT|MAP|UNION)\\(.*");
    private static final int ROWS_PER_TEXT_BATCH = 20_000;

    private final Connection connection;
    private final RowParser parser;
    private final int siteId;
    private final String scanSql;
    private final List<Field> fields = new ArrayList<>();

    /** A column of the file, and the table's column that it fills. */
    private record Field(String sql, String sourceType, ColumnSchema column) {}

    private record TextRow(long rowNumber, List<@Nullable String> texts) {}

    ParquetReader(Connection connection, Path file, RowParser parser, int siteId) throws SQLException {
        this.connection = connection;
        this.parser = parser;
        this.siteId = siteId;
        // read_parquet takes a glob pattern.
        String pattern = file.toAbsolutePath().toString().replaceAll("[\\[*?]", "[$0]");
        this.scanSql = "read_parquet(%s, hive_partitioning = false)".formatted(SqlText.quoteLiteral(pattern));
        List<Map.Entry<String, String>> typesByName = Database.query(
                connection, "DESCRIBE FROM " + scanSql, row -> Map.entry(row.getString(1), row.getString(2)));
        List<Integer> indexes =
                new Header(typesByName.stream().map(Map.Entry::getKey).toList()).getFieldIndexes(parser.getTable());
        for (ColumnSchema column : parser.getTable().columns()) {
            if (indexes.get(fields.size()) == Header.OMITTED) {
                String value = parser.getOmittedValue(column);
                String type = column.type().getDuckDbType();
                fields.add(new Field(
                        "CAST(%s AS %s)".formatted(value == null ? "NULL" : SqlText.quoteLiteral(value), type),
                        type,
                        column));
                continue;
            }
            Map.Entry<String, String> source = typesByName.get(indexes.get(fields.size()));
            if (!isConvertible(source.getValue(), column.type())) {
                throw new CarpoolException(
                        ErrorCode.DATATYPE_MISMATCH,
                        "column \"%s\" has type %s, but the table has %s"
                                .formatted(
                                        column.declaredName(),
                                        source.getValue(),
                                        column.type().getPostgresName()));
            }
            fields.add(new Field("f." + quoteIdentifier(source.getKey()), source.getValue(), column));
        }
    }

    /** Validates the rows, and returns their relation. */
    String read(StagingTable staging) throws SQLException {
        if (fields.stream().anyMatch(field -> field.sourceType().endsWith("TIME ZONE"))) {
            Database.execute(connection, "SET TimeZone = 'UTC'");
        }
        if (fields.stream().allMatch(ParquetReader::isDirect)) {
            staging.finish();
            return readDirectly();
        }
        long rowCount = Database.query(connection, "SELECT count(*) FROM " + scanSql, row -> row.getLong(1))
                .getFirst();
        for (long start = 0; start < rowCount; start += ROWS_PER_TEXT_BATCH) {
            for (TextRow row :
                    readText("file_row_number BETWEEN %d AND %d".formatted(start, start + ROWS_PER_TEXT_BATCH - 1))) {
                staging.append(parseRow(row), row.rowNumber());
            }
        }
        return staging.finish();
    }

    private String readDirectly() throws SQLException {
        String invalidSql = fields.stream().map(this::getInvalidSql).collect(Collectors.joining(" OR "));
        List<Long> invalidRows = Database.query(
                connection,
                "SELECT file_row_number FROM %s f WHERE %s LIMIT 1".formatted(scanSql, invalidSql),
                row -> row.getLong(1));
        if (!invalidRows.isEmpty()) {
            // The text parser names the column and the cause.
            TextRow row =
                    readText("file_row_number = " + invalidRows.getFirst()).getFirst();
            throw new CarpoolException(
                    ErrorCode.DATA_EXCEPTION,
                    "row %d: the table cannot hold the values %s exactly".formatted(row.rowNumber(), parseRow(row)));
        }
        String columns = fields.stream()
                .map(field -> getValueSql(field) + " AS "
                        + quoteIdentifier(field.column().name()))
                .collect(Collectors.joining(", "));
        return "(SELECT %s, file_row_number + 1 AS %s FROM %s f)"
                .formatted(columns, quoteIdentifier(FileImporter.LOCATION.name()), scanSql);
    }

    private List<TextRow> readText(String conditionSql) throws SQLException {
        String columns = fields.stream()
                .map(field -> toTextSql(field.sql(), field.sourceType()))
                .collect(Collectors.joining(", "));
        return Database.query(
                connection,
                "SELECT file_row_number + 1, %s FROM %s f WHERE %s".formatted(columns, scanSql, conditionSql),
                row -> new TextRow(row.getLong(1), Database.getTexts(row, 2)));
    }

    private List<@Nullable String> parseRow(TextRow row) {
        try {
            return parser.parseRow(row.texts());
        } catch (CarpoolException e) {
            throw new CarpoolException(e.getCode(), "row %d: %s".formatted(row.rowNumber(), e.getMessage()), e);
        }
    }

    private static boolean isConvertible(String sourceType, SqlType type) {
        if (sourceType.endsWith("[]") && type.isArray()) {
            return isConvertible(getElementType(sourceType), type.toElementType());
        }
        return !NON_SCALAR_TYPE.matcher(sourceType).matches()
                || (sourceType.equals("BLOB") && type.equals(SqlType.BYTEA));
    }

    private static String getElementType(String listType) {
        return listType.substring(0, listType.length() - "[]".length());
    }

    /** Returns the value in PostgreSQL's input format. */
    private static String toTextSql(String valueSql, String sourceType) {
        if (sourceType.endsWith("[]")) {
            String quotedSql = "'\"' || regexp_replace(%s, '[\"\\\\]', '\\\\\\0', 'g') || '\"'"
                    .formatted(toTextSql("element", getElementType(sourceType)));
            return "('{' || array_to_string(list_transform(%s, lambda element: coalesce(%s, 'NULL')), ',') || '}')"
                    .formatted(valueSql, quotedSql);
        }
        return sourceType.equals("BLOB") ? "('\\x' || hex(" + valueSql + "))" : "CAST(" + valueSql + " AS VARCHAR)";
    }

    private static boolean isDirect(Field field) {
        SqlType type = field.column().type();
        if (type.kind() == SqlType.Kind.TEXT && !type.isString()) {
            return false;
        }
        if (type.isExactNumber()) {
            return NUMBER_TYPE.matcher(field.sourceType()).matches();
        }
        if (isDate(type)) {
            return DATE_TYPE.matcher(field.sourceType()).matches();
        }
        return type.kind() != SqlType.Kind.NUMERIC && field.sourceType().equals(type.getDuckDbType());
    }

    private static boolean isDate(SqlType type) {
        return DATE_TYPE.matcher(type.getDuckDbType()).matches();
    }

    private static String getValueSql(Field field) {
        SqlType type = field.column().type();
        if (type.isBlankPadded()) {
            return "rtrim(%s, ' ')".formatted(field.sql());
        }
        return "TRY_CAST(%s AS %s)".formatted(field.sql(), type.getDuckDbType());
    }

    /** Returns a condition that holds for the values that {@link RowParser} would refuse. */
    private String getInvalidSql(Field field) {
        ColumnSchema column = field.column();
        String source = field.sql();
        List<String> conditions = new ArrayList<>(List.of(column.isNullable() ? "false" : source + " IS NULL"));
        if (column.name().equals(parser.getTable().siteColumn())) {
            conditions.add(source + " IS DISTINCT FROM " + siteId);
        }
        if (!field.sourceType().equals(column.type().getDuckDbType())) {
            conditions.add(
                    "TRY_CAST(%s AS %s) IS DISTINCT FROM %s".formatted(getValueSql(field), field.sourceType(), source));
        }
        if (isDate(column.type())) {
            conditions.add("CAST(%s AS DATE) NOT BETWEEN '0001-01-01' AND '9999-12-31'".formatted(source));
        }
        if (field.sourceType().equals("VARCHAR")) {
            conditions.add("contains(%s, chr(0))".formatted(source));
            if (column.type().precision() > 0) {
                conditions.add("length(%s) > %d"
                        .formatted(getValueSql(field), column.type().precision()));
            }
        }
        return String.join(" OR ", conditions);
    }
}
