package dev.carpool.gateway.session;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A statement with its arguments, and its position in the rows once it has run. A cursor is a portal too. */
public final class Portal {
    private static final AtomicLong SEQUENCE = new AtomicLong();

    private final long sequence = SEQUENCE.incrementAndGet();
    private final SessionStatement statement;
    private final List<Argument> arguments;
    private final @Nullable List<Field> fields;
    private final BitSet binaryColumns;
    private @Nullable Result result;
    private @Nullable PreparedQuery prepared;
    private @Nullable OutputFormat resultFormat;
    private boolean isHoldable;
    private boolean needsDescription;
    private boolean hasFailed;
    private boolean hasAdvanced;

    /** If fields are not those of the prepared statement, the client must describe the portal before it runs it. */
    public Portal(
            PreparedQuery prepared, List<Argument> arguments, @Nullable List<Field> fields, BitSet binaryColumns) {
        this(prepared.statement(), arguments, fields, binaryColumns);
        needsDescription = !Objects.equals(fields, prepared.fields());
        this.prepared = prepared;
    }

    private Portal(
            SessionStatement statement, List<Argument> arguments, @Nullable List<Field> fields, BitSet binaryColumns) {
        this.statement = statement;
        this.arguments = arguments;
        this.fields = fields;
        this.binaryColumns = binaryColumns;
    }

    static Portal ofCursor(SessionStatement.Declare declaration, Result result, OutputFormat format) {
        Portal cursor = new Portal(declaration.query(), List.of(), result.fields(), new BitSet());
        cursor.result = result;
        cursor.resultFormat = format;
        cursor.isHoldable = declaration.isHoldable();
        return cursor;
    }

    public SessionStatement getStatement() {
        return statement;
    }

    /** Returns the text from which the portal was made; that of a cursor is its query. */
    public StatementSource getSource() {
        return prepared == null
                ? new StatementSource(statement, ((SessionStatement.Query) statement).sql())
                : prepared.source();
    }

    /** Returns null if the statement returns no rows. */
    public @Nullable List<Field> getFields() {
        return fields;
    }

    /** Returns {@link #getFields} for a client, which then knows them. */
    public @Nullable List<Field> describeFields() {
        needsDescription = false;
        return fields;
    }

    /** Returns the indexes of the columns that the client wants in the binary format. */
    public BitSet getBinaryColumns() {
        return binaryColumns;
    }

    /** Runs the statement at the first call. Later calls return the remaining rows, without the notices. */
    public Result getResult(Session session) {
        session.checkUsable(statement);
        if (hasFailed) {
            throw new CarpoolException(
                    ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the portal cannot be run, since an earlier read of it failed");
        }
        if (needsDescription) {
            throw new ResultTypeChangedException();
        }
        session.addRunningPortal(this);
        if (result != null) {
            return new Result(result.fields(), convertRows(result, session.getOutputFormat()), result.tag(), List.of());
        }
        Result executed = session.executePrepared(Objects.requireNonNull(prepared), arguments);
        // The SQL is compiled again for each execution, with the current tables and views.
        if (fields != null && !fields.equals(executed.fields()) && hasDescriptionChanged(session, fields, executed)) {
            throw new ResultTypeChangedException();
        }
        result = executed;
        resultFormat = session.getOutputFormat();
        return executed;
    }

    /** As in PostgreSQL, a value has the format of the statement that fetches it. */
    private Iterator<List<@Nullable String>> convertRows(Result remaining, OutputFormat format) {
        if (format.equals(resultFormat) || fields == null) {
            return remaining.rows();
        }
        List<WireType> types = fields.stream().map(Field::type).toList();
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return remaining.rows().hasNext();
            }

            @Override
            public List<@Nullable String> next() {
                List<@Nullable String> row = new ArrayList<>(remaining.rows().next());
                for (int index = 0; index < row.size(); index++) {
                    String text = row.get(index);
                    if (text != null) {
                        row.set(index, format.convertValue(text, types.get(index)));
                    }
                }
                return row;
            }
        };
    }

    /** A parameter's value can also give a column another type, whose text is valid in the described one. */
    private boolean hasDescriptionChanged(Session session, List<Field> described, Result executed) {
        List<Field> actual = executed.fields();
        return actual == null
                || arguments.isEmpty()
                || !actual.stream()
                        .map(Field::name)
                        .toList()
                        .equals(described.stream().map(Field::name).toList())
                || !described.equals(session.describeStatement(
                                new StatementSource(statement, ""),
                                arguments.stream().map(Argument::declaredType).toList())
                        .fields());
    }

    void markAdvanced() {
        hasAdvanced = true;
    }

    boolean hasAdvanced() {
        return hasAdvanced;
    }

    /** A client discards the rows of a statement that fails, so the position no longer tells what it has. */
    void markFailed() {
        hasFailed = true;
    }

    /** Returns a number that is below the {@link #getSequence} of every later portal. */
    static long getLatestSequence() {
        return SEQUENCE.get();
    }

    long getSequence() {
        return sequence;
    }

    /** Returns whether the portal outlives its transaction. */
    boolean isHoldable() {
        return isHoldable;
    }

    @SuppressWarnings("ReferenceEquality") // An iterator has no value.
    boolean holdsRows(Iterator<?> rows) {
        return result != null && result.rows() == rows;
    }

    /** A portal keeps its prepared statement, also after that is closed. */
    long estimateHeapBytes() {
        return 256
                + 2 * getTextLength()
                + (prepared == null ? 96L * Objects.requireNonNull(fields).size() : prepared.estimateHeapBytes());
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
