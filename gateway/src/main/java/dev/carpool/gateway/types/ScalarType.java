package dev.carpool.gateway.types;

import dev.carpool.core.catalog.SqlType.Kind;
import java.util.Locale;

/** The rows of {@code pg_type} that clients can meet, with PostgreSQL's object ids. */
public enum ScalarType {
    BOOL(16, 1000, 1, "boolean", Kind.BOOLEAN),
    INT8(20, 1016, 8, "bigint", Kind.BIGINT),
    INT2(21, 1005, 2, "smallint", Kind.SMALLINT),
    INT4(23, 1007, 4, "integer", Kind.INTEGER),
    TEXT(25, 1009, -1, "text", Kind.TEXT),
    FLOAT4(700, 1021, 4, "real", Kind.REAL),
    FLOAT8(701, 1022, 8, "double precision", Kind.DOUBLE),
    VARCHAR(1043, 1015, -1, "character varying", Kind.VARCHAR),
    DATE(1082, 1182, 4, "date", Kind.DATE),
    TIME(1083, 1183, 8, "time without time zone", Kind.TIME),
    TIMESTAMP(1114, 1115, 8, "timestamp without time zone", Kind.TIMESTAMP),
    TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone", Kind.TIMESTAMPTZ),
    INTERVAL(1186, 1187, 16, "interval", Kind.INTERVAL),
    NUMERIC(1700, 1231, -1, "numeric", Kind.NUMERIC),
    UUID(2950, 2951, 16, "uuid", Kind.UUID),

    NAME(19, 1003, 64, "name", Kind.TEXT),
    OID(26, 1028, 4, "oid", Kind.BIGINT),
    JSON(114, 199, -1, "json", Kind.TEXT),
    JSONB(3802, 3807, -1, "jsonb", Kind.TEXT),
    BYTEA(17, 1001, -1, "bytea", Kind.TEXT),
    BPCHAR(1042, 1014, -1, "character", Kind.TEXT);

    private final int oid;
    private final int arrayOid;
    private final int length;
    private final String sqlName;
    private final Kind kind;

    ScalarType(int oid, int arrayOid, int length, String sqlName, Kind kind) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.length = length;
        this.sqlName = sqlName;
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

    public Kind getKind() {
        return kind;
    }
}
