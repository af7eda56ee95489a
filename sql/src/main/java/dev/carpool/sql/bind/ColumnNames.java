package dev.carpool.sql.bind;

import dev.carpool.sql.parser.Node;
import dev.carpool.sql.parser.Query;
import dev.carpool.sql.parser.QueryBody;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** Derives the name of an output column that has no alias, as PostgreSQL's {@code FigureColname} does. */
final class ColumnNames {
    private ColumnNames() {}

    static String derive(Node node) {
        return findStrongName(node).orElseGet(() -> getWeakName(node));
    }

    /** Returns a name that an enclosing cast or CASE keeps. */
    private static Optional<String> findStrongName(Node node) {
        return switch (node) {
            case Node.Name name -> Optional.of(name.parts().getLast());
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

    private static String getWeakName(Node node) {
        return switch (node) {
            case Node.Cast cast -> cast.typeName();
            case Node.Construct construct when construct.form() == Node.Form.CASE -> "case";
            case Node.Construct construct
            when Set.of(Node.Form.COLLATE, Node.Form.SUBSCRIPT, Node.Form.SLICE).contains(construct.form()) ->
                getWeakName(construct.operands().getFirst());
            default -> "?column?";
        };
    }

    private static String getFirstName(QueryBody body) {
        return switch (body) {
            case Query query -> getFirstName(query.body());
            case QueryBody.SetOperation operation -> getFirstName(operation.left());
            case QueryBody.ValuesList _ -> "column1";
            case QueryBody.Select select ->
                select.items().stream()
                        .findFirst()
                        .map(item -> item.alias() != null ? item.alias() : derive(item.value()))
                        .orElse("?column?");
        };
    }
}
