package dev.carpool.bench.baseline;

import dev.carpool.bench.Directories;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.data.DataSubset;
import dev.carpool.bench.history.RecordedChange;
import dev.carpool.bench.writer.WriteSource;
import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.transfer.ColumnCostSampler;
import dev.carpool.storage.transfer.ColumnTransferEncoder;
import dev.carpool.storage.transfer.TransferModels;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.codec.changelog.ChangeLogCodec;
import dev.carpool.transport.protocol.ColumnRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a copy of the tables and columns that a trace names, and then their changes once per snapshot interval, with
 * the codecs of the site links. Each version also costs each site the request, framing and TLS of Carpool's own.
 */
final class CentralCopy {
    private static final int RANGE_ROWS = 150_000;
    private static final int MEMORY_MIB_PER_THREAD = 2048;

    /** The socket bytes in both directions of a version without changes, which TransferTest measures. */
    private static final int VERSION_FRAMING_BYTES = 117;

    private record CopiedTable(TableSchema schema, List<ColumnSchema> columns) {
        List<String> getColumnNames() {
            return columns.stream().map(ColumnSchema::name).toList();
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
                    .filter(column ->
                            words.contains(column.name()) && !column.name().equals(table.siteColumn()))
                    .toList();
            if (!columns.isEmpty()) {
                tables.put(table.name(), new CopiedTable(table, columns));
            }
        }
    }

    static BaselineResult measureBytes(BenchSpec spec, Consumer<String> progress)
            throws IOException, InterruptedException {
        try (Database database = Database.open(new Database.Options(
                null,
                1,
                (long) MEMORY_MIB_PER_THREAD * spec.concurrency(),
                spec.directory().resolve("spill")))) {
            CentralCopy copy = new CentralCopy(spec, progress, database);
            List<ByteCurve.Point> increments = new ArrayList<>(copy.encodeChanges());
            int siteCount = spec.chain().getSpec().getLastSiteId() + 1;
            for (long timeMs = BenchSpec.SNAPSHOT_INTERVAL_MS;
                    timeMs <= spec.durationMs();
                    timeMs += BenchSpec.SNAPSHOT_INTERVAL_MS) {
                increments.add(new ByteCurve.Point(timeMs, VERSION_FRAMING_BYTES * siteCount));
            }
            long maxRowCount = spec.check().maxRowCount();
            boolean isExtrapolated = new DataGenerator(spec.chain().getSpec(), spec.dataDirectory())
                            .getExtents()
                            .estimateRowCount()
                    > maxRowCount;
            increments.add(new ByteCurve.Point(
                    0,
                    isExtrapolated
                            ? copy.extrapolateTables(maxRowCount)
                            : copy.encodeTables(spec.dataDirectory(), _ -> 1)));
            return new BaselineResult(
                    Baseline.CENTRAL_COPY,
                    ByteCurve.fromIncrements(increments, spec.durationMs()),
                    isExtrapolated,
                    null,
                    BaselineResult.AnswerCounts.NO_QUERIES,
                    List.of());
        }
    }

    /** Generates and encodes the latest days, and gives the older rows the same size. */
    private double extrapolateTables(long maxRowCount) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory(spec.directory(), "subset");
        try {
            DataGenerator generator = new DataGenerator(spec.chain().getSpec(), directory);
            DataSubset subset = generator.getExtents().createLatestSubset(maxRowCount);
            generator.generateSites(Set.of(0), _ -> {});
            progress.accept("Encoding the latest %,d rows".formatted(generator.generateSubset(subset)));
            return encodeTables(directory, table -> generator.getExtents().estimateShare(table, subset));
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** getShare returns the share of a table's rows that the directory has. */
    private double encodeTables(Path directory, ToDoubleFunction<String> getShare) throws InterruptedException {
        double byteCount = 0;
        for (CopiedTable table : tables.values()) {
            byteCount += (double) encodeTable(directory, table)
                    / getShare.applyAsDouble(table.schema().name());
        }
        return byteCount;
    }

    /** Encodes each site's file as one column transfer, with the plan that a site would choose. */
    private long encodeTable(Path directory, CopiedTable table) throws InterruptedException {
        List<Callable<Long>> tasks = IntStream.rangeClosed(
                        0, spec.chain().getSpec().getLastSiteId())
                .mapToObj(siteId -> directory
                        .resolve("site_" + siteId)
                        .resolve(table.schema().name() + ".parquet"))
                .filter(Files::exists)
                .<Callable<Long>>map(file -> () -> encodeFile(table, file))
                .toList();
        long totalBytes = Parallel.runAll(spec.concurrency(), tasks).stream()
                .mapToLong(Long::longValue)
                .sum();
        progress.accept("%s: %,d bytes".formatted(table.schema().name(), totalBytes));
        return totalBytes;
    }

    private long encodeFile(CopiedTable table, Path file) {
        String relationSql = "read_parquet(%s)".formatted(SqlText.quoteLiteral(file.toString()));
        // The baseline copies only the source's columns.
        TableSchema schema =
                table.schema().findDateTimestamp().isPresent() ? table.schema().withDateKey(null) : table.schema();
        List<IntRanges> ranges = schema.findDateColumn()
                .map(date -> splitDates(relationSql, date.name()))
                .orElse(List.of(IntRanges.ALL));
        TableStatistics statistics = new TableStatistics(
                database.queryLong("SELECT count(*) FROM " + relationSql),
                IntRanges.unionAll(ranges),
                Map.of(),
                List.of(),
                List.of());
        AtomicLong bytes = new AtomicLong();
        ColumnTransferEncoder encoder = new ColumnTransferEncoder(
                database,
                schema,
                new ColumnRequest(table.schema().name(), 1, List.of(), table.getColumnNames(), ranges),
                ColumnCostSampler.measureSample(database, schema, relationSql, statistics)
                        .plan(),
                new TransferModels(),
                chunk -> bytes.addAndGet(chunk.length));
        ranges.forEach(range -> encoder.encodeRange(relationSql, range));
        return bytes.get();
    }

    private List<IntRanges> splitDates(String relationSql, String dateName) {
        String sql = """
                SELECT min(day), max(day) + 1 FROM (
                  SELECT day, sum(count(*)) OVER (ORDER BY day) // %d AS range_index
                  FROM (SELECT %s - DATE '1970-01-01' AS day FROM %s) GROUP BY day)
                GROUP BY range_index ORDER BY range_index DESC""".formatted(RANGE_ROWS, SqlText.quoteIdentifier(dateName), relationSql);
        return database.query(sql, row -> IntRanges.range(row.getInt(1), row.getInt(2)));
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
        Map<Integer, List<BatchKey>> keysBySite =
                batches.keySet().stream().collect(Collectors.groupingBy(BatchKey::siteId));
        return Parallel.runAll(
                        spec.concurrency(),
                        keysBySite.values().stream()
                                .<Callable<List<ByteCurve.Point>>>map(keys -> () -> encodeLog(
                                        keys,
                                        key -> readRows(
                                                getTable(key.table()),
                                                Objects.requireNonNull(batches.get(key))
                                                        .values())))
                                .toList())
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Encodes one site's batches in the order of their times. */
    private List<ByteCurve.Point> encodeLog(List<BatchKey> keys, Function<BatchKey, ColumnBatch> rowsByKey) {
        ChangeLogCodec codec = ChangeLogCodec.createEncoder();
        List<ByteCurve.Point> points = new ArrayList<>();
        keys.stream()
                .collect(Collectors.groupingBy(BatchKey::endTimeMs, TreeMap::new, Collectors.toList()))
                .forEach((timeMs, versionKeys) -> {
                    List<ChangeLogCodec.LoggedTable> loggedTables = new ArrayList<>();
                    List<ColumnBatch> loggedRows = new ArrayList<>();
                    double byteCount = 0;
                    for (BatchKey key : versionKeys) {
                        CopiedTable table = getTable(key.table());
                        ChangeLogCodec.LoggedTable logged =
                                new ChangeLogCodec.LoggedTable(table.schema(), table.getColumnNames());
                        ColumnBatch rows = rowsByKey.apply(key);
                        if (ChangeLogCodec.canEncode(logged, rows)) {
                            loggedTables.add(logged);
                            loggedRows.add(rows);
                        } else {
                            byteCount += ChunkCodec.encode(rows, Compression.COMPACT).length;
                        }
                    }
                    points.add(new ByteCurve.Point(timeMs, byteCount + codec.encode(loggedTables, loggedRows).length));
                });
        return points;
    }

    /** A copy needs no commit versions, and no old images. The weight tells an upsert from a delete. */
    private ColumnBatch readRows(CopiedTable table, Collection<RecordedChange> changes) {
        String sql = changes.stream()
                .map(change -> toRowSql(change, table.columns()))
                .collect(Collectors.joining(", ", "FROM (VALUES ", ") ORDER BY ALL"));
        List<SqlType> types = Stream.concat(
                        Stream.of(SqlType.BIGINT, SqlType.BIGINT),
                        table.columns().stream().map(ColumnSchema::type))
                .toList();
        List<ColumnBatch> batches = new ArrayList<>();
        database.run(connection -> ChunkIo.exportBatches(connection, sql, types, batches::add));
        return ColumnBatch.concatenate(batches);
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
                .collect(Collectors.joining(
                        ", ", change.operation().equals(RecordedChange.DELETE) ? "(0, -1, " : "(0, 1, ", ")"));
    }
}
