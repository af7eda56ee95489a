package dev.carpool.core.fairness;

/** The CPU time at hubs and at sites, and the bytes on site links, that some work has used. */
public record Cost(long hubCpuMicros, long siteCpuMicros, long linkBytes) {
    public static final Cost ZERO = new Cost(0, 0, 0);

    /** A byte occupies a link of 80 Mbit/s for a tenth of a microsecond. */
    private static final int LINK_BYTES_PER_MICRO = 10;

    public Cost add(Cost other) {
        return new Cost(
                hubCpuMicros + other.hubCpuMicros, siteCpuMicros + other.siteCpuMicros, linkBytes + other.linkBytes);
    }

    public Cost subtract(Cost other) {
        return new Cost(
                hubCpuMicros - other.hubCpuMicros, siteCpuMicros - other.siteCpuMicros, linkBytes - other.linkBytes);
    }

    /** Returns the greater value of each component. */
    public Cost max(Cost other) {
        return new Cost(
                Math.max(hubCpuMicros, other.hubCpuMicros),
                Math.max(siteCpuMicros, other.siteCpuMicros),
                Math.max(linkBytes, other.linkBytes));
    }

    /** Returns the share of each of {@code count} queries. */
    public Cost divide(int count) {
        return count <= 1 ? this : new Cost(hubCpuMicros / count, siteCpuMicros / count, linkBytes / count);
    }

    public long sumCpuMicros() {
        return hubCpuMicros + siteCpuMicros;
    }

    /** Returns the time for which the work has occupied a core or a link. */
    public long estimateMicros() {
        return sumCpuMicros() + linkBytes / LINK_BYTES_PER_MICRO;
    }
}
