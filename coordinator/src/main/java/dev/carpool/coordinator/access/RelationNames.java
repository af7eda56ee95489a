package dev.carpool.coordinator.access;

import dev.carpool.core.query.RelationName;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.core.syntax.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Finds the relations that a query can name, from its tokens alone. */
final class RelationNames {
    private RelationNames() {}

    /** Returns every name that starts an item of a FROM clause, and possibly a few others. */
    static Set<RelationName> findNames(String sql) {
        List<Token> tokens = Lexer.tokenize(sql);
        Set<RelationName> names = new HashSet<>();
        Deque<Boolean> enclosingStates = new ArrayDeque<>();
        boolean isInFrom = false;
        for (int index = 1; index < tokens.size(); index++) {
            Token previous = tokens.get(index - 1);
            if (previous.is("(")) {
                enclosingStates.push(isInFrom);
            } else if (previous.is(")") && !enclosingStates.isEmpty()) {
                isInFrom = enclosingStates.pop();
            } else if (index < 2 || !tokens.get(index - 2).isAnyOf(".", "as")) {
                isInFrom &= !previous.isAnyOf("select", "where")
                        && !(previous.isAnyOf("group", "order")
                                && tokens.get(index).is("by"));
            }
            isInFrom |= previous.isAnyOf("from", "join", "table");
            if (isInFrom
                    && tokens.get(index).isIdentifier()
                    && previous.isAnyOf("from", "join", "table", "only", "lateral", ",", "(")) {
                List<String> parts = new ArrayList<>(List.of(tokens.get(index).text()));
                for (int next = index + 2;
                        next < tokens.size() && tokens.get(next - 1).is(".");
                        next += 2) {
                    parts.add(tokens.get(next).text());
                }
                RelationName.parse(parts).ifPresent(names::add);
            }
        }
        return names;
    }
}
