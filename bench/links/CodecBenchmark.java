import dev.carpool.core.catalog.SqlType;
import dev.carpool.storage.ChunkIo;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ColumnBatch;
import dev.carpool.transport.codec.Compression;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Prints the size and CPU time of a generated store's main covers, beside an estimate of their entropy under the
 * generator's model. journal/chunk-codec.md explains the estimate. Run it as {@code java -cp 'carpool/lib/*'
 * CodecBenchmark.java DATA_DIR SITE_ID DAY_COUNT}.
 */
final class CodecBenchmark {
    private static final int RUN_COUNT = 3;

    private static final String LINES_SQL = """
            CREATE TABLE lines AS SELECT sale_date - DATE '1970-01-01' AS day, product_id AS product,
                promotion_id AS promotion, customer_id AS customer, length(channel) AS channel,
                (quantity * 1000)::BIGINT AS quantity, (net_amount * 100)::BIGINT AS net,
                (discount_amount * 100)::BIGINT AS discount, (cost_amount * 100)::BIGINT AS cost,
                is_perishable, product_name LIKE 'loose%%' AS is_weighed, mechanic
            FROM '%1$s/site_%2$s/sales.parquet' LEFT JOIN '%1$s/site_0/products.parquet' USING (product_id)
                LEFT JOIN '%1$s/site_0/promotions.parquet' USING (promotion_id)
            WHERE sale_date > (SELECT max(sale_date) FROM '%1$s/site_%2$s/sales.parquet') - %3$s""";

    private static final String AGGREGATE_ROW_KEYS = "product, day, promotion, channel";

    private CodecBenchmark() {}

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute(LINES_SQL.formatted((Object[]) arguments));
            double prices = queryBits(statement, getLevelsSql("net + discount", "0.14 / 5", "if(is_weighed, 14, 120)", "7.6"));
            double costs = queryBits(statement, getLevelsSql("cost", "0.07", "if(is_perishable, 5, 30)", "log2(0.43 * level)"));
            double discounts = queryBits(statement, """
                    SELECT sum(CASE WHEN mechanic = 'coupon' THEN 0.934 / 0.35 WHEN mechanic = 'loyalty_price' THEN 0.94 / 0.64
                        WHEN promotion IS NULL AND discount <> 0 THEN log2(12 * exp(1) / 0.034) ELSE 0 END) FROM lines""");
            measureSharedAggregate(
                    connection,
                    "(date, product, promotion, channel), 4 sums",
                    AGGREGATE_ROW_KEYS,
                    "count(*), sum(cost), sum(discount), sum(net), sum(quantity)",
                    queryBits(statement, getCountsSql("product", "day, channel"))
                            + queryBits(statement, getQuantitiesSql(AGGREGATE_ROW_KEYS)) + prices + costs + discounts);
            measureSharedAggregate(
                    connection,
                    "(date, product), net and quantity",
                    "product, day",
                    "count(*), sum(net), sum(quantity)",
                    queryBits(statement, getCountsSql("product", "day"))
                            + queryBits(statement, getQuantitiesSql("product, day")) + prices + discounts);
            measureSharedAggregate(
                    connection,
                    "(date, customer)",
                    "customer, day",
                    "count(*)",
                    queryBits(statement, """
                            WITH cells AS (SELECT customer, day, count(*) AS size FROM lines WHERE customer IS NOT NULL GROUP BY ALL),
                            visits AS (SELECT count(*) AS size, count(*) / (SELECT count(DISTINCT day) FROM lines) AS rate FROM cells GROUP BY customer)
                            SELECT (SELECT entropy(size) * count(*) FROM cells)
                                + count(*) * (entropy(size) + log2(exp(1) * 1e9 / count(*)))
                                + sum(lgamma(size / rate + 1) - lgamma(size + 1) - lgamma(size / rate - size + 1)) / ln(2)
                            FROM visits"""));
        }
    }

    /** The lines of each entity are spread over the slots by a multinomial with the store's shares. */
    private static String getCountsSql(String entity, String slot) {
        return """
                WITH shares AS (SELECT %2$s, count(*) / (SELECT count(*) FROM lines) AS share FROM lines GROUP BY ALL),
                cells AS (SELECT %1$s, %2$s, count(*) AS size FROM lines GROUP BY ALL),
                totals AS (SELECT count(*) AS size FROM lines GROUP BY %1$s)
                SELECT (SELECT count(*) * entropy(size) - sum(lgamma(size + 1)) / ln(2) FROM totals)
                    + sum(lgamma(size + 1) / ln(2) - size * log2(share)) FROM cells JOIN shares USING (%2$s)""".formatted(entity, slot);
    }

    /** Unit counts have their entropy given the line count, and a weight is log-normal with a deviation of 0.6. */
    private static String getQuantitiesSql(String keys) {
        return """
                WITH cells AS (SELECT any_value(is_weighed) AS is_weighed, count(*) AS size, sum(quantity) AS total FROM lines GROUP BY %s)
                SELECT sum(bits) FROM (
                    SELECT count(*) * if(is_weighed, 10.4 + log2(size) / 2, entropy(total)) AS bits FROM cells GROUP BY is_weighed, size)""".formatted(keys);
    }

    /** A unit amount costs firstBitsSql once, and is then drawn again in each period, uniformly within a share of itself. */
    private static String getLevelsSql(String amountSql, String shareSql, String periodSql, String firstBitsSql) {
        return """
                SELECT sum(%s + (period_count - 1) * log2(greatest(1, %s * level))) FROM (
                    SELECT avg(1000 * (%s) / quantity) AS level, count(DISTINCT (day + product) // (%s)) AS period_count
                    FROM lines GROUP BY product)""".formatted(firstBitsSql, shareSql, amountSql, periodSql);
    }

    private static double queryBits(Statement statement, String sql) throws SQLException {
        try (ResultSet result = statement.executeQuery(sql)) {
            result.next();
            return result.getDouble(1);
        }
    }

    private static void measureSharedAggregate(Connection connection, String name, String keys, String measures, double entropyBits)
            throws SQLException {
        String sql = "SELECT %s, %s FROM lines GROUP BY ALL ORDER BY ALL NULLS FIRST".formatted(keys, measures);
        List<ColumnBatch> batches = new ArrayList<>();
        double aggregateRowCount = (double) ChunkIo.exportBatches(
                connection, sql, Collections.nCopies((keys + "," + measures).split(",").length, SqlType.BIGINT), batches::add);
        for (int run = 0; run < RUN_COUNT; run++) {
            long startNanos = getCpuNanos();
            List<byte[]> chunks = batches.stream().map(batch -> ChunkCodec.encode(batch, Compression.COMPACT)).toList();
            long encodedNanos = getCpuNanos();
            chunks.forEach(ChunkCodec::decode);
            long byteCount = chunks.stream().mapToLong(chunk -> chunk.length).sum();
            System.out.printf(
                    "%s: %.0f cells, %d bytes, %.2f bits a cell, entropy %.2f, encode %.0f ns, decode %.0f ns%n",
                    name,
                    aggregateRowCount,
                    byteCount,
                    Byte.SIZE * byteCount / aggregateRowCount,
                    entropyBits / aggregateRowCount,
                    (encodedNanos - startNanos) / aggregateRowCount,
                    (getCpuNanos() - encodedNanos) / aggregateRowCount);
        }
    }

    private static long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
