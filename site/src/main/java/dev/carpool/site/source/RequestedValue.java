package dev.carpool.site.source;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.value.ArrayText;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value other than null, as a writer has sent it.
 *
 * @param text a string's content, or else the JSON without spaces. Numbers keep their spelling.
 * @param token the value's first token
 */
record RequestedValue(String text, JsonToken token) {
    /** Reads the value at the parser's current token, and leaves the parser at its last. Returns null for null. */
    static @Nullable RequestedValue readValue(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (!token.isStructStart()) {
            return token == JsonToken.VALUE_NULL ? null : new RequestedValue(parser.getText(), token);
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            generator.copyCurrentEvent(parser);
            while (!generator.getOutputContext().inRoot()) {
                if (parser.nextToken().isNumeric()) {
                    generator.writeNumber(parser.getText());
                } else {
                    generator.copyCurrentEvent(parser);
                }
            }
        }
        return new RequestedValue(text.toString(), token);
    }

    /** Returns PostgreSQL's input format. A JSON string already has that format, also for a json or array column. */
    String toInputText(SqlType type, ColumnSchema column) {
        if (token == JsonToken.VALUE_NUMBER_FLOAT && type.isInteger() && text.matches(".*[eE][-+]?[0-9]{1,2}")) {
            return new BigDecimal(text).toPlainString();
        }
        if (!token.isStructStart() || type.equals(SqlType.JSON) || type.equals(SqlType.JSONB)) {
            return text;
        }
        if (!type.isArray() || token != JsonToken.START_ARRAY) {
            throw new CarpoolException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "column \"%s\": expected a JSON scalar".formatted(column.declaredName()));
        }
        StringBuilder elements = new StringBuilder();
        try (JsonParser parser = Json.MAPPER.createParser(text)) {
            parser.nextToken();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                RequestedValue element = readValue(parser);
                elements.append(elements.isEmpty() ? "" : ",")
                        .append(
                                element == null
                                        ? "NULL"
                                        : ArrayText.quoteElement(element.toInputText(type.toElementType(), column)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return "{" + elements + "}";
    }
}
