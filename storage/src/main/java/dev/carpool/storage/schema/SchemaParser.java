package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a {@link Catalog} from PostgreSQL DDL, written by hand or by {@code pg_dump --schema-only}. It keeps columns,
 * types, NOT NULL and primary keys. It skips defaults, other constraints, partitions, and statements about other objects.
 */
public final class SchemaParser {
    private static final String SITE_COLUMN_PREFIX = "site_column.";
    private static final String DEFAULT_SITE_COLUMN = "site_id";
    private static final String[] CONSTRAINT_KEYWORDS = {"constraint", "primary", "unique", "check", "foreign"};
    private static final Set<String> SKIPPED_STATEMENTS = Set.of(
            "create",
            "alter",
            "drop",
            "comment",
            "set",
            "reset",
            "select",
            "grant",
            "revoke",
            "begin",
            "start",
            "commit",
            "end",
            "analyze",
            "vacuum",
            "do",
            "security");

    private final DdlCursor tokens;
    private final Map<String, TableDefinition> tables = new LinkedHashMap<>();

    private static final class TableDefinition {
        private final String name;
        private final Map<String, SqlType> columns = new LinkedHashMap<>();
        private final Set<String> notNullColumns = new HashSet<>();
        private final List<String> primaryKey = new ArrayList<>();

        TableDefinition(String name) {
            this.name = name;
        }
    }

    private SchemaParser(String ddl) {
        this.tokens = new DdlCursor(ddl);
    }

    /** Parses a script. Every table outside {@code referenceTables} is a site table. */
    public static Catalog parse(String ddl, Set<String> referenceTables, Settings settings) {
        SchemaParser parser = readSchema(ddl);
        for (String name : referenceTables) {
            if (!parser.tables.containsKey(name)) {
                throw createConfigurationError("Reference table \"%s\" is not in the schema".formatted(name));
            }
        }
        for (String key : settings.values().keySet()) {
            if (key.startsWith(SITE_COLUMN_PREFIX)) {
                String name = key.substring(SITE_COLUMN_PREFIX.length());
                if (!parser.tables.containsKey(name) || referenceTables.contains(name)) {
                    throw createConfigurationError(
                            "Setting %s does not name a site table of the schema".formatted(key));
                }
            }
        }
        return Catalog.of(parser.tables.values().stream()
                .map(table ->
                        buildTable(table, referenceTables.contains(table.name) ? null : getSiteColumn(table, settings)))
                .toList());
    }

    /** Returns the tables without deciding which are site tables, so each as a reference table. */
    public static List<TableSchema> parseTables(String ddl) {
        return readSchema(ddl).tables.values().stream()
                .map(table -> buildTable(table, null))
                .toList();
    }

    public static String getSiteColumnName(String tableName, Settings settings) {
        return settings.find(SITE_COLUMN_PREFIX + tableName).orElse(DEFAULT_SITE_COLUMN);
    }

    private static SchemaParser readSchema(String ddl) {
        SchemaParser parser = new SchemaParser(ddl);
        while (!parser.tokens.isAtEnd()) {
            parser.readStatement();
        }
        if (parser.tables.isEmpty()) {
            throw createConfigurationError("The schema has no CREATE TABLE statement");
        }
        return parser;
    }

    private void readStatement() {
        if (tokens.accept("create", "table") || tokens.accept("create", "unlogged", "table")) {
            readCreateTable();
        } else if (tokens.accept("alter", "table")) {
            readAlterTable();
        } else if (!tokens.isAtAny(";") && SKIPPED_STATEMENTS.stream().noneMatch(tokens.peek()::is)) {
            throw tokens.createSyntaxError("a DDL statement");
        }
        while (!tokens.isAtEnd() && !tokens.accept(";")) {
            if (tokens.isAtAny("create") && tokens.peek(1).is("table")) {
                throw tokens.createSyntaxError("\";\"");
            }
            tokens.skipGroup();
        }
    }

    private void readCreateTable() {
        tokens.accept("if", "not", "exists");
        TableDefinition table = new TableDefinition(tokens.readQualifiedName());
        if (tokens.accept("partition", "of")) {
            return;
        }
        checkNewName("table", table.name, tables.keySet());
        tables.put(table.name, table);
        tokens.expect("(");
        do {
            readTableElement(table);
        } while (tokens.accept(","));
        tokens.expect(")");
        if (tokens.isAtAny("inherits")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "INHERITS is not supported: table \"%s\"".formatted(table.name));
        }
    }

    private void readAlterTable() {
        tokens.accept("if", "exists");
        tokens.accept("only");
        // pg_dump also uses ALTER TABLE for views, sequences and partitions.
        TableDefinition table = tables.get(tokens.readQualifiedName());
        if (table == null) {
            return;
        }
        do {
            if (tokens.accept("add")) {
                tokens.accept("column");
                readTableElement(table);
            } else if (tokens.accept("attach", "partition")) {
                tables.remove(tokens.readQualifiedName());
            } else if (tokens.accept("alter")) {
                readAlterColumn(table);
            } else if (tokens.isAtAny("rename", "drop")) {
                throw createAlterError(table);
            }
            tokens.skipUntil(",", ";");
        } while (tokens.accept(","));
    }

    private void readAlterColumn(TableDefinition table) {
        tokens.accept("column");
        String column = tokens.expectLabel();
        if (tokens.accept("set", "not", "null")) {
            table.notNullColumns.add(column);
        } else if (tokens.accept("drop", "not", "null")) {
            table.notNullColumns.remove(column);
        } else if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            throw createAlterError(table);
        }
    }

    private void readTableElement(TableDefinition table) {
        if (tokens.isAtAny("like")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "LIKE is not supported: table \"%s\"".formatted(table.name));
        }
        boolean isExclusion = tokens.isAtAny("exclude")
                && (tokens.peek(1).is("using") || tokens.peek(1).is("("));
        if (!tokens.isAtAny(CONSTRAINT_KEYWORDS) && !isExclusion) {
            readColumn(table);
            return;
        }
        if (tokens.accept("constraint")) {
            tokens.expectLabel();
        }
        if (tokens.accept("primary", "key")) {
            List<String> key = new ArrayList<>();
            tokens.expect("(");
            do {
                key.add(tokens.expectLabel());
            } while (tokens.accept(","));
            tokens.expect(")");
            setPrimaryKey(table, key);
        }
        tokens.skipUntil(",", ")", ";");
    }

    private void readColumn(TableDefinition table) {
        String name = tokens.expectLabel();
        checkNewName("column", name, table.columns.keySet());
        if (tokens.peek().text().contains("serial")) {
            table.notNullColumns.add(name);
        }
        table.columns.put(name, ColumnTypes.read(tokens, table.name + "." + name));
        if (!tokens.isAtEnd()
                && !tokens.isAtAny(CONSTRAINT_KEYWORDS)
                && !tokens.isAtAny(
                        ",",
                        ")",
                        ";",
                        "not",
                        "null",
                        "default",
                        "references",
                        "generated",
                        "collate",
                        "compression",
                        "storage")) {
            throw tokens.createSyntaxError("a constraint or \",\" after column \"%s\"".formatted(name));
        }
        while (!tokens.isAtEnd() && !tokens.isAtAny(",", ")", ";")) {
            if (tokens.accept("not", "null") || tokens.accept("as", "identity")) {
                table.notNullColumns.add(name);
            } else if (tokens.accept("primary", "key")) {
                setPrimaryKey(table, List.of(name));
            } else {
                tokens.skipGroup();
            }
        }
    }

    private void setPrimaryKey(TableDefinition table, List<String> key) {
        if (!table.primaryKey.isEmpty() || Set.copyOf(key).size() < key.size()) {
            throw tokens.createError(
                    ErrorCode.SYNTAX_ERROR,
                    "table \"%s\" repeats its primary key or a key column".formatted(table.name));
        }
        table.primaryKey.addAll(key);
        table.notNullColumns.addAll(key);
    }

    /** DuckDB's names ignore case, and Carpool's own columns start with a dollar sign. */
    private void checkNewName(String objectKind, String name, Set<String> existingNames) {
        if (existingNames.stream().anyMatch(name::equalsIgnoreCase)) {
            throw tokens.createError(
                    ErrorCode.SYNTAX_ERROR, "%s \"%s\" is declared twice, ignoring case".formatted(objectKind, name));
        }
        if (name.startsWith("$") || name.equalsIgnoreCase("rowid")) {
            throw tokens.createError(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "the %s name \"%s\" is reserved".formatted(objectKind, name));
        }
    }

    private CarpoolException createAlterError(TableDefinition table) {
        return tokens.createError(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "ALTER TABLE cannot drop, rename or retype; declare table \"%s\" in its final form"
                        .formatted(table.name));
    }

    private static String getSiteColumn(TableDefinition table, Settings settings) {
        String column = getSiteColumnName(table.name, settings);
        SqlType type = table.columns.get(column);
        if (type == null
                || !List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT).contains(type)) {
            throw createConfigurationError(
                    ("Table \"%1$s\" has no integer column \"%2$s\". Name its site column with --set %3$s%1$s=COLUMN, or put"
                                    + " its data under site_0 or its name in the setting reference_tables to make it a reference table.")
                            .formatted(table.name, column, SITE_COLUMN_PREFIX));
        }
        return column;
    }

    private static TableSchema buildTable(TableDefinition table, @Nullable String siteColumn) {
        for (String key : table.primaryKey) {
            if (!table.columns.containsKey(key)) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" named in the primary key of table \"%s\" does not exist"
                                .formatted(key, table.name));
            }
        }
        List<ColumnSchema> columns = table.columns.entrySet().stream()
                .map(column -> new ColumnSchema(
                        column.getKey(),
                        column.getValue(),
                        !table.notNullColumns.contains(column.getKey())
                                && !column.getKey().equals(siteColumn)))
                .toList();
        return new TableSchema(table.name, columns, table.primaryKey, siteColumn);
    }

    private static CarpoolException createConfigurationError(String message) {
        return new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, message);
    }
}
