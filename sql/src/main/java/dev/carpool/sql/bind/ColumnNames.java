package dev.carpool.sql.bind;

import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.QueryBody;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Derives the name of an output column that has no alias, as PostgreSQL's {@code FigureColname} does. */
final class ColumnNames {
    /** The name of a subquery that selects {@code *} is known only once it is bound. */
    private final IdentityHashMap<Query, String> boundNames = new IdentityHashMap<>();

    void recordName(Query subquery, String columnName) {
        boundNames.put(subquery, columnName);
    }

    String derive(Node node) {
        return findStrongName(node).orElseGet(() -> getWeakName(node));
    }

    /** Returns a name that an enclosing cast or CASE keeps. */
    private Optional<String> findStrongName(Node node) {
        return switch (node) {
            case Node.Name name -> Optional.of(name.parts().getLast());
            case Node.Star star
            when !star.qualifier().isEmpty() -> Optional.of(star.qualifier().getLast());
            case Node.FunctionCall call -> Optional.of(call.name());
            case Node.Cast cast -> findStrongName(cast.value());
            case Node.Subquery subquery ->
                Optional.of(
                        subquery.kind() == Node.SubqueryKind.SCALAR
                                ? getFirstName(subquery.query())
                                : subquery.kind().name().toLowerCase(Locale.ROOT));
            case Node.Construct(Node.Form form, List<Node> operands) ->
                switch (form) {
                    case CASE -> findStrongName(operands.getLast());
                    case COLLATE, SUBSCRIPT, SLICE -> findStrongName(operands.getFirst());
                    case ARRAY -> Optional.of("array");
                    default -> Optional.empty();
                };
            default -> Optional.empty();
        };
    }

    private String getWeakName(Node node) {
        return switch (node) {
            case Node.Cast cast -> cast.typeName();
            case Node.Construct construct when construct.form() == Node.Form.CASE -> "case";
            case Node.Construct construct
            when Set.of(Node.Form.COLLATE, Node.Form.SUBSCRIPT, Node.Form.SLICE).contains(construct.form()) ->
                getWeakName(construct.operands().getFirst());
            default -> "?column?";
        };
    }

    private String getFirstName(QueryBody body) {
        return switch (body) {
            case Query query -> Objects.requireNonNullElseGet(boundNames.get(query), () -> getFirstName(query.body()));
            case QueryBody.SetOperation operation -> getFirstName(operation.left());
            case QueryBody.ValuesList _ -> "column1";
            case QueryBody.Select select ->
                select.items().stream()
                        .findFirst()
                        .filter(item -> !(item.value() instanceof Node.Star))
                        .map(item -> item.alias() != null ? item.alias() : derive(item.value()))
                        .orElse("?column?");
        };
    }
}
