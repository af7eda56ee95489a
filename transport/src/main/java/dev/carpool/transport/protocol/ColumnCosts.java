package dev.carpool.transport.protocol;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The encoded size of each column of a site's table, measured by encoding a sample. A set of columns that contains its
 * members' parents costs about the sum of their bits.
 */
public record ColumnCosts(Map<String, ColumnCost> columns) {
    private static final double UNITS_PER_BIT = 100;

    /** The size of a column for a reader that has its parents. The parent relation has no cycles. */
    public record ColumnCost(double bitsPerRow, List<String> parents) {}

    public byte[] encode() {
        List<String> names = List.copyOf(columns.keySet());
        WireWriter output = new WireWriter();
        output.writeList(names, WireWriter::writeString);
        for (ColumnCost cost : columns.values()) {
            output.writeUnsigned((long) Math.ceil(cost.bitsPerRow() * UNITS_PER_BIT));
            output.writeList(cost.parents(), (out, parent) -> out.writeElement(names, parent));
        }
        return output.toByteArray();
    }

    public static ColumnCosts decode(byte[] payload) {
        WireReader input = new WireReader(payload);
        List<String> names = input.readList(WireReader::readString);
        Map<String, ColumnCost> columns = new LinkedHashMap<>();
        for (String name : names) {
            columns.put(
                    name,
                    new ColumnCost(
                            (double) input.readUnsigned() / UNITS_PER_BIT,
                            input.readList(in -> in.readElement(names))));
        }
        return new ColumnCosts(columns);
    }
}
