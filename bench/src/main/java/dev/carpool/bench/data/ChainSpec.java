package dev.carpool.bench.data;

import com.fasterxml.jackson.core.JacksonException;
import dev.carpool.bench.Arguments;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;

/**
 * The parameters that determine a synthetic chain. Stores have the site ids 1 to storeCount, and warehouses follow.
 *
 * @param linesPerDay the mean number of receipt lines per store and day
 * @param endDate the last generated day, in ISO format
 * @param largestStoreSize the sales of the largest store relative to the mean, or 0 to keep the size that was drawn
 * @param shipmentDayCount the number of last days that have shipments and deliveries
 */
public record ChainSpec(
        int storeCount,
        int warehouseCount,
        int dayCount,
        int productCount,
        int linesPerDay,
        String endDate,
        long seed,
        double largestStoreSize,
        int shipmentDayCount) {
    public static final String DEFAULT_END_DATE = "2026-12-30";
    public static final String FILE_NAME = "chain.json";
    /** Changes whenever the same parameters generate different rows. */
    private static final int FORMAT_VERSION = 2;
    /** Version 1 has neither largestStoreSize nor shipmentDayCount, so both are read as 0. */
    private static final int VERSION_1_SHIPMENT_DAY_COUNT = 91;

    private record StoredSpec(int formatVersion, ChainSpec chain) {}

    public ChainSpec {
        Arguments.checkRange("--stores", storeCount, 1, 5000);
        Arguments.checkRange("--warehouses", warehouseCount, 0, 1000);
        Arguments.checkRange("--days", dayCount, 1, 10_000);
        Arguments.checkRange("--products", productCount, 1, 1_000_000);
        Arguments.checkRange("--lines-per-day", linesPerDay, 1, 10_000_000);
        Arguments.checkRange("The year of --end-date", LocalDate.parse(endDate).getYear(), 1900, 9000);
        if (largestStoreSize != 0) {
            Arguments.checkRange("--largest-store", largestStoreSize, 1, (storeCount + 1) / 2.0);
        }
        Arguments.checkRange("--shipment-days", shipmentDayCount, 0, 10_000);
        shipmentDayCount = shipmentDayCount == 0 ? VERSION_1_SHIPMENT_DAY_COUNT : shipmentDayCount;
    }

    /** Creates a spec with the store sizes and the shipment history of format version 1. */
    public ChainSpec(
            int storeCount,
            int warehouseCount,
            int dayCount,
            int productCount,
            int linesPerDay,
            String endDate,
            long seed) {
        this(
                storeCount,
                warehouseCount,
                dayCount,
                productCount,
                linesPerDay,
                endDate,
                seed,
                0,
                VERSION_1_SHIPMENT_DAY_COUNT);
    }

    /** Reads the parameters that {@code carpool generate} stored in dataDirectory. */
    public static ChainSpec read(Path dataDirectory) throws IOException {
        return readFile(dataDirectory.resolve(FILE_NAME));
    }

    public static ChainSpec readFile(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw Arguments.createError(file + " does not exist; create the data directory with carpool generate");
        }
        try {
            StoredSpec stored = Json.MAPPER.readValue(file.toFile(), StoredSpec.class);
            if (stored.formatVersion() < 1 || stored.formatVersion() > FORMAT_VERSION) {
                throw Arguments.createError("%s has format_version=%d; this release reads 1 to %d"
                        .formatted(file, stored.formatVersion(), FORMAT_VERSION));
            }
            return stored.chain();
        } catch (JacksonException e) {
            throw Arguments.createError(file + " is invalid: " + e.getOriginalMessage());
        }
    }

    /** Stores the parameters, unless dataDirectory already holds parts of a different chain. */
    void write(Path dataDirectory) throws IOException {
        if (Files.exists(dataDirectory.resolve(HotelGenerator.SPEC_FILE_NAME))) {
            throw Arguments.createError(dataDirectory + " holds a hotel group; choose another directory");
        }
        writeFile(dataDirectory.resolve(FILE_NAME));
    }

    void writeFile(Path file) throws IOException {
        if (Files.exists(file)) {
            if (readFile(file).equals(this)) {
                return;
            }
            throw Arguments.createError(
                    "%s holds data for %s; choose another directory".formatted(file.getParent(), readFile(file)));
        }
        // Several processes may generate their sites into one directory.
        Path temporaryFile = file.resolveSibling(
                file.getFileName() + "." + ProcessHandle.current().pid());
        Json.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValue(temporaryFile.toFile(), new StoredSpec(FORMAT_VERSION, this));
        Files.move(temporaryFile, file, java.nio.file.StandardCopyOption.ATOMIC_MOVE);
    }

    public int getLastSiteId() {
        return storeCount + warehouseCount;
    }

    public LocalDate getFirstDate() {
        return getLiveDate().minusDays(dayCount);
    }

    /** The day after the generated history: the date of live sales, and "today" in workloads. */
    public LocalDate getLiveDate() {
        return LocalDate.parse(endDate).plusDays(1);
    }

    /** The data's time at the start of a replay: that of the first live sale, and "now" in workloads. */
    public LocalDateTime getLiveStart() {
        return getLiveDate().atTime(9, 0);
    }
}
