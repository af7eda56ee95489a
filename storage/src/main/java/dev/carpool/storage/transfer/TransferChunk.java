package dev.carpool.storage.transfer;

import dev.carpool.transport.protocol.WireReader;
import dev.carpool.transport.protocol.WireWriter;

/** One chunk of a column transfer. Each range has at least one, and only an empty range has one without rows. */
@SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
record TransferChunk(int rowCount, boolean endsRange, byte[] body) {
    private static final int MAX_ROW_COUNT = 1 << 20;

    byte[] encode() {
        WireWriter output = new WireWriter();
        output.writeUnsigned(2L * rowCount + (endsRange ? 1 : 0));
        output.writeRawBytes(body);
        return output.toByteArray();
    }

    static TransferChunk decode(byte[] bytes) {
        WireReader input = new WireReader(bytes);
        int header = input.readIndex(2 * MAX_ROW_COUNT);
        return new TransferChunk(header / 2, header % 2 == 1, input.readRemainingBytes());
    }
}
