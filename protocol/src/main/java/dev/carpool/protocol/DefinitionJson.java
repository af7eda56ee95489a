package dev.carpool.protocol;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The CBOR of messages with aggregate definitions. Those are most of such a message and recur, so both ends cache their conversions. */
public final class DefinitionJson {
    private static final long MAX_CACHE_BYTES = Runtime.getRuntime().maxMemory() / 64;
    private static final ObjectMapper DEFINITION_MAPPER = Json.configure(new ObjectMapper(new CBORFactory()));

    private static final LoadingCache<AggregateDefinition, byte[]> ENCODINGS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((AggregateDefinition definition, byte[] bytes) -> HeapSize.weighEntry(definition, bytes.length))
            .build(DEFINITION_MAPPER::writeValueAsBytes);

    private static final LoadingCache<ByteBuffer, AggregateDefinition> DEFINITIONS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHE_BYTES)
            .weigher((ByteBuffer bytes, AggregateDefinition definition) ->
                    HeapSize.weighEntry(definition, bytes.capacity()))
            .build(bytes -> DEFINITION_MAPPER.readValue(bytes.array(), AggregateDefinition.class));

    public static final ObjectMapper MAPPER = Json.configure(new ObjectMapper(new CBORFactory()))
            .registerModule(new SimpleModule()
                    .addSerializer(AggregateDefinition.class, new DefinitionSerializer())
                    .addDeserializer(AggregateDefinition.class, new DefinitionDeserializer()));

    private DefinitionJson() {}

    private static final class DefinitionSerializer extends JsonSerializer<AggregateDefinition> {
        @Override
        public void serialize(AggregateDefinition definition, JsonGenerator generator, SerializerProvider provider)
                throws IOException {
            generator.writeBinary(ENCODINGS.get(definition));
        }
    }

    private static final class DefinitionDeserializer extends JsonDeserializer<AggregateDefinition> {
        @Override
        public AggregateDefinition deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return DEFINITIONS.get(ByteBuffer.wrap(parser.getBinaryValue()));
        }
    }
}
