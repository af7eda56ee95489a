package dev.carpool.protocol;

import java.util.Map;

/**
 * One call of the stream that carries a window's parts from one hub to another. It adds requests to the stream, and
 * returns when some requested parts are ready or when the stream's next call arrives. A large part is only announced, and
 * is then read with {@link ReadPart}.
 *
 * @param parts by request id, which is unique in the stream
 */
public record FetchParts(long term, long windowId, long streamId, Map<Integer, Part> parts) {
    /** The parts that have become ready, by request id. */
    public record Reply(Map<Integer, PartReply> parts) {}
}
