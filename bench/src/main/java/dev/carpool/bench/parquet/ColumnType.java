package dev.carpool.bench.parquet;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/** Maps the DuckDB types of the generated tables to Parquet types. */
final class ColumnType {
    private static final Pattern DECIMAL = Pattern.compile("DECIMAL\\((1[0-8]|[1-9]),([0-9]+)\\)");

    private ColumnType() {}

    static SchemaElement createSchemaElement(String name, String duckDbType) {
        SchemaElement element = new SchemaElement(name).setRepetition_type(FieldRepetitionType.OPTIONAL);
        Matcher decimal = DECIMAL.matcher(duckDbType);
        if (decimal.matches()) {
            int precision = Integer.parseInt(decimal.group(1));
            return element.setType(precision <= 9 ? Type.INT32 : Type.INT64)
                    .setConverted_type(ConvertedType.DECIMAL)
                    .setPrecision(precision)
                    .setScale(Integer.parseInt(decimal.group(2)));
        }
        return switch (duckDbType) {
            case "BOOLEAN" -> element.setType(Type.BOOLEAN);
            case "INTEGER" -> element.setType(Type.INT32);
            case "BIGINT" -> element.setType(Type.INT64);
            case "DATE" -> element.setType(Type.INT32).setConverted_type(ConvertedType.DATE);
            case "TIMESTAMP" ->
                element.setType(Type.INT64)
                        .setLogicalType(
                                LogicalType.TIMESTAMP(new TimestampType(false, TimeUnit.MICROS(new MicroSeconds()))));
            case "VARCHAR" -> element.setType(Type.BYTE_ARRAY).setConverted_type(ConvertedType.UTF8);
            default ->
                throw new IllegalArgumentException("Column %s has the unsupported type %s".formatted(name, duckDbType));
        };
    }
}
