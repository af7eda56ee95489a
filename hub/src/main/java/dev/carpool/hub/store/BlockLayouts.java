package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Cells;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.storage.columnar.BlockLayout;
import dev.carpool.storage.columnar.ValueDictionary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Creates the layouts of cells and change logs. Columns that hold the same expression share a dictionary, so that a
 * lookup is evaluated once for the whole hub, not once for each aggregate.
 */
final class BlockLayouts {
    /** A larger dictionary is left to the layouts that have it, so that a column of ever new values cannot grow forever. */
    private static final int MAX_SHARED_VALUES = 250_000;

    private final Cache<Expression, ValueDictionary> dictionaries =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** Returns a layout with the columns of {@link Cells}. */
    BlockLayout createCellLayout(AggregateDefinition definition, @Nullable Column dateKey) {
        Map<String, Expression> keysByName = new HashMap<>(Map.of(Cells.SITE.name(), Cells.SITE));
        for (int index = 0; index < definition.keys().size(); index++) {
            keysByName.put(
                    Cells.getKeyColumn(definition, index).name(),
                    definition.keys().get(index));
        }
        return new BlockLayout(
                Cells.getColumns(definition), keysByName.keySet(), dateKey == null ? null : dateKey.name(), column -> {
                    Expression key = keysByName.get(column.name());
                    return key == null ? new ValueDictionary(column.type()) : getDictionary(key);
                });
    }

    /** Returns a layout of source rows. */
    BlockLayout createRowLayout(List<Column> columns, @Nullable String dateName) {
        return new BlockLayout(columns, Set.of(), dateName, this::getDictionary);
    }

    private ValueDictionary getDictionary(Expression expression) {
        return Objects.requireNonNull(dictionaries
                .asMap()
                .compute(
                        expression,
                        (_, existing) -> existing != null && existing.size() <= MAX_SHARED_VALUES
                                ? existing
                                : new ValueDictionary(expression.type())));
    }
}
