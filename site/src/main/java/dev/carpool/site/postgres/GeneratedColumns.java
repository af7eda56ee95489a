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
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Appends the generated columns that the stream omits to a table's tuples. Evaluating an expression again need not give
 * the stored value: its functions may have been replaced, or depend on the writer's settings. So a row with a key gets the
 * value that PostgreSQL has stored. If another transaction may have overwritten it, the row is among the
 * {@link UnverifiedRows}, unless the stream has all inputs and the expression has only one result for them. Without
 * a key, the site evaluates such an expression, and finds any other among the {@link RecentRows}.
 */
final class GeneratedColumns {
    /** Every instant has two dates in these zones. */
    private static final List<String> PROBE_ZONES = List.of("Etc/GMT-14", "Etc/GMT+12");

    private final SourceTable table;
    private final ControlConnection source;
    private final UnverifiedRows unverifiedRows;
    private final Map<String, SourceTable.Generation> generations = new TreeMap<>();
    private List<String> streamedNames = List.of();

    /** Whether a lookup includes the queries of {@link #getProbeSql}, which saves a round trip where rows need them. */
    private boolean includesProbe;

    private @Nullable RecentRows recentRows;

    GeneratedColumns(SourceTable table, ControlConnection source) {
        this.table = table;
        this.source = source;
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
        recentRows = null;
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
        PgOutput.Tuple newTuple = row.newTuple();
        if (table.schema().primaryKey().isEmpty()) {
            oldTuple = oldTuple == null
                    ? null
                    : computeValues(oldTuple, null)
                            .orElseThrow(
                                    () -> createRepairRequest(
                                            "the stream does not determine the values of a changed row; give the table a primary key"));
            if (newTuple != null) {
                Optional<PgOutput.Tuple> computed = computeValues(newTuple, oldTuple);
                newTuple = computed.isPresent() ? computed.get() : scanValues(newTuple, xid);
            }
            return new PgOutput.Row(row.lsn(), row.oid(), row.isInsert(), oldTuple, newTuple);
        }
        if (oldTuple != null) {
            oldTuple = appendValues(oldTuple, Collections.nCopies(generations.size(), null), oldTuple.unchanged());
        }
        boolean wasUnverified = !row.isInsert()
                && !unverifiedRows.isEmpty()
                && unverifiedRows.removeRow(
                        getKeySql(Objects.requireNonNull(oldTuple == null ? newTuple : oldTuple), null));
        if (newTuple != null) {
            newTuple = lookUpValues(newTuple, oldTuple, xid, wasUnverified);
        }
        return new PgOutput.Row(row.lsn(), row.oid(), row.isInsert(), oldTuple, newTuple);
    }

    /** Completes a tuple of a table without a key, if its inputs determine the values. */
    private Optional<PgOutput.Tuple> computeValues(PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple)
            throws SQLException, IOException {
        List<String> expressionsSql = new ArrayList<>();
        for (Map.Entry<String, SourceTable.Generation> entry : generations.entrySet()) {
            SourceTable.Generation generation = entry.getValue();
            Map<String, String> inputsSql = getLiteralsSql(generation.inputCasts(), tuple, oldTuple);
            if (inputsSql.size() < generation.inputCasts().size()
                    || getColumn(entry.getKey()).hasPartitionExpressions()) {
                return Optional.empty();
            }
            expressionsSql.add(getExpressionSql(generation, inputsSql));
        }
        List<@Nullable String> values =
                selectRow("SELECT %s; %s".formatted(String.join(", ", expressionsSql), getProbeSql(expressionsSql)));
        return dependsOnSettings(values.subList(generations.size(), values.size()))
                ? Optional.empty()
                : Optional.of(appendValues(tuple, values.subList(0, generations.size()), tuple.unchanged()));
    }

    /**
     * Completes a new tuple of a table without a key from a scan. That may have found an equal row instead, so the row is
     * unverified until the stream has passed the scan. A change of the row before then requests a repair.
     */
    private PgOutput.Tuple scanValues(PgOutput.Tuple tuple, int xid)
            throws SQLException, IOException, InterruptedException {
        List<String> names = streamedNames.stream().filter(table::isFollowed).toList();
        RecentRows rows = recentRows;
        if (rows == null || !rows.hasTransaction(xid)) {
            source.awaitCommit(xid);
            rows = RecentRows.parse(
                    xid,
                    selectRow(RecentRows.getSql(table, names, generations.keySet(), xid, source.getSnapshotLsnSql())));
            recentRows = rows;
        }
        List<@Nullable String> texts = new ArrayList<>();
        names.forEach(name -> texts.add(tuple.texts().get(streamedNames.indexOf(name))));
        List<@Nullable String> values = rows.findValues(texts)
                .filter(_ -> tuple.unchanged().isEmpty())
                .orElseThrow(() -> createRepairRequest("a scan does not determine the values of a new row"));
        unverifiedRows.addRow(Map.of(), new UnverifiedRows.Lookup(true, rows.lsn()));
        return appendValues(tuple, values, tuple.unchanged());
    }

    /** Completes a new tuple of a table with a key. {@code wasUnverified} describes the row that it replaces. */
    private PgOutput.Tuple lookUpValues(
            PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple, int xid, boolean wasUnverified)
            throws SQLException, IOException, InterruptedException {
        BitSet unchanged = (BitSet) tuple.unchanged().clone();
        List<String> valuesSql = new ArrayList<>();
        List<String> hasSameInputsSql = new ArrayList<>(List.of("true"));
        List<String> expressionsSql = new ArrayList<>();
        boolean needsStoredValue = false;
        for (Map.Entry<String, SourceTable.Generation> entry : generations.entrySet()) {
            SourceTable.Generation generation = entry.getValue();
            Map<String, String> inputsSql = getLiteralsSql(generation.inputCasts(), tuple, oldTuple);
            boolean hasAllInputs = inputsSql.size() == generation.inputCasts().size();
            boolean hasFixedDefinition = getColumn(entry.getKey()).hasFixedDefinition();
            if (!hasAllInputs && hasFixedDefinition && !wasUnverified && hasUnchangedInputs(generation, tuple)) {
                unchanged.set(streamedNames.size() + valuesSql.size());
                valuesSql.add("NULL");
                continue;
            }
            String storedSql = "stored." + SqlText.quoteIdentifier(entry.getKey());
            String isCurrentSql = "stored.tableoid IS NOT NULL"
                    + joinSql(inputsSql, " AND stored.%s::text IS NOT DISTINCT FROM (%s)::text", "");
            hasSameInputsSql.add(isCurrentSql);
            needsStoredValue |= !hasAllInputs || !hasFixedDefinition;
            if (hasAllInputs) {
                expressionsSql.add(getExpressionSql(generation, inputsSql));
                valuesSql.add("CASE WHEN %s THEN %s ELSE %s END"
                        .formatted(isCurrentSql, storedSql, expressionsSql.getLast()));
            } else {
                valuesSql.add(storedSql);
            }
        }
        Map<String, String> keySql = getKeySql(tuple, oldTuple);
        boolean mayNeedProbe = !needsStoredValue && !expressionsSql.isEmpty();
        source.awaitCommit(xid);
        List<@Nullable String> values =
                selectRow("SELECT %s, %s, stored.xmin = '%s', %s FROM (SELECT) one LEFT JOIN %s stored ON true%s%s"
                        .formatted(
                                String.join(", ", valuesSql),
                                String.join(" AND ", hasSameInputsSql),
                                Integer.toUnsignedString(xid),
                                source.getSnapshotLsnSql(),
                                table.getQualifiedSqlName(),
                                joinSql(keySql, " AND stored.%s = %s", ""),
                                mayNeedProbe && includesProbe ? "; " + getProbeSql(expressionsSql) : ""));
        List<@Nullable String> details = values.subList(generations.size(), values.size());
        boolean hasOtherWriter = !"t".equals(details.get(1));
        boolean isUnverified = hasOtherWriter && needsStoredValue;
        if (hasOtherWriter && mayNeedProbe) {
            isUnverified = dependsOnSettings(
                    includesProbe ? details.subList(3, details.size()) : selectRow(getProbeSql(expressionsSql)));
            includesProbe = true;
        }
        if (isUnverified) {
            unverifiedRows.addRow(
                    keySql,
                    new UnverifiedRows.Lookup(
                            "t".equals(details.get(0)), Long.parseLong(Objects.requireNonNull(details.get(2)))));
        }
        return appendValues(tuple, values.subList(0, generations.size()), unchanged);
    }

    private SourceTable.Column getColumn(String name) {
        return Objects.requireNonNull(table.relation().columns().get(name));
    }

    private boolean hasUnchangedInputs(SourceTable.Generation generation, PgOutput.Tuple tuple) {
        return generation.inputCasts().keySet().stream()
                .map(streamedNames::indexOf)
                .allMatch(index -> index >= 0 && tuple.unchanged().get(index));
    }

    private static String getExpressionSql(SourceTable.Generation generation, Map<String, String> inputsSql) {
        return "(SELECT %s FROM (SELECT %s) inputs)"
                .formatted(generation.expressionSql(), joinSql(inputsSql, "%2$s AS %1$s", ", "));
    }

    private Map<String, String> getKeySql(PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) {
        Map<String, String> casts = table.relation().keyNames().stream()
                .filter(table::isFollowed)
                .collect(Collectors.toMap(name -> name, _ -> ""));
        Map<String, String> keySql = getLiteralsSql(casts, tuple, oldTuple);
        if (keySql.size() < casts.size()) {
            throw createRepairRequest("the stream lacks a value of the primary key");
        }
        return keySql;
    }

    /** Returns queries that digest the values under several settings, in their binary format, which depends on none. */
    private static String getProbeSql(List<String> valuesSql) {
        String rowSql = "ROW(%s)".formatted(String.join(", ", valuesSql));
        return PROBE_ZONES.stream()
                .map(zone ->
                        "SET LOCAL TimeZone = '%s'; SET LOCAL extra_float_digits = 0; SET LOCAL bytea_output = escape; SELECT md5(record_send(%s))"
                                .formatted(zone, rowSql))
                .collect(Collectors.joining("; ", "SELECT md5(record_send(%s)); ".formatted(rowSql), ""));
    }

    private static boolean dependsOnSettings(List<@Nullable String> probeDigests) {
        return probeDigests.stream().distinct().count() > 1;
    }

    /**
     * Returns a literal for each column of {@code casts} whose value is known. The others are not published, unreadable, or
     * unchanged TOAST values that neither tuple has.
     */
    private Map<String, String> getLiteralsSql(
            Map<String, String> casts, PgOutput.Tuple tuple, PgOutput.@Nullable Tuple oldTuple) {
        Map<String, String> literalsSql = new TreeMap<>();
        casts.forEach((name, castSql) -> {
            int index = streamedNames.indexOf(name);
            if (index < 0) {
                return;
            }
            boolean isUnchanged = tuple.unchanged().get(index);
            String text =
                    (isUnchanged && oldTuple != null ? oldTuple : tuple).texts().get(index);
            if (text == null ? !isUnchanged : !text.startsWith(RowConverter.UNREADABLE_PREFIX)) {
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
            if (source.isClosed() || ControlConnection.isLockTimeout(e)) {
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
