package dev.carpool.gateway.session;

import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.coordinator.query.SqlLexer;
import dev.carpool.coordinator.query.SqlToken;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.session.SessionStatement.Assign;
import dev.carpool.gateway.session.SessionStatement.Begin;
import dev.carpool.gateway.session.SessionStatement.Close;
import dev.carpool.gateway.session.SessionStatement.Deallocate;
import dev.carpool.gateway.session.SessionStatement.Declare;
import dev.carpool.gateway.session.SessionStatement.DiscardAll;
import dev.carpool.gateway.session.SessionStatement.Empty;
import dev.carpool.gateway.session.SessionStatement.End;
import dev.carpool.gateway.session.SessionStatement.Fetch;
import dev.carpool.gateway.session.SessionStatement.NoOperation;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.Release;
import dev.carpool.gateway.session.SessionStatement.ResetAll;
import dev.carpool.gateway.session.SessionStatement.RollbackTo;
import dev.carpool.gateway.session.SessionStatement.Savepoint;
import dev.carpool.gateway.session.SessionStatement.Show;
import dev.carpool.gateway.session.SessionStatement.ShowAll;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Splits a query string into statements and parses the session commands among them. */
public final class StatementParser {
    private final List<SqlToken> tokens;
    private final String sql;
    private int index;

    private StatementParser(List<SqlToken> tokens, String sql) {
        this.tokens = tokens;
        this.sql = sql;
    }

    /** Returns at least one statement. */
    public static List<SessionStatement> parseAll(String sql) {
        QueryRequest.checkSqlLength(sql);
        List<SqlToken> tokens = SqlLexer.tokenize(sql);
        List<SessionStatement> statements = new ArrayList<>();
        int start = 0;
        for (int end = 0; end <= tokens.size(); end++) {
            if (end == tokens.size() || tokens.get(end).matches(";")) {
                if (end > start) {
                    statements.add(new StatementParser(tokens.subList(start, end), sql).parseStatement());
                }
                start = end + 1;
            }
        }
        return statements.isEmpty() ? List.of(new Empty()) : statements;
    }

    private SessionStatement parseStatement() {
        SqlToken first = readToken();
        SessionStatement statement = switch (first.kind() == SqlToken.Kind.WORD ? first.text() : "") {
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
                        : new NoOperation("DISCARD " + readIdentifier().toUpperCase(Locale.ROOT));
            case "deallocate" ->
                new Deallocate(accept("all") || accept("prepare", "all") ? null : readIdentifierAfter("prepare"));
            case "declare" -> parseDeclare();
            case "fetch", "move" -> parseFetch(first.matches("move"));
            case "close" -> new Close(accept("all") ? null : readIdentifier());
            case "unlisten" -> {
                readToken();
                yield new NoOperation("UNLISTEN");
            }
            default -> {
                index--;
                yield parseQuery();
            }
        };
        if (index < tokens.size()) {
            throw createSyntaxError();
        }
        return statement;
    }

    private Query parseQuery() {
        Query query =
                new Query(sql.substring(readToken().start(), tokens.getLast().end()));
        index = tokens.size();
        return query;
    }

    private Assign parseSet() {
        if (accept("session", "characteristics", "as", "transaction")) {
            return new Assign(parseTransactionModes("default_"), false, "SET");
        }
        boolean isLocal = !accept("session") && accept("local");
        if (accept("transaction")) {
            return new Assign(parseTransactionModes(""), true, "SET");
        }
        if (accept("role") || accept("authorization")) {
            throw new CarpoolException(ErrorCode.FEATURE_NOT_SUPPORTED, "a session cannot change its user");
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
                throw createSyntaxError();
            }
        }
        boolean isDefault = accept("default") || (name.equals("timezone") && accept("local"));
        return new Assign(Map.of(name, isDefault ? Optional.empty() : Optional.of(parseValues())), isLocal, "SET");
    }

    private String parseValues() {
        List<String> values = new ArrayList<>();
        do {
            String sign = !accept("+") && accept("-") ? "-" : "";
            values.add(sign + readToken().text());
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
        return !isCommit && accept("to") ? new RollbackTo(readIdentifierAfter("savepoint")) : new End(isCommit);
    }

    private void skipTransactionKeyword() {
        if (!accept("work")) {
            accept("transaction");
        }
    }

    private Map<String, Optional<String>> parseTransactionModes(String namePrefix) {
        Map<String, Optional<String>> modes = new LinkedHashMap<>();
        while (index < tokens.size()) {
            if (accept("isolation", "level")) {
                String level = accept("serializable") ? "serializable" : readIdentifier() + " " + readIdentifier();
                modes.put(namePrefix + "transaction_isolation", Optional.of(level));
            } else if (accept("read", "only")) {
                modes.put(namePrefix + "transaction_read_only", Optional.of("on"));
            } else if (accept("read", "write")) {
                modes.put(namePrefix + "transaction_read_only", Optional.of("off"));
            } else if (!accept("deferrable") && !accept("not", "deferrable") && !accept(",")) {
                throw createSyntaxError();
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
        if (!accept("for")) {
            throw createSyntaxError();
        }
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
            } else if (index < tokens.size() && tokens.get(index).text().matches("[0-9]{1,18}")) {
                rowCount = Long.parseLong(readToken().text());
            }
        }
        return new Fetch(accept("from") ? readIdentifier() : readIdentifierAfter("in"), rowCount, isMove);
    }

    /** Consumes the given keywords or symbols if they all come next. */
    private boolean accept(String... words) {
        for (int offset = 0; offset < words.length; offset++) {
            if (index + offset >= tokens.size() || !tokens.get(index + offset).matches(words[offset])) {
                return false;
            }
        }
        index += words.length;
        return true;
    }

    private String readIdentifierAfter(String optionalKeyword) {
        accept(optionalKeyword);
        return readIdentifier();
    }

    private String readIdentifier() {
        if (index < tokens.size() && !tokens.get(index).isIdentifier()) {
            throw createSyntaxError();
        }
        return readToken().text();
    }

    private SqlToken readToken() {
        if (index == tokens.size()) {
            throw createSyntaxError();
        }
        return tokens.get(index++);
    }

    private CarpoolException createSyntaxError() {
        return new CarpoolException(
                ErrorCode.SYNTAX_ERROR,
                index == tokens.size()
                        ? "syntax error at end of input"
                        : "syntax error at or near \"%s\""
                                .formatted(tokens.get(index).text()));
    }
}
