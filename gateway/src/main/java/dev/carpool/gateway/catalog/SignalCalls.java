package dev.carpool.gateway.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls of pg_cancel_backend and pg_terminate_backend in a catalog query. The catalog's functions only return their
 * argument, and the signals are sent for the finished result, so no plan can signal a session that a filter excludes.
 *
 * @param terminatesByColumn by the index of each result column that is such a call
 */
record SignalCalls(Map<Integer, Boolean> terminatesByColumn) {
    private static final String TERMINATE_NAME = "pg_terminate_backend";
    private static final Set<String> NAMES = Set.of("pg_cancel_backend", TERMINATE_NAME);

    /** Throws FEATURE_NOT_SUPPORTED for a call that is not a whole item of the outermost select list. */
    static SignalCalls find(String sql) {
        List<Token> tokens = Lexer.tokenize(sql);
        Map<Integer, Boolean> terminatesByColumn = new HashMap<>();
        int depth = 0;
        int columnIndex = 0;
        int itemStart = -1;
        boolean hasPlainColumns = true;
        boolean hasSetOperation = false;
        for (int index = 0; index < tokens.size(); index++) {
            Token token = tokens.get(index);
            if (token.isIdentifier()
                    && NAMES.contains(token.text())
                    && index + 1 < tokens.size()
                    && tokens.get(index + 1).is("(")) {
                boolean startsItem = index == itemStart
                        || (index == itemStart + 2 && tokens.get(index - 1).is("."));
                if (itemStart < 0 || !startsItem || !hasPlainColumns || !endsItem(tokens, index + 1)) {
                    throw createError();
                }
                terminatesByColumn.put(columnIndex, token.text().equals(TERMINATE_NAME));
            }
            depth += token.isAnyOf("(", "[") ? 1 : token.isAnyOf(")", "]") ? -1 : 0;
            if (depth == 0 && token.is("select")) {
                itemStart = index + 1;
            } else if (depth == 0 && token.is(",") && itemStart >= 0) {
                columnIndex++;
                itemStart = index + 1;
            } else if (depth == 0 && token.isAnyOf("from", "where", "group", "having", "order")) {
                itemStart = -1;
            }
            hasPlainColumns &= depth > 0
                    || !token.is("*")
                    || !(index == itemStart
                            || tokens.get(Math.max(0, index - 1)).is("."));
            hasSetOperation |= depth == 0 && token.isAnyOf("union", "intersect", "except", "distinct");
        }
        if (hasSetOperation && !terminatesByColumn.isEmpty()) {
            throw createError();
        }
        return new SignalCalls(terminatesByColumn);
    }

    List<Field> replaceTypes(List<Field> fields) {
        List<Field> result = new ArrayList<>(fields);
        terminatesByColumn
                .keySet()
                .forEach(index -> result.set(index, new Field(fields.get(index).name(), WireType.of(SqlType.BOOLEAN))));
        return result;
    }

    /** Replaces each process id in rows by the result of its signal. */
    void sendSignals(List<List<@Nullable String>> rows, ClusterActivity activity, Runnable interruptionCheck) {
        for (List<@Nullable String> row : rows) {
            terminatesByColumn.forEach((index, terminates) -> {
                String processId = row.get(index);
                if (processId != null) {
                    row.set(index, activity.signalSession(Integer.parseInt(processId), terminates) ? "t" : "f");
                    interruptionCheck.run();
                }
            });
        }
    }

    /** Returns whether at most an alias with AS follows the argument list that starts at openIndex. */
    private static boolean endsItem(List<Token> tokens, int openIndex) {
        int index = openIndex + 1;
        for (int depth = 1; depth > 0 && index < tokens.size(); index++) {
            depth += tokens.get(index).is("(") ? 1 : tokens.get(index).is(")") ? -1 : 0;
        }
        return index == tokens.size() || tokens.get(index).isAnyOf(",", "as", "from", "where");
    }

    private static CarpoolException createError() {
        return new CarpoolException(
                ErrorCode.FEATURE_NOT_SUPPORTED,
                "pg_cancel_backend and pg_terminate_backend must be whole items of the outermost select list, without DISTINCT, a set operation or an earlier *");
    }
}
