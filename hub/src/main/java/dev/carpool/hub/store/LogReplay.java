package dev.carpool.hub.store;

import dev.carpool.core.IntRanges;
import dev.carpool.core.SqlText;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Rollup;
import dev.carpool.core.catalog.Catalog;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.hub.store.ChangeHistory.LogPart;
import dev.carpool.storage.ChunkScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Turns the sites' change logs into patches of an additive aggregate, with one statement for all sites. */
final class LogReplay {
    private static final Column SOURCE_VERSION = new Column("$source_version", SqlType.BIGINT);
    private static final Column COMMIT_VERSION = new Column("$commit_version", SqlType.BIGINT);
    private static final Column WEIGHT = new Column("$weight", SqlType.BIGINT);

    private record ScanKey(List<String> columns, IntRanges dates) {}

    private LogReplay() {}

    /** Inserts the patch that leads along each route to the context's version. Returns them with their row counts. */
    static List<Segment> insertPatches(
            StoreContext store,
            CellTable table,
            DefinitionInputs inputs,
            ReadContext context,
            Map<Segment, Route.Replay> routes) {
        Map<ScanKey, List<ChunkScan.Part>> parts = new HashMap<>();
        routes.forEach((segment, route) -> {
            List<Long> labels = List.of(
                    segment.id(), (long) segment.siteId(), route.source().version());
            for (LogPart part : route.log()) {

                parts.computeIfAbsent(new ScanKey(part.columns(), segment.dates()), _ -> new ArrayList<>())
                        .add(new ChunkScan.Part(labels, part.chunks()));
            }
        });
        TableSchema schema = store.catalog.getTable(Objects.requireNonNull(inputs.table()));
        List<ChunkScan> scans = new ArrayList<>();
        List<String> selects = new ArrayList<>();
        try {
            parts.forEach((key, scanParts) -> {
                List<Column> columns =
                        new ArrayList<>(List.of(CellTable.SEGMENT, Cells.SITE, SOURCE_VERSION, COMMIT_VERSION, WEIGHT));
                key.columns()
                        .forEach(name -> columns.add(
                                new Column(name, schema.getColumn(name).type())));
                scans.add(ChunkScan.openParts(columns, scanParts));
                selects.add(selectSignedRows(scans.getLast(), inputs, key.dates(), context.version));
            });
            if (!selects.isEmpty()) {
                table.insert(selectPatches(store.catalog, table.definition, context, selects), 0);
            }
        } finally {
            scans.forEach(ChunkScan::close);
        }
        return table.countRows(List.copyOf(routes.keySet()));
    }

    private static String selectSignedRows(ChunkScan scan, DefinitionInputs inputs, IntRanges dates, long version) {
        Column dateColumn = inputs.dateColumn();
        return """
                SELECT "$segment", "$site", "$weight" * sign(%1$d - "$source_version") AS "$weight"%2$s FROM %3$s
                WHERE "$commit_version" > least("$source_version", %1$d)
                AND "$commit_version" <= greatest("$source_version", %1$d) AND %4$s""".formatted(
                        version,
                        Objects.requireNonNull(inputs.logColumns()).stream()
                                .map(name -> ", " + SqlText.quoteIdentifier(name))
                                .collect(Collectors.joining()),
                        scan.getRelationSql(),
                        dateColumn == null
                                ? "true"
                                : DateRanges.toPredicateSql(SqlText.quoteIdentifier(dateColumn.name()), dates));
    }

    private static String selectPatches(
            Catalog catalog, AggregateDefinition definition, ReadContext context, List<String> selects) {
        String cellsSql = Rollup.fromRows(definition, WEIGHT)
                .prependKeys(List.of(CellTable.SEGMENT, Cells.SITE))
                .toSql(
                        "(" + String.join(" UNION ALL ", selects) + ")",
                        catalog,
                        DefinitionInputs.getTableSql(context.references));
        return "FROM (%s) WHERE %s".formatted(cellsSql, CellSql.toNonZeroSql(definition));
    }
}
