package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Token;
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

    /** Why the constant default cannot be applied; null if it can. */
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
            if (tokens.accept("not", "null") || tokens.accept("as", "identity")) {
                isNotNull = true;
            } else if (tokens.accept("primary", "key")) {
                isPrimaryKey = true;
            } else if (tokens.accept("references")) {
                referencedTable = tokens.readQualifiedName().name();
            } else if (tokens.accept("collate")) {
                String collation = tokens.readQualifiedName().name();
                if (type != null) {
                    unsupportedItem = CODE_POINT_COLLATIONS.contains(collation)
                            ? null
                            : "collation \"%s\" (text is always in the C collation)".formatted(collation);
                }
            } else if (!tokens.peek(-1).isAnyOf("set", "by") && tokens.accept("default")) {
                readDefault(tokens, types);
            } else {
                tokens.skipGroup();
            }
        }
    }

    /** Keeps the expression at the cursor if it is a constant of the column's type. The cursor does not move. */
    void readDefault(DdlCursor tokens, ColumnTypes types) {
        dropDefault();
        try {
            defaultValue = type == null
                    ? null
                    : ConstantDefaults.find(tokens, types, this).orElse(null);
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
