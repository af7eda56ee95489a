package dev.carpool.sql.write;

import static java.util.Objects.requireNonNull;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Aggregate;
import dev.carpool.sql.plan.Relation.Project;
import dev.carpool.sql.plan.Relation.Recursive;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.Window;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.Relations;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * DuckDB's filter pushdown visits the input of an aggregate twice, and cannot be interrupted, so the time to prepare a
 * statement doubles with each level. This moves deeply nested levels to materialized tables at the top of the statement.
 */
final class NestingLimiter {
    private static final int MAX_DEPTH = 12;

    /** Each definition scans only earlier ones. */
    private final Map<String, Relation> definitions = new LinkedHashMap<>();

    private final Set<String> localTableNames = new HashSet<>();

    /** A relation with the greatest number of aggregates and windows on a path from its root. */
    private record Nesting(Relation relation, int depth) {}

    private NestingLimiter() {}

    /** The relation must be decorrelated. */
    static Relation limitNesting(Relation relation) {
        NestingLimiter limiter = new NestingLimiter();
        Relation result = limiter.rewrite(relation).relation();
        for (String name : List.copyOf(limiter.definitions.keySet()).reversed()) {
            result = new With(name, requireNonNull(limiter.definitions.get(name)), result);
        }
        return result;
    }

    private Nesting rewrite(Relation relation) {
        if (relation instanceof With with) {
            localTableNames.add(with.name());
        } else if (relation instanceof Recursive recursive) {
            localTableNames.add(recursive.name());
        }
        List<Integer> depths = new ArrayList<>(List.of(0));
        Relation result = Relations.mapInputs(relation, input -> {
            Nesting nesting = rewrite(input);
            depths.add(nesting.depth());
            return nesting.relation();
        });
        boolean addsLevel = relation instanceof Aggregate || relation instanceof Window;
        int depth = Collections.max(depths) + (addsLevel ? 1 : 0);
        if (!addsLevel
                || depth < MAX_DEPTH
                || result.getOutput().isEmpty()
                || !Collections.disjoint(Relations.getScannedNames(result), localTableNames)) {
            return new Nesting(result, depth);
        }

        List<Column> columns = result.getOutput().stream().distinct().toList();
        String name = "$nested" + definitions.size();
        List<Column> storedColumns = IntStream.range(0, columns.size())
                .mapToObj(index ->
                        new Column(name + "_" + index, columns.get(index).type()))
                .toList();
        definitions.put(name, new Project(result, Relations.toAssignments(storedColumns, columns)));
        Scan scan = new Scan(
                name,
                columns.stream()
                        .map(column -> new ScanColumn(
                                column,
                                storedColumns.get(columns.indexOf(column)).name()))
                        .toList());
        return new Nesting(scan, 0);
    }
}
