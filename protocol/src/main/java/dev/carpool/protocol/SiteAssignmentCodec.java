package dev.carpool.protocol;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.StdConverter;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.transport.codec.ZstdFrames;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * Converts {@link RunTasks#siteAssignment} to compressed CBOR and back. It grows with the sites and goes to every hub of
 * every window, but seldom changes, so both ends cache their conversions.
 */
final class SiteAssignmentCodec {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int MAX_CACHED_COUNT = 64;
    private static final ObjectMapper MAPPER = Json.configure(new ObjectMapper(new CBORFactory()));

    /** Keyed by identity, which spares the requests of one window a comparison each. */
    private static final LoadingCache<Map<String, IntRanges>, byte[]> ENCODINGS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(MAX_CACHED_COUNT)
            .build(assignment -> ZstdFrames.compress(MAPPER.writeValueAsBytes(assignment), COMPRESSION_LEVEL));

    private static final LoadingCache<ByteBuffer, Map<String, IntRanges>> ASSIGNMENTS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_CACHED_COUNT)
            .build(bytes -> Collections.unmodifiableMap(MAPPER.readValue(
                    ZstdFrames.decompress(bytes.array()), new TypeReference<TreeMap<String, IntRanges>>() {})));

    private SiteAssignmentCodec() {}

    static final class Encoder extends StdConverter<Map<String, IntRanges>, byte[]> {
        @Override
        public byte[] convert(Map<String, IntRanges> assignment) {
            return ENCODINGS.get(assignment);
        }
    }

    static final class Decoder extends StdConverter<byte[], Map<String, IntRanges>> {
        @Override
        public Map<String, IntRanges> convert(byte[] bytes) {
            return ASSIGNMENTS.get(ByteBuffer.wrap(bytes));
        }
    }
}
