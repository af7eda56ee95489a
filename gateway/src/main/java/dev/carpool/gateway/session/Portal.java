package dev.carpool.gateway.session;

import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A statement with its arguments, and its position in the rows once it has run. A cursor is a portal too. */
public final class Portal {
    private final SessionStatement statement;
    private final List<Argument> arguments;
    private final @Nullable List<Field> fields;
    private final BitSet binaryColumns;
    private @Nullable Result result;
    private boolean isHoldable;

    public Portal(
            SessionStatement statement, List<Argument> arguments, @Nullable List<Field> fields, BitSet binaryColumns) {
        this.statement = statement;
        this.arguments = arguments;
        this.fields = fields;
        this.binaryColumns = binaryColumns;
    }

    static Portal ofCursor(SessionStatement.Declare declaration, Result result) {
        Portal cursor = new Portal(declaration.query(), List.of(), result.fields(), new BitSet());
        cursor.result = result;
        cursor.isHoldable = declaration.isHoldable();
        return cursor;
    }

    public SessionStatement getStatement() {
        return statement;
    }

    /** Returns null if the statement returns no rows. */
    public @Nullable List<Field> getFields() {
        return fields;
    }

    /** Returns the indexes of the columns that the client wants in the binary format. */
    public BitSet getBinaryColumns() {
        return binaryColumns;
    }

    /** Runs the statement at the first call. Later calls return the remaining rows, without the notices. */
    public Result getResult(Session session) {
        if (result != null) {
            session.checkUsable(statement);
            return new Result(result.fields(), result.rows(), result.tag(), List.of());
        }
        result = session.executeStatement(statement, arguments);
        return result;
    }

    /** Returns whether the portal outlives its transaction. */
    boolean isHoldable() {
        return isHoldable;
    }

    long getTextLength() {
        long length =
                statement instanceof SessionStatement.Query query ? query.sql().length() : 0;
        return length
                + arguments.stream()
                        .mapToLong(argument ->
                                32 + Objects.toString(argument.text(), "").length())
                        .sum();
    }
}
