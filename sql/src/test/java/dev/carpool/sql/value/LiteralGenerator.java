package dev.carpool.sql.value;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Generates input from the grammar in literals.txt, and mutates some of it. */
final class LiteralGenerator {
    private static final Pattern RULE_NAME = Pattern.compile("<(\\w+)>");

    /** Ends with characters that Java, unlike PostgreSQL, takes for whitespace or for a "k". */
    private static final String INSERTED_CHARACTERS = "0019  --+:./,@_tTze{}\"\\\t\n\u000b\f\u0001\u001c\u2003\u212a";

    private final Map<String, String[]> alternativesByRule = new HashMap<>();
    private final Random random;

    LiteralGenerator(long seed) throws IOException {
        random = new Random(seed);
        try (InputStream grammar = LiteralGenerator.class.getResourceAsStream("literals.txt")) {
            new String(grammar.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .map(line -> line.split(" = ", 2))
                    .forEach(rule -> alternativesByRule.put(
                            rule[0], rule[1].replace('_', ' ').split("\\|", -1)));
        }
    }

    /** Returns the distinct texts among {@code sampleCount} samples of a rule. */
    List<String> generateTexts(String ruleName, int sampleCount) {
        return Stream.generate(() -> mutateText(expandRule(ruleName)))
                .limit(sampleCount)
                .distinct()
                .toList();
    }

    private String expandRule(String name) {
        String[] alternatives = alternativesByRule.get(name);
        return RULE_NAME
                .matcher(alternatives[random.nextInt(alternatives.length)])
                .replaceAll(rule -> Matcher.quoteReplacement(expandRule(rule.group(1))));
    }

    private String mutateText(String text) {
        StringBuilder result = new StringBuilder(text);
        while (random.nextInt(3) == 0) {
            int index = random.nextInt(result.length() + 1);
            if (index < result.length() && random.nextInt(3) == 0) {
                result.deleteCharAt(index);
            } else {
                result.insert(index, INSERTED_CHARACTERS.charAt(random.nextInt(INSERTED_CHARACTERS.length())));
            }
        }
        return result.toString();
    }
}
