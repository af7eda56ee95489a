package dev.carpool.bench.replay;

/** Bytes on site links, as the sites' ledgers count them. */
public record LinkBytes(long transferBytesSent, long controlBytesSent, long bytesReceived) {
    static final LinkBytes ZERO = new LinkBytes(0, 0, 0);

    /** Both directions. */
    public long getTotal() {
        return transferBytesSent + controlBytesSent + bytesReceived;
    }

    LinkBytes plus(LinkBytes other) {
        return new LinkBytes(
                transferBytesSent + other.transferBytesSent,
                controlBytesSent + other.controlBytesSent,
                bytesReceived + other.bytesReceived);
    }

    LinkBytes minus(LinkBytes other) {
        return new LinkBytes(
                transferBytesSent - other.transferBytesSent,
                controlBytesSent - other.controlBytesSent,
                bytesReceived - other.bytesReceived);
    }
}
