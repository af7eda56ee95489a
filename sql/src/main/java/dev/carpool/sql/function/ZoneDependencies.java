package dev.carpool.sql.function;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.expression.Expression;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.ZoneDatabase;
import java.util.List;
import java.util.Optional;

/** Finds the bundled time zone rules that the arguments of a call can name. */
final class ZoneDependencies {
    private ZoneDependencies() {}

    /**
     * Returns the digest of the zone that a constant argument names, or of all zones if the argument can name any. It is
     * empty for a call without such an argument, and for a fixed offset or a POSIX zone.
     */
    static Optional<String> findArgumentDigest(String functionName, List<Expression> arguments, SqlType resultType) {
        return switch (functionName) {
            case "timezone" -> findZoneDigest(arguments.getFirst());
            case "date_trunc" -> arguments.size() == 3 ? findZoneDigest(arguments.getLast()) : Optional.empty();
            case "cast" ->
                toScalarType(resultType).kind() == Kind.TIMESTAMPTZ
                                && toScalarType(arguments.getFirst().type()).isString()
                        ? Optional.of(ZoneDatabase.getDigest())
                        : Optional.empty();
            default -> Optional.empty();
        };
    }

    private static Optional<String> findZoneDigest(Expression zone) {
        if (zone.type().kind() == Kind.INTERVAL) {
            return Optional.empty();
        }
        try {
            return Literals.findValue(zone) instanceof String name
                    ? ZoneDatabase.findDigest(TimeZones.parseZone(name))
                    : Optional.of(ZoneDatabase.getDigest());
        } catch (CarpoolException _) {
            // Another database may have a zone of this name.
            return Optional.of(ZoneDatabase.getDigest());
        }
    }

    private static SqlType toScalarType(SqlType type) {
        return type.isArray() ? type.toElementType() : type;
    }
}
