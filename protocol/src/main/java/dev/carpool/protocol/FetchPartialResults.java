package dev.carpool.protocol;

import java.util.Map;

/**
 * One call of the stream that carries a window's partial results from one hub to another. It adds requests to the stream, and
 * returns when some requested partial results are ready or when the stream's next call arrives. A large partial result
 * is only announced, and is then read with {@link ReadPartialResult}.
 *
 * @param partialResults by request id, which is unique in the stream
 */
public record FetchPartialResults(long term, long windowId, long streamId, Map<Integer, PartialResult> partialResults) {
    /** The partial results that have become ready, by request id. */
    public record Reply(Map<Integer, PartialResultReply> partialResults) {}
}
