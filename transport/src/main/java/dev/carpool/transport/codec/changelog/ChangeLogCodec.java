package dev.carpool.transport.codec.changelog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.TableSchema;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import dev.carpool.transport.codec.RangeCoder;
import dev.carpool.transport.codec.multiset.MultisetDigest;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Encodes, or decodes, the successive small batches of signed rows on one connection. A batch is too small to teach a
 * model, so the models and the recent rows persist, and batches must be decoded exactly once, in order.
 */
public final class ChangeLogCodec {
    static final int MAX_VALUE_COUNT = 1 << 14;
    private static final long DIGEST_MASK = (1 << 24) - 1;

    private final RangeCoder coder;
    private final Map<String, TableLogModel> models = new HashMap<>();

    /** A table whose rows have the commit version, the weight, and then the named columns. */
    public record LoggedTable(TableSchema schema, List<String> columnNames) {}

    private ChangeLogCodec(RangeCoder coder) {
        this.coder = coder;
    }

    public static ChangeLogCodec createEncoder() {
        return new ChangeLogCodec(RangeCoder.createEncoder());
    }

    public static ChangeLogCodec createDecoder() {
        return new ChangeLogCodec(RangeCoder.createDecoder(ByteBuffer.allocate(0)));
    }

    /** Returns false for rows that are better sent as chunks, since they are many or have an unusual value. */
    public static boolean canEncode(LoggedTable table, ColumnBatch rows) {
        if (rows.rowCount() == 0 || (long) rows.rowCount() * rows.columns().size() > MAX_VALUE_COUNT) {
            return false;
        }
        return IntStream.range(0, table.columnNames().size()).allMatch(index -> switch (rows.columns()
                .get(RowPredictors.FIRST_TABLE_COLUMN + index)) {
            case ColumnVector.Texts _ ->
                !table.schema().getColumn(table.columnNames().get(index)).type().isExactNumber();
            case ColumnVector.Longs longs ->
                LongStream.of(longs.getValues()).noneMatch(value -> value == RowPredictors.NULL_VALUE);
        });
    }

    /** Encodes one batch for each table. {@link #canEncode} must accept each. */
    public byte[] encode(List<LoggedTable> tables, List<ColumnBatch> batches) {
        codeTables(tables, new ArrayList<>(batches));
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        coder.finish(output);
        return output.toByteArray();
    }

    /** Throws DATA_CORRUPTED if the result differs from what was encoded. */
    public List<ColumnBatch> decode(List<LoggedTable> tables, byte[] bytes) {
        coder.startReading(ByteBuffer.wrap(bytes));
        List<ColumnBatch> batches = new ArrayList<>(Collections.nCopies(tables.size(), new ColumnBatch(0, List.of())));
        codeTables(tables, batches);
        return batches;
    }

    /** Tables with longer keys come first, since their rows explain the changes of the totals in the others. */
    private void codeTables(List<LoggedTable> tables, List<ColumnBatch> batches) {
        RelatedRows relatedRows = new RelatedRows();
        long digest = 0;
        for (int index : IntStream.range(0, tables.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        table -> -tables.get(table).schema().primaryKey().size()))
                .toList()) {
            LoggedTable table = tables.get(index);
            TableLogModel model = models.compute(
                    table.schema().name(),
                    (_, known) -> known != null && known.getColumnNames().equals(table.columnNames())
                            ? known
                            : new TableLogModel(coder, table));
            ColumnBatch rows = model.codeRows(batches.get(index), relatedRows);
            batches.set(index, rows);
            digest += new MultisetDigest(rows.rowCount()).addColumns(rows.columns());
        }
        if (!tables.isEmpty() && coder.codeUniform(digest & DIGEST_MASK, DIGEST_MASK) != (digest & DIGEST_MASK)) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED, "A decoded change log fails its digest: table_count=" + tables.size());
        }
    }
}
