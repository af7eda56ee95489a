package dev.carpool.gateway.session;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.session.SessionStatement.Assign;
import dev.carpool.gateway.session.SessionStatement.Begin;
import dev.carpool.gateway.session.SessionStatement.Close;
import dev.carpool.gateway.session.SessionStatement.Deallocate;
import dev.carpool.gateway.session.SessionStatement.Declare;
import dev.carpool.gateway.session.SessionStatement.DiscardAll;
import dev.carpool.gateway.session.SessionStatement.Empty;
import dev.carpool.gateway.session.SessionStatement.End;
import dev.carpool.gateway.session.SessionStatement.Execute;
import dev.carpool.gateway.session.SessionStatement.Fetch;
import dev.carpool.gateway.session.SessionStatement.Insert;
import dev.carpool.gateway.session.SessionStatement.NoOperation;
import dev.carpool.gateway.session.SessionStatement.Prepare;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.Release;
import dev.carpool.gateway.session.SessionStatement.ResetAll;
import dev.carpool.gateway.session.SessionStatement.RollbackTo;
import dev.carpool.gateway.session.SessionStatement.Savepoint;
import dev.carpool.gateway.session.SessionStatement.SetConfig;
import dev.carpool.gateway.session.SessionStatement.Show;
import dev.carpool.gateway.session.SessionStatement.ShowAll;
import dev.carpool.sql.parser.Keywords;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Splits a query string into statements and parses the session commands among them. */
public final class StatementParser {
    private final StatementCursor cursor;

    private StatementParser(List<Token> tokens, String sql) {
        cursor = new StatementCursor(sql, tokens);
    }

    /** Returns at least one statement. */
    public static List<SessionStatement> parseAll(String sql) {
        return Lists.map(parseSources(sql), StatementSource::statement);
    }

    /** Like {@link #parseAll}, with each statement's comments. */
    public static List<StatementSource> parseSources(String sql) {
        QueryRequest.checkSqlLength(sql);
        return parseStatements(sql, Lexer.tokenize(sql));
    }

    /** Parses the text of a Parse message. */
    public static StatementSource parsePrepared(String sql) {
        List<StatementSource> parsed = parseSources(sql);
        if (parsed.size() > 1) {
            throw new CarpoolException(
                    ErrorCode.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        return parsed.getFirst();
    }

    /** Parses a text above {@link QueryRequest#MAX_SQL_LENGTH}, which must be one INSERT with a VALUES list, as bulk loaders send it. */
    public static StatementSource parseLargeInsert(String sql) {
        List<StatementSource> statements = parseStatements(sql, new PackedTokens(sql));
        if (statements.size() != 1
                || !(statements.getFirst().statement() instanceof Insert insert)
                || insert.rows().isEmpty()) {
            QueryRequest.checkSqlLength(sql);
        }
        return statements.getFirst();
    }

    private static List<StatementSource> parseStatements(String sql, List<Token> tokens) {
        List<StatementSource> statements = new ArrayList<>();
        int start = 0;
        for (int end = 0; end <= tokens.size(); end++) {
            if (end == tokens.size() || tokens.get(end).is(";")) {
                if (end > start) {
                    List<Token> statementTokens = tokens.subList(start, end);
                    SessionStatement statement = AccessStatements.matches(statementTokens)
                            ? new SessionStatement.ChangeAccess(sql.substring(
                                    tokens.get(start).start(),
                                    tokens.get(end - 1).end()))
                            : new StatementParser(statementTokens, sql).parseStatement();
                    statements.add(StatementSource.of(statement, sql, tokens, start, end));
                }
                start = end + 1;
            }
        }
        return statements.isEmpty() ? List.of(new StatementSource(new Empty(), sql)) : statements;
    }

    private SessionStatement parseStatement() {
        Token first = cursor.readToken();
        SessionStatement statement = switch (first.type() == Token.Type.WORD ? first.text() : "") {
            case "set" -> parseSet();
            case "reset" ->
                accept("all")
                        ? new ResetAll()
                        : new Assign(Map.of(parseSettingName(), Optional.empty()), false, "RESET");
            case "show" -> accept("all") ? new ShowAll() : new Show(parseSettingName());
            case "begin" -> parseBegin("BEGIN");
            case "start" -> parseBegin("START TRANSACTION");
            case "commit", "end" -> parseEnd(true);
            case "rollback", "abort" -> parseEnd(false);
            case "savepoint" -> new Savepoint(readIdentifier());
            case "release" -> new Release(readIdentifierAfter("savepoint"));
            case "discard" ->
                accept("all")
                        ? new DiscardAll()
                        : accept("temp") || accept("temporary")
                                ? new SessionStatement.DiscardTables()
                                : new NoOperation("DISCARD " + readIdentifier().toUpperCase(Locale.ROOT));
            case "deallocate" ->
                new Deallocate(accept("all") || accept("prepare", "all") ? null : readIdentifierAfter("prepare"));
            case "prepare" -> parsePrepare();
            case "execute" -> new Execute(readIdentifier(), cursor.readOptionalList());
            case "select" -> parseSetConfig().orElseGet(() -> cursor.readQueryFrom(first));
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(first.is("move"));
            case "close" -> new Close(accept("all") ? null : readIdentifier());
            case "unlisten" -> {
                cursor.readToken();
                yield new NoOperation("UNLISTEN");
            }
            default ->
                new RelationStatementParser(cursor).parseAfter(first).orElseGet(() -> cursor.readQueryFrom(first));
        };
        if (!cursor.isAtEnd()) {
            throw cursor.createSyntaxError();
        }
        return statement;
    }

    private Prepare parsePrepare() {
        String name = readIdentifier();
        List<String> parameterTypes = cursor.readOptionalList();
        cursor.expect("as");
        return new Prepare(name, parameterTypes, parseQuery());
    }

    /** Returns an empty value if the rest of the SELECT is anything but calls of set_config. */
    private Optional<SessionStatement> parseSetConfig() {
        List<String> columnNames = new ArrayList<>();
        List<String> casts = new ArrayList<>();
        do {
            List<String> arguments = accept("set_config") || accept("pg_catalog", ".", "set_config")
                    ? cursor.readOptionalList()
                    : List.of();
            if (arguments.size() != 3) {
                return Optional.empty();
            }
            casts.add("CAST((%s) AS text), CAST((%s) AS text), CAST((%s) AS boolean)"
                    .formatted(arguments.get(0), arguments.get(1), arguments.get(2)));
            columnNames.add(accept("as") ? readIdentifier() : "set_config");
        } while (accept(","));
        return !cursor.isAtEnd()
                ? Optional.empty()
                : Optional.of(new SetConfig(columnNames, new Query("SELECT " + String.join(", ", casts))));
    }

    private Query parseQuery() {
        return cursor.readQueryFrom(cursor.readToken());
    }

    private SessionStatement parseSet() {
        if (accept("session", "characteristics", "as", "transaction")) {
            return new Assign(parseTransactionModes("default_"), false, "SET");
        }
        boolean isLocal = !accept("session") && accept("local");
        if (cursor.peek(1).is("authorization")) {
            accept("session");
        }
        if (accept("transaction")) {
            return new Assign(parseTransactionModes(""), true, "SET");
        }
        if (!cursor.peek(1).isAnyOf("to", "=", ".") && accept("role")) {
            return new Assign(
                    Map.of(SessionSettings.ROLE, Optional.of(cursor.readToken().text())), isLocal, "SET");
        }
        if (accept("authorization", "default")) {
            return new Assign(Map.of("session_authorization", Optional.empty()), isLocal, "SET");
        }
        if (accept("authorization")) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED, "a session cannot change its user; use SET ROLE");
        }
        String name;
        if (accept("time", "zone")) {
            name = "timezone";
        } else if (accept("names")) {
            name = "client_encoding";
        } else if (accept("schema")) {
            name = "search_path";
        } else {
            name = parseSettingName();
            if (!accept("to") && !accept("=")) {
                throw cursor.createSyntaxError();
            }
        }
        if (name.equals("timezone") && accept("interval")) {
            return new Assign(Map.of(name, Optional.of(parseIntervalZone())), isLocal, "SET");
        }
        boolean isDefault = accept("default") || (name.equals("timezone") && accept("local"));
        return new Assign(Map.of(name, isDefault ? Optional.empty() : Optional.of(parseValues(name))), isLocal, "SET");
    }

    /** Returns the POSIX zone of an interval east of Greenwich, as PostgreSQL shows it. A POSIX offset counts west. */
    private String parseIntervalZone() {
        String text = cursor.readToken().text().strip();
        boolean hasHour = accept("hour");
        boolean hasMinute = hasHour && accept("to");
        if (hasMinute && !accept("minute")) {
            throw cursor.createSyntaxError();
        }
        Matcher offset = Pattern.compile("([+-]?)(\\d{1,2})(?::([0-5]\\d)(?::00)?| hours?)?")
                .matcher(text);
        // PostgreSQL reads a bare number in the qualifier's last unit, or else as seconds, and HOUR drops the minutes.
        boolean isHourOnly = hasHour && !hasMinute;
        if (!offset.matches() || (isHourOnly ? text.matches(".*:(?!00)\\d+.*") : text.matches("[+-]?0?[1-9]\\d?"))) {
            throw new CarpoolException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "time zone interval \"%s\" is not hours and minutes".formatted(text));
        }
        boolean isWest = offset.group(1).equals("-");
        String digits = (offset.group(2).length() == 1 ? "0" : "")
                + offset.group(2)
                + (offset.group(3) == null || offset.group(3).equals("00") ? "" : ":" + offset.group(3));
        return isWest ? "<-" + digits + ">+" + digits : "<+" + digits + ">-" + digits;
    }

    private String parseValues(String settingName) {
        List<String> values = new ArrayList<>();
        do {
            String sign = !accept("+") && accept("-") ? "-" : "";
            String value = sign + cursor.readToken().text();
            values.add(settingName.equals("search_path") ? Keywords.quoteIfNeeded(value) : value);
        } while (accept(","));
        return String.join(", ", values);
    }

    private String parseSettingName() {
        if (accept("time", "zone")) {
            return "timezone";
        }
        if (accept("transaction", "isolation", "level")) {
            return "transaction_isolation";
        }
        if (accept("session", "authorization")) {
            return "session_authorization";
        }
        String name = readIdentifier();
        return (accept(".") ? name + "." + readIdentifier() : name).toLowerCase(Locale.ROOT);
    }

    private Begin parseBegin(String tag) {
        skipTransactionKeyword();
        return new Begin(parseTransactionModes(""), tag);
    }

    private SessionStatement parseEnd(boolean isCommit) {
        skipTransactionKeyword();
        if (!isCommit && accept("to")) {
            return new RollbackTo(readIdentifierAfter("savepoint"));
        }
        return new End(isCommit, !accept("and", "no", "chain") && accept("and", "chain"));
    }

    private void skipTransactionKeyword() {
        if (!accept("work")) {
            accept("transaction");
        }
    }

    private Map<String, Optional<String>> parseTransactionModes(String namePrefix) {
        Map<String, Optional<String>> modes = new LinkedHashMap<>();
        while (!cursor.isAtEnd()) {
            if (accept("isolation", "level")) {
                String level = accept("serializable") ? "serializable" : readIdentifier() + " " + readIdentifier();
                modes.put(namePrefix + "transaction_isolation", Optional.of(level));
            } else if (accept("read", "only")) {
                modes.put(namePrefix + "transaction_read_only", Optional.of("on"));
            } else if (accept("read", "write")) {
                modes.put(namePrefix + "transaction_read_only", Optional.of("off"));
            } else if (!accept("deferrable") && !accept("not", "deferrable") && !accept(",")) {
                throw cursor.createSyntaxError();
            }
        }
        return modes;
    }

    private Declare parseDeclare() {
        String name = readIdentifier();
        while (!accept("cursor")) {
            if (!accept("insensitive") && !accept("asensitive") && !accept("no", "scroll")) {
                throw new CarpoolException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "cursor option \"%s\" is not supported".formatted(readIdentifier()));
            }
        }
        boolean isHoldable = !accept("without", "hold") && accept("with", "hold");
        cursor.expect("for");
        return new Declare(name, isHoldable, parseQuery());
    }

    private Fetch parseFetch(boolean isMove) {
        if (Stream.of("backward", "prior", "first", "last", "absolute", "relative", "-")
                .anyMatch(this::accept)) {
            throw new CarpoolException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
        }
        long rowCount = 1;
        if (!accept("next")) {
            accept("forward");
            if (accept("all")) {
                rowCount = Long.MAX_VALUE;
            } else if (cursor.peek().text().matches("[0-9]{1,18}")) {
                rowCount = Long.parseLong(cursor.readToken().text());
            }
        }
        return new Fetch(accept("from") ? readIdentifier() : readIdentifierAfter("in"), rowCount, isMove);
    }

    private boolean accept(String... words) {
        return cursor.accept(words);
    }

    private String readIdentifierAfter(String optionalKeyword) {
        accept(optionalKeyword);
        return readIdentifier();
    }

    private String readIdentifier() {
        return cursor.expectLabel();
    }
}
