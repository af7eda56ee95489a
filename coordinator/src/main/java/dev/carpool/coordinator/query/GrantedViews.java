package dev.carpool.coordinator.query;

import dev.carpool.coordinator.log.Submission;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.RoleContext;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Withholds what could describe the rows or the filter that a granted view hides from a query's user. */
final class GrantedViews {
    /** What runs instead of EXPLAIN: a plan has the view's conditions, and the sizes of its inputs. */
    static final CompiledQuery HIDDEN_PLAN = new CompiledQuery(
            List.of(),
            "SELECT 'The plan is hidden, because the query reads a view with its owner''s rights'",
            Map.of(),
            List.of(new ResultColumn("QUERY PLAN", SqlType.TEXT)));

    private GrantedViews() {}

    static boolean hasGrantedView(Submission submission) {
        RoleContext roles = submission.context().namespace().roles();
        return roles != null && !roles.ownersByName().isEmpty();
    }

    /** Returns an error's text, unless it can quote a value: the view's own expressions may fail on a hidden row. */
    static String formatError(Submission submission, CarpoolException error) {
        return hasGrantedView(submission) && error.getCode().getSqlState().matches("(2[12]|XX).*")
                ? "%s; the details are hidden, because the query reads a view with its owner's rights"
                        .formatted(
                                error.getCode().name().toLowerCase(Locale.ROOT).replace('_', ' '))
                : error.getMessage();
    }
}
