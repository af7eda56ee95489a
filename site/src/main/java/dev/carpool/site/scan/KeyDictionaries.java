package dev.carpool.site.scan;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.statistics.TableStatistics;
import dev.carpool.core.statistics.TableStatistics.ColumnStatistics;
import dev.carpool.storage.ChunkIo;
import dev.carpool.storage.columnar.ValueDictionary;
import dev.carpool.transport.codec.AggregateRowOrder;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.Compression;
import dev.carpool.transport.protocol.CodedKey;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Numbers the values of sparse identifiers, such as card numbers, in the order in which aggregates first send them. The
 * dictionaries last as long as the process, like the spooled payloads that refer to them. It is thread-safe.
 */
public final class KeyDictionaries {
    /** A smaller aggregate is not worth the round trip for new values. */
    private static final int MIN_ROW_COUNT = 256;

    private static final double MIN_GAP_BITS = 4;
    private static final int MIN_ROWS_PER_VALUE = 4;
    private static final int MAX_CHUNK_VALUES = 1 << 17;
    private static final int HEAP_BYTES_PER_VALUE = 48;

    /** A sorted and compressed text takes about this many bits for each character. */
    private static final double BITS_PER_CHARACTER = 2;

    private final Function<String, Optional<TableStatistics>> statisticsFinder;
    private final long maxHeapBytes;
    private final Map<TableColumn, Dictionary> dictionaries = new ConcurrentHashMap<>();

    private record TableColumn(String table, Column column) {}

    private record SparseKey(int index, TableColumn column, ColumnStatistics statistics) {}

    /** Once the dictionaries take maxHeapBytes, keys are sent as their values. */
    public KeyDictionaries(Function<String, Optional<TableStatistics>> statisticsFinder, long maxHeapBytes) {
        this.statisticsFinder = statisticsFinder;
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Encodes aggregate rows for a site link, after a {@link CodedKey} if they have a sparse key. */
    void encodeAggregateRows(
            ColumnBatch rows, AggregateDefinition definition, Compression compression, Consumer<byte[]> output) {
        List<ColumnVector> columns = new ArrayList<>(rows.columns());
        if (rows.rowCount() >= MIN_ROW_COUNT && definition.source() instanceof Source.Table(String table)) {
            findSparseKey(definition, table)
                    .ifPresent(key -> columns.set(key.index(), encodeKey(key, columns.get(key.index()), output)));
        }
        ChunkIo.encodeAggregateRows(new ColumnBatch(rows.rowCount(), columns), definition, compression, output);
    }

    /** Passes the values from start to end as chunks. Throws DATA_CORRUPTED for a dictionary of an earlier process. */
    public void encodeValues(long dictionaryId, int start, int end, Consumer<byte[]> output) {
        Dictionary dictionary = dictionaries.values().stream()
                .filter(held -> held.id == dictionaryId && end <= held.values.size())
                .findAny()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.DATA_CORRUPTED,
                        "The site has no dictionary_id=%d of size=%d".formatted(dictionaryId, end)));
        for (int index = start; index < end; ) {
            int chunkEnd = Math.min(end, Math.min(index + MAX_CHUNK_VALUES, dictionary.findRunEnd(index)));
            output.accept(ChunkCodec.encode(decodeRange(dictionary.values, index, chunkEnd), Compression.COMPACT));
            index = chunkEnd;
        }
    }

    private Optional<SparseKey> findSparseKey(AggregateDefinition definition, String table) {
        TableStatistics statistics = statisticsFinder.apply(table).orElse(null);
        long heapBytes = dictionaries.values().stream()
                .mapToLong(dictionary -> dictionary.values.getByteCount())
                .sum();
        List<SparseKey> keys = new ArrayList<>();
        for (int index = 0; statistics != null && index < definition.keys().size(); index++) {
            if (!(definition.keys().get(index) instanceof Column column)) {
                continue;
            }
            ColumnStatistics values = statistics.columns().get(column.name());
            if (values != null
                    && (values.gapBits() >= MIN_GAP_BITS || ValueDictionary.isTextType(column.type()))
                    && values.distinctCount() >= MIN_ROW_COUNT
                    && values.distinctCount() <= statistics.rowCount() / MIN_ROWS_PER_VALUE
                    && Math.max(heapBytes, HEAP_BYTES_PER_VALUE * values.distinctCount()) < maxHeapBytes) {
                keys.add(new SparseKey(index, new TableColumn(table, column), values));
            }
        }
        return keys.stream()
                .max(Comparator.comparingLong(key -> key.statistics().distinctCount()));
    }

    private ColumnVector encodeKey(SparseKey key, ColumnVector vector, Consumer<byte[]> output) {
        SqlType type = key.column().column().type();
        ValueDictionary distinctValues = new ValueDictionary(type);
        long[] codes = distinctValues.encode(vector);
        ColumnBatch distinct = decodeRange(distinctValues, 0, distinctValues.size());
        int[] sortedRows = AggregateRowOrder.sortRows(distinct, 1, _ -> false);
        Dictionary dictionary = dictionaries.computeIfAbsent(key.column(), _ -> new Dictionary(type));
        long[] sortedCodes =
                dictionary.addValues(distinct.selectRows(sortedRows).columns().getFirst());
        long[] sharedCodes = new long[sortedCodes.length];
        IntStream.range(0, sortedRows.length).forEach(rank -> sharedCodes[sortedRows[rank]] = sortedCodes[rank]);
        for (int row = 0; row < codes.length; row++) {
            codes[row] = sharedCodes[(int) codes[row]];
        }
        double savedBits = key.statistics().gapBits() * distinct.rowCount()
                + BITS_PER_CHARACTER * (double) distinct.getTextLength();
        output.accept(new CodedKey(
                        key.index(),
                        dictionary.id,
                        (int) LongStream.of(sharedCodes).max().orElseThrow() + 1,
                        (long) savedBits / Byte.SIZE)
                .encode());
        return ColumnVector.Longs.of(codes);
    }

    private static ColumnBatch decodeRange(ValueDictionary values, int start, int end) {
        return new ColumnBatch(
                end - start, List.of(values.decode(LongStream.range(start, end).toArray())));
    }

    /** The values that one aggregate has added are an ascending run, which compresses to their gaps. */
    private static final class Dictionary {
        final long id = new SecureRandom().nextLong();
        final ValueDictionary values;
        private final NavigableSet<Integer> runEnds = new TreeSet<>();

        Dictionary(SqlType type) {
            values = new ValueDictionary(type);
        }

        synchronized long[] addValues(ColumnVector sortedValues) {
            long[] codes = values.encode(sortedValues);
            runEnds.add(values.size());
            return codes;
        }

        synchronized int findRunEnd(int index) {
            return runEnds.tailSet(index, false).getFirst();
        }
    }
}
