package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends a table's generated columns to its tuples, since the stream omits them. PostgreSQL evaluates each expression
 * on the tuple's values. The expression is immutable, so the result is the stored value.
 */
final class GeneratedColumns {
    private final SourceTable table;
    private final Connection source;
    private final Map<String, SourceTable.Generation> generations = new TreeMap<>();
    private List<String> streamedNames = List.of();

    GeneratedColumns(SourceTable table, Connection source) {
        this.table = table;
        this.source = source;
        table.relation().columns().forEach((name, column) -> {
            if (column.generation() != null) {
                generations.put(name, column.generation());
            }
        });
    }

    boolean isGenerated(String columnName) {
        return generations.containsKey(columnName);
    }

    /** Returns the column names of a completed tuple. */
    List<String> setStreamedNames(List<String> columnNames) {
        streamedNames = columnNames;
        return Stream.concat(columnNames.stream(), generations.keySet().stream())
                .toList();
    }

    /** An old tuple only identifies its row, so it needs the values only in a table without a key. */
    PgOutput.Row completeRow(PgOutput.Row row) throws SQLException {
        if (generations.isEmpty()) {
            return row;
        }
        PgOutput.Tuple oldTuple = row.oldTuple();
        if (oldTuple != null) {
            oldTuple = table.schema().primaryKey().isEmpty()
                    ? completeTuple(oldTuple, null)
                    : appendValues(oldTuple, Collections.nCopies(generations.size(), null), oldTuple.unchanged());
        }
        return new PgOutput.Row(
                row.oid(),
                row.isInsert(),
                oldTuple,
                row.newTuple() == null ? null : completeTuple(row.newTuple(), oldTuple));
    }

    private PgOutput.Tuple completeTuple(PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) throws SQLException {
        BitSet unchanged = (BitSet) tuple.unchanged().clone();
        List<String> valuesSql = new ArrayList<>();
        for (SourceTable.Generation generation : generations.values()) {
            List<String> inputsSql = getInputsSql(generation, tuple, oldTuple);
            if (inputsSql.size() == generation.inputCasts().size()) {
                valuesSql.add("(SELECT %s FROM (SELECT %s) inputs)"
                        .formatted(generation.expressionSql(), String.join(", ", inputsSql)));
            } else if (inputsSql.isEmpty()) {
                unchanged.set(streamedNames.size() + valuesSql.size());
                valuesSql.add("NULL");
            } else {
                throw createRepairRequest("the stream omits one of several inputs");
            }
        }
        return appendValues(tuple, evaluateValues(valuesSql), unchanged);
    }

    /** Returns a select item for each input, apart from the unchanged TOAST values that neither tuple has. */
    private List<String> getInputsSql(
            SourceTable.Generation generation, PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) {
        List<String> inputsSql = new ArrayList<>();
        generation.inputCasts().forEach((name, castSql) -> {
            int index = streamedNames.indexOf(name);
            if (index < 0) {
                throw createRepairRequest("the stream lacks column " + name);
            }
            boolean isUnchanged = tuple.unchanged().get(index);
            String text =
                    (isUnchanged && oldTuple != null ? oldTuple : tuple).texts().get(index);
            if (text != null && text.startsWith(RowConverter.UNREADABLE_PREFIX)) {
                throw createRepairRequest("the site cannot read a value of column " + name);
            }
            if (text != null || !isUnchanged) {
                inputsSql.add("%s%s AS %s"
                        .formatted(
                                text == null ? "NULL" : SqlText.quoteLiteral(text),
                                castSql,
                                SqlText.quoteIdentifier(name)));
            }
        });
        return inputsSql;
    }

    /** A prepared statement would take the jsonb operator {@code ?} for a parameter. */
    private List<@Nullable String> evaluateValues(List<String> valuesSql) throws SQLException {
        try (Statement statement = source.createStatement();
                ResultSet result = statement.executeQuery("SELECT " + String.join(", ", valuesSql))) {
            result.next();
            return Database.getTexts(result, 1);
        } catch (SQLException e) {
            if (source.isClosed()) {
                throw e;
            }
            if (ErrorCode.INSUFFICIENT_PRIVILEGE.getSqlState().equals(e.getSQLState())) {
                throw new CarpoolException(
                        ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the user cannot compute the generated columns of %s: %s"
                                .formatted(table.getSqlName(), e.getMessage()),
                        e);
            }
            // The row may be older than the expression. The server's message may quote its values.
            throw createRepairRequest("an expression failed with SQLSTATE " + e.getSQLState());
        }
    }

    private static PgOutput.Tuple appendValues(PgOutput.Tuple tuple, List<@Nullable String> values, BitSet unchanged) {
        List<@Nullable String> texts = new ArrayList<>(tuple.texts());
        texts.addAll(values);
        return new PgOutput.Tuple(texts, unchanged);
    }

    private SessionRestartException createRepairRequest(String reason) {
        return new SessionRestartException(
                "Cannot compute the generated columns of %s: %s".formatted(table.getSqlName(), reason),
                table.schema().name());
    }
}
