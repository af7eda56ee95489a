package dev.carpool.planner.cost;

import dev.carpool.core.aggregate.AggregateDefinition;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** A bounded memo by definition. An instance that it has seen is found without hashing its expression trees. */
public final class DefinitionCache<V> {
    private static final int MAX_SIZE = 50_000;

    private final IdentityHashMap<AggregateDefinition, V> valuesByInstance = new IdentityHashMap<>();
    private final Map<AggregateDefinition, V> values = new HashMap<>();
    private final Function<AggregateDefinition, V> loader;

    public DefinitionCache(Function<AggregateDefinition, V> loader) {
        this.loader = loader;
    }

    public V get(AggregateDefinition definition) {
        V value = valuesByInstance.get(definition);
        if (value == null) {
            if (values.size() >= MAX_SIZE) {
                values.clear();
            }
            if (valuesByInstance.size() >= MAX_SIZE) {
                valuesByInstance.clear();
            }
            value = values.computeIfAbsent(definition, loader);
            valuesByInstance.put(definition, value);
        }
        return value;
    }

    public void removeIf(Predicate<AggregateDefinition> filter) {
        valuesByInstance.keySet().removeIf(filter);
        values.keySet().removeIf(filter);
    }

    public void clear() {
        valuesByInstance.clear();
        values.clear();
    }
}
