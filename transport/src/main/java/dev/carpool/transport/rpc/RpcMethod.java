package dev.carpool.transport.rpc;

import java.util.Locale;
import java.util.function.Function;

/**
 * A typed remote method. Requests and responses are records, sent as compressed CBOR. Their {@code byte[]} values
 * bypass CBOR and the compressor, and must not change until they are sent.
 *
 * @param id unique among the handlers of one receiver
 * @param priority the default priority of the request and of its response
 */
public record RpcMethod<Q, R>(int id, String name, Class<Q> requestType, Class<R> responseType, Priority priority) {
    public RpcMethod(MethodId id, Class<Q> requestType, Class<R> responseType, Priority priority) {
        this(id.getValue(), id.name().toLowerCase(Locale.ROOT), requestType, responseType, priority);
    }

    /** Runs a handler in this process, and encodes the request and the response as a connection does. */
    public R callLocally(Q request, Function<Q, ?> handler) {
        return MessageCodec.copyValue(
                responseType.cast(handler.apply(MessageCodec.copyValue(request, requestType))), responseType);
    }
}
