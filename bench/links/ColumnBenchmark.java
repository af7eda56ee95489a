import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.storage.Database;
import dev.carpool.storage.segment.Segment;
import dev.carpool.storage.transfer.ColumnCostSampler;
import dev.carpool.storage.transfer.ColumnTransferDecoder;
import dev.carpool.storage.transfer.ColumnTransferEncoder;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.multiset.TablePlan;
import dev.carpool.transport.protocol.ColumnCosts;
import dev.carpool.transport.protocol.ColumnRequest;

static final int RANGE_ROWS = 150_000;

/**
 * Prints the size, the estimated size and the process CPU time of column transfers of one Parquet file.
 *
 * <p>Usage: java -cp 'carpool/lib/*' ColumnBenchmark.java FILE [STEP...]. A step is a comma-separated list of columns,
 * which are sent given those of the earlier steps. The default is one step with all columns but site_id. The first run
 * imports the file into FILE.duckdb.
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
        Segment[] segments = new Segment[ranges.size()];
        List<ColumnRequest> requests = new ArrayList<>();
        for (List<String> step : steps) {
            List<String> given = requests.isEmpty() ? List.of() : requests.getLast().getColumns();
            requests.add(new ColumnRequest("t", 1, given, step, ranges));
            measureStep(database, table, sample.plan(), requests.getLast(), segments, rowCount);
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

void measureStep(
        Database database, TableSchema table, TablePlan plan, ColumnRequest request, Segment[] segments, long rowCount) {
    long startNanos = getCpuNanos();
    List<byte[]> chunks = new ArrayList<>();
    ColumnTransferEncoder encoder = new ColumnTransferEncoder(database, table, request, plan, chunks::add);
    request.ranges().forEach(range -> encoder.encodeRange("t", range));
    long encodedNanos = getCpuNanos();
    ColumnTransferDecoder decoder = new ColumnTransferDecoder(database, table, request, chunks);
    Arrays.setAll(segments, index -> decoder.decodeRange(segments[index]));
    System.out.printf(
            "%6.3f bits a row, read and encode %d ns, decode to segments %d ns: %s%n",
            8.0 * ChunkCodec.getByteCount(chunks) / rowCount,
            (encodedNanos - startNanos) / rowCount,
            (getCpuNanos() - encodedNanos) / rowCount,
            request.addedColumns());
}

List<IntRanges> splitDates(IntRanges dates, long rowCount) {
    if (dates.equals(IntRanges.ALL)) {
        return List.of(dates);
    }
    int dayCount = (int) Math.max(1, RANGE_ROWS * dates.getSize() / rowCount);
    return IntStream.iterate(dates.getStart(0), day -> day < dates.getEnd(0), day -> day + dayCount)
            .mapToObj(day -> IntRanges.range(day, day + dayCount))
            .toList();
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
