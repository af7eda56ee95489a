package dev.carpool.sql;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates SQL from a resource of rules. A line {@code [name]} starts a rule, and each following line is an
 * alternative. {@code {name}} expands a rule, {@code {1..9}} draws an integer, and {@code {$name}} has one value
 * throughout a statement. {@code {name a=b}} replaces the table alias a with b in the expansion.
 */
public final class TestingGrammar {
    private static final Pattern PLACEHOLDER =
            Pattern.compile("\\{(?:(\\$?)([a-z_]+)|(-?\\d+)\\.\\.(\\d+))(?: (\\w+)=(\\w+))?}");

    private final Map<String, List<String>> rules = new HashMap<>();
    private final Random random;

    public TestingGrammar(String resourceName, Random random) throws IOException {
        this.random = random;
        for (String rule : readResource(resourceName).split("(?m)^\\[", 0)) {
            List<String> lines = rule.lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
            if (!lines.isEmpty()) {
                rules.put(lines.getFirst().replace("]", ""), lines.subList(1, lines.size()));
            }
        }
    }

    public static String readResource(String name) throws IOException {
        try (InputStream stream = TestingGrammar.class.getResourceAsStream("/differential/" + name)) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    public String generateSql(String ruleName) {
        return expandRule(ruleName, new HashMap<>());
    }

    /** Returns one statement for each alternative of a rule. */
    public List<String> generateEachAlternative(String ruleName) {
        return getAlternatives(ruleName).stream()
                .map(alternative -> expandAlternative(alternative, new HashMap<>()))
                .toList();
    }

    private List<String> getAlternatives(String name) {
        return Objects.requireNonNull(rules.get(name), "no rule has name=" + name);
    }

    private String expandRule(String name, Map<String, String> variables) {
        List<String> alternatives = getAlternatives(name);
        return expandAlternative(alternatives.get(random.nextInt(alternatives.size())), variables);
    }

    private String expandAlternative(String alternative, Map<String, String> variables) {
        return PLACEHOLDER.matcher(alternative).replaceAll(match -> {
            String child = match.group(2);
            if (child == null) {
                return String.valueOf(
                        random.nextInt(Integer.parseInt(match.group(3)), Integer.parseInt(match.group(4)) + 1));
            }
            if (match.group(1).isEmpty()) {
                String text = expandRule(child, variables);
                return Matcher.quoteReplacement(
                        match.group(5) == null
                                ? text
                                : text.replaceAll("\\b" + match.group(5) + "\\.", match.group(6) + "."));
            }
            if (!variables.containsKey(child)) {
                variables.put(child, expandRule(child, variables));
            }
            return Matcher.quoteReplacement(variables.get(child));
        });
    }
}
