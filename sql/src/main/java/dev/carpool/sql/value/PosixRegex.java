package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_PARAMETER_VALUE;
import static dev.carpool.core.ErrorCode.INVALID_REGULAR_EXPRESSION;
import static dev.carpool.core.ErrorCode.STATEMENT_TOO_COMPLEX;
import static dev.carpool.sql.value.SqlErrors.fail;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.carpool.core.CarpoolException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A PostgreSQL advanced regular expression, run by Java's engine with a bound on backtracking. */
public final class PosixRegex {
    private static final int MAX_STEP_COUNT = 20_000_000;
    private static final String WORD = "[a-zA-Z0-9_]";
    private static final Map<Character, String> ESCAPES = Map.of(
            'y',
            "\\b",
            'Y',
            "\\B",
            'm',
            "\\b(?=" + WORD + ")",
            'M',
            "\\b(?<=" + WORD + ")",
            'Z',
            "\\z",
            'b',
            "\\x08",
            'B',
            "\\\\",
            'v',
            "\\x0b");
    private static final Pattern CHARACTER_CLASS = Pattern.compile(
            "\\[:(alnum|alpha|ascii|blank|cntrl|digit|graph|lower|print|punct|space|upper|xdigit|word):]");
    private static final Pattern LAZY_QUANTIFIER = Pattern.compile("(?<!\\\\)[*+?}]\\?");
    private static final LoadingCache<List<String>, PosixRegex> CACHE = Caffeine.newBuilder()
            .maximumSize(256)
            .executor(Runnable::run)
            .build(key -> new PosixRegex(key.getFirst(), key.getLast()));

    private final Pattern pattern;

    /** POSIX takes the longest match, where Java takes the first alternative that matches. */
    private final boolean needsLongestSearch;

    private PosixRegex(String regex, String flags) {
        if (!flags.matches("[icns]*")) {
            throw fail(INVALID_PARAMETER_VALUE, "invalid or unsupported regular expression options: \"%s\"", flags);
        }
        boolean isMultiline = flags.lastIndexOf('n') > flags.lastIndexOf('s');
        int options = Pattern.UNIX_LINES
                | (isMultiline ? Pattern.MULTILINE : Pattern.DOTALL)
                | (flags.lastIndexOf('i') > flags.lastIndexOf('c') ? Pattern.CASE_INSENSITIVE : 0);
        try {
            pattern = Pattern.compile(translate(regex, isMultiline), options);
        } catch (PatternSyntaxException exception) {
            throw new CarpoolException(
                    INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + exception.getDescription(), exception);
        }
        needsLongestSearch = (regex.contains("|") || regex.contains(")"))
                && !LAZY_QUANTIFIER.matcher(regex).find();
    }

    public static PosixRegex compile(String regex, String flags) {
        return CACHE.get(List.of(regex, flags));
    }

    public boolean test(String text) {
        return runBounded(() -> pattern.matcher(new BoundedText(text)).find());
    }

    /** Returns the first match, or all successive matches. */
    public List<MatchResult> find(String text, boolean findsAll) {
        return runBounded(() -> {
            Matcher matcher = pattern.matcher(new BoundedText(text))
                    .useAnchoringBounds(false)
                    .useTransparentBounds(true);
            List<MatchResult> matches = new ArrayList<>();
            int start = 0;
            while (start <= text.length() && (findsAll || matches.isEmpty()) && matcher.find(start)) {
                MatchResult match = extendMatch(matcher, text.length());
                matches.add(match);
                boolean isEmpty = match.start() == match.end();
                start = match.end()
                        + (isEmpty
                                ? (match.end() < text.length() ? Character.charCount(text.codePointAt(match.end())) : 1)
                                : 0);
            }
            return matches;
        });
    }

    private MatchResult extendMatch(Matcher matcher, int textLength) {
        MatchResult match = matcher.toMatchResult();
        for (int end = textLength; needsLongestSearch && end > match.end(); end--) {
            if (matcher.region(match.start(), end).matches()) {
                return matcher.toMatchResult();
            }
        }
        return match;
    }

    private static <T> T runBounded(Supplier<T> search) {
        try {
            return search.get();
        } catch (StackOverflowError _) {
            throw createComplexityError();
        }
    }

    private static CarpoolException createComplexityError() {
        return fail(STATEMENT_TOO_COMPLEX, "regular expression is too complex for its input");
    }

    /** Returns a regular expression that matches one code point literally. */
    public static String quote(int codePoint) {
        boolean isSpecial = "\\.[]{}()*+?^$|".indexOf(codePoint) >= 0;
        return (isSpecial ? "\\" : "") + Character.toString(codePoint);
    }

    /** Translates the pattern of SIMILAR TO. */
    public static String translateSimilar(String pattern, String escape) {
        StringBuilder regex = new StringBuilder("^(?:");
        boolean isInBrackets = false;
        for (int index = 0; index < pattern.length(); index++) {
            char next = pattern.charAt(index);
            if (!escape.isEmpty() && next == escape.charAt(0) && index + 1 < pattern.length()) {
                regex.append('\\').append(pattern.charAt(++index));
            } else if (isInBrackets || next == '[') {
                regex.append(next == '\\' ? "\\\\" : String.valueOf(next));
                isInBrackets = next != ']';
            } else {
                regex.append(
                        switch (next) {
                            case '%' -> ".*";
                            case '_' -> ".";
                            case '.', '^', '$', '\\' -> "\\" + next;
                            default -> String.valueOf(next);
                        });
            }
        }
        return regex.append(")$").toString();
    }

    private static String translate(String regex, boolean isMultiline) {
        StringBuilder result = new StringBuilder();
        Matcher characterClass = CHARACTER_CLASS.matcher(regex);
        int bracketStart = -1;
        for (int index = 0; index < regex.length(); index++) {
            char next = regex.charAt(index);
            if (next == '\\' && index + 1 < regex.length()) {
                result.append(translateEscape(regex.charAt(++index)));
            } else if (bracketStart < 0) {
                bracketStart = next == '[' ? index + (regex.startsWith("^", index + 1) ? 2 : 1) : -1;
                boolean isLiteralBrace =
                        next == '{' && !(index + 1 < regex.length() && Character.isDigit(regex.charAt(index + 1)));
                result.append(next == '$' && !isMultiline ? "\\z" : (isLiteralBrace ? "\\" : "") + next);
            } else if (characterClass.region(index, regex.length()).lookingAt()) {
                result.append(translateClass(characterClass.group(1)));
                index = characterClass.end() - 1;
            } else if (next == ']' && index > bracketStart) {
                result.append(next);
                bracketStart = -1;
            } else {
                result.append(next == '[' || next == ']' || next == '&' ? "\\" : "")
                        .append(next);
            }
        }
        return result.toString();
    }

    private static String translateEscape(char symbol) {
        boolean isLetter = symbol < 128 && Character.isLetter(symbol);
        if (isLetter && !ESCAPES.containsKey(symbol) && "dDsSwWAtnrfeaxu".indexOf(symbol) < 0) {
            throw fail(INVALID_REGULAR_EXPRESSION, "invalid regular expression: invalid escape \\%s", symbol);
        }
        return ESCAPES.getOrDefault(symbol, "\\" + symbol);
    }

    private static String translateClass(String name) {
        return switch (name) {
            case "word" -> "\\w";
            case "ascii" -> "\\p{ASCII}";
            case "xdigit" -> "\\p{XDigit}";
            default -> "\\p{" + Character.toUpperCase(name.charAt(0)) + name.substring(1) + "}";
        };
    }

    /** Counts the engine's reads, since Java's matcher has no step limit. */
    private static final class BoundedText implements CharSequence {
        private final String text;
        private int stepCount;

        BoundedText(String text) {
            this.text = text;
        }

        @Override
        public char charAt(int index) {
            if (++stepCount > MAX_STEP_COUNT) {
                throw createComplexityError();
            }
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
