package dev.carpool.site.scan;

import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.DateRanges;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expressions;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.site.segment.SegmentedTable;
import dev.carpool.transport.protocol.TransferKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates the scans of a {@link ScanWarmUp} from the keys and measures of a table's base aggregates. */
record MadeUpScans(TableSchema schema, SegmentedTable table, TableStatistics statistics, Random random) {
    private static final int MAX_VALUE_COUNT = 50_000;
    private static final int MAX_SCANNED_ROW_COUNT = 400_000;

    /**
     * Returns a scan of all dates for each key. They fill the engine's dictionaries, whose growth otherwise costs each
     * expression of a burst a further statement.
     */
    List<TransferKey> listKeyScans() {
        return table.getBaseAggregates().stream()
                .flatMap(this::streamKeys)
                .distinct()
                .map(key -> createKey(List.of(createTest(key, 9)), List.of(), List.of(), IntRanges.ALL))
                .toList();
    }

    List<TransferKey> createScans(int count) {
        List<AggregateDefinition> aggregates = table.getBaseAggregates();
        return Stream.generate(() -> createScan(aggregates.get(random.nextInt(1 + random.nextInt(aggregates.size())))))
                .limit(aggregates.isEmpty() ? 0 : count)
                .toList();
    }

    private TransferKey createScan(AggregateDefinition aggregate) {
        List<Expression> predicate = new ArrayList<>();
        List<Expression> keys = new ArrayList<>();
        streamKeys(aggregate).forEach(key -> {
            switch (random.nextInt(13)) {
                case 0 -> keys.add(key);
                case 1 -> keys.add(createHash(key, "CAST(hash({0}) % 30 AS VARCHAR)", SqlType.TEXT));
                case 2 -> keys.add(createHash(key, "('Name ' || nullif(hash({0}) % 200, 0))", SqlType.TEXT));
                case 3 -> predicate.add(createTest(key, 9));
                case 4 -> predicate.addAll(List.of(createTest(key, 2), createTest(key, 49)));
                case 5 -> predicate.add(Expressions.isNotNull(key));
                case 6 -> keys.add(createHash(key, "CAST(nullif(hash({0}) % 900, 0) AS INTEGER)", SqlType.INTEGER));
                case 7 -> predicate.add(createTest(key, 200 + random.nextInt(50)));
                default -> {}
            }
        });
        List<Measure> measures = new ArrayList<>(aggregate.measures().stream()
                .filter(measure -> measure.isAdditive() && random.nextInt(3) == 0)
                .toList());
        int variant = random.nextInt(16);
        if (variant < 2 && !measures.isEmpty()) {
            measures.add(new Measure(Measure.Kind.MAX, measures.getFirst().arguments(), List.of()));
        } else if (variant < 5 && !statistics.determinant().isEmpty()) {
            measures.add(Measure.of(
                    Measure.Kind.COUNT_DISTINCT,
                    getColumn(statistics.determinant().getFirst())));
        } else if (variant == 7 && !measures.isEmpty()) {
            measures.add(new Measure(
                    measures.getFirst().kind(),
                    measures.getFirst().arguments(),
                    streamKeys(aggregate)
                            .limit(1)
                            .map(key -> createTest(key, 2))
                            .toList()));
        } else if (variant == 5 || variant == 6) {
            List<ColumnSchema> columns = schema.columns().stream()
                    .filter(column -> !column.name().equals(schema.siteColumn()))
                    .toList();
            random.ints(variant - 4, 0, columns.size())
                    .forEach(index -> keys.add(getColumn(columns.get(index).name())));
            return createKey(predicate, keys, measures, chooseDates(1));
        }
        return createKey(predicate, keys, measures, chooseDates(MAX_SCANNED_ROW_COUNT >> random.nextInt(6)));
    }

    /** A function of a column gives it a dictionary, which would slow the later scans of one with many values. */
    private Stream<Expression> streamKeys(AggregateDefinition aggregate) {
        return aggregate.keys().stream().flatMap(key -> switch (key) {
            case Column column when hasFewValues(column) -> Stream.of(key);
            case Call call
            when call.name().equals("date_trunc_hour") ->
                Stream.of(new Call("cast", "CAST({0} AS DATE)", call.arguments(), SqlType.DATE, false));
            default -> Stream.of();
        });
    }

    private boolean hasFewValues(Column column) {
        ColumnStatistics known = statistics.columns().get(column.name());
        return known == null || known.distinctCount() <= MAX_VALUE_COUNT;
    }

    private IntRanges chooseDates(long rowCount) {
        IntRanges dates = statistics.dates();
        return DateRanges.selectLatest(dates, Math.ceilDiv(rowCount * dates.getSize(), statistics.rowCount()));
    }

    private Column getColumn(String name) {
        return new Column(name, schema.getColumn(name).type());
    }

    private TransferKey createKey(
            List<Expression> predicate, List<Expression> keys, List<Measure> measures, IntRanges dates) {
        return new TransferKey(
                new AggregateDefinition(new Source.Table(schema.name()), predicate, keys, measures),
                dates,
                0,
                table.getHeadVersion(),
                TransferKey.ReferenceStamp.NONE);
    }

    private static Expression createTest(Expression key, int divisor) {
        return createHash(key, "(hash({0}) %% %d = 0)".formatted(divisor), SqlType.BOOLEAN);
    }

    /** Like a lookup, a function of a key's hash is evaluated by DuckDB once for each value. */
    private static Expression createHash(Expression key, String template, SqlType type) {
        return new Call("hash", template, List.of(key), type, false);
    }
}
