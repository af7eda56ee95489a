package dev.carpool.storage.load;

import static dev.carpool.core.SqlText.quoteIdentifier;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.Database;
import dev.carpool.storage.value.ArrayText;
import dev.carpool.storage.value.DecimalText;
import dev.carpool.storage.value.RowParser;
import dev.carpool.storage.value.ValueParser;
import dev.carpool.storage.version.StagingTable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    private static final Pattern UTC_ZONE =
            Pattern.compile("(?i)(Etc/)?(UTC|UCT|GMT([+-]?0)?|Greenwich|Universal|Zulu)|Z|[+-]00(:?00)?");
    private static final int ROWS_PER_TEXT_BATCH = 20_000;
    private static final long MAX_TEXT_BATCH_BYTES = 16 << 20;
    private static final int UNIX_EPOCH_JULIAN_DAY = 2_440_588;

    private final Connection connection;
    private final RowParser parser;
    private final int siteId;
    private final String scanSql;
    private final List<Field> fields = new ArrayList<>();

    /** A column of the file, and the table's column that it fills. */
    private record Field(
            String sql,
            String sourceType,
            ColumnSchema column,
            @Nullable Integer wideDecimalScale) {
        Field(String sql, String sourceType, ColumnSchema column) {
            this(sql, sourceType, column, null);
        }
    }

    private record TextRow(long rowNumber, List<@Nullable String> texts) {}

    ParquetReader(Connection connection, ParquetFile file, RowParser parser, int siteId, ImportOmissions omissions)
            throws SQLException {
        this.connection = connection;
        this.parser = parser;
        this.siteId = siteId;
        this.scanSql = file.getScanSql();
        List<Map.Entry<String, String>> typesByName = Database.query(
                connection, "DESCRIBE FROM " + scanSql, row -> Map.entry(row.getString(1), row.getString(2)));
        List<Integer> indexes = new Header(
                        file.getColumns().stream().map(ParquetFile.Column::name).toList())
                .getFieldIndexes(parser.getTable(), omissions);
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
            int index = indexes.get(fields.size());
            file.checkEncoding(file.getColumns().get(index));
            file.findTimeZone(file.getColumns().get(index)).ifPresent(zone -> checkTimeZone(zone, column));
            fields.add(createField(
                    "f." + quoteIdentifier(typesByName.get(index).getKey()),
                    typesByName.get(index).getValue(),
                    file.getColumns().get(index),
                    column));
        }
    }

    /** A type without a zone would get the time in UTC, which is not the one that the writer shows. */
    private static void checkTimeZone(String zone, ColumnSchema column) {
        SqlType type = getScalarType(column);
        if ((isDate(type) || type.kind() == SqlType.Kind.TIME)
                && type.kind() != SqlType.Kind.TIMESTAMPTZ
                && !UTC_ZONE.matcher(zone).matches()) {
            throw new CarpoolException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "column \"%s\" has the time zone %s, but the table has %s; declare it as timestamptz, or export it without a zone"
                            .formatted(column.declaredName(), ValueParser.quote(zone), type.getPostgresName()));
        }
    }

    private static SqlType getScalarType(ColumnSchema column) {
        return column.type().isArray() ? column.type().toElementType() : column.type();
    }

    private Field createField(String sql, String scannedType, ParquetFile.Column source, ColumnSchema column)
            throws SQLException {
        Integer scale = source.wideDecimalScale();
        String sourceType = source.isInt96()
                ? scannedType.replace("BLOB", "TIMESTAMP")
                : scale == null ? scannedType : scannedType.replace("BLOB", "DECIMAL");
        if (!isConvertible(sourceType, column.type())) {
            throw new CarpoolException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "column \"%s\" has type %s, but the table has %s"
                            .formatted(
                                    column.declaredName(),
                                    sourceType,
                                    column.type().getPostgresName()));
        }
        if (scale != null) {
            return new Field(
                    mapElementsSql(sql, scannedType, bytes -> "hex(" + bytes + ")"),
                    scannedType.replace("BLOB", "VARCHAR"),
                    column,
                    scale);
        }
        SqlType scalarType = getScalarType(column);
        if (sourceType.startsWith("UUID") && scalarType.equals(SqlType.BYTEA)) {
            return new Field(
                    mapElementsSql(sql, sourceType, "unhex(replace(CAST(%s AS VARCHAR), '-', ''))"::formatted),
                    sourceType.replace("UUID", "BLOB"),
                    column);
        }
        if (sourceType.startsWith("FLOAT") && (scalarType.kind() == SqlType.Kind.DOUBLE || scalarType.isInteger())) {
            // A float's shortest text denotes another double or integer than its value.
            String widenedType = sourceType.replace("FLOAT", "DOUBLE");
            return new Field("CAST(%s AS %s)".formatted(sql, widenedType), widenedType, column);
        }
        if (!source.isInt96()) {
            return new Field(sql, sourceType, column);
        }
        // INT96 has the nanoseconds of the day in 8 bytes, then the Julian day in 4.
        String remainderSql = mapElementsSql(sql, scannedType, bytes -> getLittleEndianSql(bytes, 0, 8) + " % 1000");
        List<Long> inexactRows = Database.query(
                connection,
                "SELECT file_row_number + 1 FROM %s f WHERE %s <> 0 LIMIT 1"
                        .formatted(
                                scanSql, scannedType.endsWith("[]") ? "list_max(" + remainderSql + ")" : remainderSql),
                row -> row.getLong(1));
        if (!inexactRows.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.DATA_EXCEPTION,
                    "row %d: column \"%s\": the timestamp has nanoseconds, which no type can hold exactly"
                            .formatted(inexactRows.getFirst(), column.declaredName()));
        }
        return new Field(
                mapElementsSql(
                        sql,
                        scannedType,
                        bytes -> "make_timestamp((%s - %d) * 86400000000 + %s // 1000)"
                                .formatted(
                                        getLittleEndianSql(bytes, 8, 4),
                                        UNIX_EPOCH_JULIAN_DAY,
                                        getLittleEndianSql(bytes, 0, 8))),
                sourceType,
                column);
    }

    private static String mapElementsSql(String valueSql, String type, UnaryOperator<String> toElementSql) {
        return type.endsWith("[]")
                ? "list_transform(%s, lambda item: %s)".formatted(valueSql, toElementSql.apply("item"))
                : toElementSql.apply(valueSql);
    }

    private static String getLittleEndianSql(String bytesSql, int offset, int byteCount) {
        return IntStream.range(0, byteCount)
                .mapToObj(index -> "substr(hex(%s), %d, 2)".formatted(bytesSql, 2 * (offset + byteCount - index) - 1))
                .collect(Collectors.joining(" || ", "CAST('0x' || ", " AS BIGINT)"));
    }

    /** Validates the rows, and returns their relation. */
    String read(StagingTable staging) throws SQLException {
        if (fields.stream().anyMatch(field -> field.sourceType().contains("TIME ZONE"))) {
            Database.execute(connection, "SET TimeZone = 'UTC'; SET Calendar = 'gregorian'");
        }
        if (fields.stream().allMatch(ParquetReader::isDirect)) {
            staging.finish();
            return readDirectly();
        }
        long rowCount = Database.query(connection, "SELECT count(*) FROM " + scanSql, row -> row.getLong(1))
                .getFirst();
        for (long start = 0; start < rowCount; start += ROWS_PER_TEXT_BATCH) {
            long batchStart = start;
            for (long batchEnd : findBatchEnds(start, Math.min(rowCount, start + ROWS_PER_TEXT_BATCH))) {
                for (TextRow row : readText("file_row_number BETWEEN %d AND %d".formatted(batchStart, batchEnd - 1))) {
                    staging.append(parseRow(row), row.rowNumber());
                }
                batchStart = batchEnd;
            }
        }
        return staging.finish();
    }

    /** Splits the rows from {@code start} up to {@code end} into batches whose text fits the heap. */
    List<Long> findBatchEnds(long start, long end) throws SQLException {
        String sizeSql = fields.stream()
                .filter(field -> field.sourceType().matches("VARCHAR|JSON|BLOB|.*]"))
                .map(field -> "coalesce(strlen(%s), 0)".formatted(toTextSql(field.sql(), field.sourceType())))
                .collect(Collectors.joining(" + "));
        if (sizeSql.isEmpty()) {
            return List.of(end);
        }
        return Database.query(
                connection,
                """
                SELECT max(number) + 1 FROM (
                    SELECT file_row_number AS number, sum(%s) OVER (ORDER BY file_row_number) // %d AS batch
                    FROM %s f WHERE file_row_number BETWEEN %d AND %d)
                GROUP BY batch ORDER BY 1""".formatted(sizeSql, MAX_TEXT_BATCH_BYTES, scanSql, start, end - 1),
                row -> row.getLong(1));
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
            List<@Nullable String> texts = new ArrayList<>(row.texts());
            for (int index = 0; index < texts.size(); index++) {
                Integer scale = fields.get(index).wideDecimalScale();
                String text = texts.get(index);
                if (scale != null && text != null) {
                    texts.set(
                            index,
                            fields.get(index).sourceType().endsWith("[]")
                                    ? ArrayText.format(
                                            ArrayText.parse(text, hex -> formatDecimal(hex, scale)), Object::toString)
                                    : formatDecimal(text, scale));
                }
            }
            return parser.parseRow(texts);
        } catch (CarpoolException e) {
            throw new CarpoolException(e.getCode(), "row %d: %s".formatted(row.rowNumber(), e.getMessage()), e);
        }
    }

    private static String formatDecimal(String unscaledHex, int scale) {
        return new BigDecimal(new BigInteger(HexFormat.of().parseHex(unscaledHex)), scale).toPlainString();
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
        if (sourceType.startsWith("DECIMAL")) {
            return DecimalText.getFormatSql(valueSql);
        }
        return sourceType.equals("BLOB") ? "('\\x' || hex(" + valueSql + "))" : "CAST(" + valueSql + " AS VARCHAR)";
    }

    private static boolean isDirect(Field field) {
        SqlType type = field.column().type();
        // DuckDB scales a float to a decimal in floating point, which adds digits.
        boolean isFloatToDecimal =
                type.kind() == SqlType.Kind.NUMERIC && field.sourceType().matches("FLOAT|DOUBLE");
        if ((type.kind() == SqlType.Kind.TEXT && !type.isString())
                || isFloatToDecimal
                || field.wideDecimalScale() != null
                || (field.column().timePrecision() != null && !isDate(type))) {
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
        if (column.timePrecision() != null) {
            conditions.add("epoch_us(%s) %% %d <> 0"
                    .formatted(getValueSql(field), ValueParser.getUnitMicros(column.timePrecision())));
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
