package dev.carpool.transport.protocol;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The encoded size of the columns of a site's table, measured by encoding a sample. Sizes do not simply add up: the
 * products of a day and its receipts each cost little as a multiset, but together they also cost their pairing.
 *
 * @param maxOrderBits the bits per row that the freedom to choose the row order saves if all columns are sent
 */
public record ColumnCosts(Map<String, ColumnCost> columns, double maxOrderBits) {
    /**
     * The size of a column for a reader that has its parents. The parent relation has no cycles.
     *
     * @param bitsPerRow the recurring cost of the multisets of its values among rows with equal parents
     * @param orderBits the further bits per row that would assign these values to distinguishable rows
     * @param firstOccurrenceBits times {@code rowCount ^ growthExponent}, the cost of the keys that a transfer meets for the first time
     */
    public record ColumnCost(
            double bitsPerRow,
            List<String> parents,
            double orderBits,
            double firstOccurrenceBits,
            double growthExponent) {
        public ColumnCost(double bitsPerRow, List<String> parents) {
            this(bitsPerRow, parents, 0, 0, 0);
        }
    }

    public ColumnCosts(Map<String, ColumnCost> columns) {
        this(columns, 0);
    }

    /** Returns the named columns and all their ancestors. */
    public Set<String> addParents(Collection<String> names) {
        Set<String> closure = new LinkedHashSet<>();
        for (Deque<String> pending = new ArrayDeque<>(names); !pending.isEmpty(); ) {
            String name = pending.remove();
            ColumnCost cost = columns.get(name);
            if (closure.add(name) && cost != null) {
                pending.addAll(cost.parents());
            }
        }
        return closure;
    }

    /** Returns the bits of one transfer of some columns and their ancestors. Adding columns costs the difference. */
    public double estimateBits(Collection<String> names, double rowCount) {
        double bits = 0;
        double orderBits = 0;
        for (String name : addParents(names)) {
            ColumnCost cost = columns.get(name);
            if (cost != null) {
                bits += cost.bitsPerRow() * rowCount
                        + cost.firstOccurrenceBits() * Math.pow(rowCount, cost.growthExponent());
                orderBits += cost.orderBits();
            }
        }
        return bits + Math.max(0, orderBits - maxOrderBits) * rowCount;
    }

    public byte[] encode() {
        List<String> names = List.copyOf(columns.keySet());
        WireWriter output = new WireWriter();
        output.writeList(names, WireWriter::writeString);
        for (ColumnCost cost : columns.values()) {
            writeThousandths(output, cost.bitsPerRow());
            output.writeList(cost.parents(), (out, parent) -> out.writeElement(names, parent));
            writeThousandths(output, cost.orderBits());
            writeThousandths(output, cost.firstOccurrenceBits());
            writeThousandths(output, cost.growthExponent());
        }
        writeThousandths(output, maxOrderBits);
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
                            readThousandths(input),
                            input.readList(in -> in.readElement(names)),
                            readThousandths(input),
                            readThousandths(input),
                            readThousandths(input)));
        }
        return new ColumnCosts(columns, readThousandths(input));
    }

    private static void writeThousandths(WireWriter output, double value) {
        output.writeUnsigned((long) Math.ceil(value * 1000));
    }

    private static double readThousandths(WireReader input) {
        return (double) input.readUnsigned() / 1000;
    }
}
