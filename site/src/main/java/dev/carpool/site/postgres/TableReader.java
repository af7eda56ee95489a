package dev.carpool.site.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import io.micrometer.core.instrument.Metrics;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads rows of a source table with COPY, which holds one row in memory at a time. */
final class TableReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(TableReader.class);
    private static final int PROGRESS_INTERVAL_ROW_COUNT = 10_000;
    private static final int LOG_INTERVAL_ROW_COUNT = 1_000_000;
    private static final String DATA_EXCEPTION_CLASS = "22";

    private final Connection source;
    private final int siteId;
    private final Consumer<String> progress;

    /** Receives rows in canonical text. */
    interface RowSink {
        void addRow(List<@Nullable String> values) throws SQLException;
    }

    TableReader(Connection source, int siteId, Consumer<String> progress) {
        this.source = source;
        this.siteId = siteId;
        this.progress = progress;
    }

    /** Returns the number of rows that satisfy {@code conditionSql}. After an error, the connection is unusable. */
    long readRows(SourceTable table, String conditionSql, RowSink sink) throws SQLException {
        RowConverter converter = new RowConverter(table, siteId);
        List<ColumnSchema> columns = table.schema().columns();
        List<Integer> omittedIndexes = IntStream.range(0, columns.size())
                .filter(index -> table.findColumn(columns.get(index)).isEmpty())
                .boxed()
                .toList();
        long rowCount = 0;
        try {
            CopyOut copy = source.unwrap(PGConnection.class).getCopyAPI().copyOut(getCopySql(table, conditionSql));
            for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
                List<@Nullable String> texts = parseLine(line);
                String oversizedIndex = texts.removeLast();
                if (oversizedIndex != null) {
                    texts.set(Integer.parseInt(oversizedIndex), RowConverter.UNREADABLE_PREFIX);
                }
                sink.addRow(converter.convertRow(texts, omittedIndexes));
                if (++rowCount % PROGRESS_INTERVAL_ROW_COUNT == 0) {
                    reportProgress(table, rowCount);
                }
            }
        } catch (SQLException e) {
            if (String.valueOf(e.getSQLState()).startsWith(DATA_EXCEPTION_CLASS)) {
                throw new CarpoolException(
                        ErrorCode.DATA_EXCEPTION,
                        "PostgreSQL cannot send a row of %s: %s".formatted(table.getSqlName(), e.getMessage()),
                        e);
            }
            throw e;
        }
        Metrics.counter("carpool.site.copied_rows").increment((double) rowCount);
        LOGGER.info("Copied {} rows of {}", rowCount, table.getSqlName());
        return rowCount;
    }

    /** An oversized value stays at the source. The last field has the index of its column. */
    private static String getCopySql(SourceTable table, String conditionSql) {
        List<String> fields = new ArrayList<>();
        StringBuilder oversizedIndexSql = new StringBuilder("CASE WHEN false THEN 0");
        for (ColumnSchema column : table.schema().columns()) {
            SourceTable.Column sourceColumn = table.findColumn(column).orElse(null);
            String name = SqlText.quoteIdentifier(column.declaredName());
            if (sourceColumn == null) {
                fields.add("NULL");
            } else if ("BDNT".indexOf(sourceColumn.category()) >= 0) {
                // Booleans, dates, numbers and intervals are short.
                fields.add(name);
            } else {
                String isOversizedSql = "octet_length(%s::text) > %d".formatted(name, RowConverter.MAX_VALUE_BYTES);
                oversizedIndexSql.append(" WHEN %s THEN %d".formatted(isOversizedSql, fields.size()));
                fields.add("CASE WHEN NOT %s THEN %s END".formatted(isOversizedSql, name));
            }
        }
        // A snapshot does not hide a partition or an inheritance child that was attached after the catalog was read.
        String leavesSql =
                table.relation().leaves().keySet().stream().map(String::valueOf).collect(Collectors.joining(","));
        return "COPY (SELECT %s, %s END FROM %s WHERE tableoid = ANY ('{%s}') AND %s) TO STDOUT"
                .formatted(
                        String.join(", ", fields),
                        oversizedIndexSql,
                        table.getQualifiedSqlName(),
                        leavesSql,
                        conditionSql);
    }

    /** Parses COPY's text format. It removes the escapes in place. */
    private static List<@Nullable String> parseLine(byte[] line) {
        List<@Nullable String> texts = new ArrayList<>();
        int length = 0;
        boolean isNull = false;
        for (int index = 0; index < line.length; index++) {
            byte character = line[index];
            if (character == '\t' || character == '\n') {
                texts.add(isNull ? null : new String(line, 0, length, UTF_8));
                length = 0;
                isNull = false;
            } else if (character == '\\') {
                byte escaped = line[++index];
                isNull = escaped == 'N';
                int controlIndex = "btnvfr".indexOf(escaped);
                line[length++] = controlIndex < 0 ? escaped : (byte) ('\b' + controlIndex);
            } else {
                line[length++] = character;
            }
        }
        return texts;
    }

    private void reportProgress(SourceTable table, long rowCount) {
        long estimate = table.relation().rowEstimate();
        String message = "copied %d%s rows of %s"
                .formatted(rowCount, estimate >= rowCount ? " of about " + estimate : "", table.getSqlName());
        progress.accept(message);
        if (rowCount % LOG_INTERVAL_ROW_COUNT == 0) {
            LOGGER.info(message);
        }
    }
}
