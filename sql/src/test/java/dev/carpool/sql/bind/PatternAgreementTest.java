package dev.carpool.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.SqlText;
import dev.carpool.core.query.QueryContext;
import dev.carpool.sql.bind.TestingEngines.Outcome;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares regular expressions, LIKE and the text searches with a real PostgreSQL. */
final class PatternAgreementTest {
    private static final int CASE_COUNT = Integer.getInteger("patternCount", 300);
    private static final String QUANTIFIERS = "* + ? *? +? ?? {2} {0} {1,2} {0,2}? {1,1}? {2,} {1,3}? {1}?";
    private static final String SYNTAX_TOKENS = "a b B é 😀 1 , - - ^ $ . | * + ? ( ) ( ) [ [ ] ] [^ { } {1 {1,2} # \n"
            + " \\ \\d \\W \\s \\D \\y \\Y \\m \\M \\A \\Z \\1 \\141 \\x61 \\u0062 \\n \\B \\cJ \\q \\18 \\0"
            + " [:alpha:] [:upper:] [:punct:] [=a=] [.-.] [[:<:]] [[:>:]] (?: (?= (?<! (?#c) (?i) (?x) ***= ***:";

    private static TestingEngines engines;

    private final Random random = new Random(Long.getLong("seed", 1));

    @BeforeAll
    static void startEngines() throws SQLException {
        engines = new TestingEngines("fixture.sql");
    }

    @AfterAll
    static void stopEngines() throws SQLException {
        engines.close();
    }

    @Test
    void listedExpressionsAgree() {
        assertAgreement(TestingEngines.readCases("patterns.txt").map(expression -> "SELECT " + expression));
    }

    @Test
    void randomCapturesAgree() {
        assertRandomAgreement(() -> createRegexQuery(createRegex(3, false), "a a b b c", ""));
    }

    @Test
    void randomBackReferencesAgree() {
        assertRandomAgreement(
                () -> createRegexQuery("(" + createRegex(1, false) + ")" + createRegex(2, true), "a a b", ""));
    }

    @Test
    void randomCapturesInLongTextsAgree() {
        assertRandomAgreement(() ->
                "SELECT %1$s ~ %2$s, regexp_match(%1$s, %2$s), regexp_replace(%1$s, %2$s, '<\\&\\1>', 'gn')"
                        .formatted(
                                SqlText.quoteLiteral(Stream.generate(() -> chooseToken("a a a b b c c \n 😀"))
                                        .limit(260)
                                        .collect(Collectors.joining())),
                                SqlText.quoteLiteral(createRegex(2, false))));
    }

    /** A simulation of all 500 branches takes more than the 200,000,000 steps that one value may take. */
    @Test
    void longTextTakesOneStepForEachCharacter() {
        String words =
                IntStream.range(0, 500).mapToObj(number -> "order " + number).collect(Collectors.joining("|"));
        assertAgreement(Stream.of("SELECT regexp_match(repeat('lorem ipsum ', 50000 * id) || 'order 17.', '(" + words
                + ")') FROM samples WHERE id = 1"));
    }

    @Test
    void randomSyntaxAgrees() {
        assertRandomAgreement(() -> createRegexQuery(
                createText(SYNTAX_TOKENS, 6),
                "a b A B é 😀 1 - , \n ] {",
                random.nextBoolean() ? "" : chooseToken("i n m p w x q s ic in")));
    }

    @Test
    void randomLikePatternsAgree() {
        assertRandomAgreement(() ->
                "SELECT %1$s LIKE %2$s, (left(tx, 0) || %1$s) LIKE %2$s, %1$s SIMILAR TO %3$s FROM samples WHERE id = 1"
                        .formatted(
                                SqlText.quoteLiteral(createText("a a b 😀 % \n", 6)),
                                SqlText.quoteLiteral(createText("a b 😀 % % % _ _ \\%", 6)),
                                SqlText.quoteLiteral(
                                        createText("a b % % _ | (a|b)* [^a] []%] [[:alpha:]_] \\% .", 4))));
    }

    @Test
    void randomTextSearchesAgree() {
        assertRandomAgreement(() ->
                "SELECT strpos(%1$s, %2$s), replace(%1$s, %2$s, 'x'), split_part(%1$s, %2$s, %3$d), string_to_array(%1$s, %2$s), translate(%1$s, %2$s, '😀'), btrim(%1$s, %2$s)"
                        .formatted(
                                SqlText.quoteLiteral(createText("a b 😀 " + "a".repeat(70), 8)),
                                SqlText.quoteLiteral(createText("a b 😀 " + "a".repeat(70), 2)),
                                random.nextInt(7) - 3));
    }

    private String createRegexQuery(String regex, String textTokens, String flags) {
        return Stream.generate(() -> "regexp_match(%1$s, %2$s, '%3$s'), regexp_replace(%1$s, %2$s, '<\\&\\1>', 'g%3$s')"
                        .formatted(SqlText.quoteLiteral(createText(textTokens, 8)), SqlText.quoteLiteral(regex), flags))
                .limit(4)
                .collect(Collectors.joining(", ", "SELECT ", ""));
    }

    private String createRegex(int depth, boolean hasReferences) {
        StringBuilder regex = new StringBuilder();
        for (int count = random.nextInt(3); count >= 0; count--) {
            if (random.nextInt(10) == 0) {
                regex.append(chooseToken("^ $ \\y (?=a) (?!b) (?<=a) (?<!ab*)"));
                continue;
            }
            regex.append(
                    depth > 0 && random.nextInt(5) < 2
                            ? chooseToken("( ( (?:") + createRegex(depth - 1, hasReferences) + ")"
                            : chooseToken(hasReferences ? "a b . \\1 \\1" : "a a b . [ab] [^a]"));
            regex.append(random.nextBoolean() ? chooseToken(QUANTIFIERS) : "")
                    .append(random.nextInt(6) == 0 ? "|" : "");
        }
        return regex.toString();
    }

    private String createText(String tokens, int maxCount) {
        return Stream.generate(() -> chooseToken(tokens))
                .limit(random.nextInt(maxCount + 1))
                .collect(Collectors.joining());
    }

    private String chooseToken(String tokens) {
        String[] choices = tokens.split(" ", -1);
        return choices[random.nextInt(choices.length)];
    }

    private static void assertRandomAgreement(Supplier<String> generator) {
        assertAgreement(Stream.generate(generator).limit(CASE_COUNT));
    }

    private static void assertAgreement(Stream<String> queries) {
        List<String> differences = new ArrayList<>();
        queries.forEach(sql -> {
            Outcome expected = engines.runInPostgres(sql, "UTC");
            Outcome actual = engines.runInDuckDb(sql, new QueryContext(0, "UTC", List.of()));
            if (!expected.lines().equals(actual.lines())) {
                differences.add("%s%n  expected %s %s%n  actual   %s %s"
                        .formatted(
                                sql,
                                expected.lines().getLast(),
                                expected.errorMessage(),
                                actual.lines().getLast(),
                                actual.errorMessage()));
            }
        });
        assertThat(differences)
                .withFailMessage(() -> String.join("\n", differences))
                .isEmpty();
    }
}
