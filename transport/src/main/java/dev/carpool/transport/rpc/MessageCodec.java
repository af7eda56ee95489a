package dev.carpool.transport.rpc;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Converts between records and messages. In the CBOR, each {@code byte[]} is replaced by an attachment index. */
final class MessageCodec {
    /** Jackson's cached serializers keep the attributes of the call that built them, so each call empties its list. */
    private record Attachments(List<byte[]> values) {}

    private static final ObjectMapper MAPPER = Json.configure(new ObjectMapper(CBORFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(Integer.MAX_VALUE)
                            .build())
                    .build()))
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            .registerModule(new SimpleModule()
                    .addSerializer(byte[].class, new AttachmentSerializer())
                    .addDeserializer(byte[].class, new AttachmentDeserializer()));

    private MessageCodec() {}

    static OutboundMessage encode(
            long key, int methodId, Priority priority, @Nullable LongConsumer meter, Object value) {
        List<byte[]> attachments = new ArrayList<>();
        Attachments written = new Attachments(new ArrayList<>());
        byte[] body;
        try {
            body = MAPPER.writer().withAttribute(Attachments.class, written).writeValueAsBytes(value);
            attachments.addAll(written.values());
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.INTERNAL_ERROR, "Cannot encode a message: " + e.getMessage(), e);
        } finally {
            written.values().clear();
        }
        ByteBuf head = Unpooled.buffer(body.length + 16 + 5 * attachments.size());
        Wire.writeVarint(head, methodId);
        Wire.writeVarint(head, Arrays.asList(Priority.values()).indexOf(priority));
        Wire.writeVarint(head, attachments.size());
        attachments.forEach(attachment -> Wire.writeVarint(head, attachment.length));
        OutboundMessage message = new OutboundMessage(key, priority, meter, head.writeBytes(body), attachments);
        if (message.size > Wire.MAX_MESSAGE_BYTES) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "Message of %d bytes exceeds the limit of %d".formatted(message.size, Wire.MAX_MESSAGE_BYTES));
        }
        return message;
    }

    /** Encodes and decodes a value, which builds the serializers of its classes. */
    static <T> T copyValue(T value, Class<T> type) {
        Attachments attachments = new Attachments(new ArrayList<>());
        try {
            return MAPPER.readerFor(type)
                    .withAttribute(Attachments.class, attachments)
                    .readValue(MAPPER.writer()
                            .withAttribute(Attachments.class, attachments)
                            .writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The first fields of a message's head. */
    record Header(int methodId, Priority priority) {}

    static Header readHeader(InboundMessage message) {
        Priority[] priorities = Priority.values();
        int methodId = Wire.readBoundedInt(message.head, Integer.MAX_VALUE);
        return new Header(methodId, priorities[Wire.readBoundedInt(message.head, priorities.length - 1)]);
    }

    /** Decodes the content that follows the {@link Header}. */
    static <T> T decode(InboundMessage message, Class<T> type) {
        ByteBuf head = message.head;
        List<byte[]> attachments = new ArrayList<>();
        for (int count = Wire.readBoundedInt(head, head.readableBytes()); count > 0; count--) {
            attachments.add(message.readAttachment());
        }
        try {
            return MAPPER.readerFor(type)
                    .withAttribute(Attachments.class, new Attachments(attachments))
                    .readValue(head.array(), head.arrayOffset() + head.readerIndex(), head.readableBytes());
        } catch (IOException e) {
            throw new CarpoolException(
                    ErrorCode.PROTOCOL_VIOLATION,
                    "Cannot decode %s: %s".formatted(type.getSimpleName(), e.getMessage()),
                    e);
        } finally {
            attachments.clear();
        }
    }

    private static final class AttachmentSerializer extends JsonSerializer<byte[]> {
        @Override
        public void serialize(byte[] value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            List<byte[]> attachments = ((Attachments) provider.getAttribute(Attachments.class)).values();
            generator.writeNumber(attachments.size());
            attachments.add(value);
        }
    }

    private static final class AttachmentDeserializer extends JsonDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return ((Attachments) context.getAttribute(Attachments.class))
                    .values()
                    .get(parser.getIntValue());
        }
    }
}
