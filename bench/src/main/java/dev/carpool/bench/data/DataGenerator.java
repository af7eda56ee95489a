package dev.carpool.bench.data;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.Parallel;
import dev.carpool.bench.parquet.ParquetFile;
import dev.carpool.bench.parquet.RowGroupWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a chain's data directory. A site's files depend only on the spec and its id. */
public final class DataGenerator {
    public static final int STOCK_HISTORY_DAYS = 28;

    public static final String SCHEMA_FILE_NAME = "schema.sql";

    /** Fills most of the last row group of a part, whose row count is only estimated. */
    private static final int ROWS_PER_PART = RowGroupWriter.ROWS_PER_GROUP * 19 / 5;

    private final Chain chain;
    private final ChainSpec spec;
    private final Path directory;
    private final TableExtents extents;

    public DataGenerator(ChainSpec spec, Path directory) {
        this.spec = spec;
        this.directory = directory;
        chain = new Chain(spec);
        extents = new TableExtents(chain);
    }

    public TableExtents getExtents() {
        return extents;
    }

    /** Writes the given sites, or all if siteIds is empty, and returns the row count. */
    public long generateSites(Set<Integer> siteIds, Consumer<String> progress)
            throws IOException, InterruptedException {
        siteIds.forEach(siteId -> Arguments.checkRange("--site", siteId, 0, spec.getLastSiteId()));
        spec.write(Files.createDirectories(directory));
        Files.writeString(directory.resolve(SCHEMA_FILE_NAME), BodegaSchema.SQL);
        return writeSites(siteIds, extents.createWholeSubset(), progress);
    }

    /** Writes a part of every store's and warehouse's tables, and returns the row count. */
    public long generateSubset(DataSubset subset) throws InterruptedException {
        return writeSites(chain.getSites().stream().map(Site::id).collect(Collectors.toSet()), subset, _ -> {});
    }

    private long writeSites(Set<Integer> siteIds, DataSubset subset, Consumer<String> progress)
            throws InterruptedException {
        AtomicLong totalRowCount = new AtomicLong();
        List<Callable<Boolean>> tasks = new ArrayList<>();
        for (int siteId = 0; siteId <= spec.getLastSiteId(); siteId++) {
            if (siteIds.isEmpty() || siteIds.contains(siteId)) {
                List<ParquetFile> files = getTableFiles(siteId, subset);
                String siteName = getSiteName(siteId);
                AtomicLong siteRowCount = new AtomicLong();
                AtomicInteger pendingCount = new AtomicInteger(files.size());
                files.forEach(file -> tasks.addAll(file.createTasks(rowCount -> {
                    totalRowCount.addAndGet(rowCount);
                    siteRowCount.addAndGet(rowCount);
                    if (pendingCount.decrementAndGet() == 0) {
                        progress.accept("%s: %,d rows".formatted(siteName, siteRowCount.get()));
                    }
                })));
            }
        }
        Parallel.runAll(Runtime.getRuntime().availableProcessors(), tasks);
        return totalRowCount.get();
    }

    /** Completes a directory that is new or holds only some sites. */
    public void generateMissingSites() throws IOException, InterruptedException {
        spec.write(Files.createDirectories(directory));
        Set<Integer> siteIds = findMissingSiteIds();
        if (!siteIds.isEmpty()) {
            generateSites(siteIds, _ -> {});
        }
    }

    Set<Integer> findMissingSiteIds() {
        return IntStream.rangeClosed(0, spec.getLastSiteId())
                .filter(siteId ->
                        getTableFiles(siteId, new DataSubset()).stream().anyMatch(file -> !file.exists()))
                .boxed()
                .collect(Collectors.toSet());
    }

    private static String getSiteName(int siteId) {
        return "site_" + siteId;
    }

    private List<ParquetFile> getTableFiles(int siteId, DataSubset subset) {
        Map<String, List<Consumer<RowGroupWriter>>> partsByTable = new LinkedHashMap<>();
        if (siteId == 0) {
            chain.getReferenceRows().forEach((table, rows) -> partsByTable.put(table, List.of(createPart(rows))));
        } else {
            Site site = chain.getSite(siteId);
            StockLevels levels = new StockLevels(chain, site);
            if (site.isStore()) {
                partsByTable.put("sales", getSalesParts(site, subset.getDayIndexes("sales", siteId)));
            }
            partsByTable.put(
                    "stock",
                    splitDates(
                            "stock",
                            site,
                            subset,
                            _ -> createPart(getCarriedProducts(site).map(product -> levels.toStockRow(product, 0)))));
            partsByTable.put(
                    "stock_daily",
                    splitDates(
                            "stock_daily",
                            site,
                            subset,
                            dates -> createPart(dates.stream()
                                    .flatMap(date -> getCarriedProducts(site)
                                            .map(product -> levels.toDailyRow(product, date))))));
            String table = site.isStore() ? "deliveries" : "shipments";
            partsByTable.put(
                    table, splitDates(table, site, subset, dates -> writer -> appendShipments(site, dates, writer)));
        }
        return partsByTable.entrySet().stream()
                .map(entry -> new ParquetFile(
                        directory.resolve(getSiteName(siteId), entry.getKey() + ".parquet"),
                        BodegaSchema.getTable(entry.getKey()),
                        entry.getValue().isEmpty() ? List.of(createPart(Stream.empty())) : entry.getValue()))
                .toList();
    }

    private static Consumer<RowGroupWriter> createPart(Stream<Row> rows) {
        return writer -> rows.forEachOrdered(row -> writer.appendRow(row.values()));
    }

    private List<Consumer<RowGroupWriter>> getSalesParts(Site store, BitSet dayIndexes) {
        StoreSales sales = new StoreSales(chain, store);
        long receiptsPerPart = ROWS_PER_PART / Objects.requireNonNull(store.format()).meanLineCount;
        List<Consumer<RowGroupWriter>> parts = new ArrayList<>();
        for (int dayIndex = dayIndexes.nextSetBit(0); dayIndex >= 0; ) {
            int endDayIndex = dayIndexes.nextClearBit(dayIndex);
            long endReceiptId = sales.getFirstReceiptId(endDayIndex);
            for (long firstId = sales.getFirstReceiptId(dayIndex); firstId < endReceiptId; firstId += receiptsPerPart) {
                long startId = firstId;
                long endId = Math.min(firstId + receiptsPerPart, endReceiptId);
                parts.add(writer -> {
                    for (long id = startId; id < endId; id++) {
                        sales.getReceipt(id).appendRows(writer);
                    }
                });
            }
            dayIndex = dayIndexes.nextSetBit(endDayIndex);
        }
        return parts;
    }

    private Stream<Product> getCarriedProducts(Site site) {
        return chain.getCatalog().getProducts().stream().filter(product -> chain.isCarried(site, product));
    }

    /** Appends a warehouse's shipments or a store's deliveries of the given dates. The last shipments are in transit. */
    private void appendShipments(Site site, List<LocalDate> dates, RowGroupWriter writer) {
        List<Site> stores = extents.getSuppliedStores(site);
        List<LocalDate> shipDates = site.isStore()
                ? spec.getFirstDate()
                        .plusDays(extents.getFirstDayIndex("shipments"))
                        .datesUntil(dates.getLast().plusDays(1))
                        .filter(date ->
                                !date.plusDays(Shipment.MAX_TRANSIT_DAYS).isBefore(dates.getFirst()))
                        .toList()
                : dates;
        for (LocalDate date : shipDates) {
            for (Site store : stores) {
                Shipment shipment = Shipment.find(chain, store, date).orElse(null);
                if (shipment != null && (!site.isStore() || dates.contains(shipment.deliveryDate()))) {
                    for (Shipment.Line line : shipment.lines()) {
                        Row row = site.isStore() ? shipment.toDeliveryRow(line) : shipment.toShipmentRow(line);
                        writer.appendRow(row.values());
                    }
                }
            }
        }
    }

    /** Splits the subset's dates of a site's table into parts. */
    private List<Consumer<RowGroupWriter>> splitDates(
            String table,
            Site site,
            DataSubset subset,
            Function<List<LocalDate>, Consumer<RowGroupWriter>> createPart) {
        double daysPerPart = ROWS_PER_PART / extents.estimateRowsPerDay(table, site);
        return extents.getDates(table, site, subset).stream()
                .gather(Gatherers.windowFixed((int) Math.clamp(daysPerPart, 1, spec.dayCount())))
                .map(createPart)
                .toList();
    }
}
