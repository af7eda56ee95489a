package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TypeName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A column or a domain, as far as the script has declared it. */
final class ColumnDefinition {
    private static final Set<String> CODE_POINT_COLLATIONS = Set.of("C", "POSIX", "ucs_basic", "default");

    /** Null if the type is not supported. */
    @Nullable
    SqlType type;

    /** Null unless the type keeps fewer fractional digits than microseconds. */
    @Nullable
    Integer timePrecision;

    boolean isNotNull;
    boolean isPrimaryKey;

    @Nullable
    String referencedTable;

    ColumnSchema.@Nullable DefaultValue defaultValue;
    /** Such as {@code type point}; null if the column is supported. */
    @Nullable
    String unsupportedItem;

    /** Why the default cannot be applied; null if it can. */
    @Nullable
    String defaultError;

    /** Returns the start of a column of this domain. */
    ColumnDefinition copy() {
        ColumnDefinition copy = new ColumnDefinition();
        copy.type = type;
        copy.timePrecision = timePrecision;
        copy.isNotNull = isNotNull;
        copy.defaultValue = defaultValue;
        copy.defaultError = defaultError;
        copy.unsupportedItem = unsupportedItem;
        return copy;
    }

    /** Reads everything that follows the type. */
    void readConstraints(DdlCursor tokens, ColumnTypes types) {
        while (!tokens.isAtEnd() && !tokens.isAtAny(",", ")", ";")) {
            if (tokens.accept("not", "null")) {
                isNotNull = true;
            } else if (tokens.accept("generated", "always", "as", "identity")
                    || tokens.accept("generated", "by", "default", "as", "identity")) {
                isNotNull = true;
                skipParenthesized(tokens);
            } else if (tokens.accept("primary", "key")) {
                isPrimaryKey = true;
                skipIndexParameters(tokens);
            } else if (tokens.accept("references")) {
                referencedTable = tokens.readQualifiedName().name();
                skipReferenceOptions(tokens);
            } else if (tokens.accept("collate")) {
                String collation = tokens.readQualifiedName().name();
                if (type != null) {
                    unsupportedItem = CODE_POINT_COLLATIONS.contains(collation)
                            ? null
                            : "collation \"%s\" (text is always in the C collation)".formatted(collation);
                }
            } else if (tokens.accept("default")) {
                readDefault(tokens, types);
                skipExpression(tokens, types);
            } else {
                if (tokens.isAtAny("generated")) {
                    defaultValue = null;
                    defaultError = "Carpool does not compute a generated column";
                }
                skipConstraint(tokens);
            }
        }
    }

    /** Any other token is an error: after a missing comma, skipping it would lose a column or change the key. */
    private static void skipConstraint(DdlCursor tokens) {
        if (tokens.accept("check") || tokens.accept("generated", "always", "as")) {
            skipParenthesized(tokens);
        } else if (tokens.accept("unique")) {
            skipNullTreatment(tokens);
            skipIndexParameters(tokens);
        } else if (tokens.isAtAny("constraint", "compression", "storage")) {
            tokens.next();
            tokens.expectLabel();
        } else if (tokens.isAtAny("null", "stored", "virtual")) {
            tokens.next();
        } else if (!acceptConstraintAttribute(tokens)) {
            throw tokens.createSyntaxError("a column constraint or \",\"");
        }
    }

    static boolean acceptConstraintAttribute(DdlCursor tokens) {
        if (tokens.isAtAny("initially")
                || (tokens.isAtAny("not", "no")
                        && tokens.peek(1).isAnyOf("deferrable", "enforced", "inherit", "valid"))) {
            tokens.next();
            tokens.expectLabel();
            return true;
        }
        return tokens.accept("deferrable") || tokens.accept("enforced");
    }

    static void skipIndexParameters(DdlCursor tokens) {
        while (tokens.accept("include") || tokens.accept("with")) {
            skipParenthesized(tokens);
        }
        if (tokens.accept("using", "index", "tablespace")) {
            tokens.expectLabel();
        }
    }

    static void skipNullTreatment(DdlCursor tokens) {
        var _ = tokens.accept("nulls", "distinct") || tokens.accept("nulls", "not", "distinct");
    }

    static void skipReferenceOptions(DdlCursor tokens) {
        skipParenthesized(tokens);
        if (tokens.accept("match")) {
            tokens.expectLabel();
        }
        while (tokens.accept("on", "delete") || tokens.accept("on", "update")) {
            var _ = tokens.accept("no") || tokens.accept("set");
            tokens.expectLabel();
            skipParenthesized(tokens);
        }
    }

    /** Stops at the first name that follows a complete operand. */
    private static void skipExpression(DdlCursor tokens, ColumnTypes types) {
        boolean needsOperand = true;
        int caseDepth = 0;
        while (!tokens.isAtEnd() && !tokens.isAtAny(",", ")", ";")) {
            Token token = tokens.peek();
            if (tokens.accept("::")) {
                types.readType(tokens);
            } else if (tokens.accept("at", "time", "zone")) {
                needsOperand = true;
            } else if (needsOperand
                    && token.isAnyOf("time", "timestamp", "double", "character")
                    && !tokens.peek(1).is(".")) {
                types.readType(tokens);
            } else if (token.isIdentifier()
                    && !needsOperand
                    && caseDepth == 0
                    && !token.is("to")
                    && !(TypeName.isIntervalField(token)
                            && (tokens.peek(-1).type() == Token.Type.STRING
                                    || tokens.peek(-1).is("to")))) {
                return;
            } else {
                caseDepth += token.is("case") ? 1 : token.is("end") ? -1 : 0;
                needsOperand = token.type() == Token.Type.OPERATOR || token.is(".");
                tokens.skipGroup();
            }
        }
    }

    static void skipParenthesized(DdlCursor tokens) {
        if (tokens.isAtAny("(")) {
            tokens.skipGroup();
        }
    }

    /** Keeps the expression at the cursor if it is a constant of the column's type. The cursor does not move. */
    void readDefault(DdlCursor tokens, ColumnTypes types) {
        dropDefault();
        try {
            defaultValue = type == null ? null : ConstantDefaults.evaluateDefault(tokens, types, this);
        } catch (CarpoolException e) {
            defaultError = e.getMessage();
        }
    }

    void dropDefault() {
        defaultValue = null;
        defaultError = null;
    }

    /** Returns whether the token may follow a column's type or default. */
    static boolean isConstraintStartOrEnd(Token token) {
        return token.type() == Token.Type.END
                || token.isAnyOf(",", ")", ";", "constraint", "primary", "unique", "check", "not", "null", "default")
                || token.isAnyOf("references", "generated", "collate", "compression", "storage");
    }
}
