package dev.carpool.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.github.luben.zstd.Zstd;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import dev.carpool.transport.codec.ZstdFrames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One page of a result. The hub that produces the result computes the checksum, and the coordinator that reads it
 * verifies the checksum against the digest in the query log, so it covers both disks and every hop.
 *
 * @param payload the rows as a JSON array of arrays, compressed with zstd
 */
@SuppressWarnings("ArrayRecordComponent") // Pages are never compared, and copying the payload would be wasteful.
public record ResultPage(Key key, int checksum, byte[] payload) {
    /** What each value counts towards result.max_mib, besides its characters. */
    public static final int VALUE_OVERHEAD_BYTES = 4;

    private static final int COMPRESSION_LEVEL = 1;
    private static final TypeReference<List<List<@Nullable String>>> ROWS_TYPE = new TypeReference<>() {};

    /** The identity of a page. */
    public record Key(String resultId, int pageIndex) {
        /** Returns the Unix time at which the result's attempt started; 0 for an id from release 0.1.0. */
        public long parseEpochSecond() {
            int separatorIndex = resultId.indexOf('-');
            return separatorIndex < 0 ? 0 : Long.parseLong(resultId.substring(separatorIndex + 1));
        }
    }

    /** Returns a unique id, which ends in the time that limits how long the result's pages are repaired. */
    public static String createResultId(RandomGenerator random, long epochSecond) {
        return HexFormat.of().toHexDigits(random.nextLong()) + HexFormat.of().toHexDigits(random.nextLong()) + "-"
                + epochSecond;
    }

    public static byte[] encodeRows(List<List<@Nullable String>> rows) {
        if (rows instanceof Rows encoded) {
            return encoded.payload;
        }
        try {
            return compressJson(Json.MAPPER.writeValueAsBytes(rows));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the payload for the JSON of a {@link PageWriter}. */
    public static byte[] compressJson(byte[] json) {
        return ZstdFrames.compress(json, COMPRESSION_LEVEL);
    }

    /** Returns a page of the result with the given digest. */
    public static ResultPage create(Key key, long digest, byte[] payload) {
        return new ResultPage(key, computeChecksum(key, digest, payload), payload);
    }

    /** Returns whether this is the page {@code expectedKey} of the given digest. */
    public boolean isIntact(Key expectedKey, long digest) {
        return checksum == computeChecksum(expectedKey, digest, payload);
    }

    /** Returns the rows. Throws DATA_CORRUPTED unless this is the page {@code expectedKey} of the given digest. */
    public List<List<@Nullable String>> decodeRows(Key expectedKey, long digest) {
        if (!isIntact(expectedKey, digest)) {
            throw new CarpoolException(
                    ErrorCode.DATA_CORRUPTED,
                    "Result page checksum mismatch: result_id=%s, page_index=%d"
                            .formatted(expectedKey.resultId(), expectedKey.pageIndex()));
        }
        return new Rows(payload);
    }

    /** The rows of a page. They are decoded at their first use, so that a reader can reserve their memory before. */
    public static final class Rows extends AbstractList<List<@Nullable String>> implements JsonSerializable {
        private final byte[] payload;
        private volatile @Nullable List<List<@Nullable String>> decoded;

        private Rows(byte[] payload) {
            this.payload = payload;
        }

        public long getJsonLength() {
            return Zstd.getFrameContentSize(payload);
        }

        @Override
        public List<@Nullable String> get(int index) {
            return getDecoded().get(index);
        }

        @Override
        public int size() {
            return getDecoded().size();
        }

        /** Copies the page's JSON without parsing it. */
        @Override
        public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
            generator.writeRawValue(new String(decompressPayload(), StandardCharsets.UTF_8));
        }

        @Override
        public void serializeWithType(JsonGenerator generator, SerializerProvider provider, TypeSerializer serializer)
                throws IOException {
            serialize(generator, provider);
        }

        byte[] decompressPayload() {
            return ZstdFrames.decompress(payload);
        }

        private List<List<@Nullable String>> decodeJson() {
            try {
                return Json.MAPPER.readValue(decompressPayload(), ROWS_TYPE);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private List<List<@Nullable String>> getDecoded() {
            List<List<@Nullable String>> rows = decoded;
            if (rows == null) {
                rows = decodeJson();
                decoded = rows;
            }
            return rows;
        }
    }

    private static int computeChecksum(Key key, long digest, byte[] payload) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.resultId().getBytes(StandardCharsets.UTF_8));
        checksum.update(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(key.pageIndex())
                .putLong(digest)
                .flip());
        checksum.update(payload);
        return (int) checksum.getValue();
    }
}
