package dev.carpool.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates valid queries over {@link TestingBodega} whose rows do not depend on the evaluation order. */
public final class TestingQueryGenerator {
    private static final List<String> DATES =
            List.of("2025-12-31", "2026-01-01", "2026-02-01", "2026-06-01", "2026-06-30");

    private final Random random;
    private int aliasCount;

    public TestingQueryGenerator(long seed) {
        this.random = new Random(new SplittableRandom(seed).nextLong());
    }

    /** The value domains. Columns of one domain are worth comparing. */
    private enum Domain {
        SITE,
        PRODUCT,
        SUPPLIER,
        PROMOTION,
        TRANSACTION,
        INTEGER,
        DATE,
        AMOUNT,
        LABEL
    }

    private record Field(String sql, Domain domain) {}

    /** A FROM item. The key fields are those on which joins to it are many-to-one. */
    private record Input(String sql, List<Field> fields, List<Field> key) {}

    public String generateQuery() {
        return generateSelect(2).sql();
    }

    private Input generateSelect(int depth) {
        Input from = generateFrom(depth);
        List<Field> fields = from.fields();
        String body = " FROM " + from.sql() + (chance(0.7) ? " WHERE " + generateConjunction(fields, depth) : "");
        List<Field> outputs = new ArrayList<>();
        if (chance(0.25)) {
            IntStream.range(0, 1 + random.nextInt(4)).forEach(_ -> outputs.add(generateKey(fields)));
            String order = IntStream.rangeClosed(1, outputs.size())
                    .mapToObj(index -> index + choose("", " DESC"))
                    .collect(Collectors.joining(", "));
            return createSelect(
                    choose("", "", "DISTINCT "),
                    outputs,
                    body
                            + (chance(0.3)
                                    ? " ORDER BY " + order + " LIMIT " + random.nextInt(9) + choose("", " OFFSET 2")
                                    : ""));
        }
        if (chance(0.25)) {
            Stream.of(Domain.SITE, Domain.TRANSACTION)
                    .forEach(domain -> findField(fields, domain).ifPresent(outputs::add));
        }
        IntStream.range(0, random.nextInt(3))
                .mapToObj(_ -> generateKey(fields))
                .filter(key -> !outputs.contains(key))
                .forEach(outputs::add);
        if (!outputs.isEmpty()) {
            String keys = outputs.stream().map(Field::sql).collect(Collectors.joining(", "));
            body += " GROUP BY " + (chance(0.15) ? choose("ROLLUP", "CUBE") + " (" + keys + ")" : keys);
        }
        IntStream.range(0, 1 + random.nextInt(3)).forEach(_ -> outputs.add(generateAggregate(fields)));
        return createSelect("", outputs, body + (chance(0.15) ? " HAVING count(*) > " + random.nextInt(3) : ""));
    }

    private static Input createSelect(String quantifier, List<Field> outputs, String body) {
        String items = IntStream.range(0, outputs.size())
                .mapToObj(index -> outputs.get(index).sql() + " AS v" + index)
                .collect(Collectors.joining(", "));
        return new Input("SELECT " + quantifier + items + body, outputs, List.of());
    }

    private Input generateFrom(int depth) {
        Input result = generateInput(depth, chance(0.85));
        for (int count = random.nextInt(4); count > 0; count--) {
            Input right = generateInput(depth, chance(0.25));
            Optional<String> equalities = generateEqualities(result.fields(), right);
            if (equalities.isPresent()) {
                List<Field> fields = Stream.concat(result.fields().stream(), right.fields().stream())
                        .toList();
                String kind = choose("", "", "", "LEFT", "LEFT", "RIGHT", "FULL");
                String condition = equalities.get()
                        + (chance(0.25) ? " AND " + generatePredicate(chance(0.5) ? fields : right.fields(), 0) : "");
                result = new Input(
                        "%s %s JOIN %s ON %s".formatted(result.sql(), kind, right.sql(), condition), fields, List.of());
            }
        }
        return result;
    }

    private Optional<String> generateEqualities(List<Field> outerFields, Input inner) {
        boolean usesKey = !inner.key().isEmpty() && chance(0.8);
        List<Field> candidates = usesKey
                ? inner.key()
                : inner.fields().stream()
                        .filter(field -> field.domain().compareTo(Domain.TRANSACTION) <= 0 && chance(0.6))
                        .toList();
        List<String> equalities = candidates.stream()
                .flatMap(field ->
                        findField(outerFields, field.domain()).map(outer -> outer.sql() + " = " + field.sql()).stream())
                .toList();
        // Site tables joined by site alone would give too many rows.
        boolean isSelective = equalities.size() > 1
                || (equalities.size() == 1
                        && (inner.key().size() == 1 || !equalities.getFirst().contains("site_id")));
        String range = chance(0.3)
                ? findField(inner.fields(), Domain.DATE)
                        .flatMap(date -> findField(outerFields, Domain.DATE)
                                .map(outer -> " AND " + outer.sql() + choose(" < ", " >= ") + date.sql()))
                        .orElse("")
                : "";
        return isSelective ? Optional.of(String.join(" AND ", equalities) + range) : Optional.empty();
    }

    private Input generateInput(int depth, boolean isSiteTable) {
        String alias = "t" + aliasCount++;
        if (depth > 0 && chance(0.25)) {
            Input select = generateSelect(depth - 1);
            String sql = chance(0.2)
                    ? "(%1$s) %2$s (SELECT * FROM (%1$s) u WHERE u.v0 IS NOT NULL)"
                            .formatted(select.sql(), choose("UNION ALL", "UNION ALL", "UNION", "EXCEPT ALL"))
                    : select.sql();
            List<Field> fields = IntStream.range(0, select.fields().size())
                    .mapToObj(index -> new Field(
                            alias + ".v" + index, select.fields().get(index).domain()))
                    .toList();
            return new Input("(" + sql + ") " + alias, fields, List.of());
        }
        // The table, the number of key columns, then the columns with their domains.
        List<String> words = List.of((isSiteTable
                        ? choose(
                                "sales 2 site_id:SITE receipt_id:TRANSACTION product_id:PRODUCT promotion_id:PROMOTION customer_id:INTEGER sale_date:DATE channel:LABEL quantity:AMOUNT net_amount:AMOUNT",
                                "sales 2 site_id:SITE receipt_id:TRANSACTION product_id:PRODUCT line_number:INTEGER sale_date:DATE cost_amount:AMOUNT net_amount:AMOUNT",
                                "stock 2 site_id:SITE product_id:PRODUCT on_hand:AMOUNT unit_cost:AMOUNT",
                                "stock_daily 3 site_id:SITE stock_date:DATE product_id:PRODUCT on_hand:AMOUNT",
                                "deliveries 3 site_id:SITE shipment_id:TRANSACTION product_id:PRODUCT source_site_id:SITE delivery_date:DATE quantity:AMOUNT")
                        : choose(
                                "sites 1 site_id:SITE region:LABEL store_cluster:LABEL home_warehouse_id:SITE sales_area_m2:INTEGER",
                                "products 1 product_id:PRODUCT category:LABEL brand:LABEL supplier_id:SUPPLIER list_price:AMOUNT",
                                "suppliers 1 supplier_id:SUPPLIER country:LABEL",
                                "promotions 1 promotion_id:PROMOTION mechanic:LABEL funding_supplier_id:SUPPLIER ends_on:DATE",
                                "calendar 1 calendar_date:DATE day_of_week:INTEGER week_start:DATE"))
                .split(" ", -1));
        List<Field> fields = words.stream()
                .skip(2)
                .map(word -> word.split(":", -1))
                .map(parts -> new Field(alias + "." + parts[0], Domain.valueOf(parts[1])))
                .toList();
        String table = chance(0.15)
                ? "(SELECT * FROM %s %s WHERE %s)".formatted(words.getFirst(), alias, generatePredicate(fields, 0))
                : words.getFirst();
        return new Input(table + " " + alias, fields, fields.subList(0, Integer.parseInt(words.get(1))));
    }

    private String generateConjunction(List<Field> fields, int depth) {
        return generatePredicate(fields, depth) + (chance(0.3) ? " AND " + generateConjunction(fields, depth) : "");
    }

    private String generatePredicate(List<Field> fields, int depth) {
        if (chance(0.15)) {
            return "(" + generateConjunction(fields, 0) + " OR " + generateConjunction(fields, depth) + ")";
        }
        if (chance(0.07)) {
            return "NOT (" + generateConjunction(fields, depth) + ")";
        }
        Optional<String> subquery =
                depth > 0 && chance(0.25) ? generateSubqueryPredicate(fields, depth) : Optional.empty();
        return subquery.orElseGet(() -> generateComparison(choose(fields)));
    }

    private Optional<String> generateSubqueryPredicate(List<Field> fields, int depth) {
        Input inner = generateInput(depth - 1, chance(0.5));
        Field value = choose(inner.fields());
        String from = " FROM " + inner.sql() + " WHERE " + generatePredicate(inner.fields(), 0);
        Optional<String> correlated = generateEqualities(fields, inner).map(equalities -> from + " AND " + equalities);
        Optional<String> outer = findField(fields, value.domain()).map(Field::sql);
        return switch (random.nextInt(3)) {
            case 0 -> correlated.map(body -> choose("", "NOT ") + "EXISTS (SELECT 1" + body + ")");
            case 1 ->
                outer.map(left -> left + choose(" IN", " IN", " NOT IN", " < ANY", " >= ALL") + " (SELECT "
                        + value.sql() + (chance(0.3) ? correlated.orElse(from) : from) + ")");
            default ->
                outer.map(left -> left + " >= (SELECT " + choose("min", "max") + "(" + value.sql() + ")"
                        + correlated.orElse(from) + ")");
        };
    }

    private String generateComparison(Field field) {
        if (chance(0.15)) {
            return field.sql() + choose(" IS NULL", " IS NOT NULL", " IS NOT NULL");
        }
        String operator = choose(" = ", " <> ", " < ", " <= ", " > ", " >= ");
        return switch (field.domain()) {
            case DATE ->
                choose(
                        field.sql() + operator + "DATE '" + choose(DATES) + "'",
                        "extract(year FROM " + field.sql() + ")" + operator + "2026",
                        field.sql()
                                + operator
                                + choose(
                                        "(SELECT max(week_start) FROM calendar WHERE day_of_week = 3) - 30",
                                        "(SELECT ends_on FROM promotions WHERE promotion_id = " + random.nextInt(6)
                                                + ")"),
                        "extract(dow FROM " + field.sql() + ")" + operator + "3",
                        "date_trunc('" + choose("week", "month", "quarter") + "', " + field.sql() + ")" + operator + "'"
                                + choose(DATES) + "'");
            case LABEL ->
                choose(field.sql(), "coalesce(" + field.sql() + ", 'till')")
                        + operator
                        + choose("'till'", "'North'", "'C1'", "'DE'", "'coupon'", "'urban'");
            case AMOUNT ->
                choose(field.sql(), "10 / nullif(" + field.sql() + ", 0)") + operator + choose("0", "1", "2.5");
            default ->
                choose(field.sql(), field.sql(), "coalesce(" + field.sql() + ", 2)", field.sql() + " + 1")
                        + (chance(0.2) ? choose(" IN", " NOT IN") + " (1, 3, 6)" : operator + random.nextInt(6));
        };
    }

    private Field generateKey(List<Field> fields) {
        Field field = choose(fields);
        if (chance(0.75)) {
            return field;
        }
        if (chance(0.3)) {
            return new Field(
                    "CASE WHEN " + generatePredicate(fields, 0) + " THEN 'till' ELSE 'other' END", Domain.LABEL);
        }
        return new Field(
                switch (field.domain()) {
                    case DATE -> "CAST(date_trunc('month', " + field.sql() + ") AS date)";
                    case LABEL -> "coalesce(" + field.sql() + ", 'none')";
                    case AMOUNT -> "round(" + field.sql() + " * 1.5)";
                    default ->
                        choose(
                                field.sql() + " % 3",
                                "12 / nullif(" + field.sql() + ", 0)",
                                "coalesce(" + field.sql() + ", 1)");
                },
                field.domain());
    }

    private Field generateAggregate(List<Field> fields) {
        String filter = chance(0.25) ? " FILTER (WHERE " + generateConjunction(fields, 0) + ")" : "";
        Field field = generateKey(fields);
        String tuple = Stream.of(Domain.SITE, Domain.TRANSACTION, choose(Domain.values()))
                .flatMap(domain -> findField(fields, domain).stream())
                .limit(2 + random.nextInt(2))
                .map(Field::sql)
                .collect(Collectors.joining(", "));
        return switch (random.nextInt(12)) {
            case 0, 1 -> new Field("count(*)" + filter, Domain.INTEGER);
            case 2 -> new Field("count(" + field.sql() + ")" + filter, Domain.INTEGER);
            case 3 -> new Field("count(DISTINCT " + field.sql() + ")" + filter, Domain.INTEGER);
            case 4 ->
                new Field("count(DISTINCT (" + (tuple.isEmpty() ? field.sql() : tuple) + "))" + filter, Domain.INTEGER);
            case 5 -> new Field(choose("min(", "max(") + field.sql() + ")" + filter, field.domain());
            case 6 ->
                new Field(
                        "percentile_disc(" + choose("0", "0.5", "0.9") + ") WITHIN GROUP (ORDER BY " + field.sql()
                                + choose(")", " DESC)") + filter,
                        field.domain());
            case 7 -> new Field("round(avg(" + generateAmount(fields, 1) + ")" + filter + ", 4)", Domain.AMOUNT);
            default -> new Field("sum(" + generateAmount(fields, 2) + ")" + filter, Domain.AMOUNT);
        };
    }

    private String generateAmount(List<Field> fields, int depth) {
        if (depth == 0 || chance(0.4)) {
            return findField(fields, chance(0.8) ? Domain.AMOUNT : Domain.INTEGER)
                    .map(Field::sql)
                    .orElse("2");
        }
        String first = generateAmount(fields, depth - 1);
        String second = generateAmount(fields, 0);
        return switch (random.nextInt(6)) {
            case 0 -> "(" + first + choose(" + ", " - ") + second + ")";
            case 1 -> "(" + first + " * " + choose(second, second, "-1.5") + ")";
            case 2 -> "coalesce(" + first + ", " + choose(second, "0") + ")";
            case 3 -> "round(" + first + " / nullif(" + second + ", 0), 2)";
            default ->
                "CASE WHEN " + generatePredicate(fields, 0) + " THEN " + first
                        + choose("", " ELSE 0", " ELSE " + second) + " END";
        };
    }

    private Optional<Field> findField(List<Field> fields, Domain domain) {
        List<Field> matches =
                fields.stream().filter(field -> field.domain() == domain).toList();
        return matches.isEmpty() ? Optional.empty() : Optional.of(choose(matches));
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    @SafeVarargs
    private <T> T choose(T... values) {
        return values[random.nextInt(values.length)];
    }
}
