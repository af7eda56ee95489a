package dev.carpool.storage.segment;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.ColumnVector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds a record as a segment of one JSON text, so that metadata is checksummed, stored and copied like rows. */
public final class JsonSegments {
    private static final Column DOCUMENT = new Column("document", SqlType.TEXT);

    private JsonSegments() {}

    public static Segment encodeValue(Object value) {
        try {
            List<@Nullable String> texts = new ArrayList<>();
            texts.add(Json.MAPPER.writeValueAsString(value));
            return Segment.of(
                    List.of(DOCUMENT), null, List.of(new ColumnBatch(1, List.of(new ColumnVector.Texts(texts)))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws DATA_CORRUPTED if the segment is damaged, or holds another type. */
    public static <T> T decodeValue(Segment segment, Class<T> type) {
        ColumnVector texts =
                segment.readBlock(0, List.of(DOCUMENT.name())).columns().getFirst();
        try {
            return Json.MAPPER.readValue(((ColumnVector.Texts) texts).get(0), type);
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "A segment does not hold the expected type: id=%d, type=%s"
                            .formatted(segment.getId(), type.getSimpleName()),
                    e);
        }
    }
}
