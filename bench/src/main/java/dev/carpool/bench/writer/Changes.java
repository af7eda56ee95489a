package dev.carpool.bench.writer;

import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.Row;
import dev.carpool.bench.history.RecordedChange;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts generated rows to the changes of the write API. */
final class Changes {
    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss", Locale.ROOT);

    private Changes() {}

    static RecordedChange toUpsert(Row row) {
        return new RecordedChange(row.table(), RecordedChange.UPSERT, formatValues(row));
    }

    static RecordedChange toDelete(Row row) {
        Map<String, @Nullable String> values = formatValues(row);
        values.keySet().retainAll(BodegaSchema.getTable(row.table()).primaryKey());
        return new RecordedChange(row.table(), RecordedChange.DELETE, values);
    }

    private static Map<String, @Nullable String> formatValues(Row row) {
        List<String> columnNames = BodegaSchema.getTable(row.table()).columnNames();
        Map<String, @Nullable String> values = new LinkedHashMap<>();
        for (int index = 0; index < columnNames.size(); index++) {
            Object value = row.values().get(index);
            values.put(
                    columnNames.get(index),
                    value instanceof LocalDateTime time
                            ? TIMESTAMP_FORMAT.format(time)
                            : value == null ? null : value.toString());
        }
        return values;
    }
}
