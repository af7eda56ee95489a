package dev.carpool.core.aggregate;

import dev.carpool.core.expression.Expression;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that definitions and expressions keep alive. A user decides their size, for example with a long IN list,
 * so whatever keeps them after their query must count it.
 */
public final class HeapSize {
    private static final int OBJECT_BYTES = 24;
    private static final int STRING_BYTES = 40;

    private static final ClassValue<List<Method>> ACCESSORS = new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
            List<Method> accessors = Arrays.stream(type.getRecordComponents())
                    .filter(component -> !component.getType().isPrimitive())
                    .map(RecordComponent::getAccessor)
                    .toList();
            accessors.forEach(accessor -> accessor.setAccessible(true));
            return accessors;
        }
    };

    private HeapSize() {}

    /** Returns the bytes of a tree of records, collections and strings. Any other object counts as shared, and so as 0. */
    public static long estimateBytes(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case String text -> STRING_BYTES + text.length();
            case Expression expression -> estimateOwnBytes(expression) + sumBytes(expression.getChildren());
            case Collection<?> elements -> OBJECT_BYTES + sumBytes(elements);
            case Map<?, ?> map -> estimateBytes(map.keySet()) + estimateBytes(map.values());
            case Record record -> OBJECT_BYTES + sumComponentBytes(record);
            default -> 0;
        };
    }

    /** Returns the bytes of one node without its subexpressions. A node from a message has its own type and names. */
    public static long estimateOwnBytes(Expression expression) {
        return 2 * OBJECT_BYTES
                + switch (expression) {
                    case Expression.Literal literal -> estimateBytes(literal.text());
                    case Expression.Call call -> estimateBytes(call.template());
                    case Expression.Column _, Expression.Lookup _ -> STRING_BYTES;
                };
    }

    /** Returns the weight of a cache's entry: the estimate of its key plus {@code valueBytes}. */
    public static int weighEntry(Object key, long valueBytes) {
        return Math.clamp(estimateBytes(key) + valueBytes, 1, Integer.MAX_VALUE);
    }

    private static long sumBytes(Collection<?> elements) {
        long byteCount = 0;
        for (Object element : elements) {
            byteCount += Integer.BYTES + estimateBytes(element);
        }
        return byteCount;
    }

    private static long sumComponentBytes(Record record) {
        long byteCount = 0;
        try {
            for (Method accessor : ACCESSORS.get(record.getClass())) {
                byteCount += estimateBytes(accessor.invoke(record));
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot read a component of " + record.getClass(), e);
        }
        return byteCount;
    }
}
