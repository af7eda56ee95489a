package dev.carpool.gateway.copy;

import static dev.carpool.sql.value.SqlErrors.fail;
import static dev.carpool.sql.value.SqlErrors.unsupported;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.TokenCursor;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The options of a COPY statement.
 *
 * @param forcedQuoteColumns the names in FORCE_QUOTE, or {@code *}
 * @param matchesHeader whether the header must have the columns' names
 */
public record CopyFormat(
        Kind kind,
        boolean hasHeader,
        char delimiter,
        String nullText,
        char quote,
        char escape,
        List<String> forcedQuoteColumns,
        boolean matchesHeader,
        Charset charset,
        List<String> forcedNullColumns,
        List<String> forcedNotNullColumns) {
    /** The signature, the flags and the length of the header extension of the binary format, in ISO 8859-1. */
    static final String BINARY_HEADER = "PGCOPY\n\377\r\n\0" + "\0".repeat(8);

    private static final Map<Kind, Set<String>> OPTION_NAMES = Map.of(
            Kind.TEXT,
            Set.of("format", "encoding", "header", "delimiter", "null"),
            Kind.CSV,
            Set.of(
                    "format",
                    "encoding",
                    "header",
                    "delimiter",
                    "null",
                    "quote",
                    "escape",
                    "force_quote",
                    "force_null",
                    "force_not_null"),
            Kind.BINARY,
            Set.of("format", "encoding"),
            Kind.PARQUET,
            Set.of("format"));

    /** PostgreSQL's names of the encodings that COPY FROM reads, without punctuation. */
    private static final String INPUT_ENCODINGS = "utf8|latin[129]|iso8859([1-9]|1[35])|win(dows)?125[0-8]";

    /** The values of the option FORMAT. */
    public enum Kind {
        TEXT,
        CSV,
        BINARY,
        PARQUET
    }

    /** Parses the rest of a statement, in the parenthesized syntax or in that of PostgreSQL 8. */
    public static CopyFormat parse(TokenCursor tokens, boolean isInput) {
        Map<String, List<String>> options = new HashMap<>();
        tokens.accept("with");
        if (tokens.peek().is("(")) {
            tokens.parseParenthesizedList(() -> options.put(tokens.expectLabel(), readValues(tokens)));
        }
        while (!tokens.isAtEnd()) {
            if (tokens.accept("force", "quote")) {
                options.put("force_quote", tokens.parseList(() -> tokens.next().text()));
            } else if (tokens.accept("force", "null")) {
                options.put("force_null", tokens.parseList(tokens::expectLabel));
            } else if (tokens.accept("force", "not", "null")) {
                options.put("force_not_null", tokens.parseList(tokens::expectLabel));
            } else if (tokens.peek().isAnyOf("csv", "binary")) {
                options.put("format", readValues(tokens));
            } else if (tokens.accept("header")) {
                options.put("header", List.of("true"));
            } else {
                String name = tokens.expectLabel();
                tokens.accept("as");
                options.put(name, readValues(tokens));
            }
        }
        // It only tunes PostgreSQL's storage.
        options.remove("freeze");
        return create(options, isInput);
    }

    /** Returns the columns that FORCE_NULL and FORCE_NOT_NULL name. */
    public List<String> getOptionColumnNames() {
        return Stream.concat(forcedNullColumns.stream(), forcedNotNullColumns.stream())
                .distinct()
                .toList();
    }

    private static List<String> readValues(TokenCursor tokens) {
        if (tokens.isAtEnd()) {
            throw tokens.createSyntaxError();
        }
        if (tokens.peek().is("(")) {
            return tokens.parseParenthesizedList(tokens::expectLabel);
        }
        return List.of(tokens.peek().isAnyOf(",", ")") ? "true" : tokens.next().text());
    }

    private static CopyFormat create(Map<String, List<String>> options, boolean isInput) {
        BinaryOperator<String> getOption = (name, fallback) ->
                options.getOrDefault(name, List.of(fallback)).getFirst();
        Kind kind = Kind.valueOf(
                checkValue("format", getOption.apply("format", "text"), "text|csv|binary" + (isInput ? "" : "|parquet"))
                        .toUpperCase(Locale.ROOT));
        for (String name : options.keySet()) {
            if (!OPTION_NAMES.getOrDefault(kind, Set.of()).contains(name)
                    || name.matches(isInput ? "force_quote" : "force.*null")) {
                throw unsupported("COPY option \"%s\" in format %s".formatted(name, kind));
            }
        }
        boolean isCsv = kind == Kind.CSV;
        String encoding = checkValue(
                "encoding",
                getOption.apply("encoding", "utf8").toLowerCase(Locale.ROOT).replaceAll("[-_]", ""),
                isInput ? INPUT_ENCODINGS : "utf8");
        String header = checkValue(
                "header", getOption.apply("header", "false"), "(?i)true|on|1|false|off|0" + (isInput ? "|match" : ""));
        String character = "[\\p{ASCII}&&[^\\r\\n]]";
        String quote = checkValue("quote", getOption.apply("quote", "\""), character);
        String delimiter = checkValue(
                "delimiter",
                getOption.apply("delimiter", isCsv ? "," : "\t"),
                "(?!" + (isCsv ? Pattern.quote(quote) : "[\\\\.a-z0-9]") + ")" + character);
        String nullText = getOption.apply("null", isCsv ? "" : "\\N");
        checkValue("null", nullText, "[^\\r\\n" + Pattern.quote(isCsv ? delimiter + quote : delimiter) + "]*");
        return new CopyFormat(
                kind,
                header.matches("(?i)true|on|1|match"),
                delimiter.charAt(0),
                nullText,
                quote.charAt(0),
                checkValue("escape", getOption.apply("escape", quote), character)
                        .charAt(0),
                options.getOrDefault("force_quote", List.of()),
                header.equalsIgnoreCase("match"),
                Charset.forName(encoding.replaceFirst("^win(dows)?", "windows-").replaceFirst("^iso8859", "iso-8859-")),
                options.getOrDefault("force_null", List.of()),
                options.getOrDefault("force_not_null", List.of()));
    }

    private static String checkValue(String name, String value, String regex) {
        if (!value.matches(regex)) {
            throw fail(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "invalid or unsupported value for COPY option \"%s\": \"%s\"",
                    name,
                    value);
        }
        return value;
    }
}
