package dev.carpool.hub.store.policy;

/** The cost of a part's recent misses. One snapshot version adds only a limited amount, so a burst predicts nothing. */
final class RecentCost {
    /** A sufficient cost takes four versions. The missing half allows for the decay between them. */
    private static final double MIN_VERSION_COUNT = 3.5;

    private double cost;
    private long lastVersion;
    private double lastVersionCost;

    /** {@code sufficientCost} is the cost at which the part would be materialized. */
    void addCost(long version, double addedCost, double sufficientCost) {
        if (version > lastVersion) {
            lastVersion = version;
            lastVersionCost = 0;
        }
        double limitedCost = Math.max(0, Math.min(addedCost, sufficientCost / MIN_VERSION_COUNT - lastVersionCost));
        lastVersionCost += limitedCost;
        cost += limitedCost;
    }

    double getCost() {
        return cost;
    }

    void setCost(double newCost) {
        cost = newCost;
    }
}
