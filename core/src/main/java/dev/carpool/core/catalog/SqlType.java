package dev.carpool.core.catalog;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL type.
 *
 * @param precision the total digits of a NUMERIC, or the maximum length of a VARCHAR; otherwise 0
 * @param scale the fractional digits of a NUMERIC, or {@link #VARIABLE_SCALE} when each value has its own
 * @param elementKind set for a one-dimensional array, which is held as TEXT in PostgreSQL's array syntax.
 *     The other components then describe its elements.
 * @param encodedType set for a type that is held as TEXT, but is not a string
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SqlType(
        Kind kind,
        int precision,
        int scale,
        @Nullable Kind elementKind,
        @Nullable EncodedType encodedType) {
    public static final int VARIABLE_SCALE = -1;
    public static final int MAX_PRECISION = 38;

    public static final SqlType BOOLEAN = of(Kind.BOOLEAN);
    public static final SqlType SMALLINT = of(Kind.SMALLINT);
    public static final SqlType INTEGER = of(Kind.INTEGER);
    public static final SqlType BIGINT = of(Kind.BIGINT);
    public static final SqlType DOUBLE = of(Kind.DOUBLE);
    public static final SqlType TEXT = of(Kind.TEXT);
    public static final SqlType DATE = of(Kind.DATE);
    public static final SqlType TIMESTAMP = of(Kind.TIMESTAMP);

    public static final SqlType BYTEA = ofEncoded("bytea", null);
    public static final SqlType JSON = ofEncoded("json", null);
    public static final SqlType JSONB = ofEncoded("jsonb", null);

    /**
     * A type whose values are held in PostgreSQL's output format.
     *
     * @param labels the labels of an enum, in their order; null for a built-in type
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record EncodedType(String name, @Nullable List<String> labels) {}

    /** The type families. */
    public enum Kind {
        BOOLEAN("boolean", "BOOLEAN"),
        SMALLINT("smallint", "SMALLINT"),
        INTEGER("integer", "INTEGER"),
        BIGINT("bigint", "BIGINT"),
        NUMERIC("numeric", "DECIMAL"),
        REAL("real", "FLOAT"),
        DOUBLE("double precision", "DOUBLE"),
        TEXT("text", "VARCHAR"),
        VARCHAR("character varying", "VARCHAR"),
        DATE("date", "DATE"),
        TIME("time without time zone", "TIME"),
        TIMESTAMP("timestamp without time zone", "TIMESTAMP"),
        /** Stored as a UTC timestamp. */
        TIMESTAMPTZ("timestamp with time zone", "TIMESTAMP"),
        INTERVAL("interval", "INTERVAL"),
        UUID("uuid", "UUID");

        private final String postgresName;
        private final String duckDbName;

        Kind(String postgresName, String duckDbName) {
            this.postgresName = postgresName;
            this.duckDbName = duckDbName;
        }
    }

    public SqlType(Kind kind, int precision, int scale) {
        this(kind, precision, scale, null, null);
    }

    public static SqlType ofEncoded(String name, @Nullable List<String> labels) {
        return new SqlType(Kind.TEXT, 0, 0, null, new EncodedType(name, labels));
    }

    public static SqlType of(Kind kind) {
        return new SqlType(kind, 0, 0);
    }

    public static SqlType numeric(int precision, int scale) {
        return new SqlType(Kind.NUMERIC, precision, scale);
    }

    /** Returns {@code character(length)}: a VARCHAR of scale 1, whose values are held without trailing spaces. */
    public static SqlType character(int length) {
        return new SqlType(Kind.VARCHAR, length, 1);
    }

    @JsonIgnore
    public boolean isArray() {
        return elementKind != null;
    }

    /** Returns whether this is text, varchar or character, unlike the other types that are held as text. */
    @JsonIgnore
    public boolean isString() {
        return (kind == Kind.TEXT || kind == Kind.VARCHAR) && elementKind == null && encodedType == null;
    }

    /** Returns the maximum number of digits before the decimal point of an exact number type. */
    public int getIntegerDigits() {
        return switch (kind) {
            case SMALLINT -> 5;
            case INTEGER -> 10;
            case BIGINT -> 19;
            default -> precision - scale;
        };
    }

    /** Returns the labels of an enum, in their order. */
    public Optional<List<String>> findEnumLabels() {
        return Optional.ofNullable(encodedType == null || isArray() ? null : encodedType.labels());
    }

    public SqlType toArrayType() {
        return new SqlType(Kind.TEXT, precision, Math.max(scale, 0), kind, encodedType);
    }

    public SqlType toElementType() {
        Kind element = Objects.requireNonNull(elementKind, "elementKind is null");
        return new SqlType(
                element,
                precision,
                element == Kind.NUMERIC && precision == 0 ? VARIABLE_SCALE : scale,
                null,
                encodedType);
    }

    public boolean isBlankPadded() {
        return kind == Kind.VARCHAR && scale == 1;
    }

    /** Returns the name that PostgreSQL's {@code format_type} gives, without modifiers. */
    public String getPostgresName() {
        if (isBlankPadded()) {
            return "character";
        }
        if (isArray()) {
            return toElementType().getPostgresName() + "[]";
        }
        return encodedType == null ? kind.postgresName : encodedType.name();
    }

    /** Returns the DuckDB type that holds the values. A NUMERIC of variable scale is held as its text. */
    public String getDuckDbType() {
        if (kind == Kind.NUMERIC) {
            return scale == VARIABLE_SCALE ? "VARCHAR" : "DECIMAL(%d,%d)".formatted(precision, scale);
        }
        return kind.duckDbName;
    }

    /** Returns whether DuckDB treats some values with different text as equal: 0 and -0, or 1 day and 24 hours. */
    public boolean hasDistinctEqualValues() {
        return kind == Kind.REAL || kind == Kind.DOUBLE || kind == Kind.INTERVAL;
    }

    /** Returns an expression that is equal for two values of valueSql only if no query can tell them apart. */
    public String toIdentitySql(String valueSql) {
        return hasDistinctEqualValues() ? "CAST(" + valueSql + " AS VARCHAR)" : valueSql;
    }

    /** Returns the GROUP BY items that group by the identity of valueSql, and let the query select it. */
    public String toGroupingSql(String valueSql) {
        return hasDistinctEqualValues() ? valueSql + ", " + toIdentitySql(valueSql) : valueSql;
    }

    /** Returns an ORDER BY item that leaves valueSql intact. DuckDB decodes a sorted column from its key, where -0 is 0. */
    public String toSortKeySql(String valueSql) {
        return hasDistinctEqualValues() ? "least(" + valueSql + ")" : valueSql;
    }

    public boolean isTimestamp() {
        return kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMPTZ;
    }

    public boolean isInteger() {
        return kind == Kind.SMALLINT || kind == Kind.INTEGER || kind == Kind.BIGINT;
    }

    /** Returns whether DuckDB sums values of this type exactly, in any order. */
    public boolean isExactNumber() {
        return isInteger() || (kind == Kind.NUMERIC && scale != VARIABLE_SCALE);
    }

    /** The generated method is slow until the optimizing compiler reaches it. */
    @Override
    public boolean equals(@Nullable Object object) {
        return this == object
                || (object instanceof SqlType other
                        && kind == other.kind
                        && precision == other.precision
                        && scale == other.scale
                        && elementKind == other.elementKind
                        && Objects.equals(encodedType, other.encodedType));
    }

    /** Equal in every JVM, unlike an enum's, because the planner chooses a query's merge hub by it. */
    @Override
    public int hashCode() {
        return 31
                        * (31 * (31 * (31 * (31 + kind.name().hashCode()) + precision) + scale)
                                + String.valueOf(elementKind).hashCode())
                + Objects.hashCode(encodedType);
    }
}
