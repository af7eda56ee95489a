package dev.carpool.storage.schema;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the name of a column's type. */
final class TypeParser {
    private static final int MICROSECOND_DIGITS = 6;
    private static final int MAX_REAL_BITS = 24;

    private TypeParser() {}

    static SqlType read(TokenStream tokens, String columnName) {
        String name = tokens.readQualifiedName();
        if ((name.equals("character") || name.equals("char")) && tokens.accept("varying")) {
            name = "varchar";
        } else if (name.equals("double")) {
            tokens.expect("precision");
        }
        List<Integer> modifiers = new ArrayList<>();
        if (tokens.accept("(")) {
            do {
                modifiers.add(tokens.readInteger());
            } while (tokens.accept(","));
            tokens.expect(")");
        }
        if (tokens.accept("with", "time", "zone")) {
            name += "tz";
        }
        tokens.accept("without", "time", "zone");
        if (tokens.isAtAny("[", "array")) {
            name += "[]";
        }
        SqlType type = findType(name, modifiers);
        if (type == null || tokens.isAtAny("year", "month", "day", "hour", "minute", "second")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    ("column \"%s\" has the unsupported type %s%s. The supported types are boolean, smallint, integer, bigint,"
                                    + " numeric up to 38 digits, real, double precision, text, varchar, char, date, time,"
                                    + " timestamp, timestamptz, interval and uuid; times have microsecond precision.")
                            .formatted(
                                    columnName,
                                    name,
                                    modifiers.isEmpty()
                                            ? ""
                                            : modifiers
                                                    .toString()
                                                    .replace('[', '(')
                                                    .replace(']', ')')));
        }
        return type;
    }

    private static @Nullable SqlType findType(String name, List<Integer> modifiers) {
        int first = modifiers.isEmpty() ? 0 : modifiers.getFirst();
        return switch (name) {
            case "boolean", "bool" -> SqlType.BOOLEAN;
            case "smallint", "int2", "smallserial", "serial2" -> SqlType.SMALLINT;
            case "integer", "int", "int4", "serial", "serial4" -> SqlType.INTEGER;
            case "bigint", "int8", "bigserial", "serial8" -> SqlType.BIGINT;
            case "numeric", "decimal", "dec" -> findNumericType(modifiers);
            case "real", "float4" -> SqlType.of(Kind.REAL);
            case "double", "float8" -> SqlType.DOUBLE;
            case "float" -> first > 0 && first <= MAX_REAL_BITS ? SqlType.of(Kind.REAL) : SqlType.DOUBLE;
            case "text" -> SqlType.TEXT;
            case "varchar" -> new SqlType(Kind.VARCHAR, first, 0);
            case "character", "char" -> SqlType.character(Math.max(first, 1));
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
