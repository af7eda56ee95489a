package dev.carpool.bench.workload;

import dev.carpool.bench.Arguments;
import dev.carpool.bench.Resources;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * SQL with placeholders in braces, and its relative frequency. A template that lists fields is composable: each query
 * chooses its keys, measures and filters among them.
 */
public final class QueryTemplate {
    private static final Pattern DEFINITION =
            Pattern.compile("-- template: (\\w+), ([\\w-]+), ([\\d.]+)\n((?:-- fields: .*\n)*)([^;]+);");
    private static final Pattern WORD = Pattern.compile("\\w+");

    /** A selectable group of templates. */
    public enum Group {
        STANDARD,
        EXTENDED,
        /** Many SQL forms and spellings. ALL omits it, so that its traces stay comparable. */
        VARIED,
        /** Only for a final measurement, so ALL omits it. */
        HELD_OUT,
        ALL;

        /** Reads the templates under a resource directory, such as "bodega". */
        public List<QueryTemplate> readTemplates(String schemaName) {
            Map<String, Field> fields = readFields(schemaName);
            return getMembers()
                    .flatMap(group -> DEFINITION
                            .matcher(Resources.readText("/" + schemaName + "/templates/" + group + ".sql"))
                            .results())
                    .map(match -> new QueryTemplate(
                            match.group(1),
                            match.group(2),
                            Double.parseDouble(match.group(3)),
                            match.group(4),
                            match.group(5),
                            fields))
                    .toList();
        }

        Map<String, Field> readFields(String schemaName) {
            Map<String, Field> fields = Field.readAll("/" + schemaName + "/templates/fields.txt");
            if (this == VARIED || this == HELD_OUT) {
                fields.putAll(Field.readAll("/" + schemaName + "/templates/" + this + "-fields.txt"));
            }
            return fields;
        }

        Stream<Group> getMembers() {
            return this == ALL ? Stream.of(STANDARD, EXTENDED) : Stream.of(this);
        }

        @Override
        public String toString() {
            return Arguments.toLabel(this);
        }
    }

    final String name;
    final QueryClass queryClass;
    final double weight;
    final String sql;
    final List<Field> fields;
    final List<Field> joins;

    QueryTemplate(
            String name,
            String classLabel,
            double weight,
            String fieldLines,
            String sql,
            Map<String, Field> fieldsByName) {
        this.name = name;
        queryClass = QueryClass.parseLabel(classLabel);
        this.weight = weight;
        fields = WORD.matcher(fieldLines.replace("-- fields:", ""))
                .results()
                .map(word -> Objects.requireNonNull(fieldsByName.get(word.group()), word.group()))
                .toList();
        joins = fieldsByName.values().stream()
                .filter(field -> field.kind() == Field.Kind.JOIN)
                .toList();
        this.sql = sql;
    }

    boolean isComposable() {
        return !fields.isEmpty();
    }

    /** Whether the only site table is sales, and each use of it has the alias that {stores} filters. */
    boolean readsOnlySales() {
        return sql.contains("FROM sales s")
                && !sql.replace("FROM sales s", "").matches("(?s).* (sales|stock|deliveries) .*");
    }
}
