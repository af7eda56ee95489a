package dev.carpool.bench.peer;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a template's query that must cross site links: each store's sums and counts of sales by the grouping
 * keys. Keys that the site id or another key determines are left out, since the head office can look them up.
 *
 * @param joinSql the query's own joins
 * @param innerJoins the dimensions without whose row a sale is dropped
 * @param rowFilter the WHERE clause without siteFilter
 * @param siteFilter a conjunct over the site id and the table sites, or the empty string
 */
public record StarQuery(
        String joinSql,
        List<Dimension> innerJoins,
        String rowFilter,
        String siteFilter,
        List<String> keys,
        List<Measure> measures) {
    private static final String SITES_JOIN = " JOIN sites t ON t.site_id = s.site_id";
    private static final Pattern QUERY = Pattern.compile(
            "SELECT (?<outputs>.+?) FROM sales s(?<joins>.*?) WHERE (?<filter>.+?)(?: GROUP BY (?<keys>.+?))?(?<rest> (?:HAVING|ORDER BY) .+)?");
    private static final Pattern UNSUPPORTED = Pattern.compile(
            ".SELECT|CASE|ROLLUP|percentile_|max\\(|min\\(|DISTINCT s\\.(?!receipt_id)|list_price|[0-9]\\.[0-9]");
    private static final Pattern SITE_FILTER =
            Pattern.compile(" AND (t\\.\\w+ = '[^']*'|s\\.site_id (= \\d+|IN \\([^)]*\\)))");
    private static final Pattern AGGREGATE = Pattern.compile(
            "(?<function>sum|avg|count)\\((?<argument>[^()]*|DISTINCT \\(s\\.site_id, s\\.receipt_id\\))\\)(?: FILTER \\(WHERE (?<filter>[^()]*)\\))?");
    private static final Pattern COLUMN = Pattern.compile("\\b([spumc])\\.(\\w+)");
    private static final Pattern TOP_LEVEL_COMMA = Pattern.compile(", (?![^(]*\\))");
    private static final Map<String, String> DERIVED_COLUMNS = Map.of(
            "CAST(date_trunc('week', s.sale_date) AS date)", "s.week",
            "CAST(date_trunc('month', s.sale_date) AS date)", "s.month",
            "extract(hour FROM s.sold_at)", "s.hour");
    private static final Map<String, String> DETERMINING_KEYS = Map.of(
            "p.product_name", "p.product_id",
            "u.supplier_name", "u.supplier_id",
            "m.promotion_name", "m.promotion_id",
            "p.department", "p.category",
            "p.category", "p.subcategory");

    /** A sum or a count, over the rows that pass filter if there is one. */
    record Measure(
            String function, String argument, @Nullable String filter) {
        /** An empty sum is 0, as in ClickHouse. */
        String toSql() {
            String call = "%s(%s)".formatted(function, argument);
            return filter == null ? call : "coalesce(%s FILTER (WHERE %s), 0)".formatted(call, filter);
        }
    }

    /** Returns empty unless sql is one aggregation of sales and its dimensions, with sums, counts or basket counts. */
    public static Optional<StarQuery> parse(String sql) {
        Matcher query = QUERY.matcher(replaceAll(sql, DERIVED_COLUMNS));
        if (UNSUPPORTED.matcher(sql).find() || !query.matches()) {
            return Optional.empty();
        }
        String joinSql = query.group("joins");
        String otherJoins = joinSql.replace(SITES_JOIN, "");
        for (Dimension dimension : Dimension.values()) {
            otherJoins =
                    otherJoins.replace(" LEFT" + dimension.getJoinSql(), "").replace(dimension.getJoinSql(), "");
        }
        if (!otherJoins.isEmpty()) {
            return Optional.empty();
        }
        List<String> keys = parseKeys(query.group("keys"), query.group("outputs"));
        if (!keys.stream().allMatch(COLUMN.asMatchPredicate())) {
            return Optional.empty();
        }
        Matcher siteFilter = SITE_FILTER.matcher(query.group("filter"));
        return Optional.of(new StarQuery(
                joinSql,
                Stream.of(Dimension.values())
                        .filter(dimension -> joinSql.contains(dimension.getJoinSql())
                                && !joinSql.contains(" LEFT" + dimension.getJoinSql()))
                        .toList(),
                siteFilter.replaceAll(""),
                siteFilter.reset().results().map(MatchResult::group).collect(Collectors.joining()),
                keys,
                parseMeasures(query.group("outputs") + Objects.requireNonNullElse(query.group("rest"), ""))));
    }

    /** The oracle's query for the rows of {@link #toPeerSql}, on the original schema. */
    String toOracleSql() {
        String groups = Stream.concat(Stream.of("s.site_id"), keys.stream()).collect(Collectors.joining(", "));
        String sql = "SELECT %1$s, %2$s FROM sales s%3$s WHERE %4$s%5$s GROUP BY %1$s ORDER BY %1$s"
                .formatted(
                        groups,
                        measures.stream().map(Measure::toSql).collect(Collectors.joining(", ")),
                        joinSql,
                        rowFilter,
                        siteFilter);
        return replaceAll(
                sql,
                DERIVED_COLUMNS.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey)));
    }

    /**
     * Returns each site's cells, from tables named site_N that have the column a_x for each a.x of the templates.
     *
     * @param isSortedAtSites whether the sites sort their cells, so that they compress better
     */
    String toPeerSql(
            List<Integer> siteIds,
            Function<Measure, String> measureWriter,
            Function<Dimension, String> joinTestWriter,
            boolean isSortedAtSites) {
        String keyList = String.join(", ", keys);
        List<String> measureNames = IntStream.range(0, measures.size())
                .mapToObj(index -> "v" + index)
                .toList();
        String outputs = Stream.concat(
                        keys.stream(),
                        IntStream.range(0, measures.size())
                                .mapToObj(index ->
                                        measureWriter.apply(measures.get(index)) + " AS " + measureNames.get(index)))
                .collect(Collectors.joining(", "));
        String filter = Stream.concat(Stream.of(rowFilter), innerJoins.stream().map(joinTestWriter))
                .collect(Collectors.joining(" AND "));
        String grouping = keys.isEmpty()
                ? "HAVING count(*) > 0"
                : "GROUP BY " + keyList + (isSortedAtSites ? " ORDER BY " + keyList : "");
        String columns = Stream.concat(keys.stream(), measureNames.stream()).collect(Collectors.joining(", "));
        String sql = siteIds.stream()
                .map(siteId -> "SELECT %1$d AS site, %2$s FROM (SELECT %3$s FROM site_%1$d WHERE %4$s %5$s) AS cells"
                        .formatted(siteId, columns, outputs, filter, grouping))
                .collect(Collectors.joining(
                        " UNION ALL ",
                        "SELECT * FROM (",
                        ") AS all_cells ORDER BY site" + (keys.isEmpty() ? "" : ", " + keyList)));
        return COLUMN.matcher(sql).replaceAll("$1_$2");
    }

    private static List<String> parseKeys(@Nullable String groupBy, String outputs) {
        if (groupBy == null) {
            return List.of();
        }
        List<String> outputItems = TOP_LEVEL_COMMA.splitAsStream(outputs).toList();
        List<String> keys = TOP_LEVEL_COMMA
                .splitAsStream(groupBy)
                .map(key -> Character.isDigit(key.charAt(0))
                        ? outputItems.get(Integer.parseInt(key) - 1).replaceFirst(" AS \\w+$", "")
                        : key)
                .toList();
        return keys.stream()
                .filter(key -> !key.startsWith("t.") && !key.equals("s.site_id"))
                .filter(key -> !keys.contains(DETERMINING_KEYS.getOrDefault(key, "")))
                .toList();
    }

    private static List<Measure> parseMeasures(String text) {
        Set<Measure> measures = new LinkedHashSet<>();
        for (Matcher call = AGGREGATE.matcher(text); call.find(); ) {
            String argument =
                    call.group("argument").startsWith("DISTINCT") ? "DISTINCT s.receipt_id" : call.group("argument");
            for (String function :
                    call.group("function").equals("avg") ? List.of("sum", "count") : List.of(call.group("function"))) {
                measures.add(new Measure(function, argument, call.group("filter")));
            }
        }
        return List.copyOf(measures);
    }

    private static String replaceAll(String text, Map<String, String> replacements) {
        String result = text;
        for (var replacement : replacements.entrySet()) {
            result = result.replace(replacement.getKey(), replacement.getValue());
        }
        return result;
    }
}
