package dev.carpool.bench.baseline;

import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.bench.writer.WriteSource;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.transport.codec.Compression;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a copy of the tables and columns that a trace names, and then their changes once per snapshot interval, with
 * the codec of the site links. It counts only the chunks, and no framing, TLS, requests or keepalives.
 */
final class CentralCopy {
    private static final String PRODUCT_COLUMN = "product_id";
    private static final int MEMORY_MIB_PER_THREAD = 2048;

    private record CopiedTable(TableSchema schema, List<ColumnSchema> columns) {
        List<ColumnSchema> getKeyColumns() {
            return columns.stream()
                    .filter(column -> schema.primaryKey().contains(column.name()))
                    .toList();
        }
    }

    private record BatchKey(long endTimeMs, int siteId, String table) {}

    private final BenchSpec spec;
    private final Consumer<String> progress;
    private final Database database;
    private final Map<String, CopiedTable> tables = new TreeMap<>();

    private CentralCopy(BenchSpec spec, Consumer<String> progress, Database database) {
        this.spec = spec;
        this.progress = progress;
        this.database = database;
        Map<String, Set<String>> wordsBySql = new HashMap<>();
        Pattern separator = Pattern.compile("\\W+");
        spec.trace()
                .forEach(query -> wordsBySql.computeIfAbsent(
                        query.sql(), sql -> separator.splitAsStream(sql).collect(Collectors.toSet())));
        for (TableSchema table : BodegaSchema.parseCatalog().tables()) {
            Set<String> words = wordsBySql.values().stream()
                    .filter(queryWords -> queryWords.contains(table.name()))
                    .flatMap(Set::stream)
                    .collect(Collectors.toSet());
            List<ColumnSchema> columns = table.columns().stream()
                    .filter(column -> words.contains(column.name()))
                    .toList();
            if (!columns.isEmpty()) {
                tables.put(table.name(), new CopiedTable(table, columns));
            }
        }
    }

    static BaselineResult measureBytes(BenchSpec spec, Consumer<String> progress) throws InterruptedException {
        try (Database database = Database.open(new Database.Options(
                null,
                1,
                (long) MEMORY_MIB_PER_THREAD * spec.concurrency(),
                spec.directory().resolve("spill")))) {
            CentralCopy copy = new CentralCopy(spec, progress, database);
            List<ByteCurve.Point> increments = new ArrayList<>(copy.encodeChanges());
            for (CopiedTable table : copy.tables.values()) {
                increments.add(new ByteCurve.Point(0, (double) copy.encodeTable(table)));
            }
            return new BaselineResult(
                    Baseline.CENTRAL_COPY,
                    ByteCurve.fromIncrements(increments, spec.durationMs()),
                    null,
                    BaselineResult.AnswerCounts.NO_QUERIES);
        }
    }

    /** Encodes the smallest site's file in each candidate order, and the other sites' files in the best of them. */
    private long encodeTable(CopiedTable table) throws InterruptedException {
        List<Path> files = IntStream.rangeClosed(0, spec.chain().getSpec().getLastSiteId())
                .mapToObj(siteId -> spec.dataDirectory()
                        .resolve("site_" + siteId)
                        .resolve(table.schema().name() + ".parquet"))
                .filter(Files::exists)
                .sorted(Comparator.comparingLong(file -> file.toFile().length()))
                .toList();
        if (files.isEmpty()) {
            return 0;
        }
        List<List<String>> orders = getCandidateOrders(table);
        List<Long> orderBytes = Parallel.runAll(
                spec.concurrency(),
                orders.stream()
                        .map(order -> createEncodingTask(table, files.getFirst(), order))
                        .toList());
        long bestBytes = Collections.min(orderBytes);
        List<String> bestOrder = orders.get(orderBytes.indexOf(bestBytes));
        long totalBytes = bestBytes
                + Parallel.runAll(
                                spec.concurrency(),
                                files.stream()
                                        .skip(1)
                                        .map(file -> createEncodingTask(table, file, bestOrder))
                                        .toList())
                        .stream()
                        .mapToLong(Long::longValue)
                        .sum();
        progress.accept("%s: %,d bytes; the orders %s gave %s for %s"
                .formatted(table.schema().name(), totalBytes, orders, orderBytes, files.getFirst()));
        return totalBytes;
    }

    /** Primary key order; and with a product column, the copied key columns with the product last and first. */
    private static List<List<String>> getCandidateOrders(CopiedTable table) {
        Set<List<String>> orders = new LinkedHashSet<>(List.of(table.schema().primaryKey()));
        if (table.schema().findColumn(PRODUCT_COLUMN).isPresent()) {
            List<String> keys = table.getKeyColumns().stream()
                    .map(ColumnSchema::name)
                    .filter(name -> !name.equals(PRODUCT_COLUMN))
                    .toList();
            orders.add(Stream.concat(keys.stream(), Stream.of(PRODUCT_COLUMN)).toList());
            orders.add(Stream.concat(Stream.of(PRODUCT_COLUMN), keys.stream()).toList());
        }
        return List.copyOf(orders);
    }

    private Callable<Long> createEncodingTask(CopiedTable table, Path file, List<String> order) {
        String sql = "SELECT %s FROM read_parquet(%s) ORDER BY %s"
                .formatted(
                        joinIdentifiers(table.columns().stream().map(ColumnSchema::name)),
                        SqlText.quoteLiteral(file.toString()),
                        joinIdentifiers(order.stream()));
        return () -> encodeRows(sql, table.columns());
    }

    /** Draws the live writer's transactions without a cluster. A batch keeps the last change of each key. */
    private List<ByteCurve.Point> encodeChanges() throws InterruptedException {
        Map<BatchKey, Map<List<@Nullable String>, RecordedChange>> batches = new LinkedHashMap<>();
        SplittableRandom random = new SplittableRandom(spec.replay().seed());
        for (WriteSource source : WriteSource.createAll(spec.chain(), System.currentTimeMillis())) {
            double intervalMs = source.getIntervalMs(spec.replay().writeMultiplier());
            for (double timeMs = intervalMs * random.nextDouble(); timeMs < spec.durationMs(); timeMs += intervalMs) {
                long endTimeMs =
                        Math.ceilDiv((long) timeMs, BenchSpec.SNAPSHOT_INTERVAL_MS) * BenchSpec.SNAPSHOT_INTERVAL_MS;
                source.commitNext((long) timeMs, random, (siteId, _, changes) -> {
                    changes.stream()
                            .filter(change -> tables.containsKey(change.table()))
                            .forEach(change -> batches.computeIfAbsent(
                                            new BatchKey(endTimeMs, siteId, change.table()), _ -> new LinkedHashMap<>())
                                    .put(
                                            getTable(change.table()).schema().primaryKey().stream()
                                                    .map(change.row()::get)
                                                    .toList(),
                                            change));
                    return endTimeMs;
                });
            }
        }
        return Parallel.runAll(
                spec.concurrency(),
                batches.entrySet().stream()
                        .<Callable<ByteCurve.Point>>map(batch ->
                                () -> new ByteCurve.Point(batch.getKey().endTimeMs(), (double) encodeBatch(
                                        getTable(batch.getKey().table()),
                                        batch.getValue().values())))
                        .toList());
    }

    private long encodeBatch(CopiedTable table, Collection<RecordedChange> changes) {
        long bytes = 0;
        for (var entry : changes.stream()
                .collect(Collectors.groupingBy(RecordedChange::operation))
                .entrySet()) {
            List<ColumnSchema> columns =
                    entry.getKey().equals(RecordedChange.DELETE) ? table.getKeyColumns() : table.columns();
            if (!columns.isEmpty()) {
                bytes += encodeRows(
                        entry.getValue().stream()
                                .map(change -> toRowSql(change, columns))
                                .collect(Collectors.joining(", ", "FROM (VALUES ", ") ORDER BY ALL")),
                        columns);
            }
        }
        return bytes;
    }

    private long encodeRows(String sql, List<ColumnSchema> columns) {
        AtomicLong bytes = new AtomicLong();
        database.run(connection -> ChunkIo.export(
                connection,
                sql,
                columns.stream().map(ColumnSchema::type).toList(),
                Compression.COMPACT,
                chunk -> bytes.addAndGet(chunk.length)));
        return bytes.get();
    }

    private CopiedTable getTable(String name) {
        return Objects.requireNonNull(tables.get(name), name);
    }

    private static String toRowSql(RecordedChange change, List<ColumnSchema> columns) {
        return columns.stream()
                .map(column -> {
                    String value = change.row().get(column.name());
                    return "CAST(%s AS %s)"
                            .formatted(
                                    value == null ? "NULL" : SqlText.quoteLiteral(value),
                                    column.type().getDuckDbType());
                })
                .collect(Collectors.joining(", ", "(", ")"));
    }

    private static String joinIdentifiers(Stream<String> names) {
        return names.map(SqlText::quoteIdentifier).collect(Collectors.joining(", "));
    }
}
