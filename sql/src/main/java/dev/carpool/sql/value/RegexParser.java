package dev.carpool.sql.value;

import static dev.carpool.core.ErrorCode.INVALID_REGULAR_EXPRESSION;
import static dev.carpool.sql.value.RegexNode.UNBOUNDED;
import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;
import static java.util.Objects.requireNonNull;

import dev.carpool.core.CarpoolException;
import dev.carpool.sql.value.RegexNode.Alternation;
import dev.carpool.sql.value.RegexNode.Anchor;
import dev.carpool.sql.value.RegexNode.BackReference;
import dev.carpool.sql.value.RegexNode.CharacterSet;
import dev.carpool.sql.value.RegexNode.Group;
import dev.carpool.sql.value.RegexNode.Lookaround;
import dev.carpool.sql.value.RegexNode.PositionTest;
import dev.carpool.sql.value.RegexNode.Preference;
import dev.carpool.sql.value.RegexNode.Repetition;
import dev.carpool.sql.value.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Parses one of PostgreSQL's advanced regular expressions. */
final class RegexParser {
    private static final int END = -1;
    private static final int MAX_REPETITION_COUNT = 255;
    private static final int MAX_ESCAPE_DIGITS = 255;
    private static final int ASCII_COUNT = 128;

    private final String pattern;
    private final RegexOptions options;
    private final Map<Integer, Group> closedGroups = new HashMap<>();
    private int index;
    private int groupCount;
    private int lookaroundDepth;

    /** The pattern's prefix may change {@code options}. */
    RegexParser(String pattern, RegexOptions options) {
        this.pattern = pattern;
        this.options = options;
    }

    int getGroupCount() {
        return groupCount;
    }

    RegexNode parsePattern() {
        parsePrefix();
        if (options.isLiteral) {
            return new Sequence(pattern.substring(index)
                    .codePoints()
                    .mapToObj(this::createLiteral)
                    .toList());
        }
        RegexNode root = parseAlternation();
        if (peekCode() != END) {
            throw createError("parentheses () not balanced");
        }
        return root;
    }

    private void parsePrefix() {
        if (options.isLiteral) {
            if (options.isExpanded || options.stopsAtNewline || options.anchorsAtNewline) {
                throw createError("the option q excludes the options m, n, p, w and x");
            }
            return;
        }
        if (skipText("***=")) {
            options.isLiteral = true;
            return;
        }
        skipText("***:");
        if (pattern.startsWith("(?", index) && RegexClasses.isLetter(getCode(index + 2))) {
            index += 2;
            options.applyLetters(readUntil(")"), INVALID_REGULAR_EXPRESSION);
        }
    }

    private RegexNode parseAlternation() {
        List<RegexNode> branches = new ArrayList<>();
        do {
            List<RegexNode> elements = new ArrayList<>();
            for (skipComments(); peekCode() != END && peekCode() != '|' && peekCode() != ')'; skipComments()) {
                RegexNode atom = parseAtom();
                elements.add(atom instanceof Anchor || atom instanceof Lookaround ? atom : parseQuantifier(atom));
            }
            branches.add(new Sequence(elements));
        } while (skipText("|"));
        return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
    }

    private RegexNode parseAtom() {
        if (isAtBound() || "*+?".indexOf(peekCode()) >= 0) {
            throw createError("quantifier operand invalid");
        }
        if (skipText("[[:<:]]")) {
            return new Anchor(requireNonNull(RegexClasses.findConstraint('m')));
        }
        if (skipText("[[:>:]]")) {
            return new Anchor(requireNonNull(RegexClasses.findConstraint('M')));
        }
        boolean isMultiline = options.anchorsAtNewline;
        int code = readCode();
        return switch (code) {
            case '(' -> parseParentheses();
            case '[' -> parseBrackets();
            case '\\' -> parseEscape();
            case '.' -> createComplement(_ -> false);
            case '^' -> new Anchor((text, at) -> at == 0 || (isMultiline && text.charAt(at - 1) == '\n'));
            case '$' -> new Anchor((text, at) -> at == text.length() || (isMultiline && text.charAt(at) == '\n'));
            default -> createLiteral(code);
        };
    }

    private RegexNode parseParentheses() {
        for (String prefix : List.of("?=", "?!", "?<=", "?<!")) {
            if (skipText(prefix)) {
                lookaroundDepth++;
                RegexNode body = parseGroupBody();
                lookaroundDepth--;
                return new Lookaround(body, !prefix.contains("<"), prefix.endsWith("!"));
            }
        }
        int number = skipText("?:") || lookaroundDepth > 0 ? 0 : ++groupCount;
        Group group = new Group(number, parseGroupBody());
        closedGroups.put(number, group);
        return group;
    }

    private RegexNode parseGroupBody() {
        RegexNode body = parseAlternation();
        if (!skipText(")")) {
            throw createError("parentheses () not balanced");
        }
        return body;
    }

    private RegexNode parseQuantifier(RegexNode atom) {
        skipComments();
        int symbol = peekCode();
        if (skipText("*") || skipText("+") || skipText("?")) {
            return new Repetition(atom, symbol == '+' ? 1 : 0, symbol == '?' ? 1 : UNBOUNDED, readPreference());
        }
        if (!isAtBound()) {
            return atom;
        }
        index++;
        int minCount = readCount(0);
        boolean isRange = skipText(",");
        int maxCount = isRange ? readCount(UNBOUNDED) : minCount;
        if (!skipText("}") || minCount > maxCount) {
            throw createError("invalid repetition count(s)");
        }
        Preference preference = readPreference();
        return new Repetition(atom, minCount, maxCount, isRange ? preference : Preference.NONE);
    }

    private Preference readPreference() {
        return skipText("?") ? Preference.SHORTEST : Preference.LONGEST;
    }

    private boolean isAtBound() {
        return peekCode() == '{' && RegexClasses.isDigit(getCode(skipSpace(index + 1)));
    }

    private int readCount(int defaultCount) {
        index = skipSpace(index);
        int count = RegexClasses.isDigit(peekCode()) ? 0 : defaultCount;
        while (RegexClasses.isDigit(peekCode())) {
            count = count * 10 + readCode() - '0';
            if (count > MAX_REPETITION_COUNT) {
                throw createError("invalid repetition count(s)");
            }
            index = skipSpace(index);
        }
        return count;
    }

    private RegexNode parseEscape() {
        PositionTest constraint = RegexClasses.findConstraint(peekCode());
        IntPredicate shorthand = RegexClasses.findShorthand(peekCode());
        if (constraint != null || shorthand != null) {
            index++;
            return constraint != null ? new Anchor(constraint) : new CharacterSet(requireNonNull(shorthand));
        }
        int number = readGroupNumber();
        if (number == 0) {
            return createLiteral(readEscapedCode());
        }
        Group group = closedGroups.get(number);
        if (group == null || lookaroundDepth > 0) {
            throw createError("invalid backreference number");
        }
        return new BackReference(group);
    }

    /** Returns 0 and reads nothing unless the escape is a back reference. Several digits that name no group are octal. */
    private int readGroupNumber() {
        int startIndex = index;
        if (!RegexClasses.isDigit(peekCode()) || peekCode() == '0') {
            return 0;
        }
        int number = readDigits(10, 1, MAX_ESCAPE_DIGITS);
        if (index == startIndex + 1 || (number > 0 && number <= groupCount)) {
            return number;
        }
        index = startIndex;
        return 0;
    }

    private int readEscapedCode() {
        if (RegexClasses.isDigit(peekCode())) {
            return readDigits(8, 1, peekCode() <= '3' ? 3 : 2);
        }
        int letter = readCode();
        return switch (letter) {
            case 'a' -> 0x07;
            case 'b' -> '\b';
            case 'B' -> '\\';
            case 'c' -> readCode() & 0x1f;
            case 'e' -> 0x1b;
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0b;
            case 'u' -> readDigits(16, 4, 4);
            case 'U' -> readDigits(16, 8, 8);
            case 'x' -> readDigits(16, 1, MAX_ESCAPE_DIGITS);
            default -> {
                if (RegexClasses.isLetter(letter)) {
                    throw createError("invalid escape \\ sequence");
                }
                yield letter;
            }
        };
    }

    /** The value wraps around at 32 bits, as in PostgreSQL. */
    private int readDigits(int radix, int minCount, int maxCount) {
        int value = 0;
        int count = 0;
        for (; count < maxCount && peekCode() < ASCII_COUNT && Character.digit(peekCode(), radix) >= 0; count++) {
            value = value * radix + Character.digit(readCode(), radix);
        }
        if (count < minCount || (radix == 16 && (value < 0 || value == Integer.MAX_VALUE))) {
            throw createError("invalid escape \\ sequence");
        }
        return value;
    }

    private RegexNode parseBrackets() {
        boolean isNegated = skipText("^");
        List<IntPredicate> items = new ArrayList<>();
        do {
            if (!items.isEmpty() && isAtRange()) {
                throw createError("invalid character range");
            }
            items.add(parseBracketItem());
        } while (!skipText("]"));
        IntPredicate listed = code -> items.stream().anyMatch(item -> item.test(code));
        boolean[] asciiMembers = new boolean[ASCII_COUNT];
        IntStream.range(0, ASCII_COUNT).filter(addOtherCase(listed)).forEach(code -> asciiMembers[code] = true);
        IntPredicate members = code -> code < ASCII_COUNT ? asciiMembers[code] : listed.test(code);
        return isNegated ? createComplement(members) : new CharacterSet(members);
    }

    private IntPredicate parseBracketItem() {
        if (skipText("[:")) {
            IntPredicate named = RegexClasses.findClass(readUntil(":]"));
            if (named == null) {
                throw createError("invalid character class");
            }
            return named;
        }
        IntPredicate shorthand = peekCode() == '\\' ? RegexClasses.findShorthand(getCode(index + 1)) : null;
        if (shorthand != null) {
            index += 2;
            return shorthand;
        }
        boolean isEquivalenceClass = skipText("[=");
        int first = isEquivalenceClass ? readCollatingElement("=]") : readBracketCode();
        int last = !isEquivalenceClass && isAtRange() && skipText("-") ? readBracketCode() : first;
        if (first > last) {
            throw createError("invalid character range");
        }
        return code -> code >= first && code <= last;
    }

    private boolean isAtRange() {
        return peekCode() == '-' && getCode(index + 1) != ']';
    }

    private int readBracketCode() {
        if (skipText("[.")) {
            return readCollatingElement(".]");
        }
        if (skipText("[:") || skipText("[=")) {
            throw createError("invalid character range");
        }
        if (!skipText("\\")) {
            return readCode();
        }
        if (readGroupNumber() != 0) {
            throw createError("invalid escape \\ sequence");
        }
        return readEscapedCode();
    }

    private int readCollatingElement(String terminator) {
        String name = readUntil(terminator);
        if (name.codePointCount(0, name.length()) == 1) {
            return name.codePointAt(0);
        }
        throw name.matches("[A-Za-z][-A-Za-z1-4]+")
                ? unsupported("the named collating element " + name)
                : createError("invalid collating element");
    }

    private RegexNode createLiteral(int literal) {
        return new CharacterSet(addOtherCase(code -> code == literal));
    }

    private RegexNode createComplement(IntPredicate excluded) {
        boolean excludesNewline = options.stopsAtNewline;
        return new CharacterSet(code -> !excluded.test(code) && !(excludesNewline && code == '\n'));
    }

    private IntPredicate addOtherCase(IntPredicate members) {
        return options.ignoresCase ? code -> members.test(code) || members.test(RegexClasses.swapCase(code)) : members;
    }

    private void skipComments() {
        for (index = skipSpace(index); skipText("(?#"); index = skipSpace(index)) {
            index = findIndexAfter(')', index);
        }
    }

    /** Returns the first index from {@code startIndex} on that the expanded syntax does not ignore. */
    private int skipSpace(int startIndex) {
        int next = startIndex;
        while (options.isExpanded && (RegexClasses.isSpace(getCode(next)) || getCode(next) == '#')) {
            next = getCode(next) == '#' ? findIndexAfter('\n', next) : next + 1;
        }
        return next;
    }

    private int findIndexAfter(char terminator, int startIndex) {
        int found = pattern.indexOf(terminator, startIndex);
        return found < 0 ? pattern.length() : found + 1;
    }

    private String readUntil(String terminator) {
        int endIndex = pattern.indexOf(terminator, index);
        if (endIndex < 0) {
            throw createError("missing " + terminator);
        }
        String text = pattern.substring(index, endIndex);
        index = endIndex + terminator.length();
        return text;
    }

    private boolean skipText(String text) {
        boolean isPresent = pattern.startsWith(text, index);
        index += isPresent ? text.length() : 0;
        return isPresent;
    }

    private int readCode() {
        int code = peekCode();
        if (code == END) {
            throw createError("the pattern ends within brackets or an escape");
        }
        index += Character.charCount(code);
        return code;
    }

    private int peekCode() {
        return getCode(index);
    }

    private int getCode(int codeIndex) {
        return codeIndex < pattern.length() ? pattern.codePointAt(codeIndex) : END;
    }

    private static CarpoolException createError(String reason) {
        return fail(INVALID_REGULAR_EXPRESSION, "invalid regular expression: %s", reason);
    }
}
