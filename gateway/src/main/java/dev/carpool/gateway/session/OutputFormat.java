package dev.carpool.gateway.session;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.gateway.types.ScalarType;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.function.ByteaFunctions;
import dev.carpool.sql.value.TimeZones;
import dev.carpool.sql.value.Values;
import java.time.ZoneId;

/** The settings that the text of a result's value depends on. */
record OutputFormat(ZoneId zone, boolean escapesBytea) {
    static OutputFormat of(SessionSettings settings) {
        return new OutputFormat(
                TimeZones.parseSessionZone(settings.getValue("timezone")),
                settings.getValue("bytea_output").equals("escape"));
    }

    /** Converts {@code text}, which may have any other format, to this one. */
    String convertValue(String text, WireType wireType) {
        boolean isBytea = wireType.scalar() == ScalarType.BYTEA;
        if (!isBytea && wireType.scalar() != ScalarType.TIMESTAMPTZ) {
            return text;
        }
        SqlType type = wireType.toSqlType();
        Object value = Values.parseInput(text, type, zone);
        return Values.formatOutput(isBytea && escapesBytea ? ByteaFunctions.escapeValue(value) : value, type, zone);
    }
}
