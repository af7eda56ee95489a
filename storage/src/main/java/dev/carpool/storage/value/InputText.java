package dev.carpool.storage.value;

/** The character classes of PostgreSQL's input functions. Unlike those of {@link String}, they contain only ASCII. */
public final class InputText {
    private InputText() {}

    public static String stripWhitespace(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isWhitespace(text.charAt(start))) {
            start++;
        }
        while (start < end && isWhitespace(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    public static String toLowerCase(String text) {
        char[] characters = text.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            if (characters[index] >= 'A' && characters[index] <= 'Z') {
                characters[index] = Character.toLowerCase(characters[index]);
            }
        }
        return new String(characters);
    }

    static boolean isWhitespace(int character) {
        return character == ' ' || (character >= '\t' && character <= '\r');
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    static boolean isLowerCaseLetter(int character) {
        return character >= 'a' && character <= 'z';
    }
}
