package dev.carpool.gateway.session;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.InlineTable;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.gateway.copy.CopyDecoder;
import dev.carpool.gateway.session.SessionStatement.ColumnDefinition;
import dev.carpool.gateway.session.SessionStatement.CopyFrom;
import dev.carpool.gateway.session.SessionStatement.CreateTable;
import dev.carpool.gateway.session.SessionStatement.DiscardTables;
import dev.carpool.gateway.session.SessionStatement.DropTables;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.TableStatement;
import dev.carpool.gateway.session.SessionStatement.Truncate;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.ConstantRows;
import dev.carpool.sql.parser.SqlParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change a session's temporary tables. */
final class TableCommands {
    /** Leaves room for UTF-8, quotes and the binary format's lengths in the data of a table of the maximum size. */
    private static final int MAX_COPY_BYTES = 4 * SessionRelations.MAX_LENGTH;

    private final SessionRelations relations;
    private final ClusterQueries queries;
    private final Session.CopyInput copyInput;

    TableCommands(SessionRelations relations, ClusterQueries queries, Session.CopyInput copyInput) {
        this.relations = relations;
        this.queries = queries;
        this.copyInput = copyInput;
    }

    /** Returns the query that has the statement's parameters, if any. */
    Optional<Query> findSource(TableStatement statement) {
        return switch (statement) {
            case CreateTable create -> Optional.ofNullable(create.query());
            case Insert insert ->
                Optional.of(
                        insert.rows().isEmpty()
                                ? insert.source()
                                : new Query(formatRows(insert).stream()
                                        .collect(Collectors.joining("), (", "VALUES (", ")"))));
            default -> Optional.empty();
        };
    }

    Result executeStatement(TableStatement statement, List<Argument> arguments) {
        return switch (statement) {
            case CreateTable create -> createTable(create, arguments);
            case Insert insert -> insertRows(insert, arguments, "INSERT 0 ");
            case CopyFrom copy -> copyRows(copy);
            case DiscardTables _ -> changeTables("DISCARD TEMP", Map::clear);
            case Truncate(List<String> names) ->
                changeTables(
                        "TRUNCATE TABLE",
                        tables -> names.forEach(
                                name -> tables.put(name, getTable(name).removeRows())));
            case DropTables drop ->
                changeTables(
                        "DROP TABLE",
                        tables -> drop.names().forEach(name -> {
                            if (tables.remove(name) == null
                                    && (!drop.allowsMissing()
                                            || relations
                                                    .getVisibleSchema()
                                                    .getRelationNames()
                                                    .contains(name))) {
                                throw createMissingTableError(name);
                            }
                        }));
        };
    }

    private Result changeTables(String tag, Consumer<Map<String, TemporaryTable>> change) {
        relations.changeTables(change);
        return Result.ofCommand(tag);
    }

    private Result createTable(CreateTable create, List<Argument> arguments) {
        if (relations.getState().tables().containsKey(create.name())) {
            if (!create.allowsExisting()) {
                throw fail(ErrorCode.DUPLICATE_TABLE, "relation \"%s\" already exists", create.name());
            }
            return Result.ofCommand("CREATE TABLE");
        }
        Query query = create.query();
        List<ResultColumn> columns = ColumnLists.renameColumns(
                query == null
                        ? ParameterLists.describeTypes(
                                queries,
                                create.columns().stream()
                                        .map(ColumnDefinition::typeSql)
                                        .toList())
                        : queries.describeQuery(query.sql(), arguments).declaredColumns(),
                create.columns().stream().map(ColumnDefinition::name).toList());
        List<ColumnDefinition> definitions = query == null
                ? create.columns()
                : columns.stream()
                        .map(column -> new ColumnDefinition(column.name(), formatColumnType(column), true))
                        .toList();
        InlineTable content = new InlineTable(columns, List.of());
        Function<List<Integer>, TemporaryTable> withKey =
                keyIndexes -> new TemporaryTable(definitions, keyIndexes, create.commitAction(), content, List.of(), 0);
        List<Integer> keyIndexes = create.primaryKey().isEmpty()
                ? List.of()
                : withKey.apply(List.of()).getColumnIndexes(create.primaryKey());
        relations.changeTables(tables -> tables.put(create.name(), withKey.apply(keyIndexes)));
        return query == null
                ? Result.ofCommand("CREATE TABLE")
                : insertRows(new Insert(create.name(), List.of(), query, List.of()), arguments, "SELECT ");
    }

    private String formatColumnType(ResultColumn column) {
        SqlType type = column.type();
        SqlType scalar = type.isArray() ? type.toElementType() : type;
        String modifiers = "";
        if (column.intervalUnit() != null) {
            modifiers = " " + column.intervalUnit();
        } else if (column.timePrecision() != null) {
            modifiers = "(" + column.timePrecision() + ")";
        } else if (scalar.precision() > 0) {
            modifiers = "(" + scalar.precision() + (scalar.isString() ? "" : "," + scalar.scale()) + ")";
        }
        return queries.formatType(WireType.of(scalar)) + modifiers + (type.isArray() ? "[]" : "");
    }

    /** A list of constants needs no query on the cluster. */
    private Result insertRows(Insert insert, List<Argument> arguments, String tagPrefix) {
        TemporaryTable table = getTable(insert.tableName());
        QueryContext context = queries.createContext(arguments);
        for (List<String> row : insert.rows()) {
            table.checkAssignable(
                    getTargetIndexes(insert, row.size()), ConstantRows.findTypes(String.join(", ", row), context));
        }
        List<List<@Nullable String>> constantRows = formatRows(insert).stream()
                .flatMap(casts -> ConstantRows.evaluateRow(casts, context).stream())
                .toList();
        if (!constantRows.isEmpty() && constantRows.size() == insert.rows().size()) {
            List<Integer> columnIndexes =
                    getTargetIndexes(insert, constantRows.getFirst().size());
            return Result.ofCommand(tagPrefix + addRows(insert.tableName(), columnIndexes, constantRows.stream()));
        }
        String sourceSql = findSource(insert).orElseThrow().sql();
        Result source = queries.executeSavedQuery(sourceSql, arguments);
        List<WireType> types = Objects.requireNonNull(source.fields()).stream()
                .map(Field::type)
                .toList();
        List<Integer> columnIndexes = getTargetIndexes(insert, types.size());
        table.checkAssignable(
                columnIndexes, types.stream().map(WireType::toSqlType).toList());
        List<String> sourceCasts = IntStream.range(0, types.size())
                .mapToObj(index -> {
                    WireType type = types.get(index);
                    if (!type.equals(WireType.TEXT)) {
                        return type.isEnum() ? "" : "::" + queries.formatType(type);
                    }
                    // PostgreSQL reads a parameter as an interval before it applies the column's qualifier.
                    boolean isIntervalParameter = !arguments.isEmpty()
                            && hasIntervalUnit(table, columnIndexes.get(index))
                            && SqlParser.parse(sourceSql).isParameterColumn(index, types.size());
                    return isIntervalParameter ? "::interval" : "";
                })
                .toList();
        int rowCount = addRows(
                insert.tableName(),
                columnIndexes,
                StreamSupport.stream(Spliterators.spliteratorUnknownSize(source.rows(), Spliterator.ORDERED), false)
                        .map(row -> convertRow(table, columnIndexes, row, sourceCasts::get)));
        return new Result(null, Collections.emptyIterator(), _ -> tagPrefix + rowCount, source.notices());
    }

    private Result copyRows(CopyFrom copy) {
        TemporaryTable table = getTable(copy.tableName());
        List<Integer> columnIndexes = table.getColumnIndexes(copy.columnNames());
        List<WireType> types =
                columnIndexes.stream().map(table::getType).map(WireType::of).toList();
        CopyDecoder decoder = new CopyDecoder(
                copy.format(), types, copyInput.receiveData(copy.format(), types.size(), MAX_COPY_BYTES));
        Stream<List<@Nullable String>> rows = IntStream.iterate(1, rowNumber -> rowNumber + 1)
                .mapToObj(rowNumber -> {
                    try {
                        return Optional.ofNullable(decoder.readRow())
                                .map(row -> convertRow(table, columnIndexes, row, _ -> ""));
                    } catch (CarpoolException e) {
                        throw new CarpoolException(
                                e.getCode(),
                                "COPY %s, row %d: %s".formatted(copy.tableName(), rowNumber, e.getMessage()),
                                e);
                    }
                })
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
        return Result.ofCommand("COPY " + addRows(copy.tableName(), columnIndexes, rows));
    }

    /** Stops reading as soon as the rows alone exceed the session's limits. */
    private int addRows(String tableName, List<Integer> columnIndexes, Stream<List<@Nullable String>> source) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        long length = 0;
        for (Iterator<List<@Nullable String>> iterator = source.iterator(); iterator.hasNext(); ) {
            rows.add(iterator.next());
            length += InlineTable.getLength(rows.getLast());
            SessionRelations.checkSize(
                    rows.size(),
                    (long) rows.size() * getTable(tableName).definitions().size(),
                    length);
        }
        relations.changeTables(
                tables -> tables.put(tableName, getTable(tableName).addRows(columnIndexes, rows)));
        return rows.size();
    }

    /** Converts texts to the columns' types. {@code getSourceCast} gives the type, if any, that a text already has. */
    private List<@Nullable String> convertRow(
            TemporaryTable table,
            List<Integer> columnIndexes,
            List<@Nullable String> texts,
            IntFunction<String> getSourceCast) {
        List<String> valueSqls = IntStream.range(0, texts.size())
                .mapToObj(index -> {
                    String text = texts.get(index);
                    // An interval qualifier gives its unit to a literal, but not to a parameter.
                    boolean hasUnit = hasIntervalUnit(table, columnIndexes.get(index));
                    return (hasUnit && text != null ? SqlText.quoteLiteral(text) : "$" + (index + 1))
                            + getSourceCast.apply(index);
                })
                .toList();
        List<Argument> arguments =
                texts.stream().map(text -> new Argument(text, null)).toList();
        String casts = table.formatCasts(columnIndexes, valueSqls);
        // The binder leaves a failing cast unfolded, and running it raises its error.
        return ConstantRows.evaluateRow(casts, queries.createContext(arguments))
                .orElseGet(() -> queries.executeSavedQuery("SELECT " + casts, arguments)
                        .rows()
                        .next());
    }

    private static boolean hasIntervalUnit(TemporaryTable table, int columnIndex) {
        return table.content().columns().get(columnIndex).intervalUnit() != null;
    }

    private List<String> formatRows(Insert insert) {
        if (insert.rows().stream().map(List::size).distinct().count() > 1) {
            throw fail(ErrorCode.SYNTAX_ERROR, "VALUES lists must all be the same length");
        }
        return insert.rows().stream()
                .map(row -> getTable(insert.tableName()).formatCasts(getTargetIndexes(insert, row.size()), row))
                .toList();
    }

    private List<Integer> getTargetIndexes(Insert insert, int valueCount) {
        List<Integer> indexes = getTable(insert.tableName()).getColumnIndexes(insert.columnNames());
        if (valueCount > indexes.size() || valueCount < insert.columnNames().size()) {
            throw fail(
                    ErrorCode.SYNTAX_ERROR,
                    "INSERT has %d expressions for %d target columns",
                    valueCount,
                    indexes.size());
        }
        return indexes.subList(0, valueCount);
    }

    private TemporaryTable getTable(String name) {
        return Optional.ofNullable(relations.getState().tables().get(name))
                .orElseThrow(() -> createMissingTableError(name));
    }

    private CarpoolException createMissingTableError(String name) {
        return relations.getVisibleSchema().getRelationNames().contains(name)
                ? fail(
                        ErrorCode.READ_ONLY_SQL_TRANSACTION,
                        "cannot change \"%s\", which is not a temporary table",
                        name)
                : fail(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", name);
    }
}
