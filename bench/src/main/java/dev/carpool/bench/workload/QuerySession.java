package dev.carpool.bench.workload;

import dev.carpool.bench.data.WeightedSampler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A query of one template, and the edits by which an analyst derives the next query from it. */
final class QuerySession {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");
    private static final Pattern WHITESPACE = Pattern.compile("\\s+");
    private static final String JOINS = "{joins}";
    private static final int MAX_KEY_COUNT = 3;
    private static final int MAX_MEASURE_COUNT = 5;
    private static final int MAX_FILTER_COUNT = 3;
    private static final double MAX_GROUP_COUNT = 400_000;
    /** A query that can have more groups than this returns only those with the highest first measure. */
    private static final double MAX_RESULT_ROW_COUNT = 1500;

    private static final WeightedSampler EDIT_KINDS = new WeightedSampler(20, 16, 13, 17, 20, 6, 5, 3);
    /** Distinct counts and percentiles are slow everywhere, so few analysts ask for them over more than a month. */
    private static final List<Integer> HOLISTIC_DAY_LIMITS = List.of(31, 92, 366);

    private static final WeightedSampler HOLISTIC_DAY_LIMIT_SHARES = new WeightedSampler(88, 10, 2);

    private final QueryTemplate template;
    private final QueryParameters parameters;
    private final SplittableRandom random;
    private final int holisticDayLimit;
    private final List<Field> keys = new ArrayList<>();
    private final List<Field> measures = new ArrayList<>();
    private final List<String> filters = new ArrayList<>();

    QuerySession(QueryTemplate template, QueryParameters parameters) {
        this.template = template;
        this.parameters = parameters;
        random = parameters.random;
        holisticDayLimit = HOLISTIC_DAY_LIMITS.get(HOLISTIC_DAY_LIMIT_SHARES.sampleIndex(random));
        addKey();
        addMeasure();
        if (random.nextDouble() < 0.3) {
            addKey();
        }
        if (random.nextBoolean()) {
            addMeasure();
        }
        if (random.nextDouble() < 0.15) {
            addFilter();
        }
    }

    /** Returns the current query. A placeholder that occurs twice gets the same value. */
    TraceQuery createQuery(long timeMs) {
        QueryClass queryClass = measures.stream()
                .map(Field::queryClass)
                .reduce(template.queryClass, (first, second) -> first.compareTo(second) < 0 ? second : first);
        if (template.isComposable() && queryClass != QueryClass.ROLL_UP) {
            parameters.setPeriod(parameters.getPeriod().limitDays(holisticDayLimit));
        }
        String sql = addJoins(expandPlaceholders(template.sql));
        return new TraceQuery(
                timeMs,
                template.name,
                queryClass,
                WHITESPACE.matcher(sql).replaceAll(" ").strip());
    }

    /** Applies one random edit. An edit that the template does not allow changes nothing. */
    void editQuery() {
        switch (EDIT_KINDS.sampleIndex(random)) {
            case 0 -> drillDown();
            case 1 -> {
                removeKey();
                addKey();
            }
            case 2 -> addKey();
            case 3 -> addMeasure();
            case 4 -> parameters.setPeriod(parameters.getPeriod().drawNext(parameters.getHistory(), random));
            case 5 -> addFilter();
            case 6 -> parameters.clearValue(random.nextBoolean() ? "stores" : "products");
            default -> {
                removeKey();
                filters.clear();
            }
        }
    }

    /** Replaces a key with the next level of its hierarchy, within one of its values. */
    private void drillDown() {
        for (Field key : keys) {
            Optional<Field> child = template.fields.stream()
                    .filter(field -> field.name().equals(key.childName()) && !keys.contains(field))
                    .filter(field -> estimateGroupCount() / key.valueCount() * field.valueCount() <= MAX_GROUP_COUNT)
                    .findFirst();
            if (child.isPresent()) {
                keys.set(keys.indexOf(key), child.get());
                if (key.drillFilter().isEmpty()) {
                    Period period = parameters.getPeriod();
                    parameters.setPeriod(period.drawPart(Math.ceilDiv(period.getDayCount(), 4), random));
                } else if (!filters.contains(key.drillFilter())) {
                    filters.add(key.drillFilter());
                }
                return;
            }
        }
    }

    private void addKey() {
        if (keys.size() < MAX_KEY_COUNT) {
            drawField(Field.Kind.KEY)
                    .filter(key -> !keys.contains(key) && estimateGroupCount() * key.valueCount() <= MAX_GROUP_COUNT)
                    .ifPresent(keys::add);
        }
    }

    private void removeKey() {
        if (!keys.isEmpty()) {
            keys.remove(random.nextInt(keys.size()));
        }
    }

    private void addMeasure() {
        drawField(Field.Kind.MEASURE)
                .filter(measure -> !measures.contains(measure))
                .ifPresent(measures::add);
        if (measures.size() > MAX_MEASURE_COUNT) {
            measures.remove(1);
        }
    }

    private void addFilter() {
        drawField(Field.Kind.FILTER)
                .map(Field::sql)
                .filter(filter -> filters.size() < MAX_FILTER_COUNT && !filters.contains(filter))
                .ifPresent(filters::add);
    }

    private Optional<Field> drawField(Field.Kind kind) {
        List<Field> fields =
                template.fields.stream().filter(field -> field.kind() == kind).toList();
        return fields.isEmpty()
                ? Optional.empty()
                : Optional.of(fields.get(new WeightedSampler(
                                fields.stream().mapToDouble(Field::weight).toArray())
                        .sampleIndex(random)));
    }

    private double estimateGroupCount() {
        return keys.stream().mapToDouble(Field::valueCount).reduce(1, (product, count) -> product * count);
    }

    private String expandPlaceholders(String sql) {
        return PLACEHOLDER
                .matcher(sql)
                .replaceAll(match -> match.group().equals(JOINS)
                        ? JOINS
                        : Matcher.quoteReplacement(expandPlaceholders(getValue(match.group(1)))));
    }

    /** Each item of a list of keys ends in a comma, since the list can be empty and more items follow it. */
    private String getValue(String placeholder) {
        return switch (placeholder) {
            case "keys" -> formatKeys(key -> key.sql() + " AS " + key.name());
            case "key_names" -> formatKeys(Field::name);
            case "key_positions" -> formatKeys(key -> String.valueOf(keys.indexOf(key) + 1));
            case "measures" ->
                measures.stream()
                        .map(measure -> measure.sql() + " AS " + measure.name())
                        .collect(Collectors.joining(", "));
            case "filters" -> filters.stream().map(filter -> " AND " + filter).collect(Collectors.joining());
            case "grouping" -> formatGrouping();
            default -> parameters.getValue(placeholder);
        };
    }

    private String formatKeys(Function<Field, String> formatter) {
        return keys.stream().map(key -> formatter.apply(key) + ", ").collect(Collectors.joining());
    }

    private String formatGrouping() {
        if (keys.isEmpty()) {
            return "";
        }
        String positions =
                IntStream.rangeClosed(1, keys.size()).mapToObj(String::valueOf).collect(Collectors.joining(", "));
        return estimateGroupCount() > MAX_RESULT_ROW_COUNT
                ? "GROUP BY %1$s ORDER BY %2$d DESC, %1$s LIMIT {limit}".formatted(positions, keys.size() + 1)
                : "GROUP BY %1$s ORDER BY %1$s".formatted(positions);
    }

    /**
     * Replaces each {joins} with the joins whose alias its SELECT uses without defining it. That SELECT extends from the
     * preceding to the following SELECT keyword.
     */
    private String addJoins(String sql) {
        StringBuilder result = new StringBuilder();
        for (String select : sql.split("(?=SELECT )", -1)) {
            String joins = "";
            for (Field join : template.joins.reversed()) {
                String text = (select + joins).replace('(', ' ');
                if (text.contains(" " + join.name() + ".") && !text.contains(" " + join.name() + " ON ")) {
                    joins = " " + join.sql() + joins;
                }
            }
            result.append(select.replace(JOINS, joins));
        }
        return result.toString();
    }
}
