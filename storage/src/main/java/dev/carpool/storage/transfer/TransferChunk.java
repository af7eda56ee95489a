package dev.carpool.storage.transfer;

import dev.carpool.transport.protocol.WireReader;
import dev.carpool.transport.protocol.WireWriter;

/**
 * One chunk of a column transfer. Each range has at least one, and only an empty range has one without rows.
 *
 * @param continuesModels whether the transfer has started with the models that its request names
 */
@SuppressWarnings("ArrayRecordComponent") // Never modified, and never compared by content.
record TransferChunk(int rowCount, boolean endsRange, boolean continuesModels, byte[] body) {
    private static final int MAX_ROW_COUNT = 1 << 20;

    byte[] encode() {
        WireWriter output = new WireWriter();
        output.writeUnsigned(4L * rowCount + (continuesModels ? 2 : 0) + (endsRange ? 1 : 0));
        output.writeRawBytes(body);
        return output.toByteArray();
    }

    static TransferChunk decode(byte[] bytes) {
        WireReader input = new WireReader(bytes);
        int header = input.readIndex(4 * MAX_ROW_COUNT);
        return new TransferChunk(header / 4, (header & 1) != 0, (header & 2) != 0, input.readRemainingBytes());
    }
}
