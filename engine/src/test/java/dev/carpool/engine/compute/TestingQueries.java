package dev.carpool.engine.compute;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates queries over the schema of {@link TestingSites}. In a template, a question mark stands for a random digit. */
record TestingQueries(Random random) {
    private static final List<String> KEYS = List.of(
            "s.day",
            "s.site_id",
            "t.region",
            "s.product",
            "p.category",
            "u.country",
            "s.channel",
            "s.promotion",
            "s.customer",
            "date_trunc('week', s.day)",
            "extract(month FROM s.day)",
            "extract(hour FROM s.sold_at)",
            "s.quantity < 0",
            "s.amount",
            "s.sold_at::date",
            "s.sold_at::time",
            "to_char(s.sold_at, 'HH24:MI')",
            "to_char(s.sold_at, 'DD HH24')",
            "to_char(s.sold_at, 'DD MI')",
            "date_trunc('minute', s.sold_at)",
            "s.wide",
            "s.receipt",
            "s.sold_at",
            "s.customer IS NULL",
            "s.amount > 10 * s.quantity",
            "CASE WHEN s.promotion IS NULL THEN s.channel ELSE p.category END",
            "date_trunc('hour', s.sold_at)",
            "CASE WHEN s.amount < 5 THEN 'low' WHEN s.amount < 20 THEN 'medium' END",
            "s.ratio",
            "s.delay");
    private static final List<String> CONDITIONS = List.of(
            "p.category = 'k?'",
            "p.supplier IN (1, ?)",
            "u.country <> 'c?'",
            "s.product = ?",
            "s.channel = 'ch?'",
            "s.promotion IS NOT NULL",
            "s.quantity < 0",
            "s.amount BETWEEN 5 AND 20.5",
            "s.customer IS NOT NULL",
            "(s.channel = 'ch0' OR p.category = 'k?')",
            "s.amount > p.list_price * 3",
            "extract(hour FROM s.sold_at) >= 1?",
            "NOT (s.discount > 1 AND s.channel = 'ch2')",
            "extract(dow FROM s.day) IN (0, 6)",
            "(t.region = 'r1' OR s.product < 5)",
            "s.sold_at >= timestamp '2024-11-01 12:00'",
            "s.ratio = 0",
            "s.delay = interval '1 day'",
            "s.customer = 5000000035");

    /** The compiler moves these out of a WHERE clause, but they stay in a measure or a key. */
    private static final List<String> SITE_AND_DATE_CONDITIONS = List.of(
            "s.site_id = 2",
            "s.site_id IN (1, 3)",
            "s.site_id < ?",
            "t.region = 'r1'",
            "(s.site_id = 1 OR s.channel = 'ch?')",
            "s.day >= DATE '2024-11-1?'",
            "(s.day < DATE '2024-10-2?' AND t.region <> 'r0')");

    private static final List<String> MEASURES = List.of(
            "sum(s.amount)",
            "sum(s.amount)",
            "sum(s.quantity)",
            "count(*)",
            "sum(s.discount)",
            "count(s.customer)",
            "sum(s.wide)",
            "sum(s.quantity * p.list_price)",
            "sum(s.amount * s.quantity)",
            "min(s.amount)",
            "max(s.sold_at)",
            "max(s.discount)",
            "min(s.channel)",
            "max(abs(s.ratio))",
            "max(p.list_price)",
            "count(DISTINCT (s.site_id, s.receipt))",
            "count(DISTINCT (s.site_id, s.receipt))",
            "count(DISTINCT s.customer)",
            "count(DISTINCT (s.site_id, s.product))",
            "count(DISTINCT (s.site_id, s.day, s.product))",
            "count(DISTINCT (s.site_id, s.day))",
            "count(DISTINCT (s.site_id, p.category))",
            "count(DISTINCT (s.site_id, s.ratio))",
            "min(p.supplier)",
            "min(s.customer)",
            "max(s.day)",
            "sum(abs(s.amount))");
    static final String JOINS =
            " FROM sales s JOIN sites t USING (site_id) LEFT JOIN products p USING (product) LEFT JOIN suppliers u USING (supplier)";
    static final List<String> EXAMPLES = List.of(
            "SELECT sum(amount) FROM sales",
            "SELECT category, sum(amount) FROM sales JOIN products USING (product) GROUP BY 1",
            "SELECT region, category, sum(amount), sum(quantity)" + JOINS + " GROUP BY 1, 2",
            "SELECT day, sum(amount)" + JOINS + " WHERE supplier = 1 GROUP BY 1",
            "SELECT category, count(DISTINCT customer), count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
            "SELECT site_id, count(DISTINCT customer), count(DISTINCT receipt), min(amount) FROM sales GROUP BY 1",
            "SELECT day, min(product), count(DISTINCT (site_id, product)) FROM sales GROUP BY 1",
            "SELECT day, max(amount), count(DISTINCT (site_id, receipt)) FROM sales GROUP BY 1",
            "SELECT channel, sum(amount) FROM sales a WHERE (site_id, receipt) IN (SELECT site_id, receipt" + JOINS
                    + " WHERE category = 'k3') GROUP BY 1",
            "SELECT sum(amount) FROM sales a WHERE quantity < 0 AND NOT EXISTS (SELECT FROM sales b WHERE b.site_id = a.site_id AND b.receipt = a.receipt AND b.product = 1)",
            "SELECT receipt, line, category, amount, channel" + JOINS + " WHERE amount > 20 AND category <> 'k2'",
            "SELECT site_id, receipt, line, day, count(DISTINCT customer), max(discount) FROM sales WHERE product > 30 GROUP BY 1, 2, 3, 4",
            "SELECT day, category, min(amount), max(sold_at)" + JOINS + " GROUP BY 1, 2",
            "SELECT to_char(sold_at, 'DD MI'), extract(minute FROM sold_at), sold_at::time < '12:00:30', count(*) FROM sales WHERE product = 7 GROUP BY 1, 2, 3",
            "SELECT discount >= quantity OR promotion > 50, discount > 1 AND promotion > 50, sum(amount) FROM sales GROUP BY 1, 2",
            "SELECT category, count(DISTINCT (site_id, receipt))" + JOINS + " GROUP BY 1",
            "SELECT supplier, count(DISTINCT (site_id, category))" + JOINS + " GROUP BY 1",
            "SELECT day, product, min(channel) FROM sales GROUP BY 1, 2",
            "SELECT min(first_day), count(DISTINCT (site_id, lines)) FROM (SELECT site_id, min(day) AS first_day, count(*) AS lines"
                    + JOINS + " WHERE supplier < 4 GROUP BY site_id, receipt) b",
            "SELECT count(*) FROM stock",
            "SELECT category, sum(on_hand * list_price), max(on_hand) FROM stock JOIN products USING (product) GROUP BY 1",
            "SELECT product, sum(amount) FROM sales JOIN stock USING (site_id, product) WHERE on_hand <= 0 GROUP BY 1",
            "SELECT lines, count(*), max(total) FROM (SELECT count(*) AS lines, sum(amount) AS total FROM sales GROUP BY site_id, receipt) b GROUP BY 1",
            "SELECT region, total, count(*) FROM (SELECT region, sum(amount) AS total" + JOINS
                    + " GROUP BY region, site_id, receipt HAVING bool_or(category = 'k1')) b GROUP BY 1, 2",
            "SELECT visits, count(*) FROM (SELECT count(DISTINCT receipt) AS visits FROM sales GROUP BY site_id, customer) b GROUP BY 1",
            "SELECT b.product, count(*) FROM sales a JOIN sales b USING (site_id, receipt) WHERE a.product = 3 GROUP BY 1",
            "SELECT count(*) FROM stock k WHERE NOT EXISTS (SELECT FROM sales s WHERE s.site_id = k.site_id AND s.product = k.product AND quantity < 0)");

    String createQuery() {
        return fillTemplate(
                switch (random.nextInt(6)) {
                    case 0 -> createBasketTemplate();
                    case 1, 2 ->
                        "SELECT %s, sum(%s), %s(%s) FILTER (WHERE %s) %s WHERE %s GROUP BY 1"
                                .formatted(
                                        random.nextBoolean() ? createNumber(1) : createCondition(2),
                                        createNumber(2),
                                        choose(List.of("min", "max")),
                                        createNumber(1),
                                        createCondition(1),
                                        JOINS,
                                        createCondition(1));
                    default -> createTemplate();
                });
    }

    /** Returns queries that differ in their literals and in one measure, so that a shared view can serve them. */
    Stream<String> streamSimilarQueries() {
        String key = choose(KEYS.subList(0, 7));
        String condition = choose(CONDITIONS.subList(0, 5));
        String measure = choose(List.of("sum(s.amount)", "max(s.amount)", "count(DISTINCT (s.site_id, s.receipt))"));
        return Stream.generate(() -> fillTemplate("SELECT %s, %s, %s %s WHERE %s GROUP BY 1"
                .formatted(
                        key,
                        measure,
                        choose(List.of(
                                "count(*)", choose(MEASURES), String.join(", ", createRelatedMeasures(measure)))),
                        JOINS,
                        condition)));
    }

    private String fillTemplate(String template) {
        return template.replace("?", Integer.toString(random.nextInt(7)));
    }

    private String createTemplate() {
        List<String> keys = Stream.generate(() -> choose(KEYS.subList(0, random.nextBoolean() ? 8 : KEYS.size())))
                .limit(random.nextInt(4))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        if (random.nextInt(10) == 0) {
            keys.addAll(List.of("s.receipt", "s.line"));
        }
        List<String> outputs = new ArrayList<>(keys);
        List<String> measures = MEASURES.subList(0, random.nextBoolean() ? 6 : MEASURES.size());
        for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
            outputs.add(choose(measures)
                    + (random.nextInt(5) == 0 ? " FILTER (WHERE %s)".formatted(choose(CONDITIONS)) : ""));
        }
        if (random.nextInt(3) == 0) {
            outputs.addAll(createRelatedMeasures(choose(measures)));
        }
        return "SELECT " + String.join(", ", outputs) + JOINS
                + Stream.generate(() -> " AND " + choose(CONDITIONS))
                        .limit(random.nextInt(3))
                        .collect(Collectors.joining("", " WHERE true", ""))
                + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keys));
    }

    /** Returns a measure, and others that an aggregate could derive from it and from its keys. */
    private List<String> createRelatedMeasures(String measure) {
        String condition = choose(random.nextBoolean() ? SITE_AND_DATE_CONDITIONS : CONDITIONS);
        return List.of(
                measure,
                "%s FILTER (WHERE %s)".formatted(measure, condition),
                choose(List.of(
                        "%s FILTER (WHERE %s AND %s)".formatted(measure, condition, choose(SITE_AND_DATE_CONDITIONS)),
                        "sum(s.quantity), sum(s.quantity * s.site_id)",
                        "sum(s.quantity), sum(s.quantity * p.list_price)",
                        "sum(CASE WHEN %s THEN s.amount END), sum(s.amount)".formatted(condition),
                        "max(s.site_id), count(*) FILTER (WHERE %s)".formatted(condition))));
    }

    /** A subquery may return either of two equal keys, such as 0 and -0, so it has no such key. */
    private String createBasketTemplate() {
        return """
                SELECT key, %s FROM (SELECT %s AS key, %s FILTER (WHERE %s) AS value %s WHERE %s
                GROUP BY 1, s.site_id, s.receipt HAVING %s) b GROUP BY 1""".formatted(
                        choose(List.of("count(value)", "max(value)", "count(DISTINCT value)")),
                        choose(KEYS.subList(0, KEYS.indexOf("s.ratio"))),
                        choose(MEASURES),
                        choose(CONDITIONS),
                        JOINS,
                        random.nextBoolean() ? "true" : choose(CONDITIONS),
                        choose(List.of("true", "count(*) > 2", "bool_or(s.product = 7)", "bool_and(s.discount > 0)")));
    }

    private String createNumber(int depth) {
        return depth == 0
                ? choose(List.of(
                        "s.quantity",
                        "s.discount",
                        "s.promotion::numeric",
                        "p.list_price",
                        "p.supplier::numeric",
                        "1.0"))
                : choose(List.of(
                                "(%s + %s)",
                                "(%s - %s)",
                                "(%s * %s)",
                                "(- %s)",
                                "coalesce(%s, %s)::numeric(38, 12)",
                                "(CASE WHEN %3$s THEN %1$s END)"))
                        .formatted(
                                createNumber(depth - 1),
                                createNumber(random.nextInt(depth)),
                                createCondition(depth - 1));
    }

    private String createCondition(int depth) {
        if (depth == 0) {
            return "(" + choose(CONDITIONS) + ")";
        }
        return random.nextBoolean()
                ? choose(List.of("(%s AND %s)", "(%s OR %s)", "(NOT %s)", "(%s = %s)"))
                        .formatted(createCondition(depth - 1), createCondition(depth - 1))
                : choose(List.of("(%s < %s)", "(%s >= %s)", "(%s <> %s)", "(%s IN (1, 2))", "(%s + %s IS NULL)"))
                        .formatted(createNumber(depth - 1), createNumber(depth - 1));
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
