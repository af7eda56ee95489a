package dev.carpool.transport.protocol;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The encoded size of the columns of a site's table, measured by encoding a sample. Sizes do not simply add up: the
 * products of a day and its receipts each cost little as a multiset, but together they also cost their pairing.
 *
 * @param maxOrderBits the bits per row that the freedom to choose the row order saves if all columns are sent
 */
public record ColumnCosts(Map<String, ColumnCost> columns, double maxOrderBits) {
    private static final double MIN_ORDER_BITS = 0.3;

    /**
     * The size of a column for a reader that has its parents. The parent relation has no cycles.
     *
     * @param bitsPerRow the recurring cost of the multisets of its values among rows with equal parents
     * @param orderBits the further bits per row that would assign these values to distinguishable rows
     * @param modeShare the share of the rows that have its most frequent value, if it is a standalone cost; otherwise 0
     * @param firstOccurrenceBits times {@code rowCount ^ growthExponent}, the cost of the keys that a transfer meets for the first time
     * @param standalone for a column that is far cheaper without a parent than with it, its size without that parent
     */
    public record ColumnCost(
            double bitsPerRow,
            List<String> parents,
            double orderBits,
            double modeShare,
            double firstOccurrenceBits,
            double growthExponent,
            @Nullable ColumnCost standalone) {
        public ColumnCost(double bitsPerRow, List<String> parents) {
            this(bitsPerRow, parents, 0, 0, 0, 0, null);
        }
    }

    public ColumnCosts(Map<String, ColumnCost> columns) {
        this(columns, 0);
    }

    /** Returns the named columns and the ancestors that should be sent with them. */
    public Set<String> addParents(Collection<String> names) {
        Set<String> closure = new LinkedHashSet<>();
        for (Deque<String> pending = new ArrayDeque<>(names); !pending.isEmpty(); ) {
            String name = pending.remove();
            ColumnCost cost = columns.get(name);
            if (closure.add(name) && cost != null) {
                pending.addAll(
                        Objects.requireNonNullElse(cost.standalone(), cost).parents());
            }
        }
        return closure;
    }

    /** Returns the bits of one transfer of some columns and their ancestors. Adding columns costs the difference. */
    public double estimateBits(Collection<String> names, double rowCount) {
        Set<String> closure = addParents(names);
        Map<String, ColumnCost> distinguishing = new HashMap<>();
        double bits = 0;
        double excessBits = -maxOrderBits;
        for (String name : closure) {
            ColumnCost cost = columns.get(name);
            if (cost != null) {
                cost = closure.containsAll(cost.parents()) ? cost : Objects.requireNonNull(cost.standalone());
                bits += cost.bitsPerRow() * rowCount
                        + cost.firstOccurrenceBits() * Math.pow(rowCount, cost.growthExponent());
                excessBits += cost.orderBits();
                if (cost.orderBits() > MIN_ORDER_BITS) {
                    distinguishing.put(name, cost);
                }
            }
        }
        boolean isExact = closure.containsAll(columns.keySet())
                || distinguishing.values().stream()
                        .anyMatch(cost -> cost.parents().stream()
                                        .filter(distinguishing::containsKey)
                                        .count()
                                == distinguishing.size() - 1);
        if (distinguishing.isEmpty() || isExact) {
            return bits + (distinguishing.isEmpty() ? 0 : Math.max(0, excessBits)) * rowCount;
        }
        ColumnCost skewed = Collections.max(
                distinguishing.values(), Comparator.comparingDouble(cost -> cost.modeShare() * cost.orderBits()));
        return bits + estimateSkewedPairingBits(excessBits, skewed) * rowCount;
    }

    /** Rows with a column's most frequent value, such as NULL, stay interchangeable, so they are estimated apart. */
    private static double estimateSkewedPairingBits(double excessBits, ColumnCost column) {
        double share = column.modeShare();
        if (share == 0 || share == 1) {
            return estimatePairingBits(excessBits);
        }
        double modeBits = -Math.log(share) / Math.log(2);
        double otherBits = (column.orderBits() - share * modeBits) / (1 - share);
        return share * estimatePairingBits(excessBits - column.orderBits() + modeBits)
                + (1 - share) * estimatePairingBits(excessBits - column.orderBits() + otherBits);
    }

    /** Independent columns cost some pairing before they distinguish all rows. The curve fits Poisson counts of their pairs. */
    private static double estimatePairingBits(double excessBits) {
        return Math.max(excessBits, 0.8 * Math.log1p(Math.pow(2, Math.min(excessBits, 8))) / Math.log(2));
    }

    public byte[] encode() {
        List<String> names = List.copyOf(columns.keySet());
        WireWriter output = new WireWriter();
        output.writeList(names, WireWriter::writeString);
        columns.values().forEach(cost -> writeCost(output, cost, names));
        writeThousandths(output, maxOrderBits);
        return output.toByteArray();
    }

    public static ColumnCosts decode(byte[] payload) {
        WireReader input = new WireReader(payload);
        List<String> names = input.readList(WireReader::readString);
        Map<String, ColumnCost> columns = new LinkedHashMap<>();
        for (String name : names) {
            columns.put(name, readCost(input, names));
        }
        return new ColumnCosts(columns, readThousandths(input));
    }

    private static void writeCost(WireWriter output, ColumnCost cost, List<String> names) {
        writeThousandths(output, cost.bitsPerRow());
        output.writeList(cost.parents(), (out, parent) -> out.writeElement(names, parent));
        writeThousandths(output, cost.orderBits());
        writeThousandths(output, cost.modeShare());
        writeThousandths(output, cost.firstOccurrenceBits());
        writeThousandths(output, cost.growthExponent());
        output.writeBoolean(cost.standalone() != null);
        if (cost.standalone() != null) {
            writeCost(output, cost.standalone(), names);
        }
    }

    private static ColumnCost readCost(WireReader input, List<String> names) {
        return new ColumnCost(
                readThousandths(input),
                input.readList(in -> in.readElement(names)),
                readThousandths(input),
                readThousandths(input),
                readThousandths(input),
                readThousandths(input),
                input.readBoolean() ? readCost(input, names) : null);
    }

    private static void writeThousandths(WireWriter output, double value) {
        output.writeUnsigned((long) Math.ceil(value * 1000));
    }

    private static double readThousandths(WireReader input) {
        return (double) input.readUnsigned() / 1000;
    }
}
