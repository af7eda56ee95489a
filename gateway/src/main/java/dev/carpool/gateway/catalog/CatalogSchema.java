package dev.carpool.gateway.catalog;

import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.sql.parser.SystemObjects;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The tables, functions and views of the emulated catalog, which are the same for all users. */
final class CatalogSchema {
    private static final Pattern TABLE = Pattern.compile("CREATE TABLE (\\S+) \\(([^;]*)\\);");
    private static final Pattern COLUMN = Pattern.compile("(\\w+) (\\w+)(\\[])?( NOT NULL)?");

    static final SystemObjects OBJECTS = SystemObjects.parse(readResource("functions.sql"));
    static final List<TableSchema> TABLES = TABLE.matcher(readResource("tables.sql"))
            .results()
            .map(table -> new TableSchema(
                    table.group(1),
                    COLUMN.matcher(table.group(2))
                            .results()
                            .map(CatalogSchema::toColumn)
                            .toList(),
                    List.of(),
                    null))
            .toList();

    static final Catalog CATALOG = Catalog.of(TABLES);

    private CatalogSchema() {}

    /** Returns the DuckDB statements that create the empty tables. */
    static String createTablesSql() {
        return TABLES.stream()
                .map(table -> table.columns().stream()
                        .map(CatalogSchema::toColumnSql)
                        .collect(Collectors.joining(
                                ", ", "CREATE TABLE " + SqlText.quoteIdentifier(table.name()) + " (", ");\n")))
                .collect(Collectors.joining());
    }

    static String readResource(String name) {
        try (InputStream input = Objects.requireNonNull(CatalogSchema.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ColumnSchema toColumn(MatchResult column) {
        SqlType type = OBJECTS.findType(column.group(2)).orElseThrow();
        return new ColumnSchema(
                column.group(1), column.group(3) == null ? type : type.toArrayType(), column.group(4) == null);
    }

    private static String toColumnSql(ColumnSchema column) {
        SqlType type = column.type();
        String zeroValue = type.isArray() ? "{}" : type.isString() ? "" : "0";
        return SqlText.quoteIdentifier(column.name()) + " " + type.getDuckDbType()
                + (column.isNullable() ? "" : " NOT NULL DEFAULT '" + zeroValue + "'");
    }
}
