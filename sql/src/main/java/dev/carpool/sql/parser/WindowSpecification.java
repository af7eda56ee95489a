package dev.carpool.sql.parser;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of an OVER clause or a window definition.
 *
 * @param baseName the named window that this one extends
 * @param isReference whether this is {@code OVER name} without parentheses
 */
public record WindowSpecification(
        @Nullable String baseName,
        boolean isReference,
        List<Node> partitionBy,
        List<Node.SortItem> orderBy,
        @Nullable Frame frame) {
    /** The mode is ROWS, RANGE or GROUPS. The exclusion is CURRENT ROW, GROUP, TIES or NO OTHERS. */
    public record Frame(String mode, Bound start, Bound end, String exclusion) {}

    /** The kinds of frame bound, in row order. */
    public enum BoundKind {
        UNBOUNDED_PRECEDING,
        PRECEDING,
        CURRENT_ROW,
        FOLLOWING,
        UNBOUNDED_FOLLOWING
    }

    /** The start or end of a frame. */
    public record Bound(BoundKind kind, @Nullable Node offset) {}

    /** Returns the expressions of PARTITION BY and ORDER BY. */
    public Stream<Node> streamKeys() {
        return Stream.concat(partitionBy.stream(), orderBy.stream().map(Node.SortItem::value));
    }
}
