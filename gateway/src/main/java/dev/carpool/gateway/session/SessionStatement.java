package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.View;
import dev.carpool.gateway.copy.CopyFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A parsed statement of a PostgreSQL session. */
public sealed interface SessionStatement {
    /** Nothing but white space and comments. */
    record Empty() implements SessionStatement {}

    /** Anything that is not a session command. The compiler or the catalog decides whether it is valid. */
    record Query(String sql) implements SessionStatement {}

    /** SET or RESET of the named settings. An empty value stands for the default. */
    record Assign(Map<String, Optional<String>> values, boolean isLocal, String tag) implements SessionStatement {}

    record ResetAll() implements SessionStatement {}

    record Show(String name) implements SessionStatement {}

    record ShowAll() implements SessionStatement {}

    /** BEGIN or START TRANSACTION, with its modes as local settings. */
    record Begin(Map<String, Optional<String>> modes, String tag) implements SessionStatement {}

    /** COMMIT or ROLLBACK. AND CHAIN begins a transaction with the same modes. */
    record End(boolean isCommit, boolean isChained) implements SessionStatement {}

    record Savepoint(String name) implements SessionStatement {}

    record Release(String name) implements SessionStatement {}

    record RollbackTo(String name) implements SessionStatement {}

    record DiscardAll() implements SessionStatement {}

    /** PREPARE, with the source text of each declared type. */
    record Prepare(String name, List<String> parameterTypes, Query query) implements SessionStatement {}

    /** EXECUTE, with the source text of each argument. */
    record Execute(String name, List<String> arguments) implements SessionStatement {}

    /**
     * A SELECT of nothing but calls of {@code set_config}.
     *
     * @param arguments returns one row with each call's setting name, value and is_local
     */
    record SetConfig(List<String> columnNames, Query arguments) implements SessionStatement {}

    /** Removes one prepared statement, or all if name is null. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    record Declare(String name, boolean isHoldable, Query query) implements SessionStatement {}

    /** FETCH, or MOVE, which skips the rows. */
    record Fetch(String name, long rowCount, boolean isMove) implements SessionStatement {}

    /** Closes one cursor, or all if name is null. */
    record Close(@Nullable String name) implements SessionStatement {}

    /** A command that concerns only features which Carpool lacks, such as UNLISTEN. */
    record NoOperation(String tag) implements SessionStatement {}

    /** A statement on roles, grants or owners, which {@link AccessStatements} parses. */
    record ChangeAccess(String sql) implements SessionStatement {}

    /** COPY TO STDOUT. */
    record CopyTo(Query query, CopyFormat format) implements SessionStatement {}

    /** A statement that changes the definitions of views, tables or schemas, and writes no rows. */
    sealed interface ViewStatement extends SessionStatement {
        String tag();
    }

    record CreateView(RelationName name, List<String> columnNames, Query query, boolean allowsReplacement)
            implements ViewStatement {
        @Override
        public String tag() {
            return "CREATE VIEW";
        }
    }

    /** The kind of relation that a statement applies to. ALTER TABLE and COMMENT ON COLUMN accept any. */
    enum RelationKind {
        TABLE,
        VIEW,
        ANY
    }

    /** The existing relation that a statement names. */
    record Target(RelationKind kind, RelationName name, boolean allowsMissing) {}

    record DropRelations(String tag, List<Target> targets, boolean isCascade) implements ViewStatement {}

    /** ALTER or COMMENT. {@code createChange} gets the target. */
    record AlterRelation(String tag, Target target, Function<View, ViewChange> createChange) implements ViewStatement {}

    /** A statement on schemas. {@code createChange} gets the name of the user who runs it. */
    record ChangeSchemas(String tag, Function<String, ViewChange> createChange) implements ViewStatement {}

    /** CREATE INDEX, which is checked and has no effect, since queries scan whole columns. */
    record CreateIndex(RelationName tableName, List<String> columnNames) implements ViewStatement {
        @Override
        public String tag() {
            return "CREATE INDEX";
        }
    }

    /** A statement that can write rows of saved or temporary tables. An empty list of column names stands for all columns. */
    sealed interface TableStatement extends SessionStatement {}

    /** CREATE TABLE. With a query, it has no column types, and may name only the first columns. */
    record CreateTable(
            RelationName name,
            boolean allowsExisting,
            List<ColumnDefinition> columns,
            List<String> primaryKey,
            CommitAction commitAction,
            @Nullable Query query,
            boolean hasData)
            implements TableStatement {}

    /** A column of CREATE TABLE, with the source text of its type. */
    record ColumnDefinition(String name, String typeSql, boolean isNullable) {}

    /** The ON COMMIT clause of a temporary table. */
    enum CommitAction {
        PRESERVE_ROWS,
        DELETE_ROWS,
        DROP
    }

    /** INSERT. If its source is a plain VALUES list, {@code rows} has the source text of each value; otherwise it is empty. */
    record Insert(RelationName tableName, List<String> columnNames, Query source, List<List<String>> rows)
            implements TableStatement {}

    /** COPY FROM STDIN. */
    record CopyFrom(RelationName tableName, List<String> columnNames, CopyFormat format) implements TableStatement {}

    /** DELETE, with the source text of its USING list and of its condition. */
    record Delete(
            RelationName tableName,
            String alias,
            @Nullable String usingSql,
            @Nullable String conditionSql) implements TableStatement {}

    record Truncate(List<RelationName> names) implements TableStatement {}

    record DiscardTables() implements TableStatement {}
}
