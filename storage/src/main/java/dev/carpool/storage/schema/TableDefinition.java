package dev.carpool.storage.schema;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.DateKeys;
import dev.carpool.core.catalog.TableSchema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A table, as far as the script has declared it. */
final class TableDefinition {
    private static final Set<String> SKIPPED_ACTIONS = Set.of(
            "cluster",
            "detach",
            "disable",
            "enable",
            "force",
            "no",
            "not",
            "of",
            "options",
            "owner",
            "replica",
            "reset",
            "set",
            "validate");

    final QualifiedName name;
    /** The unsupported items. They count only if the table is neither excluded nor attached as a partition. */
    final List<CarpoolException> problems = new ArrayList<>();

    private final Map<String, ColumnDefinition> columns = new LinkedHashMap<>();
    private final List<String> primaryKey = new ArrayList<>();
    private final DdlCursor tokens;
    private final ColumnTypes types;
    private final Predicate<String> isExcluded;

    /** {@code isExcluded} receives names of the form {@code table.column}. */
    TableDefinition(QualifiedName name, DdlCursor tokens, ColumnTypes types, Predicate<String> isExcluded) {
        this.name = name;
        this.tokens = tokens;
        this.types = types;
        this.isExcluded = isExcluded;
        checkName("table", name.name());
    }

    /** Reads what follows the name in CREATE TABLE. */
    void readDefinition() {
        if (tokens.isAtAny("of")) {
            addProblem("CREATE TABLE ... OF is not supported: table \"%s\"".formatted(name.name()));
            return;
        }
        tokens.expect("(");
        if (!tokens.isAtAny(")")) {
            do {
                readElement();
            } while (tokens.accept(","));
        }
        tokens.expect(")");
        if (tokens.isAtAny("inherits")) {
            addProblem("INHERITS is not supported: table \"%s\"".formatted(name.name()));
        } else if (!tokens.isAtEnd()
                && !tokens.isAtAny(";")
                && ColumnDefinition.isConstraintStartOrEnd(tokens.peek())) {
            throw tokens.createSyntaxError("\";\" after the columns of table \"%s\"".formatted(name.name()));
        }
    }

    /** Reads one action of ALTER TABLE. Skipping the action after a missing comma could lose a column or the key. */
    void readAlteration() {
        if (tokens.accept("add")) {
            tokens.accept("column");
            tokens.accept("if", "not", "exists");
            readElement();
        } else if (tokens.accept("alter", "constraint")) {
            tokens.expectLabel();
        } else if (tokens.accept("alter")) {
            readAlterColumn();
        } else if (tokens.isAtAny("inherit")) {
            addProblem("INHERIT is not supported: table \"%s\"".formatted(name.name()));
        } else if (tokens.isAtAny("rename", "drop") || tokens.accept("set", "schema")) {
            addAlterProblem();
        } else if (SKIPPED_ACTIONS.stream().noneMatch(tokens.peek()::is)) {
            throw tokens.createSyntaxError("an action of ALTER TABLE, such as ADD");
        }
        while (!tokens.isAtEnd() && !tokens.isAtAny(",", ";")) {
            if (tokens.isAtAny("add", "alter")
                    && tokens.peek(1).isIdentifier()
                    && !tokens.peek(1).is("generated")) {
                throw tokens.createSyntaxError("\",\" or \";\"");
            }
            tokens.skipGroup();
        }
    }

    /** Returns the table as a reference table. It must have no problems. */
    TableSchema build() {
        for (String key : primaryKey) {
            if (!columns.containsKey(key)) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "column \"%s\" named in the primary key of table \"%s\" does not exist"
                                .formatted(key, name.name()));
            }
        }
        List<ColumnSchema> schemas = new ArrayList<>();
        columns.forEach((columnName, column) -> schemas.add(new ColumnSchema(
                        columnName,
                        Objects.requireNonNull(column.type),
                        !column.isNotNull && !primaryKey.contains(columnName))
                .withDefault(column.defaultValue)
                .withDefaultError(column.defaultError)
                .withTimePrecision(column.timePrecision)));
        return new TableSchema(name.name(), schemas, primaryKey, null).withNamespace(name.namespace());
    }

    Stream<DateKeys.ForeignKey> streamForeignKeys() {
        return columns.entrySet().stream()
                .flatMap(column -> Stream.ofNullable(column.getValue().referencedTable)
                        .map(table -> new DateKeys.ForeignKey(name.name(), column.getKey(), table)));
    }

    private void readAlterColumn() {
        tokens.accept("column");
        String columnName = tokens.expectLabel();
        ColumnDefinition column = columns.get(columnName);
        if (column == null) {
            String fullName = name.name() + "." + columnName;
            if (!isExcluded.test(fullName)) {
                problems.add(tokens.createError(
                        ErrorCode.UNDEFINED_COLUMN,
                        "ALTER TABLE names column \"%s\", which the schema has not created".formatted(fullName)));
            }
            return;
        }
        if (tokens.accept("set", "not", "null")) {
            column.isNotNull = true;
        } else if (tokens.accept("drop", "not", "null")) {
            column.isNotNull = false;
        } else if (tokens.accept("set", "default")) {
            column.readDefault(tokens, types);

        } else if (tokens.accept("drop", "default")) {
            column.dropDefault();
        } else if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            addAlterProblem();
        }
    }

    private void readElement() {
        boolean isExclusion = tokens.isAtAny("exclude") && tokens.peek(1).isAnyOf("using", "(");
        if (!isExclusion && !tokens.isAtAny("constraint", "primary", "unique", "check", "foreign", "not", "like")) {
            readColumn();
            return;
        }
        if (tokens.accept("constraint")) {
            tokens.expectLabel();
        }
        readConstraint();
        while (!tokens.isAtEnd() && !tokens.isAtAny(",", ")", ";")) {
            if (!ColumnDefinition.acceptConstraintAttribute(tokens)) {
                throw tokens.createSyntaxError("\",\" after a table constraint");
            }
        }
    }

    private void readConstraint() {
        if (tokens.accept("primary", "key")) {
            setPrimaryKey(tokens.parseParenthesizedList(tokens::expectLabel));
            ColumnDefinition.skipIndexParameters(tokens);
        } else if (tokens.accept("foreign", "key", "(")) {
            readForeignKey();
        } else if (tokens.accept("not", "null") || tokens.accept("unique", "using", "index")) {
            tokens.expectLabel();
        } else if (tokens.accept("check")) {
            ColumnDefinition.skipParenthesized(tokens);
        } else if (tokens.accept("unique") || tokens.accept("exclude")) {
            skipIndexDefinition();
        } else if (tokens.isAtAny("like")) {
            addProblem("LIKE is not supported: table \"%s\"".formatted(name.name()));
            tokens.skipUntil(",", ")", ";");
        } else {
            throw tokens.createSyntaxError("a table constraint");
        }
    }

    /** Skips what follows UNIQUE or EXCLUDE. */
    private void skipIndexDefinition() {
        ColumnDefinition.skipNullTreatment(tokens);
        if (tokens.accept("using")) {
            tokens.expectLabel();
        }
        ColumnDefinition.skipParenthesized(tokens);
        ColumnDefinition.skipIndexParameters(tokens);
        if (tokens.accept("where")) {
            ColumnDefinition.skipParenthesized(tokens);
        }
    }

    /** Reads from the first column to the referential actions. Only a key of one column is kept. */
    private void readForeignKey() {
        ColumnDefinition column = columns.get(tokens.expectLabel());
        boolean hasOneColumn = tokens.isAtAny(")");
        tokens.skipUntil(")", ";");
        tokens.expect(")");
        tokens.expect("references");
        String referencedTable = tokens.readQualifiedName().name();
        if (column != null && hasOneColumn) {
            column.referencedTable = referencedTable;
        }
        ColumnDefinition.skipReferenceOptions(tokens);
    }

    private void readColumn() {
        String columnName = tokens.expectLabel();
        if (columns.keySet().stream().anyMatch(columnName::equalsIgnoreCase)) {
            throw tokens.createError(
                    ErrorCode.SYNTAX_ERROR, "column \"%s\" is declared twice, ignoring case".formatted(columnName));
        }
        ColumnDefinition column = types.readType(tokens);
        if (!ColumnDefinition.isConstraintStartOrEnd(tokens.peek())) {
            throw tokens.createSyntaxError("a constraint or \",\" after column \"%s\"".formatted(columnName));
        }
        column.readConstraints(tokens, types);
        if (column.isPrimaryKey) {
            setPrimaryKey(List.of(columnName));
        }
        String fullName = name.name() + "." + columnName;
        if (!isExcluded.test(fullName)) {
            columns.put(columnName, column);
            checkName("column", columnName);

            if (column.unsupportedItem != null) {
                addProblem("column \"%s\" has the unsupported %s".formatted(fullName, column.unsupportedItem));
            }
        }
    }

    private void setPrimaryKey(List<String> key) {
        if (!primaryKey.isEmpty() || Set.copyOf(key).size() < key.size()) {
            throw tokens.createError(
                    ErrorCode.SYNTAX_ERROR,
                    "table \"%s\" repeats its primary key or a key column".formatted(name.name()));
        }
        primaryKey.addAll(key);
    }

    /** Carpool's own columns start with a dollar sign. */
    private void checkName(String objectKind, String objectName) {
        if (objectName.startsWith("$") || objectName.equalsIgnoreCase("rowid")) {
            addProblem("the %s name \"%s\" is reserved".formatted(objectKind, objectName));
        }
    }

    void addDropProblem() {
        addProblem("DROP TABLE cannot follow the CREATE TABLE of \"%s\"; remove both".formatted(name.name()));
    }

    private void addAlterProblem() {
        addProblem("ALTER TABLE cannot drop, rename or retype; declare table \"%s\" in its final form"
                .formatted(name.name()));
    }

    private void addProblem(String message) {
        problems.add(tokens.createError(ErrorCode.FEATURE_NOT_SUPPORTED, message));
    }
}
