package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Token;
import dev.carpool.storage.value.ValueParser;
import java.util.Optional;

/** Recognizes a DEFAULT that is one literal, with an optional sign, parentheses and a cast. */
final class ConstantDefaults {
    private ConstantDefaults() {}

    static Optional<ColumnSchema.DefaultValue> find(DdlCursor tokens, SqlType type) {
        int offset = tokens.peek().is("(") ? 1 : 0;
        String sign =
                tokens.peek(offset).isAnyOf("-", "+") ? tokens.peek(offset++).text() : "";
        Token literal = tokens.peek(offset++);
        boolean isLiteral = literal.type() == Token.Type.NUMBER
                || (sign.isEmpty()
                        && (literal.type() == Token.Type.STRING || literal.isAnyOf("true", "false", "null")));
        if (!isLiteral || (tokens.peek().is("(") && !tokens.peek(offset++).is(")"))) {
            return Optional.empty();
        }
        if (tokens.peek(offset).is("::")) {
            // The type has no modifiers, which could round the value.
            do {
                offset++;
            } while (!ColumnDefinition.isConstraintStartOrEnd(tokens.peek(offset))
                    && (tokens.peek(offset).isIdentifier()
                            || tokens.peek(offset).isAnyOf(".", "[", "]")));
        }
        if (!ColumnDefinition.isConstraintStartOrEnd(tokens.peek(offset))) {
            return Optional.empty();
        }
        if (literal.is("null")) {
            return Optional.of(new ColumnSchema.DefaultValue(null));
        }
        try {
            ValueParser.parse(sign + literal.text(), type);
            return Optional.of(new ColumnSchema.DefaultValue(sign + literal.text()));
        } catch (CarpoolException e) {
            // A literal such as 'now' or 'infinity' is not a value that a site can store.
            return Optional.empty();
        }
    }
}
