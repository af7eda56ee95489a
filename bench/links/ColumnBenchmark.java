import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.segment.SegmentWriter;
import dev.carpool.storage.transfer.ColumnCostSampler;
import dev.carpool.storage.transfer.ColumnTransferDecoder;
import dev.carpool.storage.transfer.ColumnTransferEncoder;
import dev.carpool.storage.transfer.TransferModels;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;

static final int RANGE_ROWS = 150_000;

/** What the two ends hold. */
record Link(
        TransferModels siteModels,
        TransferModels hubModels,
        Map<IntRanges, Segment> siteSegments,
        Map<IntRanges, Segment> hubSegments) {}

/**
 * Prints the size, the estimated size and the process CPU time of column transfers of one Parquet file.
 *
 * <p>Usage: java -cp 'carpool/lib/*' ColumnBenchmark.java FILE [STEP...]. A step is a comma-separated list of columns,
 * which are sent given those of the earlier steps. The default is one step with all columns but site_id. The first run
 * imports the file into FILE.duckdb. With -Dtransfers=N, each step takes N transfers that share their models, and with
 * -Drepeats=N all steps run N times.
 */
void main(String[] arguments) {
    try (Database database = Database.open(
            new Database.Options(Path.of(arguments[0] + ".duckdb"), 1, 1024, Path.of(arguments[0] + ".spill")))) {
        database.execute("CREATE TABLE IF NOT EXISTS t AS FROM " + SqlText.quoteLiteral(arguments[0]));
        TableSchema table = new TableSchema(
                "t",
                database.query("DESCRIBE t", row -> new ColumnSchema(row.getString(1), parseType(row.getString(2)), false)),
                List.of(),
                "site_id");
        long rowCount = database.queryLong("SELECT count(*) FROM t");
        IntRanges dates = table.findDateColumn()
                .map(date -> database.query(
                                "SELECT min(d), max(d) + 1 FROM (SELECT %s - DATE '1970-01-01' AS d FROM t)"
                                        .formatted(SqlText.quoteIdentifier(date.name())),
                                row -> IntRanges.range(row.getInt(1), row.getInt(2)))
                        .getFirst())
                .orElse(IntRanges.ALL);
        List<IntRanges> ranges = splitDates(dates, rowCount);
        List<List<String>> steps = arguments.length > 1
                ? Stream.of(arguments).skip(1).map(step -> List.of(step.split(","))).toList()
                : List.of(table.columns().stream()
                        .map(ColumnSchema::name)
                        .filter(name -> !name.equals("site_id"))
                        .toList());
        long startNanos = getCpuNanos();
        ColumnCostSampler.Sample sample = ColumnCostSampler.measureSample(
                database, table, "t", new TableStatistics(rowCount, dates, Map.of(), List.of(), List.of()));
        long sampleNanos = getCpuNanos() - startNanos;
        Map<IntRanges, Segment> siteSegments = new HashMap<>();
        ranges.forEach(range -> siteSegments.put(range, readSegment(database, table, range)));
        List<ColumnRequest> requests = new ArrayList<>();
        for (List<String> step : steps) {
            List<String> given = requests.isEmpty() ? List.of() : requests.getLast().getColumns();
            requests.add(new ColumnRequest("t", 1, given, step, ranges));
        }
        for (int repeat = 0; repeat < Integer.getInteger("repeats", 1); repeat++) {
            Link link = new Link(new TransferModels(), new TransferModels(), siteSegments, new HashMap<>());
            requests.forEach(request -> measureStep(database, table, sample.plan(), request, link, rowCount));
        }
        ColumnCosts costs = sample.costs();
        System.out.printf("%d rows; plan and estimates, in %d ms:", rowCount, sampleNanos / 1_000_000);
        for (ColumnRequest request : requests) {
            double bits = costs.estimateBits(request.getColumns(), rowCount)
                    - costs.estimateBits(request.givenColumns(), rowCount);
            System.out.printf(" %.2f", bits / rowCount);
        }
        System.out.println();
    }
}

void measureStep(Database database, TableSchema table, TablePlan plan, ColumnRequest step, Link link, long rowCount) {
    long byteCount = 0;
    long encodingNanos = 0;
    long decodingNanos = 0;
    int rangeCount = Math.ceilDiv(step.ranges().size(), Integer.getInteger("transfers", 1));
    for (List<IntRanges> ranges : step.ranges().stream().gather(Gatherers.windowFixed(rangeCount)).toList()) {
        ColumnRequest request = new ColumnRequest("t", 1, step.givenColumns(), step.addedColumns(), ranges);
        long startNanos = getCpuNanos();
        List<byte[]> chunks = new ArrayList<>();
        ColumnTransferEncoder encoder =
                new ColumnTransferEncoder(database, table, request, plan, link.siteModels(), chunks::add);
        for (IntRanges range : ranges) {
            if (!encoder.tryEncodeRange(List.of(link.siteSegments().get(range)), null, range)) {
                encoder.encodeRange("t", range);
            }
        }
        plan = encoder.getPlan();
        long encodedNanos = getCpuNanos();
        ColumnTransferDecoder decoder = new ColumnTransferDecoder(database, table, request, link.hubModels(), chunks);
        ranges.forEach(range -> link.hubSegments().compute(range, (_, given) -> decoder.decodeRange(given)));
        byteCount += ChunkCodec.getByteCount(chunks);
        encodingNanos += encodedNanos - startNanos;
        decodingNanos += getCpuNanos() - encodedNanos;
    }
    System.out.printf(
            "%6.3f bits a row, read and encode %d ns, decode to segments %d ns, stored in %.1f bits: %s%n",
            8.0 * byteCount / rowCount,
            encodingNanos / rowCount,
            decodingNanos / rowCount,
            8.0 * link.hubSegments().values().stream().mapToLong(rows -> rows.getBytes().byteSize()).sum() / rowCount,
            step.addedColumns());
}

Segment readSegment(Database database, TableSchema table, IntRanges dates) {
    List<Column> columns = table.columns().stream().map(column -> new Column(column.name(), column.type())).toList();
    SegmentWriter writer = new SegmentWriter(columns, table);
    String sql = "FROM t WHERE " + DateRanges.toStoredPredicateSql(table, dates);
    database.run(connection -> ChunkIo.exportBatches(connection, sql, columns.stream().map(Column::type).toList(), writer::add));
    return writer.finish();
}

List<IntRanges> splitDates(IntRanges dates, long rowCount) {
    if (dates.equals(IntRanges.ALL)) {
        return List.of(dates);
    }
    int dayCount = (int) Math.max(1, RANGE_ROWS * dates.getSize() / rowCount);
    return IntStream.iterate(dates.getStart(0), day -> day < dates.getEnd(0), day -> day + dayCount)
            .mapToObj(day -> IntRanges.range(day, day + dayCount))
            .toList()
            .reversed();
}

SqlType parseType(String name) {
    String[] parts = name.split("[(,)]");
    return switch (parts[0]) {
        case "DECIMAL" -> SqlType.numeric(Integer.parseInt(parts[1]), Integer.parseInt(parts[2]));
        case "FLOAT" -> SqlType.of(SqlType.Kind.REAL);
        default -> SqlType.of(SqlType.Kind.valueOf(name));
    };
}

long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
}
