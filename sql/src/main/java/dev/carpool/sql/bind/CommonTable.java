package dev.carpool.sql.bind;

import static java.util.Objects.requireNonNull;

import dev.carpool.core.expression.Expression.Column;
import dev.carpool.sql.plan.Relation;
import dev.carpool.sql.plan.Relation.Scan;
import dev.carpool.sql.plan.Relation.ScanColumn;
import dev.carpool.sql.plan.Relation.Sort;
import dev.carpool.sql.plan.Relation.SortKey;
import dev.carpool.sql.plan.Relation.With;
import dev.carpool.sql.rewrite.Relations;
import dev.carpool.sql.rewrite.Substitution;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One query of a WITH clause. Each reference gets its own copy of the plan, unless two evaluations of it could return
 * different rows. In that case all references scan one materialized result.
 */
final class CommonTable {
    private final BindContext context;
    private final Supplier<Plan> binding;
    private final Consumer<CommonTable> bindingListener;
    private @Nullable Plan firstPlan;
    private boolean isReferenced;
    private boolean isShared;

    /** Set from the first reference on, if the query is not repeatable. */
    private @Nullable String storedName;

    private List<Column> storedColumns = List.of();

    /** Calls bindingListener after the query is first bound, and thus after the common tables that it reads. */
    CommonTable(BindContext context, Supplier<Plan> binding, Consumer<CommonTable> bindingListener) {
        this.context = context;
        this.binding = binding;
        this.bindingListener = bindingListener;
    }

    /** Binds the query unless it is bound, without counting a reference. */
    Plan bindDefinition() {
        if (firstPlan == null) {
            firstPlan = binding.get().project(context);
            bindingListener.accept(this);
        }
        return firstPlan;
    }

    /** Returns a projected plan whose columns no other reference has. */
    Plan bindReference() {
        Plan plan = bindDefinition();
        boolean isFirst = !isReferenced;
        isReferenced = true;
        if (storedName == null && Relations.isRepeatable(plan.relation())) {
            return isFirst ? plan : binding.get().project(context);
        }

        List<Column> columns = plan.relation().getOutput();
        if (isFirst) {
            storedName = context.createRelationName();
            storedColumns = createColumns(columns);
            return plan.mapRelation(_ -> createWith(createScan(columns, plan.order())));
        }
        isShared = true;
        List<Column> output = createColumns(columns);
        Substitution renaming = Substitution.of(columns, output);
        List<SortKey> order = Relations.mapSortKeys(plan.order(), renaming);
        return new Plan(createScan(output, order), plan.names(), renaming.applyAll(plan.values()), order);
    }

    private With createWith(Relation body) {
        Relation rows = bindDefinition().relation();
        return new With(
                requireNonNull(storedName),
                Relations.createProject(rows, Relations.toAssignments(storedColumns, rows.getOutput())),
                body);
    }

    private List<Column> createColumns(List<Column> columns) {
        return columns.stream()
                .map(column -> context.createColumn(column.type()))
                .toList();
    }

    private Relation createScan(List<Column> output, List<SortKey> order) {
        Relation scan = new Scan(
                requireNonNull(storedName),
                IntStream.range(0, output.size())
                        .mapToObj(index -> new ScanColumn(
                                output.get(index), storedColumns.get(index).name()))
                        .toList());
        return order.isEmpty() ? scan : new Sort(scan, order, -1, 0);
    }

    /**
     * The first reference has a With operator of its own until body, which contains all references, is bound. This
     * moves that operator above body if there are other references, and otherwise inlines its definition.
     */
    Relation attachTo(Relation body) {
        if (storedName == null) {
            return body;
        }
        // Plan reads the order of a query from a Sort at its root.
        if (body instanceof Sort sort) {
            return Relations.mapInputs(sort, this::attachTo);
        }
        Relation result = resolveFirstReference(body);
        return isShared ? createWith(result) : result;
    }

    private Relation resolveFirstReference(Relation relation) {
        if (relation instanceof With with && with.name().equals(storedName)) {
            return isShared
                    ? with.body()
                    : Relations.createProject(
                            with.definition(), Relations.toAssignments(with.getOutput(), storedColumns));
        }
        return Relations.mapInputs(relation, this::resolveFirstReference);
    }
}
