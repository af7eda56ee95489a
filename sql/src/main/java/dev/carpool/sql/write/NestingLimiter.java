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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * DuckDB's filter pushdown visits the input of an aggregate twice, and cannot be interrupted, so the time to prepare a
 * statement doubles with each level. This moves deeply nested levels to materialized tables, in the outermost scope
 * that has the tables that they scan.
 */
final class NestingLimiter {
    private static final int MAX_DEPTH = 12;

    /** The enclosing scopes, innermost first. */
    private final Deque<TableScope> scopes = new ArrayDeque<>();

    /** The tables of the statement, or of one With or Recursive. Each of the definitions scans only earlier ones. */
    private record TableScope(Set<String> tableNames, Map<String, Nesting> definitions) {}

    private int definitionCount;

    /** A relation with the greatest number of aggregates and windows on a path from its root. */
    private record Nesting(Relation relation, int depth) {}

    private NestingLimiter() {}

    /** The relation must be decorrelated. */
    static Relation limitNesting(Relation relation) {
        return new NestingLimiter().rewriteScope(relation, Set.of()).relation();
    }

    private Nesting rewriteScope(Relation body, Set<String> tableNames) {
        TableScope scope = new TableScope(new HashSet<>(tableNames), new LinkedHashMap<>());
        scopes.push(scope);
        Nesting result = rewrite(body);
        scopes.pop();
        for (String name : List.copyOf(scope.definitions().keySet()).reversed()) {
            Nesting definition = requireNonNull(scope.definitions().get(name));
            result = new Nesting(
                    new With(name, definition.relation(), result.relation()),
                    Math.max(definition.depth(), result.depth()));
        }
        return result;
    }

    private Nesting rewrite(Relation relation) {
        List<Integer> depths = new ArrayList<>();
        Relation result = Relations.mapInputs(relation, input -> {
            // Only the second input of a With or a Recursive can scan its table.
            Nesting nesting = switch (relation) {
                case With with when depths.size() == 1 -> rewriteScope(input, Set.of(with.name()));
                case Recursive recursive when depths.size() == 1 -> rewriteScope(input, Set.of(recursive.name()));
                default -> rewrite(input);
            };
            depths.add(nesting.depth());
            return nesting.relation();
        });
        boolean addsLevel = relation instanceof Aggregate || relation instanceof Window;
        int depth = depths.stream().reduce(0, Math::max) + (addsLevel ? 1 : 0);
        if (!addsLevel || depth < MAX_DEPTH || result.getOutput().isEmpty()) {
            return new Nesting(result, depth);
        }

        List<Column> columns = result.getOutput().stream().distinct().toList();
        String name = "$nested" + definitionCount++;
        List<Column> storedColumns = IntStream.range(0, columns.size())
                .mapToObj(index ->
                        new Column(name + "_" + index, columns.get(index).type()))
                .toList();
        Set<String> scannedNames = Relations.getScannedNames(result);
        TableScope scope = scopes.stream()
                .filter(candidate -> !Collections.disjoint(candidate.tableNames(), scannedNames))
                .findFirst()
                .orElseGet(scopes::getLast);
        scope.tableNames().add(name);
        scope.definitions()
                .put(name, new Nesting(new Project(result, Relations.toAssignments(storedColumns, columns)), depth));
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
