package dev.carpool.transport.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Replaces a value that a connection has already carried by its distance from the newest entry. The writer's table and
 * the reader's table insert and evict in the same order, so they need no acknowledgements. An instance serves one
 * direction.
 */
final class InternTable<T> {
    private static final int NEW_VALUE = 0;

    private final int capacity;
    private final BiConsumer<WireWriter, T> valueWriter;
    private final Function<WireReader, T> valueReader;
    private final List<T> ringBuffer = new ArrayList<>();
    private final Map<T, Long> sequenceNumbers = new HashMap<>();
    private long insertionCount;

    InternTable(int capacity, BiConsumer<WireWriter, T> valueWriter, Function<WireReader, T> valueReader) {
        this.capacity = capacity;
        this.valueWriter = valueWriter;
        this.valueReader = valueReader;
    }

    /** Returns a table of lists whose elements are interned in another table. */
    static <E> InternTable<List<E>> createForLists(int capacity, InternTable<E> elements) {
        return new InternTable<>(
                capacity, (output, list) -> output.writeList(list, elements::write), in -> in.readList(elements::read));
    }

    void write(WireWriter output, T value) {
        Long sequenceNumber = sequenceNumbers.get(value);
        if (sequenceNumber != null) {
            output.writeUnsigned(insertionCount - sequenceNumber);
            return;
        }
        output.writeUnsigned(NEW_VALUE);
        valueWriter.accept(output, value);
        sequenceNumbers.put(value, insertionCount);
        insert(value).ifPresent(sequenceNumbers::remove);
    }

    T read(WireReader input) {
        int distance = input.readIndex(ringBuffer.size() + 1);
        if (distance != NEW_VALUE) {
            return ringBuffer.get((int) ((insertionCount - distance) % capacity));
        }
        T value = valueReader.apply(input);
        insert(value);
        return value;
    }

    /** Returns the evicted value. */
    private Optional<T> insert(T value) {
        int index = (int) (insertionCount++ % capacity);
        if (index < ringBuffer.size()) {
            return Optional.of(ringBuffer.set(index, value));
        }
        ringBuffer.add(value);
        return Optional.empty();
    }
}
