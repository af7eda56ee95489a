package dev.carpool.core.expression;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.carpool.core.catalog.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression with PostgreSQL's semantics. Structural equality identifies identical expressions, so
 * the SQL compiler produces a canonical form.
 *
 * <p>The records implement equals and hashCode, since the generated ones are slow until the optimizing compiler reaches them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "@")
public sealed interface Expression {
    SqlType type();

    default boolean isCall(String functionName) {
        return this instanceof Call call && call.name().equals(functionName);
    }

    /** Returns the direct subexpressions. */
    default List<Expression> getChildren() {
        return switch (this) {
            case Column _, Literal _ -> List.of();
            case Call call -> call.arguments();
            case Lookup lookup -> lookup.key();
        };
    }

    /** Returns this node with each direct subexpression replaced. */
    default Expression mapChildren(UnaryOperator<Expression> mapper) {
        List<Expression> children = new ArrayList<>(getChildren());
        children.replaceAll(mapper);
        if (areIdentical(children, getChildren())) {
            return this;
        }
        return switch (this) {
            case Column _, Literal _ -> this;
            case Call call -> new Call(call.name(), call.template(), children, call.type(), call.canFail());
            case Lookup lookup -> new Lookup(lookup.table(), lookup.column(), children, lookup.type());
        };
    }

    @SuppressWarnings("ReferenceEquality") // A structural comparison at each level would take quadratic time.
    private static boolean areIdentical(List<Expression> left, List<Expression> right) {
        for (int index = 0; index < left.size(); index++) {
            if (left.get(index) != right.get(index)) {
                return false;
            }
        }
        return true;
    }

    /** Returns this node and all of its descendants, parents first. */
    default Stream<Expression> streamNodes() {
        List<Expression> nodes = new ArrayList<>();
        collectNodes(nodes);
        return nodes.stream();
    }

    private void collectNodes(List<Expression> nodes) {
        nodes.add(this);
        for (Expression child : getChildren()) {
            child.collectNodes(nodes);
        }
    }

    /** A column of the input relation. */
    record Column(String name, SqlType type) implements Expression {
        @Override
        public boolean equals(@Nullable Object object) {
            return this == object
                    || (object instanceof Column other && name.equals(other.name) && type.equals(other.type));
        }

        @Override
        public int hashCode() {
            return 31 * name.hashCode() + type.hashCode();
        }
    }

    /** A constant. DuckDB casts {@code text} to the type's representation; null is SQL NULL. */
    record Literal(@Nullable String text, SqlType type) implements Expression {
        @Override
        public boolean equals(@Nullable Object object) {
            return this == object
                    || (object instanceof Literal other && Objects.equals(text, other.text) && type.equals(other.type));
        }

        @Override
        public int hashCode() {
            return 31 * Objects.hashCode(text) + type.hashCode();
        }
    }

    /**
     * An operator, function, cast or CASE.
     *
     * @param name the PostgreSQL operation, for analysis; {@link Expressions} lists the names that other modules read
     * @param template DuckDB SQL of exactly {@code type}, in which {@code {0}}, {@code {1}} stand for the arguments.
     *     It never contains users' text, and is atomic or parenthesized.
     * @param canFail whether this node can raise an error for some argument values, or is volatile
     */
    record Call(String name, String template, List<Expression> arguments, SqlType type, boolean canFail)
            implements Expression {
        public Call {
            arguments = List.copyOf(arguments);
        }

        @Override
        public boolean equals(@Nullable Object object) {
            return this == object
                    || (object instanceof Call other
                            && name.equals(other.name)
                            && template.equals(other.template)
                            && canFail == other.canFail
                            && type.equals(other.type)
                            && arguments.equals(other.arguments));
        }

        @Override
        public int hashCode() {
            return 31
                            * (31 * (31 * (31 * name.hashCode() + template.hashCode()) + arguments.hashCode())
                                    + type.hashCode())
                    + Boolean.hashCode(canFail);
        }
    }

    /**
     * A many-to-one join: the value of {@code column} in the row of {@code table} whose primary key equals
     * {@code key}, or NULL if there is no such row. An inner join adds the predicate that the lookup of the first
     * primary key column is not null. The table is a reference table or, at a site only, one of that site's tables.
     */
    record Lookup(String table, String column, List<Expression> key, SqlType type) implements Expression {
        public Lookup {
            key = List.copyOf(key);
        }

        @Override
        public boolean equals(@Nullable Object object) {
            return this == object
                    || (object instanceof Lookup other
                            && column.equals(other.column)
                            && table.equals(other.table)
                            && type.equals(other.type)
                            && key.equals(other.key));
        }

        @Override
        public int hashCode() {
            return 31 * (31 * (31 * table.hashCode() + column.hashCode()) + key.hashCode()) + type.hashCode();
        }
    }
}
