package dev.carpool.gateway.types;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.sql.value.SystemTypes;
import dev.carpool.sql.value.Types;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column or parameter in the PostgreSQL protocol: a scalar, or an array of one dimension.
 *
 * @param scalar decides the formats of a value or element. It is TEXT for an enum, which has its own oid.
 */
public record WireType(ScalarType scalar, boolean isArray, int oid) {
    public static final WireType TEXT = new WireType(ScalarType.TEXT, false);
    private static final int UNKNOWN_OID = 705;

    private static final int FIRST_ENUM_OID = 1 << 30;

    public WireType(ScalarType scalar, boolean isArray) {
        this(scalar, isArray, isArray ? scalar.getArrayOid() : scalar.getOid());
    }

    public static WireType of(SqlType type) {
        SqlType element = type.isArray() ? type.toElementType() : type;
        if (SystemTypes.isVector(type) || SystemTypes.isObjectId(element)) {
            return TEXT;
        }
        if (Types.isEnum(element)) {
            // The oid depends only on the name, so that all coordinators agree on it, also after a label is added.
            int enumOid =
                    FIRST_ENUM_OID + 2 * Math.floorMod(element.getPostgresName().hashCode(), FIRST_ENUM_OID / 2);
            return new WireType(ScalarType.TEXT, type.isArray(), enumOid + (type.isArray() ? 1 : 0));
        }
        return new WireType(ScalarType.valueOf(Types.getName(element).toUpperCase(Locale.ROOT)), type.isArray());
    }

    /** Returns the type that a client declared for a parameter, or null if it left the type open. */
    public static @Nullable WireType fromOid(int oid) {
        if (oid == 0 || oid == UNKNOWN_OID) {
            return null;
        }
        if (oid >= FIRST_ENUM_OID) {
            return new WireType(ScalarType.TEXT, oid % 2 == 1, oid);
        }
        for (ScalarType scalar : ScalarType.values()) {
            if (scalar.getOid() == oid || scalar.getArrayOid() == oid) {
                return new WireType(scalar, scalar.getArrayOid() == oid);
            }
        }
        throw new CarpoolException(
                ErrorCode.FEATURE_NOT_SUPPORTED, "the type with OID %d is not supported".formatted(oid));
    }

    /** Returns whether this is an enum or an array of one. Only a schema can tell which. */
    public boolean isEnum() {
        return oid >= FIRST_ENUM_OID;
    }

    public int getLength() {
        return isArray ? -1 : scalar.getLength();
    }

    public SqlType toSqlType() {
        SqlType element = Types.findByName(scalar.getInternalName()).orElse(SqlType.of(scalar.getKind()));
        return isArray ? element.toArrayType() : element;
    }
}
