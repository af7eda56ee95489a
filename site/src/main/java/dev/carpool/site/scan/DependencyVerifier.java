package dev.carpool.site.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.AggregateRows;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.LookupJoins;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Lookup;
import dev.carpool.core.expression.Expressions;
import dev.carpool.site.reference.ReferenceView;
import dev.carpool.storage.version.StoreReader;
import dev.carpool.storage.version.VersionedStore;
import dev.carpool.transport.protocol.TransferKey;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies that the arguments of a definition's distinct counts determine its determinedKeys, over all of the site's
 * rows. A dependency is checked once in full. At another version, only the groups with a changed row are checked.
 */
final class DependencyVerifier {
    private static final int MAX_CACHE_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final VersionedStore store;
    private final KeyDependencies proofs;
    private final Cache<Dependency, Result> results = Caffeine.newBuilder()
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((Dependency key, Result _) -> HeapSize.weighEntry(key, ENTRY_OVERHEAD_BYTES))
            .executor(Runnable::run)
            .build();

    /**
     * A functional dependency.
     *
     * @param context equal for two versions only if they differ in nothing but the rows of the source table
     */
    private record Dependency(Source source, List<Expression> arguments, Expression key, List<?> context) {}

    private record Result(long version, boolean isValid) {}

    DependencyVerifier(VersionedStore store, KeyDependencies proofs) {
        this.proofs = proofs;
        this.store = store;
    }

    /** Throws CHECK_VIOLATION if the rows at the transfer's toVersion contradict a dependency. */
    void verify(ScanInputs inputs, TransferKey transfer) {
        AggregateDefinition definition = transfer.definition();
        if (definition.source() instanceof Source.Derived derived) {
            verifyTransactionDates(inputs, transfer, derived);
        }
        for (Measure measure : definition.measures()) {
            if (measure.kind() != Measure.Kind.COUNT_DISTINCT) {
                continue;
            }
            for (Expression key : definition.determinedKeys()) {
                List<?> context =
                        getContext(inputs, transfer, Stream.concat(measure.arguments().stream(), Stream.of(key)));
                Dependency dependency = new Dependency(definition.source(), measure.arguments(), key, context);
                if (!isValid(dependency, inputs, transfer.toVersion())) {
                    throw new CarpoolException(
                            ErrorCode.CHECK_VIOLATION,
                            "%s does not determine %s at site_id=%d, version=%d"
                                    .formatted(
                                            measure.arguments().stream()
                                                    .map(Expressions::toSql)
                                                    .toList(),
                                            Expressions.toSql(key),
                                            inputs.siteId(),
                                            transfer.toVersion()));
                }
            }
        }
    }

    /** Returns true only if some columns of a table determine its date at each version of a transfer. It scans no table. */
    boolean isDateProven(ScanInputs inputs, TransferKey key, String table, List<String> columns) {
        return inputs.catalog()
                .getTable(table)
                .findDateColumn()
                .filter(date -> Stream.of(key.getEarlierVersion(), key.getLaterVersion())
                        .allMatch(version -> proofs.isProven(table, columns, List.of(date.name()), version)))
                .isPresent();
    }

    /** A derived source that is grouped by date relies on the same dependency as a daily count of its transactions. */
    private void verifyTransactionDates(ScanInputs inputs, TransferKey transfer, Source.Derived derived) {
        Source.DatedInput input = derived.datedInput();
        List<Expression> dateKeys = derived.findDateColumn(inputs.catalog()).stream()
                .filter(transfer.definition().keys()::contains)
                .map(Expression.class::cast)
                .toList();
        if (input == null || dateKeys.isEmpty()) {
            return;
        }
        List<Expression> transactionKey = input.transactionKey().stream()
                .<Expression>map(name -> new Expression.Column(
                        name,
                        inputs.catalog().getTable(input.table()).getColumn(name).type()))
                .toList();
        AggregateDefinition counts = new AggregateDefinition(
                new Source.Table(input.table()),
                List.of(),
                dateKeys,
                List.of(new Measure(Measure.Kind.COUNT_DISTINCT, transactionKey, List.of())),
                dateKeys);
        verify(
                inputs.withDefinition(counts),
                new TransferKey(
                        counts, transfer.dates(), transfer.fromVersion(), transfer.toVersion(), transfer.stamp()));
    }

    private static List<?> getContext(ScanInputs inputs, TransferKey transfer, Stream<Expression> expressions) {
        Set<String> tables = expressions
                .flatMap(Expressions::streamLookups)
                .map(Lookup::table)
                .collect(Collectors.toSet());
        List<ReferenceView.Part> parts = inputs.references().parts().stream()
                .filter(part -> tables.contains(part.projection().table()))
                .toList();
        boolean isSpecificToVersion = transfer.definition().source() instanceof Source.Derived
                || tables.stream()
                        .anyMatch(table -> !inputs.catalog().getTable(table).isReference())
                || parts.stream().anyMatch(part -> part.lastChangeVersion() > transfer.toVersion());
        long incarnation = inputs.reader().getIncarnation();
        return isSpecificToVersion
                ? List.of(LookupVersions.History.of(inputs, transfer), transfer.toVersion())
                : List.of(incarnation, parts);
    }

    private boolean isValid(Dependency dependency, ScanInputs inputs, long version) {
        Result previous = results.getIfPresent(dependency);
        if (previous != null && previous.version() == version) {
            return previous.isValid();
        }
        boolean isValid = isProven(dependency, version)
                || ((previous != null && previous.isValid() && dependency.source() instanceof Source.Table table)
                        ? checkChangedRows(dependency, inputs, table.name(), previous.version(), version)
                        : checkRows(dependency, inputs, version, null));
        results.put(dependency, new Result(version, isValid));
        return isValid;
    }

    /** Columns that the arguments determine also determine every expression over them, with or without lookups. */
    private boolean isProven(Dependency dependency, long version) {
        return dependency.source() instanceof Source.Table table
                && proofs.isProven(
                        table.name(),
                        getColumnNames(dependency.arguments().stream()),
                        getColumnNames(dependency.key().streamNodes()),
                        version);
    }

    private static List<String> getColumnNames(Stream<Expression> expressions) {
        return expressions
                .filter(expression -> expression instanceof Expression.Column && !expression.equals(AggregateRows.SITE))
                .map(column -> ((Expression.Column) column).name())
                .toList();
    }

    private boolean checkChangedRows(
            Dependency dependency, ScanInputs inputs, String table, long validVersion, long version) {
        long earlierVersion = Math.min(validVersion, version);
        try (StoreReader reader = store.openReader(earlierVersion)) {
            return !reader.findChangedDates(earlierVersion, Math.max(validVersion, version))
                            .containsKey(table)
                    || checkRows(dependency, inputs, version, reader.getDifferenceSql(table, validVersion, version));
        } catch (CarpoolException e) {
            if (e.getCode() != ErrorCode.SNAPSHOT_TOO_OLD) {
                throw e;
            }
            return checkRows(dependency, inputs, version, null);
        }
    }

    /** Checks the groups that have a row in changesSql, or all groups if that is null. */
    private boolean checkRows(Dependency dependency, ScanInputs inputs, long version, @Nullable String changesSql) {
        String names = IntStream.range(0, dependency.arguments().size())
                .mapToObj(index -> "a" + index)
                .collect(Collectors.joining(", "));
        String rowsSql = projectRows(dependency, inputs, version, inputs.getRowsSql(version, IntRanges.ALL));
        if (changesSql != null) {
            String changedRowsSql = inputs.restrictRows(changesSql, IntRanges.ALL);
            rowsSql += " SEMI JOIN %s USING (%s)"
                    .formatted(projectRows(dependency, inputs, version, changedRowsSql), names);
        }
        String sql = """
                SELECT 1 FROM %s GROUP BY %s
                HAVING min(k) IS DISTINCT FROM max(k) OR count(k) NOT IN (0, count(*))""".formatted(rowsSql, names);
        return !inputs.hasRows(sql);
    }

    /** Returns a relation of the arguments {@code a0..} and the key {@code k}, without rows that have a null argument. */
    private static String projectRows(Dependency dependency, ScanInputs inputs, long version, String rowsSql) {
        LookupJoins joins = inputs.createJoins(version);
        String argumentsSql = IntStream.range(0, dependency.arguments().size())
                .mapToObj(index -> joins.toSql(dependency.arguments().get(index)) + " AS a" + index)
                .collect(Collectors.joining(", "));
        String keySql = joins.toSql(dependency.key());
        String predicateSql = joins.toConjunctionSql(
                dependency.arguments().stream().map(Expressions::isNotNull).toList());
        return "(SELECT %s, %s AS k%s WHERE %s)"
                .formatted(argumentsSql, keySql, joins.getFromSql(rowsSql), predicateSql);
    }
}
