package dev.carpool.sql.parser;

import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TypeName;
import dev.carpool.storage.value.TimeUnit;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses the type of a cast or of a typed literal. */
final class CastTargetParser {
    private final TokenStream tokens;

    CastTargetParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Parses a literal such as {@code DATE '2026-01-01'}, if one comes next. */
    Optional<Node> parseTypedLiteral() {
        int length = 1;
        if (tokens.peek().isAnyOf("timestamp", "time", "interval", "numeric", "decimal", "varchar", "char")
                && tokens.peek(1).is("(")) {
            length += tokens.peek(3).is(",") ? 5 : 3;
        }
        if (tokens.peek(length).isAnyOf("with", "without")
                && tokens.peek(length + 1).is("time")) {
            length += 3;
        } else if (tokens.peek(1).isAnyOf("precision", "varying")) {
            length++;
        }
        boolean hasValue = tokens.peek(length).type() == Token.Type.STRING;
        if (!hasValue || !Keywords.isFunctionName(tokens.peek().text())) {
            return Optional.empty();
        }
        Node.Cast type = parseCastTarget(Node.Constant.NULL);
        Node value = new Node.Constant(Node.ConstantKind.STRING, tokens.expect(Token.Type.STRING));
        TimeUnit unit = type.typeName().equals("interval") ? parseIntervalQualifier() : null;
        return Optional.of(new Node.Cast(value, type.typeName(), type.modifiers(), unit, false));
    }

    /** Parses a type name, and returns the cast of value to it. */
    Node.Cast parseCastTarget(Node value) {
        if (tokens.peek(1).is(".")) {
            // Carpool has one schema, which stands for each schema of the stores.
            tokens.expectLabel();
            tokens.expect(".");
        }
        TypeName type = TypeName.parse(tokens);
        String name = type.name().equals("name") ? "text" : type.name();
        TimeUnit unit = name.equals("interval") ? parseIntervalQualifier() : null;
        boolean isArray = tokens.accept("[", "]") || tokens.accept("array");
        if (isArray && unit != null && unit != TimeUnit.SECOND) {
            throw unsupported("an array of intervals with the qualifier " + unit);
        }
        return new Node.Cast(value, name, type.modifiers(), unit, isArray);
    }

    private @Nullable TimeUnit parseIntervalQualifier() {
        if (!TypeName.isIntervalField(tokens.peek())) {
            return null;
        }
        Token first = tokens.next();
        if (first.is("minute") && tokens.peek().is("to")) {
            throw unsupported("the interval qualifier MINUTE TO SECOND");
        }
        TimeUnit unit = TimeUnit.parse(tokens.accept("to") ? tokens.expect(Token.Type.WORD) : first.text());
        if (unit == TimeUnit.SECOND && tokens.peek().is("(")) {
            throw unsupported("a precision after the interval qualifier SECOND");
        }
        return unit;
    }
}
