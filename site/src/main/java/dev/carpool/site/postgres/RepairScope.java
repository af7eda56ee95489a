package dev.carpool.site.postgres;

/** The rows of a table that need a repair, although its fingerprint may be unchanged. A later constant includes the earlier. */
enum RepairScope {
    FORMER_PARTITIONS,
    ALL_ROWS;

    static RepairScope getWider(RepairScope left, RepairScope right) {
        return left.compareTo(right) >= 0 ? left : right;
    }
}
