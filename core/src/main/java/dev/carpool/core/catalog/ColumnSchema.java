package dev.carpool.core.catalog;

/** A column of a table. */
public record ColumnSchema(String name, SqlType type, boolean isNullable) {}
