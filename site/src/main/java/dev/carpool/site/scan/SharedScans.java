package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.storage.Database;
import dev.carpool.transport.protocol.ReferenceProjection;
import dev.carpool.transport.protocol.TransferKey;
import io.micrometer.core.instrument.Metrics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the queued scans of one table and version share a pass over its rows. The pass builds a finer aggregate in
 * memory, from which each scan is rolled up. The aggregate is dropped with the last scan of that version, so it never
 * has to follow a commit.
 */
public final class SharedScans {
    private static final Logger LOG = LoggerFactory.getLogger(SharedScans.class);
    private static final String SCHEMA = "\"$shared\"";
    private static final int DEFAULT_SAMPLE_ROWS = 60_000;
    private static final int MAX_TABLE_CELLS = 3_000_000;
    private static final int MAX_TOTAL_CELLS = 6_000_000;
    private static final int MAX_CONSIDERED_SCANS = 2000;

    private final Database database;
    private final Catalog catalog;
    private final int sampleRowCount;
    private final Map<BatchKey, Batch> batches = new HashMap<>();
    private final AtomicLong tableCount = new AtomicLong();
    private final AtomicLong totalCellCount = new AtomicLong();

    /** Scans with equal keys read the same source rows and the same reference rows. */
    private record BatchKey(long incarnation, long version, Source source) {}

    private record SharedTable(String name, AggregateDefinition definition, IntRanges dates, long cellCount) {}

    /** A scan from the time it is queued until it ends. */
    public final class Ticket implements AutoCloseable {
        private final TransferKey transfer;
        private final @Nullable Batch batch;

        private Ticket(TransferKey transfer, @Nullable Batch batch) {
            this.transfer = transfer;
            this.batch = batch;
        }

        /** Returns a SELECT of the scan's non-empty cells. It may first build a shared aggregate, or wait for one. */
        public String getCellsSql(ScanInputs inputs) {
            Optional<String> sharedSql = batch == null ? Optional.empty() : batch.findCellsSql(this, inputs);
            Metrics.counter("carpool.site.scan.inputs", "source", sharedSql.isPresent() ? "shared" : "rows")
                    .increment();
            return sharedSql.orElseGet(() -> inputs.getSnapshotCellsSql(transfer.toVersion(), transfer.dates()));
        }

        @Override
        public void close() {
            if (batch != null) {
                release(batch, this);
            }
        }
    }

    public SharedScans(Database database, Catalog catalog) {
        this(database, catalog, DEFAULT_SAMPLE_ROWS);
    }

    /** Scans that together read fewer than {@code sampleRowCount} rows are not shared. */
    SharedScans(Database database, Catalog catalog, int sampleRowCount) {
        this.database = database;
        this.catalog = catalog;
        this.sampleRowCount = sampleRowCount;
        database.execute("ATTACH IF NOT EXISTS ':memory:' AS " + SCHEMA);
    }

    /** Announces a scan that is about to be queued. The caller closes the ticket. */
    public Ticket register(long incarnation, TransferKey transfer, ReferenceView references) {
        AggregateDefinition definition = transfer.definition();
        Column dateColumn = ScanInputs.findDateColumn(definition, catalog).orElse(null);
        ScanDemand demand = transfer.isDiff() || dateColumn == null
                ? null
                : ScanDemand.create(definition, dateColumn, transfer.dates()).orElse(null);
        if (dateColumn == null || demand == null) {
            return new Ticket(transfer, null);
        }
        synchronized (this) {
            Batch batch = batches.computeIfAbsent(
                    new BatchKey(incarnation, transfer.toVersion(), definition.source()),
                    key -> new Batch(key, dateColumn));
            if (!references.parts().isEmpty() && !batch.addReferences(transfer, references)) {
                return new Ticket(transfer, null);
            }
            Ticket ticket = new Ticket(transfer, batch);
            batch.openTicketCount++;
            batch.unservedScans.put(ticket, demand);
            return ticket;
        }
    }

    private void release(Batch batch, Ticket ticket) {
        synchronized (this) {
            batch.unservedScans.remove(ticket);
            if (--batch.openTicketCount > 0) {
                return;
            }
            batches.remove(batch.key);
        }
        batch.tables.forEach(this::dropTable);
    }

    private void dropTable(SharedTable table) {
        totalCellCount.addAndGet(-table.cellCount());
        database.execute("DROP TABLE " + table.name());
    }

    /** The lock of {@link SharedScans} guards the tickets, and buildLock the size ratios and hasFailed. */
    private final class Batch {
        private final BatchKey key;
        private final Column dateColumn;
        private final Map<Ticket, ScanDemand> unservedScans = new LinkedHashMap<>();
        private final Map<ReferenceProjection, ReferenceView.Part> referenceParts = new ConcurrentHashMap<>();
        private final List<SharedTable> tables = new CopyOnWriteArrayList<>();
        private final Map<Set<Expression>, Double> sizeRatios = new HashMap<>();
        private final ReentrantLock buildLock = new ReentrantLock();
        private long referenceIncarnation;
        private int openTicketCount;
        private boolean hasFailed;

        Batch(BatchKey key, Column dateColumn) {
            this.key = key;
            this.dateColumn = dateColumn;
        }

        /** Returns false if the batch looks up another incarnation of site 0. */
        boolean addReferences(TransferKey transfer, ReferenceView references) {
            if (!referenceParts.isEmpty()
                    && referenceIncarnation != transfer.stamp().incarnation()) {
                return false;
            }
            referenceIncarnation = transfer.stamp().incarnation();
            references.parts().forEach(part -> referenceParts.put(part.projection(), part));
            return true;
        }

        Optional<String> findCellsSql(Ticket ticket, ScanInputs inputs) {
            return selectFromSmallestTable(ticket.transfer, inputs).or(() -> {
                buildLock.lock();
                try {
                    buildTableIfCheaper(ticket, inputs);
                } finally {
                    buildLock.unlock();
                }
                return selectFromSmallestTable(ticket.transfer, inputs);
            });
        }

        private Optional<String> selectFromSmallestTable(TransferKey transfer, ScanInputs inputs) {
            return tables.stream()
                    .filter(table -> table.dates().containsAll(transfer.dates()))
                    .sorted(Comparator.comparingLong(SharedTable::cellCount))
                    .flatMap(table -> Rollup.fromCells(table.definition(), transfer.definition(), catalog).stream()
                            .map(rollup -> inputs.getRollupSql(rollup, selectCells(table, transfer), key.version())))
                    .findFirst();
        }

        private String selectCells(SharedTable table, TransferKey transfer) {
            Column dateKey = Cells.getKeyColumn(
                    table.definition(), table.definition().keys().indexOf(dateColumn));
            return "(FROM %s WHERE %s)"
                    .formatted(table.name(), DateRanges.toPredicateSql(dateKey.name(), transfer.dates()));
        }

        private void buildTableIfCheaper(Ticket ticket, ScanInputs inputs) {
            ScanDemand first;
            List<ScanDemand> queued;
            synchronized (SharedScans.this) {
                first = unservedScans.remove(ticket);
                if (first == null) {
                    return;
                }
                queued = unservedScans.values().stream()
                        .filter(demand -> demand.joinConditions().equals(first.joinConditions()))
                        .limit(MAX_CONSIDERED_SCANS)
                        .toList();
            }
            if (hasFailed || totalCellCount.get() > MAX_TOTAL_CELLS - MAX_TABLE_CELLS) {
                return;
            }
            try {
                SharedScanPlanner.chooseAggregate(
                                first,
                                queued,
                                (keys, dates) ->
                                        sizeRatios.computeIfAbsent(keys, _ -> sampleSizeRatio(keys, dates, inputs)))
                        .ifPresent(demand -> buildTable(demand, inputs));
            } catch (CarpoolException e) {
                // The pass reads rows that the scans' own predicates exclude, so its error is not theirs.
                hasFailed = e.getCode() != ErrorCode.QUERY_CANCELED;
                LOG.info("Cannot share a scan, so each request reads the rows: {}", e.getMessage());
            }
        }

        /** Returns 1 if the dates have too few rows to be worth sharing. */
        private double sampleSizeRatio(Set<Expression> keys, IntRanges dates, ScanInputs inputs) {
            ScanInputs sample = createInputs(new ScanDemand(List.of(), keys, Set.of(), dates), inputs);
            String rowsSql = "(FROM %s LIMIT %d)".formatted(sample.getRowsSql(key.version(), dates), sampleRowCount);
            String sql =
                    "SELECT count(*), sum(row_count) FROM (%s)".formatted(sample.getCellsSql(rowsSql, key.version()));
            return inputs.call(connection -> Database.query(
                            connection,
                            sql,
                            row -> row.getLong(2) < sampleRowCount ? 1 : row.getDouble(1) / sampleRowCount))
                    .getFirst();
        }

        private void buildTable(ScanDemand demand, ScanInputs inputs) {
            ScanInputs shared = createInputs(demand, inputs);
            String name = SCHEMA + ".cells_" + tableCount.incrementAndGet();
            long cellCount = inputs.call(connection -> {
                Database.execute(
                        connection,
                        "CREATE TABLE %s AS FROM (%s) LIMIT %d"
                                .formatted(
                                        name,
                                        shared.getSnapshotCellsSql(key.version(), demand.dates()),
                                        MAX_TABLE_CELLS + 1));
                return database.queryLong("SELECT count(*) FROM " + name);
            });
            SharedTable table = new SharedTable(name, shared.definition(), demand.dates(), cellCount);
            totalCellCount.addAndGet(cellCount);
            if (cellCount > MAX_TABLE_CELLS) {
                hasFailed = true;
                dropTable(table);
                return;
            }
            tables.add(table);
            synchronized (SharedScans.this) {
                unservedScans.values().removeIf(demand::includes);
            }
        }

        private ScanInputs createInputs(ScanDemand demand, ScanInputs inputs) {
            AggregateDefinition definition = new AggregateDefinition(
                    key.source(), demand.joinConditions(), List.copyOf(demand.keys()), List.copyOf(demand.measures()));
            List<ReferenceView.Part> parts = ReferenceProjection.findAll(definition, catalog).stream()
                    .map(this::getReferencePart)
                    .toList();
            return new ScanInputs(
                    inputs.connection(),
                    inputs.siteId(),
                    catalog,
                    definition,
                    inputs.reader(),
                    new ReferenceView(catalog, parts));
        }

        /** Only a projection on the primary key alone can be absent, and any projection of its table includes it. */
        private ReferenceView.Part getReferencePart(ReferenceProjection projection) {
            return Optional.ofNullable(referenceParts.get(projection))
                    .orElseGet(() -> referenceParts.values().stream()
                            .filter(part -> part.projection().table().equals(projection.table()))
                            .findFirst()
                            .orElseThrow());
        }
    }
}
