package dev.carpool.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.sql.value.ZoneDatabase;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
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

    /**
     * Returns a definition of releases up to 77df4f52, which used the JDK's time zones, as this release compiles it. It is empty unless
     * each of its zones has the same offsets at all times in this node's JDK and in the bundled database.
     */
    public static Optional<AggregateDefinition> upgradeZones(AggregateDefinition definition) {
        JsonNode tree = Json.MAPPER.valueToTree(definition);
        try {
            for (JsonNode node : tree.findParents("template")) {
                upgradeCalls(node);
            }
        } catch (CarpoolException _) {
            return Optional.empty();
        }
        return Optional.of(Json.MAPPER.convertValue(tree, AggregateDefinition.class))
                .filter(upgraded -> !hasOtherZoneRules(upgraded));
    }

    /** Replaces the ids in the templates of a call and its arguments. */
    private static void upgradeCalls(JsonNode node) {
        if (Json.MAPPER.convertValue(node, Expression.class) instanceof Call call) {
            ((ObjectNode) node)
                    .put(
                            "template",
                            CALL_ID.matcher(call.template())
                                    .replaceAll(id -> Matcher.quoteReplacement(
                                            id.group().replace(id.group(1), upgradeId(id.group(1), call)))));
            node.forEach(child -> child.findParents("template").forEach(StoredAggregates::upgradeCalls));
        }
    }

    /** Leaves the zones whose offsets differ as they are. to_char can also print abbreviations, which are not compared. */
    private static String upgradeId(String id, Call call) {
        List<String> parts = new ArrayList<>(List.of(id.split(" ", -1)));
        if (parts.get(1).contains("@") || call.name().equals("to_char")) {
            return id;
        }
        ZoneDatabase.findEqualToJdkZone(parts.get(1)).ifPresent(zone -> parts.set(1, zone.getId()));
        String functionName =
                JavaCall.parseId(String.join(" ", parts)).function().getName();
        ZoneDependencies.findArgumentDigest(functionName, call.arguments(), call.type())
                .filter(digest -> call.arguments().stream()
                        .anyMatch(argument -> Literals.findValue(argument) instanceof String name
                                && ZoneDatabase.findEqualToJdkZone(name)
                                        .flatMap(ZoneDatabase::findDigest)
                                        .equals(Optional.of(digest))))
                .ifPresent(digest -> parts.set(1, parts.get(1) + "@" + digest));
        return String.join(" ", parts);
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
