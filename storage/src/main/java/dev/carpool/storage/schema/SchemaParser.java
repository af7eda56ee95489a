package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.DateKeys;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SourceSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Reads a {@link Catalog} from PostgreSQL DDL, written by hand or by {@code pg_dump --schema-only}. It keeps columns,
 * types, NOT NULL, constant defaults and primary keys, and finds date keys from foreign keys. It skips other constraints,
 * partitions and other objects.
 */
public final class SchemaParser {
    private static final String DEFAULT_SITE_COLUMN = Settings.EMPTY.get(SourceSettings.SITE_COLUMN);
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
    private final ColumnTypes types = new ColumnTypes();
    private final List<TableDefinition> tables = new ArrayList<>();
    private final List<QualifiedName> createdNames = new ArrayList<>();
    private final List<String> excludedNames;
    private final Set<String> declaredNames = new HashSet<>();

    private SchemaParser(String ddl, Settings settings) {
        this.tokens = new DdlCursor(ddl);
        this.excludedNames = settings.get(SourceSettings.SCHEMA_EXCLUDE);
    }

    /** Parses a script. Every table outside {@code referenceTables} is a site table. */
    public static Catalog parse(String ddl, Set<String> referenceTables, Settings settings) {
        List<TableDefinition> definitions = parseDefinitions(ddl, settings);
        List<TableSchema> tables =
                definitions.stream().map(TableDefinition::build).toList();
        List<String> names = tables.stream().map(TableSchema::name).toList();
        for (String name : referenceTables) {
            if (!names.contains(name)) {
                throw createConfigurationError("Reference table \"%s\" is not in the schema".formatted(name));
            }
        }
        for (String name : settings.getQualifiers(SourceSettings.SITE_COLUMN)) {
            if (!names.contains(name) || referenceTables.contains(name)) {
                throw createConfigurationError(
                        "Setting site_column.%s does not name a site table of the schema".formatted(name));
            }
        }
        return Catalog.of(DateKeys.assignKeys(
                        tables.stream()
                                .map(table ->
                                        referenceTables.contains(table.name()) ? table : toSiteTable(table, settings))
                                .toList(),
                        definitions.stream()
                                .flatMap(TableDefinition::streamForeignKeys)
                                .collect(Collectors.toSet()))
                .stream()
                .map(DateKeys::assignTimestamp)
                .toList());
    }

    /** Returns the tables without deciding which are site tables, so each as a reference table. */
    public static List<TableSchema> parseTables(String ddl, Settings settings) {
        return parseDefinitions(ddl, settings).stream()
                .map(TableDefinition::build)
                .toList();
    }

    private static List<TableDefinition> parseDefinitions(String ddl, Settings settings) {
        SchemaParser parser = new SchemaParser(ddl, settings);
        while (!parser.tokens.isAtEnd()) {
            parser.readStatement();
        }
        parser.tables.removeIf(
                table -> parser.isExcluded(table.name.toString()) || parser.isExcluded(table.name.name()));
        parser.checkTables();
        return parser.tables;
    }

    public static String getSiteColumnName(String tableName, Settings settings) {
        return settings.findQualified(SourceSettings.SITE_COLUMN, tableName).orElseThrow();
    }

    private void readStatement() {
        if (tokens.accept("create", "table") || tokens.accept("create", "unlogged", "table")) {
            readCreateTable();
        } else if (tokens.accept("alter", "table")) {
            readAlterTable();
        } else if (tokens.accept("create", "domain")) {
            types.readDomain(tokens);
        } else if (tokens.accept("alter", "domain")) {
            types.checkDomainAlteration(tokens);
        } else if (tokens.accept("create", "type")) {
            types.readEnum(tokens);
        } else if (tokens.accept("alter", "type")) {
            types.checkEnumAlteration(tokens);
        } else if (tokens.accept("drop", "table")) {
            readDropTable();
        } else if (tokens.accept("create", "view")
                || tokens.accept("create", "or", "replace", "view")
                || tokens.accept("create", "foreign", "table")) {
            tokens.accept("if", "not", "exists");
            createdNames.add(tokens.readQualifiedName());
        } else if (!tokens.isAtAny(";") && SKIPPED_STATEMENTS.stream().noneMatch(tokens.peek()::is)) {
            throw tokens.createSyntaxError("a DDL statement");
        }
        while (!tokens.isAtEnd() && !tokens.accept(";")) {
            if (tokens.accept("begin", "atomic") && !tokens.isAtAny("end")) {
                while (!tokens.accept(";", "end")) {
                    tokens.skipGroup();
                }
            } else {
                tokens.skipGroup();
            }
        }
    }

    private void readCreateTable() {
        tokens.accept("if", "not", "exists");
        QualifiedName name = tokens.readQualifiedName();
        createdNames.add(name);
        if (!tokens.accept("partition", "of")) {
            tables.add(new TableDefinition(name, tokens, types, this::isExcluded));
            tables.getLast().readDefinition();
        }
    }

    private void readDropTable() {
        tokens.accept("if", "exists");
        do {
            QualifiedName name = tokens.readQualifiedName();
            tables.stream().filter(table -> table.name.matches(name)).forEach(TableDefinition::addDropProblem);
        } while (tokens.accept(","));
    }

    /** Returns whether the action at the cursor adds an element, a default or NOT NULL. */
    private boolean isAtAddition() {
        int offset = tokens.peek(1).is("column") ? 3 : 2;
        return tokens.isAtAny("add")
                || (tokens.isAtAny("alter")
                        && tokens.peek(offset).is("set")
                        && tokens.peek(offset + 1).isAnyOf("default", "not"));
    }

    private void readAlterTable() {
        boolean mayBeAbsent = tokens.accept("if", "exists");
        tokens.accept("only");
        QualifiedName name = tokens.readQualifiedName();
        tokens.accept("*");
        // pg_dump also uses ALTER TABLE for views, sequences and partitions, which may have partitions of their own.
        Optional<TableDefinition> table = tables.stream()
                .filter(candidate -> candidate.name.matches(name))
                .findFirst();
        if (isAtAddition() && !mayBeAbsent && createdNames.stream().noneMatch(name::matches)) {
            throw tokens.createError(
                    ErrorCode.UNDEFINED_TABLE,
                    "ALTER TABLE names \"%s\", which the schema has not created".formatted(name));
        }
        do {
            if (tokens.accept("attach", "partition")) {
                QualifiedName partition = tokens.readQualifiedName();
                if (!tables.removeIf(candidate -> candidate.name.equals(partition))) {
                    tables.removeIf(candidate -> candidate.name.matches(partition) && !candidate.name.matches(name));
                }
            } else {
                table.ifPresent(TableDefinition::readAlteration);
            }
            tokens.skipUntil(",", ";");
        } while (tokens.accept(","));
    }

    private boolean isExcluded(String name) {
        declaredNames.add(name);
        return excludedNames.contains(name);
    }

    /** Reports every unsupported item in one error. */
    private void checkTables() {
        List<String> unknownNames = excludedNames.stream()
                .filter(name -> !declaredNames.contains(name))
                .toList();
        if (!unknownNames.isEmpty()) {
            throw createConfigurationError("Setting %s names no table or column of the schema: %s"
                    .formatted(SourceSettings.SCHEMA_EXCLUDE.getKey(), unknownNames));
        }
        if (tables.isEmpty()) {
            throw createConfigurationError("The schema has no CREATE TABLE statement");
        }
        List<CarpoolException> problems = new ArrayList<>();
        // DuckDB's names ignore case.
        Map<String, QualifiedName> names = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (TableDefinition table : tables) {
            problems.addAll(table.problems);
            QualifiedName other = names.put(table.name.name(), table.name);
            if (other != null) {
                problems.add(new CarpoolException(
                        ErrorCode.SYNTAX_ERROR,
                        "table \"%s\" is declared twice, ignoring case and schema: %s and %s"
                                .formatted(other.name(), other, table.name)));
            }
        }
        if (!problems.isEmpty()) {
            throw new CarpoolException(
                    problems.getFirst().getCode(),
                    problems.stream().map(CarpoolException::getMessage).collect(Collectors.joining("\n"))
                            + "\ndocs/sources.md lists what is supported. To load the schema without some items, set %s=TABLE,TABLE.COLUMN"
                                    .formatted(SourceSettings.SCHEMA_EXCLUDE.getKey()));
        }
    }

    /** A table that lacks the default site column gets it as its last column and its first key column. */
    private static TableSchema toSiteTable(TableSchema table, Settings settings) {
        String siteColumn = getSiteColumnName(table.name(), settings);
        List<ColumnSchema> columns = new ArrayList<>(table.columns());
        List<String> primaryKey = new ArrayList<>(table.primaryKey());
        ColumnSchema declared = table.findColumn(siteColumn).orElse(null);
        if (declared == null
                && siteColumn.equals(DEFAULT_SITE_COLUMN)
                && columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(siteColumn))) {
            columns.add(new ColumnSchema(siteColumn, SqlType.INTEGER, false));
            if (!primaryKey.isEmpty()) {
                primaryKey.addFirst(siteColumn);
            }
        } else if (declared != null && declared.type().isInteger()) {
            columns.set(columns.indexOf(declared), new ColumnSchema(siteColumn, declared.type(), false));
        } else {
            throw createConfigurationError(
                    ("Table \"%1$s\" has no integer column \"%2$s\". Name its site column with --set site_column.%1$s=COLUMN, or put"
                                    + " its data under site_0 or its name in the setting reference_tables to make it a reference table.")
                            .formatted(table.name(), siteColumn));
        }
        return new TableSchema(table.name(), columns, primaryKey, siteColumn).withNamespace(table.namespace());
    }

    private static CarpoolException createConfigurationError(String message) {
        return new CarpoolException(ErrorCode.CONFIG_FILE_ERROR, message);
    }
}
