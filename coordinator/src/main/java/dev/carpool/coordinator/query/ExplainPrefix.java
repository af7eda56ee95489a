package dev.carpool.coordinator.query;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.List;
import java.util.Set;

/** A statement, separated into its {@code EXPLAIN [ANALYZE]} prefix and the query. */
record ExplainPrefix(ExplainMode mode, String query) {
    private static final List<ResultColumn> PLAN_COLUMNS = List.of(new ResultColumn("QUERY PLAN", SqlType.TEXT));
    private static final Set<String> QUERY_STARTS = Set.of("select", "with", "values", "table", "(");
    private static final Set<String> FALSE_VALUES = Set.of("false", "off", "0");
    /** Options that have no effect on a Carpool plan, with their values and separators. */
    private static final Set<String> IGNORED_OPTIONS = Set.of(
            "verbose", "costs", "buffers", "timing", "summary", "format", "text", "true", "on", "1", "false", "off",
            "0", ",");

    static ExplainPrefix parse(String sql) {
        if (!new Lexer(sql).readToken().is("explain")) {
            return new ExplainPrefix(ExplainMode.NONE, sql);
        }
        List<Token> tokens = Lexer.tokenize(sql);
        boolean isAnalyze = false;
        int index = 1;
        if (getText(tokens, 1).equals("(") && !QUERY_STARTS.contains(getText(tokens, 2))) {
            for (index = 2; !getText(tokens, index).equals(")"); index++) {
                String option = getText(tokens, index);
                if (isAnalyzeKeyword(option)) {
                    isAnalyze = !FALSE_VALUES.contains(getText(tokens, index + 1));
                } else if (!IGNORED_OPTIONS.contains(option)) {
                    throw new CarpoolException(
                            ErrorCode.FEATURE_NOT_SUPPORTED,
                            "EXPLAIN option \"%s\" is not supported".formatted(option));
                }
            }
            index++;
        } else {
            isAnalyze = isAnalyzeKeyword(getText(tokens, index));
            index += isAnalyze ? 1 : 0;
            index += getText(tokens, index).equals("verbose") ? 1 : 0;
        }
        return new ExplainPrefix(
                isAnalyze ? ExplainMode.ANALYZE : ExplainMode.PLAN,
                sql.substring(getToken(tokens, index).start()));
    }

    /** Returns the columns of the answer to a query that has queryColumns. */
    static List<ResultColumn> getResultColumns(ExplainMode mode, List<ResultColumn> queryColumns) {
        return mode == ExplainMode.NONE ? queryColumns : PLAN_COLUMNS;
    }

    private static boolean isAnalyzeKeyword(String word) {
        return word.equals("analyze") || word.equals("analyse");
    }

    private static String getText(List<Token> tokens, int index) {
        return getToken(tokens, index).text();
    }

    private static Token getToken(List<Token> tokens, int index) {
        if (index >= tokens.size()) {
            throw new CarpoolException(ErrorCode.SYNTAX_ERROR, "syntax error at end of input");
        }
        return tokens.get(index);
    }
}
