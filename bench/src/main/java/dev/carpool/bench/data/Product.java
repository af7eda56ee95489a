package dev.carpool.bench.data;

import org.jspecify.annotations.Nullable;

/**
 * A product and the hidden properties that shape its sales.
 *
 * @param caseSize the units, or kilograms if isWeighed, in one case from the warehouse
 * @param costShare the purchase cost as a share of the list price
 */
public record Product(
        int id,
        Subcategory subcategory,
        @Nullable String brand,
        int supplierId,
        boolean isPrivateLabel,
        boolean isWeighed,
        int listPriceCents,
        double costShare,
        int caseSize) {
    /**
     * A leaf of the product hierarchy.
     *
     * @param seasonality the relative amplitude of the yearly cycle, whose maximum is on peakDayOfYear
     */
    public record Subcategory(
            int index,
            String department,
            String category,
            String name,
            boolean isPerishable,
            double seasonality,
            int peakDayOfYear) {}

    public Product withSupplier(int newSupplierId) {
        return new Product(
                id, subcategory, brand, newSupplierId, isPrivateLabel, isWeighed, listPriceCents, costShare, caseSize);
    }

    public Product withSubcategory(Subcategory newSubcategory) {
        return new Product(
                id, newSubcategory, brand, supplierId, isPrivateLabel, isWeighed, listPriceCents, costShare, caseSize);
    }

    public Row toRow() {
        String name = "%s %s no. %d".formatted(brand == null ? "loose" : brand, subcategory.name(), id);
        return Row.of(
                "products",
                id,
                name,
                subcategory.department(),
                subcategory.category(),
                subcategory.name(),
                brand,
                supplierId,
                isPrivateLabel,
                subcategory.isPerishable(),
                Row.toAmount(listPriceCents));
    }
}
