package dev.carpool.hub.residual;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.TableScan;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import dev.carpool.protocol.RunQuery;
import dev.carpool.sql.interpret.InterpretedQuery;
import dev.carpool.sql.interpret.Rows;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Runs small residuals in Java. It keeps the plan of each residual, whose SQL has none of the filters on site tables. */
final class ResidualInterpreter {
    /** Above this many aggregate rows, DuckDB's vectorized operators repay its planning. */
    private static final long MAX_INPUT_ROWS = 100_000;

    private static final long MAX_DECODED_BYTES = 16 << 20;
    private static final int PLAN_BYTES_PER_CHARACTER = 16;

    private final Catalog catalog;
    private final ReferenceColumnCache referenceColumns;
    private final Cache<Statement, Optional<InterpretedQuery>> plans;

    private record Statement(String sql, Map<String, List<Column>> tables) {}

    /** {@code database} holds the reference tables. */
    ResidualInterpreter(Catalog catalog, Database database, MemoryPool memory) {
        this.catalog = catalog;
        referenceColumns = new ReferenceColumnCache(catalog, database, memory);
        plans = memory.createCache(
                1,
                Caffeine.newBuilder().expireAfterAccess(Duration.ofHours(2)).executor(Runnable::run),
                (statement, _) -> (long) PLAN_BYTES_PER_CHARACTER * statement.sql.length());
    }

    /** Returns the rows of {@link ResidualRunner#runResidual}, or nothing if the plan or the size needs DuckDB. */
    Optional<List<List<@Nullable String>>> interpretResidual(
            RunQuery request, List<List<byte[]>> chunks, @Nullable ReferenceSnapshot references) {
        if (chunks.stream().mapToLong(ChunkCodec::getRowCount).sum() > MAX_INPUT_ROWS) {
            return Optional.empty();
        }
        Map<String, List<Column>> tables = new HashMap<>();
        for (int index = 0; index < chunks.size(); index++) {
            tables.put(
                    CompiledQuery.getFragmentName(index),
                    request.inputs().get(index).columns());
        }
        request.referenceColumns().forEach((table, names) -> tables.put(table, getColumns(table, names)));
        return plans.get(
                        new Statement(request.residualSql(), tables),
                        statement -> TableScan.hasToken(statement.sql)
                                ? Optional.empty()
                                : InterpretedQuery.planQuery(statement.sql, statement.tables))
                .flatMap(
                        query -> loadTables(tables, chunks, request, references).flatMap(query::execute));
    }

    /** Leaves out a column that a schema change has dropped, so that DuckDB reports it. */
    private List<Column> getColumns(String table, List<String> names) {
        return catalog.getTable(table).columns().stream()
                .filter(column -> names.contains(column.name()))
                .map(column -> new Column(column.name(), column.type()))
                .toList();
    }

    private Optional<Map<String, Rows>> loadTables(
            Map<String, List<Column>> tables,
            List<List<byte[]>> chunks,
            RunQuery request,
            @Nullable ReferenceSnapshot references) {
        Map<String, Rows> rowsByTable = new HashMap<>();
        for (String table : request.referenceColumns().keySet()) {
            List<Column> columns = Objects.requireNonNull(tables.get(table));
            Optional<Rows> rows = columns.isEmpty()
                    ? Optional.empty()
                    : referenceColumns.findRows(table, columns, Objects.requireNonNull(references));
            if (rows.isEmpty()) {
                return Optional.empty();
            }
            rowsByTable.put(table, rows.get());
        }
        long decodedBytes = 0;
        for (int index = 0; index < chunks.size(); index++) {
            List<ColumnBatch> batches = new ArrayList<>();
            for (byte[] chunk : chunks.get(index)) {
                batches.add(ChunkCodec.decode(chunk));
                decodedBytes += batches.getLast().getDecodedBytes();
                if (decodedBytes > MAX_DECODED_BYTES) {
                    return Optional.empty();
                }
            }
            List<SqlType> types = request.inputs().get(index).columns().stream()
                    .map(Column::type)
                    .toList();
            rowsByTable.put(CompiledQuery.getFragmentName(index), Rows.decode(types, batches));
        }
        return Optional.of(rowsByTable);
    }
}
