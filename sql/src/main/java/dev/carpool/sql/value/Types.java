package dev.carpool.sql.value;

import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/** The type names, categories and implicit conversions of PostgreSQL. */
public final class Types {
    public static final SqlType NUMERIC = SqlType.numeric(0, SqlType.VARIABLE_SCALE);
    public static final SqlType REAL = SqlType.of(Kind.REAL);
    public static final SqlType TIME = SqlType.of(Kind.TIME);
    public static final SqlType TIMESTAMPTZ = SqlType.of(Kind.TIMESTAMPTZ);
    public static final SqlType INTERVAL = SqlType.of(Kind.INTERVAL);

    /** A character value of any length. Unlike character(n), it is held with its trailing spaces. */
    public static final SqlType CHARACTER = SqlType.character(0);

    /** The type of a quoted literal or NULL until its context gives it one. */
    public static final SqlType UNKNOWN = ofUntypedParameter(0);

    private static final Map<String, Kind> KINDS_BY_NAME = Map.ofEntries(
            Map.entry("bool", Kind.BOOLEAN),
            Map.entry("int2", Kind.SMALLINT),
            Map.entry("int4", Kind.INTEGER),
            Map.entry("int8", Kind.BIGINT),
            Map.entry("numeric", Kind.NUMERIC),
            Map.entry("float4", Kind.REAL),
            Map.entry("float8", Kind.DOUBLE),
            Map.entry("text", Kind.TEXT),
            Map.entry("varchar", Kind.VARCHAR),
            Map.entry("date", Kind.DATE),
            Map.entry("time", Kind.TIME),
            Map.entry("timestamp", Kind.TIMESTAMP),
            Map.entry("timestamptz", Kind.TIMESTAMPTZ),
            Map.entry("interval", Kind.INTERVAL),
            Map.entry("uuid", Kind.UUID));
    private static final Map<String, SqlType> OTHER_TYPES_BY_NAME =
            Map.of("bpchar", CHARACTER, "bytea", SqlType.BYTEA, "json", SqlType.JSON, "jsonb", SqlType.JSONB);

    private static final Map<Kind, String> NAMES_BY_KIND =
            KINDS_BY_NAME.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));

    /** Within each chain, a kind converts implicitly to every later one. */
    private static final List<List<Kind>> IMPLICIT_CHAINS = List.of(
            List.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT, Kind.NUMERIC, Kind.REAL, Kind.DOUBLE),
            List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ),
            List.of(Kind.TIME, Kind.INTERVAL));

    /** The values of {@code pg_type.typcategory}. */
    public enum Category {
        ARRAY,
        BOOLEAN,
        NUMBER,
        STRING,
        DATETIME,
        TIMESPAN,
        OTHER
    }

    private Types() {}

    /** Returns an unknown type that carries the number of its parameter in the scale, for type inference. */
    public static SqlType ofUntypedParameter(int number) {
        return new SqlType(Kind.TEXT, -1, number);
    }

    public static boolean isUnknown(SqlType type) {
        return type.precision() < 0 && type.kind() == Kind.TEXT;
    }

    /** Looks up a {@code pg_type} name, optionally followed by {@code []}. */
    public static Optional<SqlType> findByName(String name) {
        if (name.endsWith("[]")) {
            return findByName(name.substring(0, name.length() - 2)).map(Types::toArrayType);
        }
        return Optional.ofNullable(KINDS_BY_NAME.get(name))
                .map(Types::ofKind)
                .or(() -> Optional.ofNullable(OTHER_TYPES_BY_NAME.get(name)));
    }

    /** Returns the name that {@link #findByName} accepts, or the name of an enum. */
    public static String getName(SqlType type) {
        if (type.isArray()) {
            return getName(getElementType(type)) + "[]";
        }
        if (type.encodedType() != null) {
            return type.getPostgresName();
        }
        return type.isBlankPadded() ? "bpchar" : requireNonNull(NAMES_BY_KIND.get(type.kind()));
    }

    /** Returns the name for error messages. */
    public static String describe(SqlType type) {
        return isUnknown(type) ? "unknown" : type.getPostgresName();
    }

    private static SqlType ofKind(Kind kind) {
        return kind == Kind.NUMERIC ? NUMERIC : SqlType.of(kind);
    }

    public static SqlType removeModifiers(SqlType type) {
        if (type.isArray()) {
            return toArrayType(type.toElementType());
        }
        return type.encodedType() == null ? ofKind(type.kind()) : type;
    }

    /** Like {@link #removeModifiers}, but a character type stays one. */
    private static SqlType removeLength(SqlType type) {
        return type.isBlankPadded() ? CHARACTER : removeModifiers(type);
    }

    public static SqlType toArrayType(SqlType element) {
        if (element.isArray()) {
            throw unsupported("a multidimensional array");
        }
        return removeLength(element).toArrayType();
    }

    public static SqlType getElementType(SqlType array) {
        return removeLength(array.toElementType());
    }

    public static boolean isInteger(SqlType type) {
        return type.kind() == Kind.SMALLINT || type.kind() == Kind.INTEGER || type.kind() == Kind.BIGINT;
    }

    public static boolean isFloat(SqlType type) {
        return type.kind() == Kind.REAL || type.kind() == Kind.DOUBLE;
    }

    public static boolean isEnum(SqlType type) {
        return type.findEnumLabels().isPresent();
    }

    public static boolean isJson(SqlType type) {
        return type.equals(SqlType.JSON) || type.equals(SqlType.JSONB);
    }

    public static boolean isVariableScale(SqlType type) {
        return type.kind() == Kind.NUMERIC && type.scale() == SqlType.VARIABLE_SCALE;
    }

    /** Returns a fixed-scale numeric type, with its precision capped at the maximum. */
    public static SqlType ofDigits(int integerDigits, int scale) {
        return SqlType.numeric(Math.min(SqlType.MAX_PRECISION, Math.max(1, integerDigits) + scale), scale);
    }

    public static Category getCategory(SqlType type) {
        if (type.isArray()) {
            return Category.ARRAY;
        }
        return switch (type.kind()) {
            case BOOLEAN -> Category.BOOLEAN;
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> Category.NUMBER;
            case TEXT, VARCHAR -> type.isString() ? Category.STRING : Category.OTHER;
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> Category.DATETIME;
            case INTERVAL -> Category.TIMESPAN;
            case UUID -> Category.OTHER;
        };
    }

    /** Returns {@code pg_type.typispreferred}. */
    public static boolean isPreferred(SqlType type) {
        return switch (type.kind()) {
            case BOOLEAN, DOUBLE, TEXT, TIMESTAMPTZ, INTERVAL -> !type.isArray() && type.encodedType() == null;
            default -> false;
        };
    }

    /** Returns whether the types are equal apart from their modifiers. */
    public static boolean isSameType(SqlType left, SqlType right) {
        return removeModifiers(left).equals(removeModifiers(right));
    }

    public static boolean convertsImplicitly(SqlType source, SqlType target) {
        if (isUnknown(source) || isSameType(source, target) || (source.isString() && target.isString())) {
            return true;
        }
        if (source.isArray() || target.isArray()) {
            return source.isArray()
                    && target.isArray()
                    && convertsImplicitly(getElementType(source), getElementType(target));
        }
        if (SystemTypes.isObjectId(source)) {
            return target.equals(SqlType.INTEGER) || target.equals(SqlType.BIGINT);
        }
        for (List<Kind> chain : IMPLICIT_CHAINS) {
            if (chain.contains(source.kind())) {
                return chain.indexOf(source.kind()) < chain.indexOf(target.kind());
            }
        }
        return false;
    }

    /** Returns the type, without modifiers, to which all types convert implicitly. Unknown types alone give text. */
    public static Optional<SqlType> findCommonType(List<SqlType> types) {
        SqlType common = null;
        for (SqlType type : types) {
            if (isUnknown(type)) {
                continue;
            }
            if (common == null || (convertsImplicitly(common, type) && !convertsImplicitly(type, common))) {
                common = type;
            } else if (!convertsImplicitly(type, common)) {
                return Optional.empty();
            }
        }
        return Optional.of(common == null ? SqlType.TEXT : removeModifiers(common));
    }
}
