package dev.carpool.bench.workload;

import dev.carpool.bench.Resources;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** SQL with placeholders in braces, and its relative frequency. */
public record QueryTemplate(String name, QueryClass queryClass, double weight, String sql) {
    private static final Pattern DEFINITION = Pattern.compile("-- template: (\\w+), ([\\w-]+), ([\\d.]+)\n([^;]+);");
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\w+)}");

    /** A selectable group of templates. */
    public enum Group {
        STANDARD("standard"),
        HELD_OUT("held-out"),
        ALL("standard", "held-out");

        private final String fileNames;

        Group(String... fileNames) {
            this.fileNames = String.join(" ", fileNames);
        }

        public List<QueryTemplate> readTemplates() {
            return Arrays.stream(fileNames.split(" "))
                    .flatMap(fileName -> DEFINITION
                            .matcher(Resources.readText("/bodega/templates/" + fileName + ".sql"))
                            .results())
                    .map(match -> new QueryTemplate(
                            match.group(1),
                            QueryClass.valueOf(
                                    match.group(2).toUpperCase(Locale.ROOT).replace('-', '_')),
                            Double.parseDouble(match.group(3)),
                            match.group(4)))
                    .toList();
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Fills in the placeholders. A placeholder that occurs twice gets the same value. */
    TraceQuery createQuery(long timeMs, QueryParameters parameters) {
        String text = PLACEHOLDER
                .matcher(sql)
                .replaceAll(match -> Matcher.quoteReplacement(parameters.getValue(match.group(1))));
        return new TraceQuery(
                timeMs, name, queryClass, text.replaceAll("\\s+", " ").strip());
    }

    boolean readsOnlySales() {
        return sql.contains("FROM sales s") && !sql.contains(" stock ");
    }
}
