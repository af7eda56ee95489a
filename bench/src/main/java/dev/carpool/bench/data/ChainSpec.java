package dev.carpool.bench.data;

import com.fasterxml.jackson.core.JacksonException;
import dev.carpool.bench.Arguments;
import dev.carpool.core.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;

/**
 * The parameters that determine a synthetic chain. Stores have the site ids 1 to storeCount, and warehouses follow.
 *
 * @param linesPerDay the mean number of receipt lines per store and day
 * @param endDate the last generated day, in ISO format
 */
public record ChainSpec(
        int storeCount,
        int warehouseCount,
        int dayCount,
        int productCount,
        int linesPerDay,
        String endDate,
        long seed) {
    public static final String DEFAULT_END_DATE = "2026-12-30";
    private static final String FILE_NAME = "chain.json";
    /** Changes whenever the same parameters generate different rows. */
    private static final int FORMAT_VERSION = 1;

    private record StoredSpec(int formatVersion, ChainSpec chain) {}

    public ChainSpec {
        Arguments.checkRange("--stores", storeCount, 1, 5000);
        Arguments.checkRange("--warehouses", warehouseCount, 0, 1000);
        Arguments.checkRange("--days", dayCount, 1, 10_000);
        Arguments.checkRange("--products", productCount, 1, 1_000_000);
        Arguments.checkRange("--lines-per-day", linesPerDay, 1, 10_000_000);
        Arguments.checkRange("The year of --end-date", LocalDate.parse(endDate).getYear(), 1900, 9000);
    }

    /** Reads the parameters that {@code carpool generate} stored in dataDirectory. */
    public static ChainSpec read(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (!Files.isRegularFile(file)) {
            throw Arguments.createError(file + " does not exist; create the data directory with carpool generate");
        }
        try {
            StoredSpec stored = Json.MAPPER.readValue(file.toFile(), StoredSpec.class);
            if (stored.formatVersion() != FORMAT_VERSION) {
                throw Arguments.createError("%s has format_version=%d; this release reads %d"
                        .formatted(file, stored.formatVersion(), FORMAT_VERSION));
            }
            return stored.chain();
        } catch (JacksonException e) {
            throw Arguments.createError(file + " is invalid: " + e.getOriginalMessage());
        }
    }

    /** Stores the parameters, unless dataDirectory already holds parts of a different chain. */
    void write(Path dataDirectory) throws IOException {
        Path file = dataDirectory.resolve(FILE_NAME);
        if (Files.exists(file)) {
            if (read(dataDirectory).equals(this)) {
                return;
            }
            throw Arguments.createError(
                    "%s holds data for %s; choose another directory".formatted(dataDirectory, read(dataDirectory)));
        }
        // Several processes may generate their sites into one directory.
        Path temporaryFile =
                dataDirectory.resolve(FILE_NAME + "." + ProcessHandle.current().pid());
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
}
