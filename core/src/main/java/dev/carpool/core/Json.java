package dev.carpool.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.core.util.RecyclerPool;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The Jackson configuration of every format: records, with their components in snake case and nothing else. */
public final class Json {
    private static final RecyclerPool<BufferRecycler> BUFFERS = JsonRecyclerPools.newBoundedPool(16);

    public static final ObjectMapper MAPPER = configure(new ObjectMapper());

    private Json() {}

    /** Returns a digest of a value's JSON, which detects accidental differences. */
    public static UUID computeDigest(Object value) {
        try {
            return UUID.nameUUIDFromBytes(MAPPER.writeValueAsString(value).getBytes(StandardCharsets.UTF_8));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Applies the shared configuration to a mapper of any Jackson data format. The mapper reads strings of any length,
     * since it writes them. JSON keeps its limit on names, because clients send it and Jackson caches names.
     */
    public static ObjectMapper configure(ObjectMapper mapper) {
        JsonFactory factory = mapper.getFactory();
        // The default pool is thread-local, so each request's virtual thread would allocate new buffers.
        factory.setRecyclerPool(BUFFERS);
        factory.setStreamReadConstraints(StreamReadConstraints.builder()
                .maxStringLength(Integer.MAX_VALUE)
                .maxNameLength(
                        factory.canHandleBinaryNatively()
                                ? Integer.MAX_VALUE
                                : StreamReadConstraints.DEFAULT_MAX_NAME_LEN)
                .build());
        return mapper.setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .setAnnotationIntrospector(new RecordComponentIntrospector())
                .registerModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
                .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
    }

    /** Hides the derived getters of records, which Jackson would otherwise write as properties. */
    private static final class RecordComponentIntrospector extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        /** The subtypes of a sealed type are the classes that it permits. */
        @Override
        public List<NamedType> findSubtypes(Annotated annotated) {
            return annotated instanceof AnnotatedClass && annotated.getRawType().isSealed()
                    ? Arrays.stream(annotated.getRawType().getPermittedSubclasses())
                            .map(NamedType::new)
                            .toList()
                    : super.findSubtypes(annotated);
        }

        @Override
        public boolean hasIgnoreMarker(AnnotatedMember member) {
            Class<?> owner = member.getDeclaringClass();
            if (member instanceof AnnotatedMethod && !member.hasAnnotation(JsonCreator.class)) {
                if (owner.isInterface() && owner.isSealed()) {
                    return true;
                }
                if (owner.isRecord() && !member.hasAnnotation(JsonValue.class)) {
                    return Arrays.stream(owner.getRecordComponents())
                            .noneMatch(component -> component.getName().equals(member.getName()));
                }
            }
            return super.hasIgnoreMarker(member);
        }
    }

    public static String toText(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T fromText(String text, Class<T> type) {
        try {
            return MAPPER.readValue(text, type);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
