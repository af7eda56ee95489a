package dev.carpool.bench.baseline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.carpool.bench.check.HistoryChecker;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.Chain;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.peer.StarQuery;
import dev.carpool.bench.replay.ReplayOptions;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.QueryTemplate;
import dev.carpool.bench.workload.TraceQuery;
import dev.carpool.bench.workload.WorkloadGenerator;
import dev.carpool.bench.workload.WorkloadSpec;
import dev.carpool.core.catalog.ColumnSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ComparisonTest {
    private static final Chain CHAIN = new Chain(new ChainSpec(2, 1, 30, 200, 50, ChainSpec.DEFAULT_END_DATE, 1));
    private static final Comparison.PeerPrograms PROGRAMS =
            new Comparison.PeerPrograms(Path.of("/usr/sbin/clickhouse-server"), Path.of("/usr/lib/postgresql/15/bin"));

    @TempDir
    static Path directory = Path.of("");

    @BeforeAll
    static void generateData() throws IOException, InterruptedException {
        // Under root, PostgreSQL runs as another user.
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
        new DataGenerator(CHAIN.getSpec(), directory.resolve("data")).generateSites(Set.of(), _ -> {});
    }

    private static BaselineResult runBaseline(Baseline baseline, List<TraceQuery> trace)
            throws IOException, InterruptedException {
        return runBaseline(baseline, trace, HistoryChecker.Options.DEFAULT_MAX_ROW_COUNT);
    }

    private static BaselineResult runBaseline(Baseline baseline, List<TraceQuery> trace, long maxRowCount)
            throws IOException, InterruptedException {
        BenchSpec spec = new BenchSpec(
                directory,
                directory.resolve("data"),
                CHAIN,
                trace,
                600_000,
                new ReplayOptions(1, 50, 0, 0, Duration.ofMinutes(1), 1),
                new HistoryChecker.Options(1, 0, false, 1, maxRowCount),
                1,
                2,
                false);
        ClusterLauncher launcher = (_, settings) -> {
            throw new AssertionError("Unexpected cluster with " + settings);
        };
        return Comparison.runBaselines(List.of(baseline), spec, launcher, PROGRAMS, _ -> {})
                .getFirst();
    }

    private static ByteCurve copyColumns(String sql) throws IOException, InterruptedException {
        return runBaseline(Baseline.CENTRAL_COPY, List.of(new TraceQuery(0, "a", QueryClass.ROLL_UP, sql)))
                .curve();
    }

    @Test
    void centralCopyHasOnlyTheQueriedColumnsAndFollowsTheirChanges() throws IOException, InterruptedException {
        ByteCurve narrow = copyColumns("SELECT sum(quantity) FROM sales");
        ByteCurve wide =
                copyColumns("SELECT customer_id, sold_at, sum(quantity), sum(net_amount) FROM sales GROUP BY 1, 2");

        assertThat(narrow.getBytesAt(0)).isPositive().isLessThan(wide.getBytesAt(0) / 2);
        assertThat(wide.getTotalBytes()).isGreaterThan(wide.getBytesAt(300_000));
        assertThat(directory.resolve("table.md"))
                .content()
                .contains("| central-copy | %.2f |".formatted(wide.getTotalBytes() / 1e6));
        assertThat(directory.resolve("bytes.svg")).content().contains("<polyline", ">One central copy</text>");
    }

    @Test
    void centralCopyBeyondTheRowBudgetIsExtrapolatedFromTheLatestDays() throws IOException, InterruptedException {
        List<TraceQuery> trace = List.of(new TraceQuery(
                0, "a", QueryClass.ROLL_UP, "SELECT customer_id, sold_at, sum(net_amount) FROM sales GROUP BY 1, 2"));
        long rowCount =
                new DataGenerator(CHAIN.getSpec(), directory).getExtents().estimateRowCount();

        BaselineResult whole = runBaseline(Baseline.CENTRAL_COPY, trace, rowCount);
        BaselineResult half = runBaseline(Baseline.CENTRAL_COPY, trace, rowCount / 2);

        assertThat(whole.isExtrapolated()).isFalse();
        assertThat(half.curve().getBytesAt(0)).isCloseTo(whole.curve().getBytesAt(0), withinPercentage(25));
        assertThat(directory.resolve("table.md")).content().contains("extrapolated from the latest days");
    }

    @Test
    void centralCopyCodesSalesByDateAsASiteDoes() {
        assertThat(BodegaSchema.parseCatalog()
                        .getTable("sales")
                        .findDateColumn()
                        .map(ColumnSchema::name))
                .contains("sale_date");
    }

    @ParameterizedTest
    @EnumSource(names = {"CLICKHOUSE", "POSTGRES_FDW"})
    void peerAgreesWithTheOracleOnEachRewrittenTemplate(Baseline peer) throws IOException, InterruptedException {
        assumeTrue(
                Files.exists(peer == Baseline.CLICKHOUSE ? PROGRAMS.clickHouseServer() : PROGRAMS.postgresDirectory()));
        List<TraceQuery> trace = WorkloadGenerator.generate(
                        CHAIN, new WorkloadSpec(WorkloadSpec.Kind.COLD_BURST, QueryTemplate.Group.ALL, 1, 1, 1000, 1))
                .stream()
                .filter(query -> StarQuery.parse(query.sql()).isPresent())
                .toList();

        BaselineResult result = runBaseline(peer, trace);

        assertThat(result.answers().comparedCount()).isGreaterThan(50);
        assertThat(result.answers().violationCount()).isZero();
        assertThat(result.curve().getTotalBytes()).isGreaterThan(100.0 * trace.size());
    }
}
