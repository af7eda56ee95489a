package dev.carpool.sql.value;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The character classes of regular expressions, as in the C locale. */
final class RegexClasses {
    private RegexClasses() {}

    static @Nullable IntPredicate findClass(String name) {
        return switch (name) {
            case "alnum" -> RegexClasses::isAlphanumeric;
            case "alpha" -> RegexClasses::isLetter;
            case "ascii" -> code -> code < 0x80;
            case "blank" -> code -> code == ' ' || code == '\t';
            case "cntrl" -> Character::isISOControl;
            case "digit" -> RegexClasses::isDigit;
            case "graph" -> code -> code > ' ' && code <= '~';
            case "lower" -> code -> code >= 'a' && code <= 'z';
            case "print" -> code -> code >= ' ' && code <= '~';
            case "punct" -> code -> code > ' ' && code <= '~' && !isAlphanumeric(code);
            case "space" -> RegexClasses::isSpace;
            case "upper" -> code -> code >= 'A' && code <= 'Z';
            case "word" -> RegexClasses::isWord;
            case "xdigit" -> code -> code < 0x80 && Character.digit(code, 16) >= 0;
            default -> null;
        };
    }

    /** Returns the class of an escape such as {@code \d}, or null if {@code letter} names none. */
    static @Nullable IntPredicate findShorthand(int letter) {
        return switch (letter) {
            case 'd' -> RegexClasses::isDigit;
            case 'D' -> code -> !isDigit(code);
            case 's' -> RegexClasses::isSpace;
            case 'S' -> code -> !isSpace(code);
            case 'w' -> RegexClasses::isWord;
            case 'W' -> code -> !isWord(code);
            default -> null;
        };
    }

    /** Returns the constraint of an escape such as {@code \m}, or null if {@code letter} names none. */
    static RegexNode.@Nullable PositionTest findConstraint(int letter) {
        return switch (letter) {
            case 'A' -> (_, index) -> index == 0;
            case 'Z' -> (text, index) -> index == text.length();
            case 'm' -> (text, index) -> !isWordAt(text, index - 1) && isWordAt(text, index);
            case 'M' -> (text, index) -> isWordAt(text, index - 1) && !isWordAt(text, index);
            case 'y' -> (text, index) -> isWordAt(text, index - 1) != isWordAt(text, index);
            case 'Y' -> (text, index) -> isWordAt(text, index - 1) == isWordAt(text, index);
            default -> null;
        };
    }

    static int swapCase(int code) {
        return isLetter(code) ? code ^ ('a' - 'A') : code;
    }

    static boolean isLetter(int code) {
        return (code >= 'a' && code <= 'z') || (code >= 'A' && code <= 'Z');
    }

    static boolean isDigit(int code) {
        return code >= '0' && code <= '9';
    }

    static boolean isAlphanumeric(int code) {
        return isLetter(code) || isDigit(code);
    }

    static boolean isSpace(int code) {
        return code == ' ' || (code >= '\t' && code <= '\r');
    }

    private static boolean isWord(int code) {
        return isAlphanumeric(code) || code == '_';
    }

    private static boolean isWordAt(String text, int index) {
        return index >= 0 && index < text.length() && isWord(text.charAt(index));
    }
}
