package dev.carpool.storage.load;

import java.io.IOException;
import java.io.Reader;

/** Finds unquoted fields, which the CSV parser does not tell from quoted ones. */
final class CsvQuoting {
    private CsvQuoting() {}

    /** Returns whether every field under a name of {@code header} is quoted. Rows of separators only do not count. */
    static boolean isAllQuoted(Reader reader, char separator, Header header) throws IOException {
        int fieldIndex = 0;
        boolean isInQuotes = false;
        boolean isFieldQuoted = false;
        boolean hasContent = false;
        boolean hasUnquotedField = false;
        int character;
        do {
            character = reader.read();
            boolean isLineEnd = character < 0 || character == '\n' || character == '\r';
            if (character == '"') {
                isInQuotes = !isInQuotes;
                isFieldQuoted = true;
                hasContent = true;
            } else if (!isInQuotes && (isLineEnd || character == separator)) {
                hasUnquotedField |= !isFieldQuoted
                        && fieldIndex < header.names().size()
                        && !header.names().get(fieldIndex).isBlank();
                if (hasUnquotedField && hasContent) {
                    return false;
                }
                isFieldQuoted = false;
                fieldIndex = isLineEnd ? 0 : fieldIndex + 1;
                hasContent &= !isLineEnd;
                hasUnquotedField &= !isLineEnd;
            } else if (!isInQuotes) {
                hasContent |= !Character.isWhitespace(character);
            }
        } while (character >= 0);
        return true;
    }
}
