package dev.carpool.gateway.types;

import dev.carpool.core.catalog.SqlType.Kind;
import java.util.Locale;

/** The rows of {@code pg_type} that clients can meet, with PostgreSQL's object ids. */
public enum ScalarType {
    BOOL(16, 1000, 1, "boolean", 'B', Kind.BOOLEAN),
    INT8(20, 1016, 8, "bigint", 'N', Kind.BIGINT),
    INT2(21, 1005, 2, "smallint", 'N', Kind.SMALLINT),
    INT4(23, 1007, 4, "integer", 'N', Kind.INTEGER),
    TEXT(25, 1009, -1, "text", 'S', Kind.TEXT),
    FLOAT4(700, 1021, 4, "real", 'N', Kind.REAL),
    FLOAT8(701, 1022, 8, "double precision", 'N', Kind.DOUBLE),
    VARCHAR(1043, 1015, -1, "character varying", 'S', Kind.VARCHAR),
    DATE(1082, 1182, 4, "date", 'D', Kind.DATE),
    TIME(1083, 1183, 8, "time without time zone", 'D', Kind.TIME),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone", 'D', Kind.TIMESTAMP),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone", 'D', Kind.TIMESTAMPTZ),
    INTERVAL(1186, 1187, 16, "interval", 'T', Kind.INTERVAL),
    NUMERIC(1700, 1231, -1, "numeric", 'N', Kind.NUMERIC),
    UUID(2950, 2951, 16, "uuid", 'U', Kind.UUID),

    NAME(19, 1003, 64, "name", 'S', Kind.TEXT),
    OID(26, 1028, 4, "oid", 'N', Kind.BIGINT),
    JSON(114, 199, -1, "json", 'U', Kind.TEXT),
    JSONB(3802, 3807, -1, "jsonb", 'U', Kind.TEXT),
    BYTEA(17, 1001, -1, "bytea", 'U', Kind.TEXT),
    BPCHAR(1042, 1014, -1, "character", 'S', Kind.TEXT);

    private final int oid;
    private final int arrayOid;
    private final int length;
    private final String sqlName;
    private final char category;
    private final Kind kind;

    ScalarType(int oid, int arrayOid, int length, String sqlName, char category, Kind kind) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.length = length;
        this.sqlName = sqlName;
        this.category = category;
        this.kind = kind;
    }

    public int getOid() {
        return oid;
    }

    public int getArrayOid() {
        return arrayOid;
    }

    /** Returns {@code typlen}: the size in bytes, or -1 if it varies. */
    public int getLength() {
        return length;
    }

    /** Returns {@code typname}. */
    public String getInternalName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the name that {@code format_type} gives. */
    public String getSqlName() {
        return sqlName;
    }

    /** Returns {@code typcategory}. */
    public char getCategory() {
        return category;
    }

    public Kind getKind() {
        return kind;
    }
}
