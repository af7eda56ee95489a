package dev.carpool.storage.load;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * The Arrow schema in a Parquet footer, where pandas, Polars and R record the zone of a timestamp column. It is a
 * FlatBuffers message, whose field indexes are defined in Arrow's Message.fbs and Schema.fbs.
 */
final class ArrowSchema {
    private static final String METADATA_KEY = "ARROW:schema";
    private static final int CONTINUATION_MARKER = -1;
    private static final int MESSAGE_HEADER = 2;
    private static final int SCHEMA_FIELDS = 1;
    private static final int FIELD_NAME = 0;
    private static final int FIELD_TYPE_ID = 2;
    private static final int FIELD_TYPE = 3;
    private static final int FIELD_CHILDREN = 5;
    private static final int TIMESTAMP_ZONE = 1;
    private static final int TIMESTAMP_TYPE_ID = 10;
    private static final int ABSENT = -1;

    private final ByteBuffer buffer;

    private ArrowSchema(String base64) {
        buffer = ByteBuffer.wrap(Base64.getMimeDecoder().decode(base64)).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns the zones of the columns and arrays of zoned timestamps, by column name. */
    static Map<String, String> readTimeZones(FileMetaData footer) {
        for (KeyValue entry : footer.isSetKey_value_metadata() ? footer.getKey_value_metadata() : List.<KeyValue>of()) {
            if (entry.getKey().equals(METADATA_KEY) && entry.isSetValue()) {
                try {
                    return new ArrowSchema(entry.getValue()).findTimeZones();
                } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
                    // The entry is optional, and the Parquet schema alone defines the values.
                    return Map.of();
                }
            }
        }
        return Map.of();
    }

    private Map<String, String> findTimeZones() {
        int message = followOffset((buffer.getInt(0) == CONTINUATION_MARKER ? 2 : 1) * Integer.BYTES);
        Map<String, String> zones = new HashMap<>();
        for (int field : readTables(followOffset(findField(message, MESSAGE_HEADER)), SCHEMA_FIELDS)) {
            List<Integer> children = readTables(field, FIELD_CHILDREN);
            int element = children.isEmpty() ? field : children.getFirst();
            if (buffer.get(findField(element, FIELD_TYPE_ID)) == TIMESTAMP_TYPE_ID) {
                String zone = readString(followOffset(findField(element, FIELD_TYPE)), TIMESTAMP_ZONE);
                if (!zone.isEmpty()) {
                    zones.put(readString(field, FIELD_NAME), zone);
                }
            }
        }
        return zones;
    }

    /** Returns the position of a table's field, or {@link #ABSENT}. */
    private int findField(int table, int fieldIndex) {
        int vtable = table - buffer.getInt(table);
        int entry = (2 + fieldIndex) * Short.BYTES;
        int offset = entry < buffer.getChar(vtable) ? buffer.getChar(vtable + entry) : 0;
        return offset == 0 ? ABSENT : table + offset;
    }

    private int followOffset(int position) {
        return position + buffer.getInt(position);
    }

    private List<Integer> readTables(int table, int fieldIndex) {
        int position = findField(table, fieldIndex);
        if (position == ABSENT) {
            return List.of();
        }
        int vector = followOffset(position);
        return IntStream.rangeClosed(1, Math.min(buffer.getInt(vector), buffer.limit()))
                .mapToObj(index -> followOffset(vector + index * Integer.BYTES))
                .toList();
    }

    private String readString(int table, int fieldIndex) {
        int position = findField(table, fieldIndex);
        if (position == ABSENT) {
            return "";
        }
        int string = followOffset(position);
        return new String(buffer.array(), string + Integer.BYTES, buffer.getInt(string), StandardCharsets.UTF_8);
    }
}
