package dev.carpool.site.postgres;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the generated columns that the stream omits to a table's tuples. Evaluating an expression again need not give
 * the stored value: its functions may have been replaced, or depend on the writer's settings. So a row with a key gets the
 * value that PostgreSQL has stored, unless its inputs have changed again. Then it is among the {@link UnverifiedRows}
 * until a later change of the stream replaces it, if its expression can have another result than for the writer.
 */
final class GeneratedColumns {
    /** Every instant has two dates in these zones. */
    private static final List<String> PROBE_ZONES = List.of("Etc/GMT-14", "Etc/GMT+12");

    private final SourceTable table;
    private final ControlConnection source;
    private final LongPredicate isRecentXid;
    private final UnverifiedRows unverifiedRows;
    private final Map<String, SourceTable.Generation> generations = new TreeMap<>();
    private List<String> streamedNames = List.of();

    /** The stream may have rows from before a transaction for which {@code isRecentXid} holds. */
    GeneratedColumns(SourceTable table, ControlConnection source, LongPredicate isRecentXid) {
        this.table = table;
        this.source = source;
        this.isRecentXid = isRecentXid;
        this.unverifiedRows = new UnverifiedRows(table);
    }

    UnverifiedRows getUnverifiedRows() {
        return unverifiedRows;
    }

    boolean isGenerated(String columnName) {
        return generations.containsKey(columnName);
    }

    /** Returns the column names of a completed tuple. */
    List<String> setStreamedNames(List<String> columnNames) {
        streamedNames = columnNames;
        generations.clear();
        table.relation().columns().forEach((name, column) -> {
            if (column.generation() != null && !columnNames.contains(name)) {
                generations.put(name, column.generation());
            }
        });
        return Stream.concat(columnNames.stream(), generations.keySet().stream())
                .toList();
    }

    /** An old tuple only identifies its row, so it needs the values only in a table without a key. */
    PgOutput.Row completeRow(PgOutput.Row row, int xid) throws SQLException, IOException, InterruptedException {
        if (generations.isEmpty()) {
            return row;
        }
        PgOutput.Tuple oldTuple = row.oldTuple();
        if (oldTuple != null) {
            oldTuple = table.schema().primaryKey().isEmpty()
                    ? completeTuple(oldTuple, null, xid)
                    : appendValues(oldTuple, Collections.nCopies(generations.size(), null), oldTuple.unchanged());
        }
        UnverifiedRows.Lookup previous = row.isInsert() || unverifiedRows.isEmpty()
                ? null
                : unverifiedRows.removeRow(
                        getKeySql(Objects.requireNonNull(oldTuple == null ? row.newTuple() : oldTuple), null));
        PgOutput.Tuple newTuple = row.newTuple() == null ? null : completeTuple(row.newTuple(), oldTuple, xid);
        if (previous != null && newTuple != null && newTuple.unchanged().length() > streamedNames.size()) {
            // The update keeps a generated value of the unverified row.
            unverifiedRows.addRow(getKeySql(newTuple, oldTuple), previous);
        }
        return new PgOutput.Row(row.lsn(), row.oid(), row.isInsert(), oldTuple, newTuple);
    }

    private PgOutput.Tuple completeTuple(PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple, int xid)
            throws SQLException, IOException, InterruptedException {
        boolean isKeyless = table.schema().primaryKey().isEmpty();
        BitSet unchanged = (BitSet) tuple.unchanged().clone();
        List<String> valuesSql = new ArrayList<>();
        List<String> isKnownSql = new ArrayList<>(List.of("true"));
        List<String> hasSameInputsSql = new ArrayList<>(List.of("true"));
        List<String> expressionsSql = new ArrayList<>();
        for (Map.Entry<String, SourceTable.Generation> entry : generations.entrySet()) {
            SourceTable.Generation generation = entry.getValue();
            Map<String, String> inputsSql = getLiteralsSql(generation.inputCasts(), tuple, oldTuple);
            boolean hasAllInputs = inputsSql.size() == generation.inputCasts().size();
            if (inputsSql.isEmpty() && !hasAllInputs) {
                unchanged.set(streamedNames.size() + valuesSql.size());
                valuesSql.add("NULL");
                continue;
            }
            if (isKeyless
                    && (!hasAllInputs
                            || Objects.requireNonNull(table.relation().columns().get(entry.getKey()))
                                    .hasPartitionExpressions())) {
                throw createRepairRequest("the stream does not determine column " + entry.getKey());
            }
            String computedSql = hasAllInputs
                    ? "(SELECT %s FROM (SELECT %s) inputs)"
                            .formatted(generation.expressionSql(), joinSql(inputsSql, "%2$s AS %1$s", ", "))
                    : "NULL";
            if (hasAllInputs) {
                expressionsSql.add(computedSql);
            }
            if (isKeyless) {
                valuesSql.add(computedSql);
                continue;
            }
            String isCurrentSql = hasAllInputs
                    ? "stored.tableoid IS NOT NULL"
                            + joinSql(inputsSql, " AND stored.%s::text IS NOT DISTINCT FROM (%s)::text", "")
                    : "stored.xmin = '%s'".formatted(Integer.toUnsignedString(xid));
            valuesSql.add("CASE WHEN %s THEN stored.%s ELSE %s END"
                    .formatted(isCurrentSql, SqlText.quoteIdentifier(entry.getKey()), computedSql));
            (hasAllInputs ? hasSameInputsSql : isKnownSql).add(isCurrentSql);
        }
        String sql = "SELECT %s, %s".formatted(String.join(", ", valuesSql), String.join(" AND ", isKnownSql));
        if (!isKeyless) {
            sql += ", %s, stored.xmin = '%s' FROM (SELECT) one LEFT JOIN %s stored ON true%s"
                    .formatted(
                            String.join(" AND ", hasSameInputsSql),
                            Integer.toUnsignedString(xid),
                            table.getSqlName(),
                            joinSql(getKeySql(tuple, oldTuple), " AND stored.%s = %s", ""));
            source.awaitCommit(xid);
        }
        List<@Nullable String> values = selectRow(sql);
        boolean hasOtherWriter = !isKeyless && !"t".equals(values.removeLast());
        boolean hasSameInputs = isKeyless || "t".equals(values.removeLast());
        if (!"t".equals(values.removeLast())) {
            throw createRepairRequest("the stream omits one of several inputs");
        }
        if (isKeyless && dependsOnSettings(expressionsSql)) {
            throw createRepairRequest("an expression depends on the session's settings");
        }
        if (hasOtherWriter
                && !expressionsSql.isEmpty()
                && (mayHaveOtherDefinition(hasSameInputs) || dependsOnSettings(expressionsSql))) {
            unverifiedRows.addRow(
                    getKeySql(tuple, oldTuple), new UnverifiedRows.Lookup(hasSameInputs, System.nanoTime()));
        }
        return appendValues(tuple, values, unchanged);
    }

    /**
     * Returns whether the row's values and the site's may come from different expressions or functions. An update can
     * keep a value of any age. With {@code hasSameInputs}, the site has a later stored value instead of a computed one.
     */
    private boolean mayHaveOtherDefinition(boolean hasSameInputs) {
        return generations.keySet().stream()
                .map(name -> Objects.requireNonNull(table.relation().columns().get(name)))
                .anyMatch(column -> hasSameInputs
                        ? column.streamFunctionXids().anyMatch(isRecentXid)
                        : column.hasPartitionExpressions()
                                || !column.functionVersions().isEmpty());
    }

    private Map<String, String> getKeySql(PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) {
        return getLiteralsSql(
                table.relation().keyNames().stream()
                        .filter(table::isFollowed)
                        .collect(Collectors.toMap(name -> name, _ -> "")),
                tuple,
                oldTuple);
    }

    /** Compares the values under several settings, in their binary format, which depends on none. */
    private boolean dependsOnSettings(List<String> valuesSql) throws SQLException, IOException {
        String rowSql = "ROW(%s)".formatted(String.join(", ", valuesSql));
        String sql = PROBE_ZONES.stream()
                .map(zone ->
                        "SET LOCAL TimeZone = '%s'; SET LOCAL extra_float_digits = 0; SET LOCAL bytea_output = escape; SELECT md5(record_send(%s))"
                                .formatted(zone, rowSql))
                .collect(Collectors.joining("; ", "SELECT md5(record_send(%s)); ".formatted(rowSql), ""));
        return selectRow(sql).stream().distinct().count() > 1;
    }

    /** Returns a literal for each column of {@code casts}, apart from the unchanged TOAST values that neither tuple has. */
    private Map<String, String> getLiteralsSql(
            Map<String, String> casts, PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) {
        Map<String, String> literalsSql = new TreeMap<>();
        casts.forEach((name, castSql) -> {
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
                literalsSql.put(name, (text == null ? "NULL" : SqlText.quoteLiteral(text)) + castSql);
            }
        });
        return literalsSql;
    }

    /** {@code format} receives a column's quoted name and its literal. */
    private static String joinSql(Map<String, String> literalsSql, String format, String separator) {
        return literalsSql.entrySet().stream()
                .map(entry -> format.formatted(SqlText.quoteIdentifier(entry.getKey()), entry.getValue()))
                .collect(Collectors.joining(separator));
    }

    private List<@Nullable String> selectRow(String sql) throws SQLException, IOException {
        try {
            return source.selectRow(sql);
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
                table,
                RepairScope.ALL_ROWS);
    }
}
