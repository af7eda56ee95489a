package dev.carpool.engine.compute;

import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.Fragment;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.Settings;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.fairness.CostMeter;
import dev.carpool.core.fairness.Share;
import dev.carpool.core.fairness.WorkOwner;
import dev.carpool.core.query.FragmentFilter;
import dev.carpool.engine.compute.FragmentEvaluator.Request;
import dev.carpool.engine.compute.FragmentEvaluator.RowInput;
import dev.carpool.engine.compute.TestingTrace.Read;
import dev.carpool.engine.memory.MemoryPool;
import dev.carpool.engine.scan.ComputeCaches;
import dev.carpool.engine.scan.ComputeContext;
import dev.carpool.engine.selection.AggregateCheckpoints;
import dev.carpool.engine.sql.SqlEvaluator;
import dev.carpool.storage.ChunkScan;
import dev.carpool.storage.FilterQuery;
import dev.carpool.storage.columnar.ColumnAggregator;
import dev.carpool.storage.columnar.GroupedValueUnion;
import dev.carpool.storage.segment.Segment;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.cumulative.CumulativeCounter;
import io.micrometer.core.instrument.search.Search;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replays the fragments of a trace on one hub that holds all columns, without a cluster. A burst is submitted at once, and
 * the other fragments a few at a time, without pauses. docs/internals/columnar-engine.md has the command.
 */
public final class TestingEvaluatorBenchmark {

    private static final int VERSION_INTERVAL_S = 10;

    /** After this much of the trace, the replay waits for the aggregates that would have been built meanwhile. */
    private static final int SELECTION_INTERVAL_S = 30;

    private static final OperatingSystemMXBean SYSTEM =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private static final Share USER = Share.forUser("benchmark", Share.DEFAULT_WEIGHT);

    /** The counts of each running read, by label. */
    private final Map<CostMeter, Map<String, Double>> countsByRead = new ConcurrentHashMap<>();

    private final SimpleMeterRegistry meters = new SimpleMeterRegistry() {
        @Override
        protected Counter newCounter(Meter.Id id) {
            return new CumulativeCounter(id) {
                @Override
                public void increment(double amount) {
                    super.increment(amount);
                    Optional.ofNullable(countsByRead.get(WorkOwner.getCurrent().meter()))
                            .ifPresent(counts -> counts.merge(getLabel(id), amount, Double::sum));
                }
            };
        }
    };
    private final Settings settings;
    private final Path workDirectory;
    private final TestingHubData data;
    private final WorkerPool workers = new WorkerPool(Runtime.getRuntime().availableProcessors());
    private final Random random = new Random(1);

    private final Map<List<Object>, IntRanges> selections = new HashMap<>();
    private final Map<String, Double> previousCounts = new HashMap<>();
    private FragmentEvaluator evaluator;
    private long version;
    private long startSecond;
    private long maintenanceNanos;
    private long commitNanos;

    /** {@code counts} has the read's own share of each counter. */
    private record Answer(
            Read read,
            Request request,
            double waitSeconds,
            double workerSeconds,
            long aggregateRowCount,
            Map<String, Double> counts) {}

    private TestingEvaluatorBenchmark(Path dataDirectory, Path workDirectory, Settings settings) throws IOException {
        Metrics.addRegistry(meters);
        this.settings = settings;
        this.workDirectory = workDirectory;
        data = new TestingHubData(dataDirectory, workDirectory, getOption("copy_count", 1));
        evaluator = createEvaluator();
    }

    /** The arguments are the data directory, a work directory, the traces of two seeds, and settings as key=value. */
    public static void main(String[] arguments) throws IOException {
        Settings settings = new Settings(Arrays.stream(arguments)
                .skip(4)
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
        new TestingEvaluatorBenchmark(Path.of(arguments[0]), Path.of(arguments[1]), settings)
                .replayTraces(Path.of(arguments[2]), Path.of(arguments[3]));
    }

    private void replayTraces(Path firstFile, Path secondFile) throws IOException {
        List<Segment> sales = data.segments.entrySet().stream()
                .filter(entry -> entry.getKey().table().equals("sales"))
                .flatMap(entry -> entry.getValue().stream())
                .toList();
        long rowCount = sales.stream().mapToLong(Segment::getRowCount).sum();
        System.out.printf(
                "sales: %d rows in %d segments, %.2f bytes a row%n",
                rowCount,
                sales.size(),
                (double) sales.stream()
                                .mapToLong(segment -> segment.getBytes().byteSize())
                                .sum()
                        / rowCount);
        TestingTrace first = new TestingTrace(data.catalog, firstFile);
        List<Read> newBurst = new TestingTrace(data.catalog, secondFile).listBurst(0);
        int gapSeconds = getOption("gap_s", 90);
        int burstCount = getOption("burst_count", 4);
        for (int index = 0; index < burstCount; index++) {
            runStep("burst-" + (index + 1), first.listBurst(index), 0);
            runStep("traffic-" + (index + 1), first.listTraffic(index, gapSeconds), gapSeconds);
        }
        runStep("new-burst", newBurst, 0);
        if (getOption("restart", 0) == 1) {
            restartEvaluator();
            startSecond += getOption("outage_s", 0);
            version = data.advance(startSecond);
            // As at a hub, the burst does not wait for the maintenance of its version.
            CompletableFuture<?> maintained =
                    CompletableFuture.runAsync(() -> evaluator.advance(data, version), Thread::startVirtualThread);
            runStep("restarted-burst", newBurst, 0);
            maintained.join();
        }
        runStep("traffic", first.listTraffic(burstCount, gapSeconds), gapSeconds);
        runStep("repeated-burst", newBurst, 0);
        int periodSeconds = getOption("period_s", 0);
        if (periodSeconds > 0) {
            runStep("period", first.listTraffic(burstCount + 1, periodSeconds), periodSeconds);
            runStep("period-burst", first.listBurst(burstCount + 2), 0);
        }
        long checkCount = getOption("check_count", 0);
        long wrongCount = random.ints(checkCount, 0, newBurst.size())
                .mapToObj(newBurst::get)
                .filter(read -> !matchesSql(createRequest(read)))
                .count();
        System.out.printf("checked=%d wrong=%d%n", checkCount, wrongCount);
        evaluator.close();
    }

    /** Replaces the evaluator by one that has only the saved aggregates. The compiled code and the page cache stay warm. */
    private void restartEvaluator() throws IOException {
        Path directory = Files.createTempDirectory(workDirectory, "aggregates");
        AggregateCheckpoints checkpoints = evaluator.openCheckpoints(data, directory);
        checkpoints.awaitLoad();
        advance(startSecond, true);
        long startNanos = SYSTEM.getProcessCpuTime();
        checkpoints.saveAggregates(Long.MAX_VALUE, () -> false);
        long savedNanos = SYSTEM.getProcessCpuTime();
        evaluator.close();
        evaluator = createEvaluator();
        evaluator.openCheckpoints(data, directory).awaitLoad();
        System.out.printf(
                "restart          save_cpu=%.1fs load_cpu=%.1fs aggregates=%dMB files=%dMB%n",
                (savedNanos - startNanos) / 1e9,
                (SYSTEM.getProcessCpuTime() - savedNanos) / 1e9,
                evaluator.getAggregateBytes() >> 20,
                Stream.of(directory.toFile().listFiles())
                                .mapToLong(File::length)
                                .sum()
                        >> 20);
        for (File file : directory.toFile().listFiles()) {
            Files.delete(file.toPath());
        }
        Files.delete(directory);
    }

    private FragmentEvaluator createEvaluator() {
        return new FragmentEvaluator(data.catalog, data.database, workers, MemoryPool.create(settings), settings);
    }

    private boolean matchesSql(Request request) {
        ComputeCaches caches = new ComputeCaches(new MemoryPool(1), false);
        // An aggregator without memory leaves everything to DuckDB.
        ComputeContext context = new ComputeContext(
                data.catalog,
                new ColumnAggregator(data.database, data.catalog, caches, 0),
                caches,
                request.references());
        List<ColumnBatch> expected = new ArrayList<>();
        request.rows()
                .forEach(input -> new SqlEvaluator(data.database, context, () -> {})
                        .aggregateRows(request.fragment(), input, null, expected::add));
        return computeDigest(request.fragment(), expected)
                == computeDigest(request.fragment(), ChunkCodec.decodeAll(evaluator.evaluate(request, () -> false)));
    }

    private long computeDigest(AggregateDefinition fragment, List<ColumnBatch> aggregateRows) {
        try (ChunkScan scan = ChunkScan.openDecoded(AggregateRows.getColumns(fragment), aggregateRows)) {
            return data.database.queryLong(
                    "SELECT CAST(bit_xor(hash(c)) >> 1 AS BIGINT) FROM (%s) c WHERE row_count > 0"
                            .formatted(Rollup.fromOwnAggregateRows(fragment)
                                    .toSql(scan.getRelationSql(), data.catalog, table -> table)));
        }
    }

    /** A burst has the duration 0. */
    private void runStep(String name, List<Read> reads, int durationSeconds) {
        int clientCount = durationSeconds > 0
                ? 2
                : startSecond == 0 ? reads.size() : getOption("burst_client_count", reads.size());
        advance(startSecond, true);

        long startMillis = System.currentTimeMillis();
        long startCpuNanos = SYSTEM.getProcessCpuTime();
        long startNanos = System.nanoTime();
        maintenanceNanos = 0;
        commitNanos = 0;
        List<Answer> answers = new ArrayList<>();
        for (int second = 0; second < Math.max(1, durationSeconds); second += VERSION_INTERVAL_S) {
            int step = second / VERSION_INTERVAL_S;
            advance(startSecond + second, second % SELECTION_INTERVAL_S == 0);
            answers.addAll(runReads(
                    reads.stream()
                            .filter(read -> read.second() / VERSION_INTERVAL_S == step)
                            .toList(),
                    clientCount,
                    durationSeconds == 0));
        }
        if (durationSeconds > 0) {
            startSecond += durationSeconds;
            advance(startSecond, true);
        }
        answers.sort(Comparator.comparingDouble(Answer::waitSeconds));
        System.out.printf(
                "%-16s fragments=%d wall=%.2fs cpu=%.1fs workers=%.1fs maintenance=%.1fs aggregates=%dMB p50=%.3fs p99=%.3fs max=%.2fs cells=%dM load=%.0f millis=%d..%d",
                name,
                answers.size(),
                (System.nanoTime() - startNanos) / 1e9,
                (SYSTEM.getProcessCpuTime() - startCpuNanos - commitNanos) / 1e9,
                answers.stream().mapToDouble(Answer::workerSeconds).sum(),
                maintenanceNanos / 1e9,
                evaluator.getAggregateBytes() >> 20,
                answers.get(answers.size() / 2).waitSeconds(),
                answers.get(answers.size() * 99 / 100).waitSeconds(),
                answers.getLast().waitSeconds(),
                answers.stream().mapToLong(Answer::aggregateRowCount).sum() / 1_000_000,
                SYSTEM.getSystemLoadAverage(),
                startMillis,
                System.currentTimeMillis());
        Search.in(meters).counters().stream()
                .sorted(Comparator.comparing(counter -> counter.getId().toString()))
                .forEach(counter -> {
                    String label = getLabel(counter.getId());
                    System.out.printf(
                            " %s=%.3g",
                            label,
                            counter.count()
                                    - Objects.requireNonNullElse(previousCounts.put(label, counter.count()), 0.0));
                });
        System.out.println();

        Optional.ofNullable(settings.values().get("output_directory"))
                .ifPresent(directory -> writeAnswers(answers, Path.of(directory, name + ".jsonl")));
    }

    private void advance(long second, boolean awaitsSelection) {
        while (awaitsSelection && evaluator.materialization.selector.isRunning()) {
            LockSupport.parkNanos(10_000_000);
        }
        if (version != second + 1) {
            ThreadMXBean threads = ManagementFactory.getThreadMXBean();
            long startNanos = threads.getCurrentThreadCpuTime();
            version = data.advance(second);
            commitNanos += threads.getCurrentThreadCpuTime() - startNanos;
            long startCpuNanos = SYSTEM.getProcessCpuTime();
            evaluator.advance(data, version);
            maintenanceNanos += SYSTEM.getProcessCpuTime() - startCpuNanos;
        }
    }

    private List<Answer> runReads(List<Read> reads, int clientCount, boolean isBurst) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long startNanos = threads.getCurrentThreadCpuTime();
        Iterator<Request> requests =
                reads.stream().map(this::createRequest).toList().iterator();
        commitNanos += threads.getCurrentThreadCpuTime() - startNanos;
        Semaphore clients = new Semaphore(clientCount);
        List<CompletableFuture<Answer>> pending = new ArrayList<>();
        for (Read read : reads) {
            clients.acquireUninterruptibly();
            Request request = requests.next();
            long submitNanos = System.nanoTime();
            pending.add(CompletableFuture.supplyAsync(
                            () -> WorkerPool.callWithPriority(
                                    new WorkerPool.Priority(!isBurst, submitNanos, 0),
                                    () -> new WorkOwner(USER).call(() -> runRead(read, request, submitNanos))),
                            Thread::startVirtualThread)
                    .whenComplete((_, _) -> clients.release()));
        }
        return pending.stream().map(CompletableFuture::join).toList();
    }

    /** It also unites distinct values, as the step of their query does. */
    private Answer runRead(Read read, Request request, long submitNanos) {
        CostMeter meter = WorkOwner.getCurrent().meter();
        countsByRead.put(meter, new ConcurrentHashMap<>());
        RequestTasks tasks = new RequestTasks(
                workers, () -> false, new ResultMemory(new MemoryPool(Long.MAX_VALUE / 4), 0), Integer.MAX_VALUE);
        List<byte[]> chunks = evaluator.evaluate(
                request,
                getOption("is_sole_hub", 1) == 1 ? read.use() : read.use().toPartial(),
                tasks);
        if (read.use().countedKey() >= 0) {
            List<SqlType> types = AggregateRows.getTypes(request.fragment());
            List<Integer> groupIndexes = IntStream.range(
                            0, request.fragment().keys().size())
                    .filter(index -> index != read.use().countedKey())
                    .boxed()
                    .toList();
            var _ = tasks.runStageFirst(
                    List.of(chunks),
                    _ -> GroupedValueUnion.countValues(
                            chunks,
                            read.use().countedKey(),
                            groupIndexes,
                            groupIndexes.stream().map(types::get).toList()));
        }
        return new Answer(
                read,
                request,
                (System.nanoTime() - submitNanos) / 1e9,
                meter.getCpuNanos() / 1e9,
                ChunkCodec.getRowCount(chunks),
                Objects.requireNonNull(countsByRead.remove(meter)));
    }

    private static String getLabel(Meter.Id id) {
        return Objects.requireNonNullElse(id.getTag("source"), id.getName().split("\\.", 3)[2]);
    }

    /** Writes a line of JSON for each answer, with its CPU time and the rows that it has read. */
    private static void writeAnswers(List<Answer> answers, Path file) {
        Stream<String> lines = answers.stream().map(answer -> {
            AggregateDefinition fragment = answer.request().fragment();
            return Json.toText(Map.ofEntries(
                    Map.entry("template", answer.read().template()),
                    Map.entry("sql", answer.read().sql()),
                    Map.entry("cpu_s", answer.workerSeconds()),
                    Map.entry("counts", answer.counts()),
                    Map.entry("output_row_count", answer.aggregateRowCount()),
                    Map.entry("counted_key", answer.read().use().countedKey()),
                    Map.entry("is_derived", fragment.source() instanceof Source.Derived),
                    Map.entry(
                            "keys",
                            fragment.keys().stream().map(Expressions::toSql).toList()),
                    Map.entry(
                            "predicate",
                            fragment.predicate().stream()
                                    .map(Expressions::toSql)
                                    .toList()),
                    Map.entry(
                            "measures",
                            fragment.measures().stream()
                                    .map(measure -> measure.kind() + " "
                                            + measure.streamExpressions()
                                                    .map(Expressions::toSql)
                                                    .toList())
                                    .toList()),
                    Map.entry("site_count", answer.request().rows().size()),
                    Map.entry(
                            "input_row_count",
                            answer.request().rows().stream()
                                    .flatMap(input -> input.tables().values().stream())
                                    .mapToLong(SiteRows::countRows)
                                    .sum())));
        });
        try {
            Files.write(file, lines.toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Request createRequest(Read read) {
        Fragment fragment = read.fragment();
        long readVersion = version;
        TestingHubData.References references = data.findReferences(readVersion);
        AggregateDefinition definition = fragment.definition();
        IntRanges dates = evaluateFilter(
                        new FragmentFilter(FragmentFilter.Domain.DATES, fragment.dateFilter()), references)
                .intersect(fragment.dates());
        List<String> tables = definition.getReadColumns().keySet().stream()
                .filter(table -> !data.catalog.getTable(table).isReference())
                .toList();
        List<RowInput> inputs =
                evaluateFilter(new FragmentFilter(FragmentFilter.Domain.SITES, fragment.siteFilter()), references)
                        .stream()
                        .mapToObj(siteId -> data.findSite(siteId, readVersion))
                        .map(site -> new RowInput(
                                site.siteId(),
                                tables.stream()
                                        .collect(Collectors.toUnmodifiableMap(
                                                table -> table,
                                                table -> site.getTable(table)
                                                        .readRows(
                                                                data.catalog.getTable(table),
                                                                definition
                                                                                .source()
                                                                                .findDatedTable()
                                                                                .equals(Optional.of(table))
                                                                        ? dates
                                                                        : IntRanges.ALL,
                                                                readVersion,
                                                                0L))),
                                site))
                        .toList();
        return new Request(definition, inputs, definition, List.of(), references, data);
    }

    private IntRanges evaluateFilter(FragmentFilter filter, TestingHubData.References references) {
        long changeVersion = filter.streamLookups()
                .mapToLong(lookup -> references.getLastChangeVersion(lookup.table(), lookup.column()))
                .max()
                .orElse(0);
        return selections.computeIfAbsent(
                List.of(filter, changeVersion),
                _ -> FilterQuery.evaluate(
                        data.database, data.catalog, filter, data.siteIds, references::getRelationSql));
    }

    private int getOption(String name, int defaultValue) {
        return Integer.parseInt(settings.values().getOrDefault(name, Integer.toString(defaultValue)));
    }
}
