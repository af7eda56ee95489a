package dev.carpool.cli;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.data.HotelGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes a synthetic data directory. */
@Command(
        name = "generate",
        description = "Writes a synthetic grocery chain: site_<id>/<table>.parquet, schema.sql and chain.json.",
        showDefaultValues = true)
final class GenerateCommand implements Callable<Integer> {
    static final int DEFAULT_SHIPMENT_DAY_COUNT = 182;

    @Option(names = "--directory", required = true, paramLabel = "DIR")
    private Path directory = Path.of("");

    @Option(
            names = "--hotels",
            description =
                    "Writes a hotel group's star schema instead: --stores hotels, --products items and --lines-per-day charges.")
    private boolean isHotelGroup;

    @Option(names = "--stores", paramLabel = "N")
    private int storeCount = 6;

    @Option(names = "--warehouses", paramLabel = "N")
    private int warehouseCount = 2;

    @Option(names = "--days", paramLabel = "N")
    private int dayCount = 400;

    @Option(names = "--products", paramLabel = "N")
    private int productCount = 2000;

    @Option(names = "--lines-per-day", paramLabel = "N", description = "Mean receipt lines per store and day.")
    private int linesPerDay = 300;

    @Option(
            names = "--largest-store",
            paramLabel = "FACTOR",
            description =
                    "The largest store's sales relative to the mean; 0 keeps the log-normal size. Default: the square root of --stores, at most 5.")
    private @Nullable Double largestStoreSize;

    @Option(
            names = "--shipment-days",
            paramLabel = "N",
            description = "The number of last days that have shipments and deliveries.")
    private int shipmentDayCount = DEFAULT_SHIPMENT_DAY_COUNT;

    @Option(names = "--end-date", paramLabel = "DATE", description = "The last generated day.")
    private LocalDate endDate = LocalDate.parse(ChainSpec.DEFAULT_END_DATE);

    @Option(names = "--seed", paramLabel = "N")
    private long seed = 1;

    @Option(
            names = "--site",
            paramLabel = "ID",
            split = ",",
            description = "Writes only these sites. Site 0 holds the reference tables.")
    private Set<Integer> siteIds = new HashSet<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Arguments.checkRange("--shipment-days", shipmentDayCount, 1, 10_000);
        ChainSpec spec = new ChainSpec(
                storeCount,
                warehouseCount,
                dayCount,
                productCount,
                linesPerDay,
                endDate.toString(),
                seed,
                Objects.requireNonNullElse(largestStoreSize, computeLargestStoreSize(storeCount)),
                shipmentDayCount);
        long rowCount = isHotelGroup
                ? new HotelGenerator(spec, directory).generateSites(siteIds)
                : new DataGenerator(spec, directory).generateSites(siteIds, System.err::println);
        System.out.printf("Wrote %,d rows to %s%n", rowCount, directory);
        return 0;
    }

    /** Returns the default of --largest-store. */
    static double computeLargestStoreSize(int storeCount) {
        return Math.min(5, Math.sqrt(storeCount));
    }
}
