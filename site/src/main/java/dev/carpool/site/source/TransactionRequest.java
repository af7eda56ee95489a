package dev.carpool.site.source;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/transactions}, apart from the schema. Its changes stay in the body, since their objects
 * would take many times its size.
 *
 * @param previousCommitVersion the version that this site last acknowledged to the writer; 0 for no check
 */
record TransactionRequest(
        @Nullable String idempotencyKey,
        long minVersion,
        long previousCommitVersion,
        @Nullable ChangeList changes) {
    static final int MAX_CHANGE_COUNT = 100_000;
    static final int MAX_KEY_LENGTH = 1024;
    private static final int MAX_FIELD_COUNT = 10_000;

    /** {@code digest} covers the text of the changes, whatever the order of their fields. */
    @JsonDeserialize(using = ChangeListReader.class)
    record ChangeList(UUID digest) {}

    record RequestedChange(
            @Nullable String table,
            @Nullable String operation,
            @Nullable Row row) {}

    @JsonDeserialize(using = RowReader.class)
    record Row(Map<String, @Nullable RequestedValue> values) {}

    TransactionRequest {
        if (previousCommitVersion < 0) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "previous_commit_version=%d is negative".formatted(previousCommitVersion));
        }
        if (idempotencyKey != null && idempotencyKey.isEmpty()) {
            throw new CarpoolException(ErrorCode.INVALID_PARAMETER_VALUE, "idempotency_key is empty");
        }
        // The key is digested as UTF-8, in which every unpaired surrogate would be the same character.
        if (idempotencyKey != null && !StandardCharsets.UTF_8.newEncoder().canEncode(idempotencyKey)) {
            throw new CarpoolException(
                    ErrorCode.CHARACTER_NOT_IN_REPERTOIRE, "idempotency_key has an unpaired surrogate");
        }
        checkLimit(
                "characters in idempotency_key", idempotencyKey == null ? 0 : idempotencyKey.length(), MAX_KEY_LENGTH);
    }

    /** Returns null without an idempotency key. */
    @Nullable
    UUID getRequestDigest() {
        return idempotencyKey == null || changes == null ? null : changes.digest();
    }

    /** Passes each change of a body that was read as this type before to {@code consumer}. */
    static void readChanges(byte[] body, Consumer<@Nullable RequestedChange> consumer) {
        try (JsonParser parser = Json.MAPPER.createParser(body)) {
            parser.nextToken();
            int arrayCount = 0;
            while (parser.nextValue() != JsonToken.END_OBJECT) {
                if (parser.currentToken() == JsonToken.START_ARRAY) {
                    checkLimit("arrays of changes", ++arrayCount, 1);
                    readArray(parser, consumer);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void readArray(JsonParser parser, Consumer<@Nullable RequestedChange> consumer) throws IOException {
        ObjectReader reader = Json.MAPPER.readerFor(RequestedChange.class);
        for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
            checkLimit("changes", index + 1, MAX_CHANGE_COUNT);
            try {
                consumer.accept(reader.readValue(parser));
            } catch (JsonMappingException e) {
                throw JsonMappingException.wrapWithPath(e, List.class, index);
            }
        }
    }

    private static void checkLimit(String unit, int count, int limit) {
        if (count > limit) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "The transaction has more %s than the limit of %d".formatted(unit, limit));
        }
    }

    static final class ChangeListReader extends JsonDeserializer<ChangeList> {
        @Override
        public ChangeList deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.isExpectedStartArrayToken()) {
                return context.reportInputMismatch(this, "expected an array");
            }
            ListDigest digest = new ListDigest();
            readArray(parser, change -> {
                List<@Nullable String> texts = new ArrayList<>();
                if (change != null && change.row() != null) {
                    Collections.addAll(texts, change.table(), change.operation());
                    change.row()
                            .values()
                            .forEach((name, value) ->
                                    Collections.addAll(texts, name, value == null ? null : value.text()));
                }
                digest.addItem(texts);
            });
            return new ChangeList(digest.finish());
        }
    }

    static final class RowReader extends JsonDeserializer<Row> {
        @Override
        public Row deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.isExpectedStartObjectToken()) {
                return context.reportInputMismatch(this, "expected an object");
            }
            Map<String, @Nullable RequestedValue> values = new TreeMap<>();
            while (parser.nextValue() != JsonToken.END_OBJECT) {
                values.put(parser.currentName(), RequestedValue.readValue(parser));
                checkLimit("fields in a row", values.size(), MAX_FIELD_COUNT);
            }
            return new Row(values);
        }
    }
}
