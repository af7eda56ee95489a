package dev.carpool.storage;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Gives DuckDB's errors, which carry only a message, the SQLSTATE that PostgreSQL reports for the same cause. */
public final class DuckDbErrors {
    /** The driver wraps an execution error in this one when the statement was already pending. */
    private static final Pattern PENDING_RESULT_PREFIX =
            Pattern.compile("^.*Attempting to execute an unsuccessful or closed pending query result\\s+Error: ");

    private static final Pattern ERROR = Pattern.compile("([A-Za-z ]+) Error: (.*)", Pattern.DOTALL);
    private static final Pattern SQL_EXCERPT = Pattern.compile("\\s+LINE \\d+: .*", Pattern.DOTALL);

    /** Raised by {@code error('22012: message')}, or by a Java function whose exception has such a message. */
    private static final Pattern RAISED = Pattern.compile("(?:^|: )([0-9][0-9A-Z]{4}|XX00[01]): (.*)", Pattern.DOTALL);

    private static final Pattern STACK_TRACE = Pattern.compile("\\R\\tat .*", Pattern.DOTALL);

    /** The first matching rule applies. Each pattern is searched in "type: detail". */
    private static final List<Rule> RULES = List.of(
            new Rule("^INTERRUPT:", ErrorCode.QUERY_CANCELED),
            new Rule("^Out of Memory:", ErrorCode.OUT_OF_MEMORY),
            new Rule(
                    "^(IO|TransactionContext|FATAL):.*(No space left on device|Disk quota exceeded)",
                    ErrorCode.DISK_FULL),
            new Rule(
                    "(?s)^(TransactionContext|FATAL):.*(Input/output error|Read-only file system|fsync failed!|Could not fsync)",
                    ErrorCode.IO_ERROR),
            new Rule("^(IO|FATAL):.*(?i:corrupt|checksum)", ErrorCode.DATA_CORRUPTED),
            new Rule("^IO:", ErrorCode.IO_ERROR),
            new Rule(
                    "^(Conversion|Out of Range): (Date|date|Timestamp|timestamp|time).* out of range",
                    ErrorCode.DATETIME_FIELD_OVERFLOW),
            new Rule("^Out of Range:.*(?i:interval)", ErrorCode.DATETIME_FIELD_OVERFLOW),
            new Rule("^Conversion: invalid (date|time|timestamp) field", ErrorCode.INVALID_DATETIME_FORMAT),
            new Rule("^Conversion: Could not convert string .* to INTERVAL", ErrorCode.INVALID_DATETIME_FORMAT),
            new Rule(
                    "^Conversion: Could not convert string [\"']\\s*[-+]?[0-9]+[\"'] to (INT|DECIMAL)",
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE),
            new Rule("^Conversion: Could not convert string", ErrorCode.INVALID_TEXT_REPRESENTATION),
            new Rule("^Conversion: Unimplemented type for cast", ErrorCode.CANNOT_COERCE),
            new Rule(
                    "^Conversion:.*(out of range|Could not cast value|Failed to cast decimal value)",
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE),
            new Rule("^Conversion:", ErrorCode.DATA_EXCEPTION),
            new Rule("^Out of Range: cannot take logarithm", ErrorCode.INVALID_ARGUMENT_FOR_LOGARITHM),
            new Rule("^Out of Range: cannot take square root", ErrorCode.INVALID_ARGUMENT_FOR_POWER_FUNCTION),
            new Rule("^(Out of Range|Decimal):", ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE),
            new Rule("^Divide by Zero:", ErrorCode.DIVISION_BY_ZERO),
            new Rule("^Invalid Input: More than one row returned by a subquery", ErrorCode.CARDINALITY_VIOLATION),
            new Rule("^Invalid Input:.*(?i:overflow)", ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE),
            new Rule("^Invalid Input:", ErrorCode.INVALID_PARAMETER_VALUE),
            new Rule("^Constraint: NOT NULL", ErrorCode.NOT_NULL_VIOLATION),
            new Rule("^Constraint: (Duplicate key|PRIMARY KEY)", ErrorCode.UNIQUE_VIOLATION),
            new Rule("^Constraint:", ErrorCode.CHECK_VIOLATION),
            new Rule("^(Parser|Binder): Max expression depth", ErrorCode.STATEMENT_TOO_COMPLEX),
            new Rule("^(Parser|Syntax):", ErrorCode.SYNTAX_ERROR),
            new Rule("^Catalog: Table with name", ErrorCode.UNDEFINED_TABLE),
            new Rule("^(Catalog: .*Function with name|Binder: No function matches)", ErrorCode.UNDEFINED_FUNCTION),
            new Rule("^Not implemented:", ErrorCode.FEATURE_NOT_SUPPORTED),
            new Rule("^Permission:", ErrorCode.INSUFFICIENT_PRIVILEGE));

    /** Anchored, because the rest of a message can quote a user's text. */
    private static final Pattern STORAGE_FAILURE = Pattern.compile(
            "(Invalid Input Error: Attempting to execute an unsuccessful or closed pending query result\\s+Error: )?"
                    + "(FATAL Error: |(IO|TransactionContext) Error: .*(No space left on device|Input/output error"
                    + "|Read-only file system|Disk quota exceeded|Corrupt database file|Could not read enough bytes|Could not fsync))");

    private record Rule(Pattern pattern, ErrorCode code) {
        Rule(String regex, ErrorCode code) {
            this(Pattern.compile(regex), code);
        }
    }

    private DuckDbErrors() {}

    /** Returns whether an error or its cause shows a full or damaged disk, or that DuckDB has invalidated a database. */
    static boolean isStorageFailure(Throwable error) {
        return Stream.iterate(error, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof SQLException
                        && STORAGE_FAILURE
                                .matcher(String.valueOf(cause.getMessage()))
                                .lookingAt());
    }

    /** Translates an error. The message omits the excerpt of generated SQL, which stays in the cause. */
    public static CarpoolException translate(SQLException exception) {
        String message = PENDING_RESULT_PREFIX
                .matcher(String.valueOf(exception.getMessage()))
                .replaceFirst("");
        Matcher error = ERROR.matcher(SQL_EXCERPT.matcher(message).replaceFirst(""));
        if (!error.find()) {
            return new CarpoolException(ErrorCode.INTERNAL_ERROR, message, exception);
        }
        String type = error.group(1).strip();
        String detail = error.group(2);
        Matcher raised = RAISED.matcher(detail);
        if (type.equals("Invalid Input") && raised.find()) {
            for (ErrorCode code : ErrorCode.values()) {
                if (code.getSqlState().equals(raised.group(1))) {
                    return new CarpoolException(
                            code, STACK_TRACE.matcher(raised.group(2)).replaceFirst(""), exception);
                }
            }
        }
        ErrorCode code = RULES.stream()
                .filter(rule -> rule.pattern().matcher(type + ": " + detail).find())
                .map(Rule::code)
                .findFirst()
                .orElse(ErrorCode.INTERNAL_ERROR);
        return new CarpoolException(code, detail, exception);
    }
}
