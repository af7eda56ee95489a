package dev.carpool.storage.schema;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the type of a column, which must be one that a site can store. */
final class ColumnTypes {
    private static final int MICROSECOND_DIGITS = 6;

    private ColumnTypes() {}

    static SqlType read(DdlCursor tokens, String columnName) {
        Token first = tokens.peek();
        while (tokens.peek(1).is(".")) {
            tokens.expectLabel();
            tokens.expect(".");
        }
        TypeName typeName = TypeName.parse(tokens);
        String name = typeName.name();
        List<Integer> modifiers = typeName.modifiers();
        String writtenName = tokens.getSourceFrom(first);
        if (tokens.isAtAny("[", "array")) {
            name += "[]";
            writtenName += "[]";
        }
        SqlType type = modifiers.stream().anyMatch(modifier -> modifier < 0) ? null : findType(name, modifiers);
        if (type == null || TypeName.isIntervalField(tokens.peek())) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    ("column \"%s\" has the unsupported type %s. The supported types are boolean, smallint, integer, bigint,"
                                    + " numeric up to 38 digits, real, double precision, text, varchar, char, date, time,"
                                    + " timestamp, timestamptz, interval and uuid; times have microsecond precision.")
                            .formatted(columnName, writtenName));
        }
        return type;
    }

    private static @Nullable SqlType findType(String name, List<Integer> modifiers) {
        int first = modifiers.isEmpty() ? 0 : modifiers.getFirst();
        return switch (name) {
            case "bool" -> SqlType.BOOLEAN;
            case "int2", "smallserial", "serial2" -> SqlType.SMALLINT;
            case "int4", "serial", "serial4" -> SqlType.INTEGER;
            case "int8", "bigserial", "serial8" -> SqlType.BIGINT;
            case "numeric" -> findNumericType(modifiers);
            case "float4" -> SqlType.of(Kind.REAL);
            case "float8" -> SqlType.DOUBLE;
            case "text" -> SqlType.TEXT;
            case "varchar" -> new SqlType(Kind.VARCHAR, first, 0);
            case "bpchar" -> first > 0 ? SqlType.character(first) : null;
            case "date" -> SqlType.DATE;
            case "time" -> findTimeType(Kind.TIME, first);
            case "timestamp" -> findTimeType(Kind.TIMESTAMP, first);
            case "timestamptz" -> findTimeType(Kind.TIMESTAMPTZ, first);
            case "interval" -> findTimeType(Kind.INTERVAL, first);
            case "uuid" -> SqlType.of(Kind.UUID);
            default -> null;
        };
    }

    private static @Nullable SqlType findNumericType(List<Integer> modifiers) {
        if (modifiers.isEmpty()) {
            return SqlType.numeric(0, SqlType.VARIABLE_SCALE);
        }
        int precision = modifiers.getFirst();
        int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
        return precision >= 1 && precision <= SqlType.MAX_PRECISION && scale <= precision
                ? SqlType.numeric(precision, scale)
                : null;
    }

    private static @Nullable SqlType findTimeType(Kind kind, int fractionalDigits) {
        return fractionalDigits <= MICROSECOND_DIGITS ? SqlType.of(kind) : null;
    }
}
