package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_ESCAPE_SEQUENCE;
import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.carpool.core.CarpoolException;
import java.util.List;
import java.util.function.Supplier;

/** A compiled advanced regular expression of PostgreSQL. It is thread-safe. */
public final class PosixRegex {
    private static final int MAX_PATTERN_LENGTH = RegexAutomaton.MAX_STATE_COUNT;

    /** The weight is the count of states and pattern characters. */
    private static final Cache<List<String>, PosixRegex> CACHE = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 4096)
            .<List<String>, PosixRegex>weigher((key, regex) -> regex.automaton.getStateCount()
                    + key.getFirst().length()
                    + key.getLast().length())
            .executor(Runnable::run)
            .build();

    private final RegexAutomaton automaton;
    private final int groupCount;
    private final boolean ignoresCase;

    private PosixRegex(String regex, String flags) {
        if (regex.length() > MAX_PATTERN_LENGTH) {
            throw createComplexityError();
        }
        EvaluationBudget.reserveElements(regex.length());
        RegexOptions options = new RegexOptions();
        options.applyLetters(flags, INVALID_PARAMETER_VALUE);
        RegexParser parser = new RegexParser(regex, options);
        automaton = new RegexAutomaton(parser.parsePattern());
        groupCount = parser.getGroupCount();
        ignoresCase = options.ignoresCase;
    }

    /** Compiles outside the cache's lock, since a large pattern waits for the {@link EvaluationBudget}. */
    public static PosixRegex compile(String regex, String flags) {
        List<String> key = List.of(regex, flags);
        PosixRegex compiled = CACHE.getIfPresent(key);
        if (compiled == null) {
            compiled = limitRecursion(() -> new PosixRegex(regex, flags));
            CACHE.put(key, compiled);
        }
        return compiled;
    }

    public boolean test(String text) {
        return createMatcher(text).hasMatch();
    }

    public RegexMatcher createMatcher(String text) {
        return limitRecursion(() -> new RegexMatcher(automaton, groupCount, ignoresCase, text));
    }

    /** The depth of recursion grows with the pattern's groups. */
    static <T> T limitRecursion(Supplier<T> action) {
        try {
            return action.get();
        } catch (StackOverflowError _) {
            throw createComplexityError();
        }
    }

    static CarpoolException createComplexityError() {
        return fail(STATEMENT_TOO_COMPLEX, "regular expression is too complex for its input");
    }

    /** Returns a regular expression that matches one code point literally. */
    public static String quote(int codePoint) {
        boolean isSpecial = "\\.[]{}()*+?^$|".indexOf(codePoint) >= 0;
        return (isSpecial ? "\\" : "") + Character.toString(codePoint);
    }

    /** Translates the pattern of SIMILAR TO. Escaped double quotes divide it into at most three parts. */
    public static String translateSimilar(String pattern, String escape) {
        if (pattern.length() > MAX_PATTERN_LENGTH) {
            throw createComplexityError();
        }
        StringBuilder regex = new StringBuilder("^(?:");
        int[] codes = pattern.codePoints().toArray();
        int bracketDepth = 0;
        int firstMemberIndex = 0;
        int separatorCount = 0;
        for (int index = 0; index < codes.length; index++) {
            int code = codes[index];
            if (!escape.isEmpty() && code == escape.codePointAt(0)) {
                if (++index == codes.length) {
                    break;
                }
                if (codes[index] != '"' || bracketDepth > 0) {
                    regex.append('\\').appendCodePoint(codes[index]);
                } else if (++separatorCount <= 2) {
                    regex.append(separatorCount == 1 ? "){1,1}?(" : "){1,1}(?:");
                } else {
                    throw fail(INVALID_ESCAPE_SEQUENCE, "the pattern has more than two escaped double quotes");
                }
            } else if (bracketDepth > 0 || code == '[') {
                regex.append(code == '\\' ? "\\\\" : Character.toString(code));
                if (bracketDepth == 0) {
                    firstMemberIndex = index + (index + 1 < codes.length && codes[index + 1] == '^' ? 2 : 1);
                }
                bracketDepth += code == '[' ? 1 : code == ']' && index > firstMemberIndex ? -1 : 0;
            } else {
                regex.append(
                        switch (code) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '(' -> "(?:";
                            case '.', '^', '$', '\\' -> quote(code);
                            default -> Character.toString(code);
                        });
            }
        }
        return regex.append(")$").toString();
    }
}
