package dev.carpool.core.query;

import dev.carpool.core.catalog.SqlType;

/** A column of an answer. */
public record ResultColumn(String name, SqlType type) {}
