package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.coordinator.access.RelationSet;
import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.table.PrimaryKeyCheck;
import dev.carpool.coordinator.table.RowWriter;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.RelationName;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SavedTable;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.TableScan;
import dev.carpool.core.query.View;
import dev.carpool.gateway.session.SessionStatement.ColumnDefinition;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.CreateTable;
import dev.carpool.gateway.session.SessionStatement.Delete;
import dev.carpool.gateway.session.SessionStatement.DiscardTables;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.TableStatement;
import dev.carpool.gateway.session.SessionStatement.Truncate;
import dev.carpool.gateway.types.Argument;
import dev.carpool.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs the statements that write the rows of saved and temporary tables. */
final class TableCommands {
    private static final int MAX_COLUMN_COUNT = 1600;

    private final QueryService service;
    private final SessionRelations relations;
    private final ClusterQueries queries;
    private final Session.CopyInput copyInput;

    TableCommands(
            QueryService service, SessionRelations relations, ClusterQueries queries, Session.CopyInput copyInput) {
        this.service = service;
        this.relations = relations;
        this.queries = queries;
        this.copyInput = copyInput;
    }

    /** Returns the types of the statement's parameters. */
    List<SqlType> describeParameters(TableStatement statement, List<Argument> placeholders) {
        Function<String, List<SqlType>> describe =
                sql -> queries.describeQuery(sql, placeholders).parameterTypes();
        return switch (statement) {
            case CreateTable create
            when create.query() != null -> describe.apply(create.query().sql());
            case Insert insert ->
                new RowSources(queries, getTable(insert.tableName(), "INSERT"))
                        .describeParameters(insert, placeholders);
            case Delete delete -> {
                View numbered = numberRows(getTable(delete.tableName(), "DELETE"));
                yield queries.callWithRelation(numbered, () -> describe.apply(toPositionSql(delete, numbered)));
            }
            default -> List.of();
        };
    }

    Result executeStatement(TableStatement statement, List<Argument> arguments) {
        if (!(statement instanceof DiscardTables)) {
            relations.startWrite();
        }
        return switch (statement) {
            case CreateTable create -> createTable(create, arguments);
            case Insert insert -> insertRows(getTable(insert.tableName(), "INSERT"), insert, arguments);
            case CopyFrom copy -> {
                View table = getTable(copy.tableName(), "INSERT");
                yield Result.ofCommand("COPY "
                        + addRows(
                                table, consumer -> new RowSources(queries, table).readCopy(copy, copyInput, consumer)));
            }
            case Delete delete ->
                isTemporary(delete.tableName())
                        ? deleteRows(delete, arguments)
                        : relations.callInSnapshot(() -> deleteRows(delete, arguments));
            case Truncate(List<RelationName> names) -> {
                Lists.map(names, name -> getTable(name, "TRUNCATE"))
                        .forEach(table -> relations.addRowChange(
                                new ViewChange.ChangeRows(table, true, Set.of(), List.of(), relations.getFiles())));
                yield Result.ofCommand("TRUNCATE TABLE");
            }
            case DiscardTables _ -> {
                relations.dropTemporaryRelations();
                yield Result.ofCommand("DISCARD TEMP");
            }
        };
    }

    /** Returns a table on which the session may use a privilege, with the files that the transaction sees. */
    private View getTable(RelationName name, String privilege) {
        RelationSet current = relations.getRelations();
        if (current.findRelation(name)
                .filter(table -> isTemporary(current, table)
                        || (privilege.equals("INSERT")
                                && relations.hasChangedRows(table)
                                && table.getTable().keyIndexes().isEmpty()))
                .isEmpty()) {
            service.synchronizeWithLeader();
            return getTable(relations.getRelations(), name, privilege);
        }
        return getTable(current, name, privilege);
    }

    private View getTable(RelationSet current, RelationName name, String privilege) {
        View table = ViewCommands.getTable(current, name);
        current.checkTablePrivilege(table, privilege);
        relations.checkWritable(table.isTemporary(), privilege);
        return current.getVisibleRevision(table);
    }

    private boolean isTemporary(RelationName name) {
        RelationSet current = relations.getRelations();
        return current.findRelation(name)
                .filter(table -> isTemporary(current, table))
                .isPresent();
    }

    /** Returns whether a table is temporary, and no saved one that this replica lacks can hide it. */
    private static boolean isTemporary(RelationSet current, View table) {
        return table.isTemporary() && current.getRequester().searchPath().indexOf(RelationName.TEMPORARY_SCHEMA) <= 0;
    }

    private Result createTable(CreateTable create, List<Argument> arguments) {
        if (!RelationName.TEMPORARY_SCHEMA.equals(create.name().schemaName())) {
            service.synchronizeWithLeader();
        }
        RelationSet current = relations.getRelations();
        String schemaName = current.chooseSchema(create.name());
        String localName = create.name().localName();
        Query query = create.query();
        current.checkCreatePrivilege(schemaName);
        if (create.allowsExisting() && current.isNameTaken(schemaName, localName)) {
            return Result.ofCommand(query == null ? "CREATE TABLE" : "CREATE TABLE AS");
        }
        List<ResultColumn> columns = describeColumns(create, arguments);
        List<Integer> keyIndexes = create.primaryKey().isEmpty()
                ? List.of()
                : ColumnLists.getIndexes(Lists.map(columns, ResultColumn::name), create.primaryKey());
        List<Integer> notNullIndexes = IntStream.range(0, create.columns().size())
                .filter(index -> keyIndexes.contains(index)
                        || !create.columns().get(index).isNullable())
                .boxed()
                .toList();
        View table = View.createTable(
                        localName,
                        current.getCreatorName(),
                        columns,
                        SavedTable.createEmpty(notNullIndexes, keyIndexes))
                .withName(schemaName, localName);
        // The query must not see the new table, which could hide another of that name.
        SessionRelations.State before = relations.getState();
        ViewChange creation = new ViewChange.Create(table, false);
        relations.addChange(creation, "CREATE TABLE");
        relations.setCommitAction(table, create.commitAction());
        if (query == null || !create.hasData()) {
            return Result.ofCommand(query == null ? "CREATE TABLE" : "CREATE TABLE AS");
        }
        relations.restoreState(before);
        List<Notice> notices = new ArrayList<>();
        long rowCount = addRows(table, consumer -> {
            notices.addAll(new RowSources(queries, table)
                    .readInsert(new Insert(create.name(), List.of(), query, List.of()), arguments, consumer));
            relations.addChange(creation, "CREATE TABLE");
        });
        return new Result(null, Collections.emptyIterator(), _ -> "SELECT " + rowCount, notices);
    }

    private List<ResultColumn> describeColumns(CreateTable create, List<Argument> arguments) {
        Query query = create.query();
        if (query != null) {
            // The service would accept an EXPLAIN prefix.
            var _ = SqlParser.parse(query.sql());
        }
        checkColumnCount(create.columns().size());
        List<ResultColumn> columns = query == null
                ? ParameterLists.describeTypes(queries, Lists.map(create.columns(), ColumnDefinition::typeSql))
                : queries.describeQuery(query.sql(), arguments).declaredColumns();
        checkColumnCount(columns.size());
        return ColumnLists.renameColumns(columns, Lists.map(create.columns(), ColumnDefinition::name));
    }

    private static void checkColumnCount(int columnCount) {
        if (columnCount > MAX_COLUMN_COUNT) {
            throw fail(ErrorCode.TOO_MANY_COLUMNS, "tables can have at most %d columns", MAX_COLUMN_COUNT);
        }
    }

    private Result insertRows(View table, Insert insert, List<Argument> arguments) {
        List<Notice> notices = new ArrayList<>();
        long rowCount = addRows(
                table,
                consumer -> notices.addAll(new RowSources(queries, table).readInsert(insert, arguments, consumer)));
        return new Result(null, Collections.emptyIterator(), _ -> "INSERT 0 " + rowCount, notices);
    }

    /** Adds the rows that {@code source} produces, and returns their number. It stops at the first file that exceeds a limit. */
    private long addRows(View table, Consumer<RowSources.RowConsumer> source) {
        long startNanos = System.nanoTime();
        Consumer<List<TableFile>> checkLimits = written -> {
            queries.checkCancellation(startNanos, "");
            ViewChange.ChangeRows.checkRowCount(
                    table, TableFile.countRows(table.getFiles()) + TableFile.countRows(written));
            service.getViewCommitter()
                    .checkQuota(relations.getRelations(), table.ownerName(), TableFile.countBytes(written));
        };
        List<TableFile> files;
        try (RowWriter writer =
                new RowWriter(relations.getFiles(), Lists.map(table.columns(), ResultColumn::type), checkLimits)) {
            source.accept(writer::addRow);
            files = writer.finishFiles();
        }
        PrimaryKeyCheck.checkKeys(relations.getFiles(), table, files, table.getFiles());
        if (!files.isEmpty()) {
            relations.addRowChange(new ViewChange.ChangeRows(table, false, Set.of(), files, relations.getFiles()));
        }
        return TableFile.countRows(files);
    }

    /** A query finds the positions of the rows, and each file that has one is replaced. */
    private Result deleteRows(Delete delete, List<Argument> arguments) {
        View table = getTable(delete.tableName(), "DELETE");
        relations.recordRead(table);
        BitSet positions = new BitSet();
        List<Notice> notices = List.of();
        if (delete.conditionSql() == null && delete.usingSql() == null) {
            positions.set(0, Math.toIntExact(TableFile.countRows(table.getFiles())));
        } else {
            relations.getRelations().checkTablePrivilege(table, "SELECT");
            View numbered = numberRows(table);
            Result result = queries.callWithRelation(
                    numbered, () -> queries.executeSavedQuery(toPositionSql(delete, numbered), arguments));
            result.rows()
                    .forEachRemaining(row -> positions.set(Integer.parseInt(Objects.requireNonNull(row.getFirst()))));
            notices = result.notices();
        }
        Set<TableFile> removedFiles = new HashSet<>();
        List<TableFile> addedFiles = new ArrayList<>();
        int offset = 0;
        for (TableFile file : table.getFiles()) {
            BitSet keptRows = positions.get(offset, offset + file.rowCount());
            offset += file.rowCount();
            if (!keptRows.isEmpty()) {
                removedFiles.add(file);
                keptRows.flip(0, file.rowCount());
                if (!keptRows.isEmpty()) {
                    addedFiles.add(relations
                            .getFiles()
                            .copyRows(file, keptRows.stream().toArray()));
                }
            }
        }
        if (!removedFiles.isEmpty()) {
            relations.addRowChange(
                    new ViewChange.ChangeRows(table, false, removedFiles, addedFiles, relations.getFiles()));
        }
        return new Result(null, Collections.emptyIterator(), _ -> "DELETE " + positions.cardinality(), notices);
    }

    /** The copy has its own id, so that no change of the table applies to it. */
    private View numberRows(View table) {
        String name = TableScan.NUMBERED_TABLE_PREFIX + table.schemaName();
        return View.createTable(
                        name,
                        relations.getRequester().roleName(),
                        Stream.concat(
                                        table.columns().stream(),
                                        Stream.of(new ResultColumn(TableScan.POSITION_NAME, SqlType.BIGINT)))
                                .toList(),
                        table.getTable())
                .withName(RelationName.TEMPORARY_SCHEMA, name);
    }

    private static String toPositionSql(Delete delete, View numbered) {
        String alias = SqlText.quoteIdentifier(delete.alias());
        return "SELECT %s%s.%s FROM pg_temp.%s AS %2$s%s WHERE (%s\n)"
                .formatted(
                        delete.usingSql() == null ? "" : "DISTINCT ",
                        alias,
                        TableScan.POSITION_NAME,
                        SqlText.quoteIdentifier(numbered.getLocalName()),
                        delete.usingSql() == null ? "" : ", " + delete.usingSql(),
                        Objects.requireNonNullElse(delete.conditionSql(), "true"));
    }
}
