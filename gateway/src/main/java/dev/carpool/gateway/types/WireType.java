package dev.carpool.gateway.types;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.Types;
import org.jspecify.annotations.Nullable;

/** The type of a column or parameter in the PostgreSQL protocol: a scalar, or an array of one dimension. */
public record WireType(ScalarType scalar, boolean isArray) {
    public static final WireType TEXT = new WireType(ScalarType.TEXT, false);
    public static final WireType TEXT_ARRAY = new WireType(ScalarType.TEXT, true);
    private static final int UNKNOWN_OID = 705;

    public static WireType of(SqlType type) {
        if (type.isBlankPadded()) {
            return new WireType(ScalarType.BPCHAR, false);
        }
        SqlType.Kind elementKind = type.elementKind();
        return new WireType(ScalarType.of(elementKind == null ? type.kind() : elementKind), elementKind != null);
    }

    /** Returns the type that a client declared for a parameter, or null if it left the type open. */
    public static @Nullable WireType fromOid(int oid) {
        if (oid == 0 || oid == UNKNOWN_OID) {
            return null;
        }
        for (ScalarType scalar : ScalarType.values()) {
            if (scalar.getOid() == oid || scalar.getArrayOid() == oid) {
                return new WireType(scalar, scalar.getArrayOid() == oid);
            }
        }
        throw new CarpoolException(
                ErrorCode.FEATURE_NOT_SUPPORTED, "the type with OID %d is not supported".formatted(oid));
    }

    public int getOid() {
        return isArray ? scalar.getArrayOid() : scalar.getOid();
    }

    public int getLength() {
        return isArray ? -1 : scalar.getLength();
    }

    public SqlType toSqlType() {
        if (isArray) {
            return Types.toArrayType(SqlType.of(scalar.getKind()));
        }
        return scalar == ScalarType.NUMERIC ? Types.NUMERIC : SqlType.of(scalar.getKind());
    }
}
