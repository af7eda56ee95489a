package dev.carpool.sql.value;

import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.value.JsonText;
import dev.carpool.storage.value.ValueParser;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * A value that is held as text, but does not compare as that text: an enum label, a jsonb value, or a character value
 * with its padding.
 */
public record TypedText(String text, SqlType type) {
    /** Returns text whose byte order is the order of the values. It contains no space. */
    public String getSortKey() {
        if (type.equals(SqlType.JSONB)) {
            // PostgreSQL stores a scalar as an array of one element, so an empty array sorts before the scalars.
            return text.equals("[]") ? "0" : "1" + getJsonbSortKey(text);
        }
        return type.findEnumLabels()
                .map(labels -> HexFormat.of().toHexDigits(labels.indexOf(text)))
                .orElseGet(() -> toHex(removePadding()));
    }

    public String removePadding() {
        return type.isBlankPadded() ? ValueParser.parse(text, Types.CHARACTER) : text;
    }

    @Override
    public String toString() {
        return text;
    }

    private static String getJsonbSortKey(String json) {
        JsonText.Type type = JsonText.getType(json);
        String content = switch (type) {
            case NULL, BOOLEAN -> json;
            case STRING -> toHex(Objects.requireNonNull(JsonText.toSqlText(json)));
            case NUMBER -> Numerics.toSortKey(new BigDecimal(json));
            case ARRAY, OBJECT -> {
                List<JsonText.Member> members = JsonText.getMembers(json);
                yield HexFormat.of().toHexDigits(members.size())
                        + members.stream()
                                .map(member -> toHex(member.key()) + "!" + getJsonbSortKey(member.value()))
                                .collect(Collectors.joining());
            }
        };
        return List.of(JsonText.Type.values()).indexOf(type) + content + "!";
    }

    private static String toHex(String text) {
        return HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8));
    }
}
