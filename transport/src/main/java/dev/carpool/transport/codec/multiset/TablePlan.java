package dev.carpool.transport.codec.multiset;

import dev.carpool.core.expression.Expression.Column;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** The stages that were chosen for some columns of a table. A transfer that can use them needs no search. */
public final class TablePlan {
    public static final TablePlan EMPTY = new TablePlan(List.of(), List.of(), 0, false);

    private final List<Column> columns;
    private final List<Stage> stages;
    private final int rowCount;
    private final boolean isFromOneDate;

    TablePlan(List<Column> columns, List<Stage> stages, int rowCount, boolean isFromOneDate) {
        this.isFromOneDate = isFromOneDate;
        this.columns = columns;
        this.stages = stages;
        this.rowCount = rowCount;
    }

    boolean isFromOneDate() {
        return isFromOneDate;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the stages of a transfer's added columns, unless a column would arrive before one of its inputs. */
    Optional<List<Stage>> findStages(MultisetCodec.Schema schema) {
        if (!columns.containsAll(schema.columns())) {
            return Optional.empty();
        }
        IntUnaryOperator renumbering =
                column -> column == Stage.NONE ? column : schema.columns().indexOf(columns.get(column));
        List<Stage> added = new ArrayList<>();
        for (Stage stage : stages) {
            int column = renumbering.applyAsInt(stage.column());
            int limit = column < schema.givenCount()
                    ? schema.givenCount()
                    : schema.columns().size();
            if (column >= 0
                    && stage.getInputs().stream()
                            .map(renumbering::applyAsInt)
                            .anyMatch(input -> input < 0 || input >= limit)) {
                return Optional.empty();
            }
            if (column >= schema.givenCount()) {
                added.add(stage.mapColumns(renumbering));
            }
        }
        return Optional.of(added).filter(_ -> added.size() == schema.columns().size() - schema.givenCount());
    }
}
