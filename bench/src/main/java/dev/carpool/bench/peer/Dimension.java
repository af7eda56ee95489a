package dev.carpool.bench.peer;

import java.util.Locale;

/** A reference table that the templates join to sales under a fixed alias. A peer has a replica at each site. */
enum Dimension {
    PRODUCTS("p", "product_id", "s.product_id"),
    SUPPLIERS("u", "supplier_id", "p.supplier_id"),
    PROMOTIONS("m", "promotion_id", "s.promotion_id"),
    CALENDAR("c", "calendar_date", "s.sale_date");

    final String alias;
    final String keyColumn;
    final String foreignKey;

    Dimension(String alias, String keyColumn, String foreignKey) {
        this.alias = alias;
        this.keyColumn = keyColumn;
        this.foreignKey = foreignKey;
    }

    String getTableName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getJoinSql() {
        return " JOIN %1$s %2$s ON %2$s.%3$s = %4$s".formatted(getTableName(), alias, keyColumn, foreignKey);
    }
}
