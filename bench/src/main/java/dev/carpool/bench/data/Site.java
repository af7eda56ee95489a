package dev.carpool.bench.data;

import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A store or a warehouse.
 *
 * @param size a store's sales relative to the mean store
 */
public record Site(
        int id,
        int regionIndex,
        String district,
        @Nullable String cluster,
        @Nullable Format format,
        @Nullable Integer warehouseId,
        double size,
        LocalDate openedOn) {
    public static final List<String> REGIONS =
            List.of("North", "Central", "South", "East", "West", "Coast", "Highlands", "Islands");
    public static final List<String> CLUSTERS = List.of(
            "suburban_family",
            "urban_value",
            "urban_premium",
            "rural",
            "commuter",
            "student",
            "retirement",
            "tourist",
            "border",
            "discount_rival",
            "high_growth",
            "pilot");

    /** A store format, with the share of products that it carries, its price level and its mean basket. */
    public enum Format {
        HYPERMARKET(1.0, 0.98, 14),
        SUPERMARKET(0.9, 1.0, 10),
        EXPRESS(0.35, 1.07, 4);

        final double assortmentShare;
        final double priceFactor;
        final int meanLineCount;

        Format(double assortmentShare, double priceFactor, int meanLineCount) {
            this.assortmentShare = assortmentShare;
            this.priceFactor = priceFactor;
            this.meanLineCount = meanLineCount;
        }

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public boolean isStore() {
        return format != null;
    }

    public String getRegion() {
        return REGIONS.get(regionIndex);
    }

    public Site withCluster(String newCluster) {
        return new Site(id, regionIndex, district, newCluster, format, warehouseId, size, openedOn);
    }

    public Row toRow() {
        String type = isStore() ? "store" : "warehouse";
        return Row.of(
                "sites",
                id,
                "%s %s %d".formatted(getRegion(), type, id),
                type,
                getRegion(),
                district,
                cluster,
                format == null ? null : format.getLabel(),
                warehouseId,
                isStore() ? Integer.valueOf((int) (150 + 2400 * size)) : null,
                openedOn);
    }
}
