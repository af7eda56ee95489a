package dev.carpool.storage.load;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/** The Arrow schema in a Parquet footer, where pandas, Polars and R record the zone of a timestamp column. */
final class ArrowSchema {
    private static final String METADATA_KEY = "ARROW:schema";
    private static final int CONTINUATION_MARKER = -1;

    private ArrowSchema() {}

    /** Returns the zones of the columns and arrays of zoned timestamps, by column name. */
    static Map<String, String> readTimeZones(FileMetaData footer) {
        for (KeyValue entry : footer.isSetKey_value_metadata() ? footer.getKey_value_metadata() : List.<KeyValue>of()) {
            if (entry.getKey().equals(METADATA_KEY) && entry.isSetValue()) {
                try {
                    return findTimeZones(parseSchema(entry.getValue()));
                } catch (RuntimeException _) {
                    // FlatBuffers does not validate. The entry is optional, and the Parquet schema alone defines the
                    // values.
                    return Map.of();
                }
            }
        }
        return Map.of();
    }

    /** The message follows its length, before which newer writers put a marker. */
    private static Schema parseSchema(String base64) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getMimeDecoder().decode(base64));
        buffer.position((buffer.getInt(0) == CONTINUATION_MARKER ? 2 : 1) * Integer.BYTES);
        return (Schema) Message.getRootAsMessage(buffer).header(new Schema());
    }

    private static Map<String, String> findTimeZones(Schema schema) {
        Map<String, String> zones = new HashMap<>();
        for (int index = 0; index < schema.fieldsLength(); index++) {
            Field field = schema.fields(index);
            Field element = field.childrenLength() == 0 ? field : field.children(0);
            String zone = element.typeType() == Type.Timestamp
                    ? ((Timestamp) element.type(new Timestamp())).timezone()
                    : null;
            if (zone != null && !zone.isEmpty()) {
                zones.put(field.name(), zone);
            }
        }
        return zones;
    }
}
