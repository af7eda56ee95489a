package dev.carpool.bench.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.carpool.bench.TableDefinition;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** A Parquet file whose parts are generated and encoded in parallel, and written in order. */
public final class ParquetFile {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private final Path file;
    /** Hidden, since the importer refuses other files that resemble data. */
    private final Path temporaryFile;

    private final List<SchemaElement> columns;
    private final List<Consumer<RowGroupWriter>> parts;
    private final List<RowGroup> rowGroups = new ArrayList<>();

    /** Each of the parts, of which there is at least one, appends consecutive rows that fit in memory when encoded. */
    public ParquetFile(Path file, TableDefinition table, List<Consumer<RowGroupWriter>> parts) {
        this.file = file;
        this.parts = parts;
        temporaryFile = file.resolveSibling("." + file.getFileName());
        columns = IntStream.range(0, table.columnNames().size())
                .mapToObj(index -> ColumnType.createSchemaElement(
                        table.columnNames().get(index), table.columnTypes().get(index)))
                .toList();
    }

    public boolean exists() {
        return Files.exists(file);
    }

    /**
     * Returns a task for each part. They must start in order, since each waits for its predecessor before it writes. The
     * last one creates the file atomically and passes its row count to onComplete.
     */
    public List<Callable<Boolean>> createTasks(LongConsumer onComplete) {
        List<Callable<Boolean>> tasks = new ArrayList<>();
        CompletableFuture<Boolean> previous = CompletableFuture.completedFuture(true);
        for (Consumer<RowGroupWriter> part : parts) {
            int partIndex = tasks.size();
            CompletableFuture<Boolean> predecessor = previous;
            CompletableFuture<Boolean> written = new CompletableFuture<>();
            tasks.add(() -> {
                RowGroupWriter writer = new RowGroupWriter(columns);
                part.accept(writer);
                writer.endRowGroup();
                predecessor.get();
                appendPart(writer, partIndex == 0);
                if (partIndex == parts.size() - 1) {
                    onComplete.accept(finishFile());
                }
                return written.complete(true);
            });
            previous = written;
        }
        return tasks;
    }

    private void appendPart(RowGroupWriter writer, boolean isFirst) throws IOException {
        if (isFirst) {
            Files.createDirectories(temporaryFile.toAbsolutePath().getParent());
            Files.write(temporaryFile, MAGIC);
        }
        try (OutputStream output = Files.newOutputStream(temporaryFile, StandardOpenOption.APPEND)) {
            rowGroups.addAll(writer.writePages(output, Files.size(temporaryFile)));
        }
    }

    private long finishFile() throws IOException {
        long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
        List<SchemaElement> schema = new ArrayList<>(columns);
        schema.addFirst(new SchemaElement("schema").setNum_children(columns.size()));
        FileMetaData metadata = new FileMetaData(1, schema, rowCount, rowGroups).setCreated_by("carpool");
        columns.forEach(_ -> metadata.addToColumn_orders(ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, footer);
        new DataOutputStream(footer).writeInt(Integer.reverseBytes(footer.size()));
        footer.write(MAGIC);
        Files.write(temporaryFile, footer.toByteArray(), StandardOpenOption.APPEND);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        rowGroups.clear();
        return rowCount;
    }
}
