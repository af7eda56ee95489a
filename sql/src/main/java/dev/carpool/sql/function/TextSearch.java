package dev.carpool.sql.function;

import dev.carpool.sql.value.EvaluationBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Searches texts within the {@link EvaluationBudget}. */
final class TextSearch {
    /** Up to this length of the second operand, a direct search is linear with a small factor. */
    private static final int MAX_DIRECT_LENGTH = 64;

    private TextSearch() {}

    /** Like {@link String#indexOf(String, int)}, whose worst case takes the product of both lengths without a check. */
    static int findIndex(String text, String needle, int startIndex) {
        if (needle.length() <= MAX_DIRECT_LENGTH) {
            return text.indexOf(needle, startIndex);
        }
        String prefix = needle.substring(0, MAX_DIRECT_LENGTH);
        int index = text.indexOf(prefix, startIndex);
        while (index >= 0 && !text.startsWith(needle, index)) {
            EvaluationBudget.checkDeadline();
            index = text.indexOf(prefix, index + 1);
        }
        return index;
    }

    /** Returns the start indexes of the occurrences that do not overlap. An empty needle has none. */
    static IntStream findOccurrences(String text, String needle) {
        return IntStream.iterate(
                needle.isEmpty() ? -1 : findIndex(text, needle, 0),
                index -> index >= 0,
                index -> findIndex(text, needle, index + needle.length()));
    }

    static List<String> splitText(String text, String delimiter) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (var indexes = findOccurrences(text, delimiter).iterator(); indexes.hasNext(); ) {
            int index = indexes.nextInt();
            EvaluationBudget.reserveElements(parts.size());
            parts.add(text.substring(start, index));
            start = index + delimiter.length();
        }
        parts.add(text.substring(start));
        return parts;
    }

    static String replaceText(String text, String needle, String replacement) {
        StringBuilder result = new StringBuilder();
        int start = 0;
        for (var indexes = findOccurrences(text, needle).iterator(); indexes.hasNext(); ) {
            int index = indexes.nextInt();
            result.append(text, start, index).append(replacement);
            start = index + needle.length();
            StringFunctions.checkGrowth(result.length(), start);
        }
        return result.append(text, start, text.length()).toString();
    }

    /** Returns a test for the code points of {@code characters} that takes constant time. */
    static IntPredicate createMembershipTest(String characters) {
        return characters.length() <= MAX_DIRECT_LENGTH
                ? codePoint -> characters.indexOf(codePoint) >= 0
                : characters.codePoints().boxed().collect(Collectors.toSet())::contains;
    }
}
