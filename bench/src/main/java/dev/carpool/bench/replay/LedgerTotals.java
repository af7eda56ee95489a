package dev.carpool.bench.replay;

/** Bytes on site links, as the sites' ledgers count them. */
public record LedgerTotals(long transferBytesSent, long controlBytesSent, long bytesReceived) {
    static final LedgerTotals ZERO = new LedgerTotals(0, 0, 0);

    /** Both directions. */
    public long getTotal() {
        return transferBytesSent + controlBytesSent + bytesReceived;
    }

    LedgerTotals plus(LedgerTotals other) {
        return new LedgerTotals(
                transferBytesSent + other.transferBytesSent,
                controlBytesSent + other.controlBytesSent,
                bytesReceived + other.bytesReceived);
    }

    LedgerTotals minus(LedgerTotals other) {
        return new LedgerTotals(
                transferBytesSent - other.transferBytesSent,
                controlBytesSent - other.controlBytesSent,
                bytesReceived - other.bytesReceived);
    }
}
