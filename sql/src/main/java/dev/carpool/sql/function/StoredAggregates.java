package dev.carpool.sql.function;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import java.util.regex.Pattern;

/** Tells which stored aggregates an upgrade can outdate. */
public final class StoredAggregates {
    private static final Pattern CALL_ID = Pattern.compile(JavaCall.SQL_FUNCTION_NAME + "\\('([^']++)'");

    private StoredAggregates() {}

    /**
     * Returns whether a definition may call a function of {@link PostgresFunctions}. The correction of such a function changes
     * the aggregate rows, but not the definition that identifies them.
     */
    public static boolean callsJavaFunction(AggregateDefinition definition) {
        return Json.toText(definition).contains(JavaCall.SQL_FUNCTION_NAME + "(");
    }

    /** Returns whether a definition depends on other time zone rules than the bundled ones. No query can use it again. */
    public static boolean hasOtherZoneRules(AggregateDefinition definition) {
        // The tree also has the expressions of the definition's source.
        return callsJavaFunction(definition)
                && Json.MAPPER.valueToTree(definition).findParents("template").stream()
                        .anyMatch(node -> hasOtherZoneRules(Json.MAPPER.convertValue(node, Expression.class)));
    }

    private static boolean hasOtherZoneRules(Expression expression) {
        return (expression instanceof Call call
                        && CALL_ID.matcher(call.template())
                                .results()
                                .anyMatch(id -> hasOtherZoneRules(id.group(1), call)))
                || expression.getChildren().stream().anyMatch(StoredAggregates::hasOtherZoneRules);
    }

    private static boolean hasOtherZoneRules(String id, Call call) {
        try {
            JavaCall stored = JavaCall.parseId(id);
            // Releases up to 77df4f52 used the JDK's rules, and recorded no digest.
            return stored.argumentDigest().isEmpty()
                    && ZoneDependencies.findArgumentDigest(stored.function().getName(), call.arguments(), call.type())
                            .isPresent();
        } catch (CarpoolException _) {
            return true;
        }
    }
}
