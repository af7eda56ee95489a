package dev.carpool.bench.shard;

import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.Randomness;
import dev.carpool.bench.workload.QueryClass;
import dev.carpool.bench.workload.TraceQuery;
import java.time.LocalDate;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Distinct small queries, whose cost is mostly the fixed cost of a query. */
final class OneStoreQueries {
    private static final List<String> MEASURES = List.of("net_amount", "cost_amount", "discount_amount", "quantity");
    private static final List<Integer> DAY_COUNTS = List.of(4, 5, 6, 7, 8, 9, 10);

    private OneStoreQueries() {}

    /** Returns maxCount queries for about a week of one store by department, or all that a small chain has. */
    static List<TraceQuery> generateQueries(ChainSpec chain, int maxCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long textCount = (long) chain.storeCount() * chain.dayCount() * MEASURES.size() * DAY_COUNTS.size();
        return Stream.generate(() -> {
                    LocalDate lastDate = chain.getFirstDate().plusDays(random.nextInt(chain.dayCount()));
                    return ("SELECT p.department, sum(s.%s) AS total, count(*) AS line_count"
                                    + " FROM sales s JOIN products p ON p.product_id = s.product_id"
                                    + " WHERE s.site_id = %d AND s.sale_date BETWEEN DATE '%s' AND DATE '%s' GROUP BY 1 ORDER BY 1")
                            .formatted(
                                    Randomness.choose(random, MEASURES),
                                    1 + random.nextInt(chain.storeCount()),
                                    lastDate.minusDays(Randomness.choose(random, DAY_COUNTS) - 1L),
                                    lastDate);
                })
                .distinct()
                .limit(Math.min(maxCount, textCount))
                .map(sql -> new TraceQuery(0, "one_store_week", QueryClass.ROLL_UP, sql))
                .toList();
    }
}
