package dev.carpool.bench.data;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.Parallel;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes a chain's data directory. A site's files depend only on the spec and its id. */
public final class DataGenerator {
    public static final int STOCK_HISTORY_DAYS = 28;
    public static final int SHIPMENT_HISTORY_DAYS = 91;
    public static final String SCHEMA_FILE_NAME = "schema.sql";

    private final Chain chain;
    private final ChainSpec spec;
    private final Path directory;

    public DataGenerator(ChainSpec spec, Path directory) {
        this.spec = spec;
        this.directory = directory;
        chain = new Chain(spec);
    }

    /** Writes the given sites, or all if siteIds is empty, and returns the row count. */
    public long generateSites(Set<Integer> siteIds, Consumer<String> progress)
            throws IOException, InterruptedException {
        siteIds.forEach(siteId -> Arguments.checkRange("--site", siteId, 0, spec.getLastSiteId()));
        spec.write(Files.createDirectories(directory));
        Files.writeString(directory.resolve(SCHEMA_FILE_NAME), BodegaSchema.SQL);
        // The largest stores start first, so that the workers finish together.
        List<Integer> selectedIds = IntStream.rangeClosed(0, spec.getLastSiteId())
                .filter(siteId -> siteIds.isEmpty() || siteIds.contains(siteId))
                .boxed()
                .sorted(Comparator.comparingDouble(
                        siteId -> siteId == 0 ? 0 : -chain.getSite(siteId).size()))
                .toList();
        int coreCount = Runtime.getRuntime().availableProcessors();
        int threadsPerSite = Math.clamp(coreCount / selectedIds.size(), 1, 8);
        List<Callable<Long>> tasks = selectedIds.stream()
                .<Callable<Long>>map(siteId -> () -> {
                    long rowCount = generateSite(siteId, threadsPerSite);
                    progress.accept("site_%d: %,d rows".formatted(siteId, rowCount));
                    return rowCount;
                })
                .toList();
        return Parallel.runAll(coreCount, tasks).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Completes a directory that is new or holds only some sites. */
    public void generateMissingSites() throws IOException, InterruptedException {
        spec.write(Files.createDirectories(directory));
        Set<Integer> siteIds = IntStream.rangeClosed(0, spec.getLastSiteId())
                .filter(siteId -> getTables(siteId).stream()
                        .anyMatch(
                                table -> !Files.exists(getSiteDirectory(siteId).resolve(table + ".parquet"))))
                .boxed()
                .collect(Collectors.toSet());
        if (!siteIds.isEmpty()) {
            generateSites(siteIds, _ -> {});
        }
    }

    private Path getSiteDirectory(int siteId) {
        return directory.resolve("site_" + siteId);
    }

    private List<String> getTables(int siteId) {
        return siteId == 0
                ? List.of("sites", "suppliers", "products", "promotions", "calendar")
                : siteId <= spec.storeCount()
                        ? List.of("sales", "stock", "stock_daily", "deliveries")
                        : List.of("stock", "stock_daily", "shipments");
    }

    private long generateSite(int siteId, int threadCount) throws IOException {
        Path siteDirectory = getSiteDirectory(siteId);
        try (ParquetWriter writer = new ParquetWriter(siteDirectory, getTables(siteId), threadCount)) {
            if (siteId == 0) {
                for (Row row : chain.getReferenceRows().toList()) {
                    writer.append(row);
                }
            } else {
                Site site = chain.getSite(siteId);
                if (site.isStore()) {
                    appendSales(site, writer);
                }
                appendStock(site, writer);
                appendShipments(site, writer);
            }
            return writer.finish();
        } catch (SQLException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot write " + siteDirectory + ": " + e.getMessage(), e);
        }
    }

    private void appendSales(Site store, ParquetWriter writer) throws SQLException {
        StoreSales sales = new StoreSales(chain, store);
        for (int dayIndex = 0; dayIndex < spec.dayCount(); dayIndex++) {
            for (int receiptIndex = 0; receiptIndex < sales.getReceiptCount(dayIndex); receiptIndex++) {
                Receipt receipt = sales.getReceipt(dayIndex, receiptIndex);
                for (Receipt.Line line : receipt.lines()) {
                    writer.append(receipt.toRow(line));
                }
            }
        }
    }

    private void appendStock(Site site, ParquetWriter writer) throws SQLException {
        StockLevels levels = new StockLevels(chain, site);
        List<Product> products = chain.getCatalog().getProducts().stream()
                .filter(product -> chain.isCarried(site, product))
                .toList();
        for (Product product : products) {
            writer.append(levels.toStockRow(product, 0));
        }
        for (LocalDate date : getLastDates(STOCK_HISTORY_DAYS)) {
            for (Product product : products) {
                writer.append(levels.toDailyRow(product, date));
            }
        }
    }

    /** Appends a warehouse's shipments or a store's deliveries. The last shipments are still in transit. */
    private void appendShipments(Site site, ParquetWriter writer) throws SQLException {
        List<Site> stores = site.isStore()
                ? List.of(site)
                : chain.getStores().stream()
                        .filter(store -> Objects.equals(store.warehouseId(), site.id()))
                        .toList();
        for (LocalDate date : getLastDates(SHIPMENT_HISTORY_DAYS)) {
            for (Site store : stores) {
                Shipment shipment = Shipment.find(chain, store, date).orElse(null);
                if (shipment != null
                        && (!site.isStore() || shipment.deliveryDate().isBefore(spec.getLiveDate()))) {
                    for (Shipment.Line line : shipment.lines()) {
                        writer.append(site.isStore() ? shipment.toDeliveryRow(line) : shipment.toShipmentRow(line));
                    }
                }
            }
        }
    }

    private List<LocalDate> getLastDates(int maxDayCount) {
        return spec.getLiveDate()
                .minusDays(Math.min(maxDayCount, spec.dayCount()))
                .datesUntil(spec.getLiveDate())
                .toList();
    }
}
