package dev.carpool.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table.
 *
 * @param name never reused within the table; see {@link Catalog}
 * @param declaredName the name in the schema file, in users' SQL and at the sources
 * @param defaultValue the value at a site whose source lacks the column; null if the schema declares none
 * @param addedVersion the catalog version that added the column to an existing table; otherwise 0
 * @param initialValue the default with which the column was added, which an embedded site gives to its earlier rows
 * @param timePrecision the fractional digits that a new time, timestamp or interval may have, if the type declares under 6
 * @param defaultError why a declared default or generation expression has no value here, so that a row cannot omit the column
 */
public record ColumnSchema(
        String name,
        SqlType type,
        boolean isNullable,
        String declaredName,
        @Nullable DefaultValue defaultValue,
        long addedVersion,
        @Nullable DefaultValue initialValue,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer timePrecision,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String defaultError) {
    /** A constant in PostgreSQL's text format; {@code text} is null for {@code DEFAULT NULL}. */
    public record DefaultValue(@Nullable String text) {}

    public ColumnSchema {
        // Version 1 of node.json has no declared_name.
        declaredName = Objects.requireNonNullElse(declaredName, name);
    }

    public ColumnSchema(String name, SqlType type, boolean isNullable) {
        this(name, type, isNullable, name, null, 0, null, null, null);
    }

    public ColumnSchema withDefault(@Nullable DefaultValue newDefault) {
        return new ColumnSchema(
                name,
                type,
                isNullable,
                declaredName,
                newDefault,
                addedVersion,
                initialValue,
                timePrecision,
                defaultError);
    }

    ColumnSchema withDeclaredName(String newName) {
        return new ColumnSchema(
                name, type, isNullable, newName, defaultValue, addedVersion, initialValue, timePrecision, defaultError);
    }

    public ColumnSchema withTimePrecision(@Nullable Integer digitCount) {
        return new ColumnSchema(
                name,
                type,
                isNullable,
                declaredName,
                defaultValue,
                addedVersion,
                initialValue,
                digitCount,
                defaultError);
    }

    public ColumnSchema withDefaultError(@Nullable String error) {
        return new ColumnSchema(
                name, type, isNullable, declaredName, defaultValue, addedVersion, initialValue, timePrecision, error);
    }

    /** Returns whether a row that omits this column gets neither a default nor a valid NULL. */
    public boolean requiresValue() {
        return defaultError != null || (!isNullable && (defaultValue == null || defaultValue.text() == null));
    }

    /** Throws if a row that omits this column cannot get its declared default. */
    public void checkDefault() {
        if (defaultError != null) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "column \"%s\" needs a value, since it has an unsupported default: %s"
                            .formatted(declaredName, defaultError));
        }
    }

    /** Returns whether two versions of a table's column hold the same values: it was at most widened between them. */
    public boolean isSameColumn(ColumnSchema other) {
        return addedVersion == other.addedVersion
                && (declaredName.equals(other.declaredName) || SchemaNames.isSameLongName(name, other.name));
    }
}
