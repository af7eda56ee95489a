package dev.carpool.storage.schema;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.SqlType.Kind;
import dev.carpool.core.syntax.Token;
import dev.carpool.core.syntax.TypeName;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the types of columns, and remembers the domains and enums that the script declares. */
final class ColumnTypes {
    private static final int MICROSECOND_DIGITS = 6;

    private final Map<QualifiedName, ColumnDefinition> domains = new LinkedHashMap<>();
    private final Map<QualifiedName, List<String>> enumLabels = new LinkedHashMap<>();

    /** Reads what follows CREATE DOMAIN. */
    void readDomain(DdlCursor tokens) {
        QualifiedName name = tokens.readQualifiedName();
        tokens.accept("as");
        ColumnDefinition domain = readType(tokens);
        domain.readConstraints(tokens, this);
        domains.put(name, domain);
    }

    /** Reads what follows ALTER DOMAIN. A change of its default or nullability would also apply to earlier columns. */
    void checkDomainAlteration(DdlCursor tokens) {
        QualifiedName name = tokens.readQualifiedName();
        if (findDeclared(domains, name).isPresent()
                && tokens.isAtAny("set", "drop")
                && tokens.peek(1).isAnyOf("default", "not")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "ALTER DOMAIN cannot change a default or NOT NULL; declare domain \"%s\" in its final form"
                            .formatted(name));
        }
    }

    /** Reads what follows ALTER TYPE. */
    void checkEnumAlteration(DdlCursor tokens) {
        QualifiedName name = tokens.readQualifiedName();
        if (findDeclared(enumLabels, name).isPresent() && tokens.isAtAny("add", "rename")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "ALTER TYPE cannot add or rename; declare enum \"%s\" in its final form".formatted(name));
        }
    }

    /** Reads what follows CREATE TYPE. */
    void readEnum(DdlCursor tokens) {
        QualifiedName name = tokens.readQualifiedName();
        if (tokens.accept("as", "enum")) {
            enumLabels.put(
                    name,
                    tokens.accept("(", ")")
                            ? List.of()
                            : tokens.parseParenthesizedList(() -> tokens.next().text()));
        }
    }

    /** Returns a column that has the type at the cursor, and the constraints of its domain. */
    ColumnDefinition readType(DdlCursor tokens) {
        Token first = tokens.peek();
        String namespace = null;
        while (tokens.peek(1).is(".")) {
            namespace = tokens.expectLabel();
            tokens.expect(".");
        }
        TypeName typeName = TypeName.parse(tokens);
        boolean hasValidModifiers = typeName.modifiers().stream().allMatch(modifier -> modifier >= 0);
        while (TypeName.isIntervalField(tokens.peek()) || tokens.isAtAny("to", "(")) {
            hasValidModifiers = false;
            tokens.skipGroup();
        }
        boolean isArray = tokens.isAtAny("[", "array");
        while (tokens.isAtAny("[", "array")) {
            tokens.skipGroup();
        }
        boolean isBuiltIn = namespace == null && findType(typeName.name(), typeName.modifiers()) != null;
        QualifiedName name = new QualifiedName(isBuiltIn ? "pg_catalog" : namespace, typeName.name());
        ColumnDefinition column =
                findDeclared(domains, name).map(ColumnDefinition::copy).orElse(null);
        if (column == null) {
            column = new ColumnDefinition();
            Optional<List<String>> labels = findDeclared(enumLabels, name);
            if (labels.isPresent()) {
                column.type = SqlType.ofEncoded(name.name(), labels.get());
            } else if (hasValidModifiers) {
                column.type = findType(name.name(), typeName.modifiers());
                column.isNotNull = name.name().contains("serial");
                column.timePrecision = typeName.modifiers().stream()
                        .filter(digitCount -> name.name().matches("time.*|interval") && digitCount < MICROSECOND_DIGITS)
                        .findFirst()
                        .orElse(null);
            }
        }
        if (isArray) {
            column.type = column.type == null || column.type.isArray() ? null : column.type.toArrayType();
            // The NOT NULL and the default of a domain do not apply to an array of it.
            column.isNotNull = false;
            column.dropDefault();
        }
        if (column.type == null) {
            column.unsupportedItem = "type " + tokens.getSourceFrom(first);
        }
        return column;
    }

    /** Of several types with that name, prefers the one in the same namespace. */
    private static <T> Optional<T> findDeclared(Map<QualifiedName, T> declared, QualifiedName name) {
        return declared.entrySet().stream()
                .filter(entry -> entry.getKey().matches(name))
                .min(Comparator.comparing(entry -> !getNamespace(entry.getKey()).equals(getNamespace(name))))
                .map(Map.Entry::getValue);
    }

    private static String getNamespace(QualifiedName name) {
        return Objects.requireNonNullElse(name.namespace(), "public");
    }

    private static @Nullable SqlType findType(String name, List<Integer> modifiers) {
        int first = modifiers.isEmpty() ? 0 : modifiers.getFirst();
        return switch (name) {
            case "bool" -> SqlType.BOOLEAN;
            case "int2", "smallserial", "serial2" -> SqlType.SMALLINT;
            case "int4", "serial", "serial4" -> SqlType.INTEGER;
            case "int8", "bigserial", "serial8" -> SqlType.BIGINT;
            case "numeric" -> findNumericType(modifiers);
            case "float4" -> SqlType.of(Kind.REAL);
            case "float8" -> SqlType.DOUBLE;
            case "text" -> SqlType.TEXT;
            case "varchar" -> new SqlType(Kind.VARCHAR, first, 0);
            case "bpchar" -> first > 0 ? SqlType.character(first) : null;
            case "date" -> SqlType.DATE;
            case "time" -> findTimeType(Kind.TIME, first);
            case "timestamp" -> findTimeType(Kind.TIMESTAMP, first);
            case "timestamptz" -> findTimeType(Kind.TIMESTAMPTZ, first);
            case "interval" -> findTimeType(Kind.INTERVAL, first);
            case "uuid" -> SqlType.of(Kind.UUID);
            case "bytea" -> SqlType.BYTEA;
            case "json" -> SqlType.JSON;
            case "jsonb" -> SqlType.JSONB;
            default -> null;
        };
    }

    private static @Nullable SqlType findNumericType(List<Integer> modifiers) {
        if (modifiers.isEmpty()) {
            return SqlType.numeric(0, SqlType.VARIABLE_SCALE);
        }
        int precision = modifiers.getFirst();
        int scale = modifiers.size() > 1 ? modifiers.get(1) : 0;
        return precision >= 1 && precision <= SqlType.MAX_PRECISION && scale <= precision
                ? SqlType.numeric(precision, scale)
                : null;
    }

    private static @Nullable SqlType findTimeType(Kind kind, int fractionalDigits) {
        return fractionalDigits <= MICROSECOND_DIGITS ? SqlType.of(kind) : null;
    }
}
