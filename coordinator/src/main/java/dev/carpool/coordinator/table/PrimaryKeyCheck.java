package dev.carpool.coordinator.table;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.TableFile;
import dev.carpool.core.query.View;
import dev.carpool.sql.value.Interval;
import dev.carpool.sql.value.TypedText;
import dev.carpool.sql.value.Values;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds duplicate keys by their sorted hashes, which take 8 bytes for each added row. It compares the keys of equal hashes. */
public final class PrimaryKeyCheck {
    private static final int MAX_CANDIDATE_COUNT = 1000;
    private static final long LARGE_ROW_COUNT = 100_000;
    private static final Semaphore LARGE_CHECKS = new Semaphore(1, true);

    private final StagedFiles files;
    private final View table;
    private final List<SqlType> types;

    private PrimaryKeyCheck(StagedFiles files, View table) {
        this.files = files;
        this.table = table;
        types = Lists.map(
                table.getTable().keyIndexes(),
                index -> table.columns().get(index).type());
    }

    /** Throws UNIQUE_VIOLATION if a key of addedFiles occurs twice in them, or also in otherFiles. */
    public static void checkKeys(
            StagedFiles files, View table, List<TableFile> addedFiles, List<TableFile> otherFiles) {
        if (table.getTable().keyIndexes().isEmpty() || addedFiles.isEmpty()) {
            return;
        }
        int permitCount = TableFile.countRows(addedFiles) >= LARGE_ROW_COUNT ? 1 : 0;
        if (permitCount > 0) {
            LARGE_CHECKS.acquireUninterruptibly();
        }
        try {
            new PrimaryKeyCheck(files, table).checkFiles(addedFiles, otherFiles);
        } finally {
            LARGE_CHECKS.release(permitCount);
        }
    }

    private void checkFiles(List<TableFile> addedFiles, List<TableFile> otherFiles) {
        long[] hashes = new long[Math.toIntExact(TableFile.countRows(addedFiles))];
        int offset = 0;
        for (TableFile file : addedFiles) {
            System.arraycopy(computeHashes(readKeys(file)), 0, hashes, offset, file.rowCount());
            offset += file.rowCount();
        }
        Arrays.sort(hashes);
        BitSet repeatedIndexes = new BitSet();
        for (int index = 1; index < hashes.length; index++) {
            if (hashes[index] == hashes[index - 1]) {
                repeatedIndexes.set(index);
            }
        }
        for (TableFile file : otherFiles) {
            Arrays.stream(computeHashes(readKeys(file)))
                    .mapToInt(hash -> Arrays.binarySearch(hashes, hash))
                    .filter(index -> index >= 0)
                    .forEach(repeatedIndexes::set);
        }
        List<TableFile> allFiles =
                Stream.concat(otherFiles.stream(), addedFiles.stream()).toList();
        repeatedIndexes.stream()
                .mapToObj(index -> hashes[index])
                .gather(Gatherers.windowFixed(MAX_CANDIDATE_COUNT))
                .forEach(candidates -> compareKeys(allFiles, Set.copyOf(candidates)));
    }

    private void compareKeys(List<TableFile> allFiles, Set<Long> candidateHashes) {
        Set<Object> seenKeys = new TreeSet<>(Values::compare);
        for (TableFile file : allFiles) {
            ColumnBatch keys = readKeys(file);
            long[] hashes = computeHashes(keys);
            for (int row = 0; row < hashes.length; row++) {
                if (candidateHashes.contains(hashes[row]) && !seenKeys.add(getKey(keys, row))) {
                    throw createViolation(getKey(keys, row));
                }
            }
        }
    }

    private ColumnBatch readKeys(TableFile file) {
        return files.readFile(file, table.getTable().keyIndexes());
    }

    private List<Object> getKey(ColumnBatch keys, int row) {
        return IntStream.range(0, types.size())
                .mapToObj(index -> StoredValues.getValue(keys.columns().get(index), row, types.get(index)))
                .toList();
    }

    private long[] computeHashes(ColumnBatch keys) {
        long[] hashes = new long[keys.rowCount()];
        for (int index = 0; index < types.size(); index++) {
            ColumnVector vector = keys.columns().get(index);
            SqlType type = types.get(index);
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = mixHash(
                        hashes[row],
                        vector instanceof ColumnVector.Longs longs && !type.hasDistinctEqualValues()
                                ? longs.get(row)
                                : hashValue(StoredValues.getValue(vector, row, type)));
            }
        }
        return hashes;
    }

    /** Values that {@link Values#compare} finds equal have equal hashes. */
    private static long hashValue(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case Double number -> Double.doubleToLongBits(number + 0.0);
            case BigDecimal number -> hashValue(number.stripTrailingZeros().toString());
            case TypedText text -> hashValue(text.getSortKey());
            case Interval(int months, int days, long micros) ->
                ((long) months * Interval.DAYS_PER_MONTH + days) * Interval.MICROS_PER_DAY + micros;
            case List<?> elements ->
                elements.stream().mapToLong(PrimaryKeyCheck::hashValue).reduce(0, PrimaryKeyCheck::mixHash);
            default -> value.toString().chars().asLongStream().reduce(0, PrimaryKeyCheck::mixHash);
        };
    }

    private static long mixHash(long hash, long value) {
        long product = (hash + value + 1) * 0x9E3779B97F4A7C15L;
        return product ^ (product >>> 29);
    }

    private CarpoolException createViolation(List<Object> key) {
        return fail(
                ErrorCode.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"%s_pkey\": (%s)=(%s)",
                table.getLocalName(),
                String.join(", ", Lists.map(table.getTable().keyIndexes(), table.getColumnNames()::get)),
                IntStream.range(0, key.size())
                        .mapToObj(index -> Values.formatOutput(key.get(index), types.get(index), ZoneOffset.UTC))
                        .collect(Collectors.joining(", ")));
    }
}
