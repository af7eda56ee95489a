package dev.carpool.transport.protocol;

import dev.carpool.core.Json;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.core.aggregate.HeapSize;
import dev.carpool.core.aggregate.Measure;
import dev.carpool.core.aggregate.RowPlan;
import dev.carpool.core.aggregate.Source;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.expression.Expression;
import dev.carpool.core.expression.Expression.Call;
import dev.carpool.core.expression.Expression.Column;
import dev.carpool.core.expression.Expression.Literal;
import dev.carpool.core.expression.Expression.Lookup;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes aggregate definitions with every level interned: a repeated definition costs one or two bytes, and a new one
 * costs only the subexpressions that the connection has not carried yet.
 */
final class DefinitionCodec {
    private static final int CAPACITY = 16_383;
    private static final int MAX_CARRIED_BYTES = 8 << 20;
    private static final int COLUMN = 0;
    private static final int NULL_LITERAL = 1;
    private static final int LITERAL = 2;
    private static final int CALL = 3;
    private static final int LOOKUP = 4;
    private static final List<Class<?>> PLAN_TYPES = List.of(
            RowPlan.Input.class,
            RowPlan.Filter.class,
            RowPlan.Join.class,
            RowPlan.Aggregate.class,
            RowPlan.Limit.class);

    private final InternTable<String> strings =
            new InternTable<>(CAPACITY, WireWriter::writeString, WireReader::readString);
    private final InternTable<String> sqlParts =
            new InternTable<>(CAPACITY, WireWriter::writeString, WireReader::readString);
    private final InternTable<List<String>> stringLists = InternTable.createForLists(CAPACITY, strings);
    private final InternTable<Map<String, List<String>>> columnMaps =
            new InternTable<>(CAPACITY, this::writeColumnMapValue, this::readColumnMapValue);
    private final InternTable<SqlType> types =
            new InternTable<>(CAPACITY, DefinitionCodec::writeType, DefinitionCodec::readType);
    private final InternTable<Operator> operators =
            new InternTable<>(CAPACITY, this::writeOperator, this::readOperator);
    private final InternTable<Expression> expressions =
            createCountedTable(this::writeExpression, this::readExpression, HeapSize::estimateOwnBytes);
    private final InternTable<List<Expression>> expressionLists = InternTable.createForLists(CAPACITY, expressions);
    private final InternTable<List<Measure>> measureLists =
            InternTable.createForLists(CAPACITY, new InternTable<>(CAPACITY, this::writeMeasure, this::readMeasure));
    private final InternTable<List<RowPlan.SortKey>> sortKeyLists =
            InternTable.createForLists(CAPACITY, new InternTable<>(CAPACITY, this::writeSortKey, this::readSortKey));
    private final InternTable<RowPlan> plans = new InternTable<>(CAPACITY, this::writePlan, this::readPlan);
    private final InternTable<Source> sources = createCountedTable(
            this::writeSource,
            this::readSource,
            source -> source instanceof Source.Derived derived ? derived.sql().length() : 0);
    private final InternTable<AggregateDefinition> definitions =
            new InternTable<>(CAPACITY, this::writeDefinitionValue, this::readDefinitionValue);

    /** Counts each value that the connection has carried in full. Both ends have the same count between two requests. */
    private long carriedBytes;

    /** A call without its arguments. */
    private record Operator(String name, String template, SqlType type, boolean canFail) {}

    /** Returns whether both ends must replace their codec, since its tables bound only the number of their values. */
    boolean isFull() {
        return carriedBytes > MAX_CARRIED_BYTES;
    }

    void writeDefinition(WireWriter output, AggregateDefinition definition) {
        definitions.write(output, definition);
    }

    AggregateDefinition readDefinition(WireReader input) {
        return definitions.read(input);
    }

    InternTable<String> getStrings() {
        return strings;
    }

    InternTable<List<String>> getStringLists() {
        return stringLists;
    }

    /** Writes column names by table name. */
    void writeColumnMap(WireWriter output, Map<String, List<String>> columns) {
        columnMaps.write(output, columns);
    }

    Map<String, List<String>> readColumnMap(WireReader input) {
        return columnMaps.read(input);
    }

    private <T> InternTable<T> createCountedTable(
            BiConsumer<WireWriter, T> writer, Function<WireReader, T> reader, ToLongFunction<T> weigher) {
        return new InternTable<>(
                CAPACITY,
                (output, value) -> {
                    writer.accept(output, value);
                    carriedBytes += weigher.applyAsLong(value);
                },
                input -> {
                    T value = reader.apply(input);
                    carriedBytes += weigher.applyAsLong(value);
                    return value;
                });
    }

    private void writeDefinitionValue(WireWriter output, AggregateDefinition definition) {
        sources.write(output, definition.source());
        expressionLists.write(output, definition.predicate());
        expressionLists.write(output, definition.keys());
        measureLists.write(output, definition.measures());
        output.writeList(definition.determinedKeys(), expressions::write);
    }

    private AggregateDefinition readDefinitionValue(WireReader input) {
        return new AggregateDefinition(
                sources.read(input),
                expressionLists.read(input),
                expressionLists.read(input),
                measureLists.read(input),
                input.readList(expressions::read));
    }

    private void writeSource(WireWriter output, Source source) {
        output.writeBoolean(source instanceof Source.Table);
        switch (source) {
            case Source.Table table -> strings.write(output, table.name());
            case Source.Derived derived -> {
                // Queries that differ in their literals share the text between them.
                output.writeList(List.of(derived.sql().split("'", -1)), sqlParts::write);
                output.writeList(derived.columns(), expressions::write);
                writeColumnMap(output, derived.inputs());
                output.writeList(Stream.ofNullable(derived.datedInput()).toList(), this::writeDatedInput);
                // No limit wraps around to 0, which takes one byte.
                output.writeUnsigned((derived.maxRowCount() + 1) & Long.MAX_VALUE);
                writeStructure(output, derived.structure());
            }
        }
    }

    private Source readSource(WireReader input) {
        return input.readBoolean()
                ? new Source.Table(strings.read(input))
                : new Source.Derived(
                        String.join("'", input.readList(sqlParts::read)),
                        input.readList(in -> (Column) expressions.read(in)),
                        readColumnMap(input),
                        input
                                .readList(in -> new Source.DatedInput(
                                        strings.read(in), stringLists.read(in), stringLists.read(in)))
                                .stream()
                                .findFirst()
                                .orElse(null),
                        (input.readUnsigned() - 1) & Long.MAX_VALUE,
                        readStructure(input));
    }

    private void writeStructure(WireWriter output, Source.Structure structure) {
        output.writeList(Stream.ofNullable(structure.grouping()).toList(), this::writeGrouping);
        output.writeList(structure.requiredRows(), (out, row) -> {
            expressionLists.write(out, row.conjuncts());
            out.writeList(Stream.ofNullable(row.condition()).toList(), expressions::write);
        });
        output.writeList(Stream.ofNullable(structure.query()).toList(), (out, query) -> {
            plans.write(out, query.plan());
            expressionLists.write(out, query.outputs());
        });
    }

    private Source.Structure readStructure(WireReader input) {
        return new Source.Structure(
                readOptional(input, this::readGrouping),
                input.readList(in ->
                        new Source.RequiredRow(expressionLists.read(in), (Column) readOptional(in, expressions::read))),
                readOptional(input, in -> new RowPlan.Query(plans.read(in), expressionLists.read(in))));
    }

    private static <T> @Nullable T readOptional(WireReader input, Function<WireReader, T> reader) {
        return input.readList(reader).stream().findFirst().orElse(null);
    }

    private void writePlan(WireWriter output, RowPlan plan) {
        output.writeElement(PLAN_TYPES, plan.getClass());
        switch (plan) {
            case RowPlan.Input input -> {
                strings.write(output, input.table());
                stringLists.write(output, input.storedNames());
                expressionLists.write(output, List.copyOf(input.outputs()));
            }
            case RowPlan.Filter filter -> {
                plans.write(output, filter.input());
                expressionLists.write(output, filter.conjuncts());
            }
            case RowPlan.Join join -> {
                output.writeElement(List.of(RowPlan.JoinKind.values()), join.kind());
                plans.write(output, join.left());
                plans.write(output, join.right());
                expressionLists.write(output, List.copyOf(join.leftKeys()));
                expressionLists.write(output, List.copyOf(join.rightKeys()));
                expressionLists.write(output, join.conjuncts());
                expressions.write(output, join.isMatched());
            }
            case RowPlan.Aggregate aggregate -> {
                plans.write(output, aggregate.input());
                writeDefinition(output, aggregate.definition());
                expressionLists.write(output, List.copyOf(aggregate.outputs()));
            }
            case RowPlan.Limit limit -> {
                plans.write(output, limit.input());
                sortKeyLists.write(output, limit.keys());
                output.writeUnsigned(limit.rowCount());
            }
        }
    }

    private RowPlan readPlan(WireReader input) {
        return switch (input.readIndex(PLAN_TYPES.size())) {
            case 0 -> new RowPlan.Input(strings.read(input), stringLists.read(input), readColumns(input));
            case 1 -> new RowPlan.Filter(plans.read(input), expressionLists.read(input));
            case 2 ->
                new RowPlan.Join(
                        input.readElement(List.of(RowPlan.JoinKind.values())),
                        plans.read(input),
                        plans.read(input),
                        readColumns(input),
                        readColumns(input),
                        expressionLists.read(input),
                        (Column) expressions.read(input));
            case 3 -> new RowPlan.Aggregate(plans.read(input), readDefinition(input), readColumns(input));
            default -> new RowPlan.Limit(plans.read(input), sortKeyLists.read(input), input.readUnsigned());
        };
    }

    private void writeSortKey(WireWriter output, RowPlan.SortKey key) {
        expressions.write(output, key.value());
        output.writeBoolean(key.isDescending());
        output.writeBoolean(key.isNullsFirst());
    }

    private RowPlan.SortKey readSortKey(WireReader input) {
        return new RowPlan.SortKey(expressions.read(input), input.readBoolean(), input.readBoolean());
    }

    private List<Column> readColumns(WireReader input) {
        return expressionLists.read(input).stream().map(Column.class::cast).toList();
    }

    private void writeGrouping(WireWriter output, Source.Grouping grouping) {
        writeDefinition(output, grouping.definition());
        expressionLists.write(output, grouping.conjuncts());
        expressionLists.write(output, grouping.outputs());
    }

    private Source.Grouping readGrouping(WireReader input) {
        return new Source.Grouping(readDefinition(input), expressionLists.read(input), expressionLists.read(input));
    }

    private void writeDatedInput(WireWriter output, Source.DatedInput datedInput) {
        strings.write(output, datedInput.table());
        stringLists.write(output, datedInput.transactionKey());
        stringLists.write(output, datedInput.summedColumns());
    }

    private void writeMeasure(WireWriter output, Measure measure) {
        output.writeElement(List.of(Measure.Kind.values()), measure.kind());
        output.writeList(measure.arguments(), expressions::write);
        output.writeList(measure.filter(), expressions::write);
    }

    private Measure readMeasure(WireReader input) {
        return new Measure(
                input.readElement(List.of(Measure.Kind.values())),
                input.readList(expressions::read),
                input.readList(expressions::read));
    }

    private void writeExpression(WireWriter output, Expression expression) {
        switch (expression) {
            case Column(String name, SqlType type) -> {
                output.writeUnsigned(COLUMN);
                strings.write(output, name);
                types.write(output, type);
            }
            case Literal(String text, SqlType type) -> {
                output.writeUnsigned(text == null ? NULL_LITERAL : LITERAL);
                if (text != null) {
                    output.writeString(text);
                }
                types.write(output, type);
            }
            case Call call -> {
                output.writeUnsigned(CALL);
                operators.write(output, new Operator(call.name(), call.template(), call.type(), call.canFail()));
                output.writeList(call.arguments(), expressions::write);
            }
            case Lookup lookup -> {
                output.writeUnsigned(LOOKUP);
                strings.write(output, lookup.table());
                strings.write(output, lookup.column());
                output.writeList(lookup.key(), expressions::write);
                types.write(output, lookup.type());
            }
        }
    }

    private Expression readExpression(WireReader input) {
        return switch (input.readIndex(LOOKUP + 1)) {
            case COLUMN -> new Column(strings.read(input), types.read(input));
            case NULL_LITERAL -> new Literal(null, types.read(input));
            case LITERAL -> new Literal(input.readString(), types.read(input));
            case CALL -> {
                Operator operator = operators.read(input);
                List<Expression> arguments = input.readList(expressions::read);
                yield new Call(operator.name(), operator.template(), arguments, operator.type(), operator.canFail());
            }
            default ->
                new Lookup(
                        strings.read(input), strings.read(input), input.readList(expressions::read), types.read(input));
        };
    }

    private void writeOperator(WireWriter output, Operator operator) {
        strings.write(output, operator.name());
        strings.write(output, operator.template());
        types.write(output, operator.type());
        output.writeBoolean(operator.canFail());
    }

    private Operator readOperator(WireReader input) {
        return new Operator(strings.read(input), strings.read(input), types.read(input), input.readBoolean());
    }

    private void writeColumnMapValue(WireWriter output, Map<String, List<String>> columns) {
        output.writeList(columns.entrySet(), (out, entry) -> {
            strings.write(out, entry.getKey());
            stringLists.write(out, entry.getValue());
        });
    }

    private Map<String, List<String>> readColumnMapValue(WireReader input) {
        return input.readList(in -> Map.entry(strings.read(in), stringLists.read(in))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static void writeType(WireWriter output, SqlType type) {
        output.writeElement(List.of(SqlType.Kind.values()), type.kind());
        output.writeSigned(type.precision());
        output.writeSigned(type.scale());
        output.writeString(type.isArray() || type.encodedType() != null ? Json.toText(type) : "");
    }

    private static SqlType readType(WireReader input) {
        SqlType scalar = new SqlType(
                input.readElement(List.of(SqlType.Kind.values())), (int) input.readSigned(), (int) input.readSigned());
        String json = input.readString();
        return json.isEmpty() ? scalar : Json.fromText(json, SqlType.class);
    }
}
