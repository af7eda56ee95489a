package dev.carpool.coordinator.table;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.TableFile;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the rows of one statement, and writes a file whenever they fill one. */
public final class RowWriter implements AutoCloseable {
    /** A writer without one of the large buffers writes files of this size, which are merged later. */
    private static final int SMALL_FILE_BYTES = 256 << 10;

    /** Short strings take up to eight times their {@link TableFile#byteCount} on the heap. The buffers may fill a quarter of it. */
    private static final Semaphore LARGE_BUFFERS =
            new Semaphore(Math.toIntExact(Runtime.getRuntime().maxMemory() / 4 / 8 / StagedFiles.TARGET_FILE_BYTES));

    private final StagedFiles files;
    private final List<SqlType> types;
    private final Consumer<List<TableFile>> fileListener;
    private List<TableFile> writtenFiles = List.of();
    private List<ColumnBuffer> buffers;
    private int rowCount;
    private long byteCount;
    private boolean hasLargeBuffer;

    private static final class ColumnBuffer {
        private final SqlType type;
        private final boolean isFixedWidth;
        private final LongStream.Builder longs = LongStream.builder();
        private final BitSet nulls = new BitSet();
        private final List<@Nullable String> texts = new ArrayList<>();

        ColumnBuffer(SqlType type) {
            this.type = type;
            isFixedWidth = StoredValues.isFixedWidth(type);
        }

        /** Returns the size of the value. */
        int addValue(int row, @Nullable Object value) {
            if (isFixedWidth) {
                longs.add(value == null ? 0 : StoredValues.toLong(value, type));
                if (value == null) {
                    nulls.set(row);
                }
                return Long.BYTES;
            }
            String text = value == null ? null : StoredValues.toText(value, type);
            texts.add(text);
            return Long.BYTES + (text == null ? 0 : text.length());
        }

        ColumnVector build() {
            return isFixedWidth
                    ? new ColumnVector.Longs(longs.build().toArray(), nulls)
                    : new ColumnVector.Texts(texts);
        }
    }

    /** {@code fileListener} gets all written files after each one, and can throw to enforce a limit. */
    public RowWriter(StagedFiles files, List<SqlType> types, Consumer<List<TableFile>> fileListener) {
        this.files = files;
        this.types = types;
        this.fileListener = fileListener;
        buffers = Lists.map(types, ColumnBuffer::new);
    }

    /** Adds a row with a value of {@link Values}, or null, for each column. */
    public void addRow(@Nullable Object[] values) {
        long previousBytes = byteCount;
        for (int index = 0; index < values.length; index++) {
            byteCount += buffers.get(index).addValue(rowCount, values[index]);
        }
        if (byteCount - previousBytes > StagedFiles.TARGET_FILE_BYTES) {
            throw fail(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a row has %d characters; the limit is %d",
                    byteCount - previousBytes,
                    StagedFiles.TARGET_FILE_BYTES);
        }
        rowCount++;
        if (byteCount >= SMALL_FILE_BYTES) {
            hasLargeBuffer = hasLargeBuffer || LARGE_BUFFERS.tryAcquire();
            if (!hasLargeBuffer || byteCount >= StagedFiles.TARGET_FILE_BYTES) {
                writeFile();
            }
        }
    }

    /** Writes the remaining rows, and returns all files. */
    public List<TableFile> finishFiles() {
        if (rowCount > 0) {
            writeFile();
        }
        return writtenFiles;
    }

    @Override
    public void close() {
        LARGE_BUFFERS.release(hasLargeBuffer ? 1 : 0);
        hasLargeBuffer = false;
    }

    private void writeFile() {
        TableFile file = files.writeFile(new ColumnBatch(rowCount, Lists.map(buffers, ColumnBuffer::build)));
        buffers = Lists.map(types, ColumnBuffer::new);
        rowCount = 0;
        byteCount = 0;
        writtenFiles = files.mergeLastFiles(
                Stream.concat(writtenFiles.stream(), Stream.of(file)).toList());
        fileListener.accept(writtenFiles);
    }
}
