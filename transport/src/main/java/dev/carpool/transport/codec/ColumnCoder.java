package dev.carpool.transport.codec;

import dev.carpool.transport.codec.CodingTable.Column;
import dev.carpool.transport.codec.Predictor.Kind;
import java.util.List;

/** Codes one column of a table in either direction: its plan, its hints, then its values. */
final class ColumnCoder {
    /** A smaller column is coded by the models alone, which learn faster than a {@link SymbolTable}. */
    static final int MIN_ROWS_FOR_SYMBOLS = 4096;

    /** What the decoder passes for a plan. */
    static final ColumnPlan UNKNOWN_PLAN =
            new ColumnPlan(0, Predictor.of(Kind.ORIGIN, Predictor.NONE), false, true, 0, 0);

    private static final int MIN_ROWS_FOR_HINTS = 24;
    private static final int MAX_SYMBOL_RESIDUAL = 24;
    private static final int MAX_ROUNDING_ERROR = 2;
    private static final int ALTERNATIVE_SYMBOL = 255;

    /** The third hint would split the symbol counts too finely, so only the models use it. */
    private static final int KEY_MASK = (1 << (2 * Hints.VALUE_BITS)) - 1;

    private static final int GROUP_KEY_SHIFT = 51;
    private static final List<Kind> KINDS = List.of(Kind.values());

    private final boolean isDecoder;
    private final CodingTable table;
    private final Kind kind;
    private final long[] values;
    private final long minimum;
    private final PredictorState predictor;
    private final SymbolTable symbols;
    private final ValueCoder valueCoder;
    private final CategoryModel categories;
    private final boolean hasSymbols;
    private final int maxSymbolResidual;
    private final int[] hints;
    private final byte[] residualHints;

    private ColumnCoder(RangeCoder coder, CodingTable table, ColumnPlan plan, Hints candidates) {
        Column column = table.getColumn(plan.column());
        int rowCount = table.getRowCount();
        this.isDecoder = coder.isDecoder();
        this.table = table;
        this.kind = plan.predictor().kind();
        this.values = column.values;
        this.minimum = column.minimum;
        this.hasSymbols = rowCount >= MIN_ROWS_FOR_SYMBOLS
                && coder.codeFlag(plan.hasSmallResiduals())
                && (kind != Kind.CATEGORY || Long.compareUnsigned(column.maximum - minimum, MAX_SYMBOL_RESIDUAL) < 0);
        this.maxSymbolResidual =
                kind == Kind.REPEAT ? 0 : kind == Kind.RATIO ? MAX_ROUNDING_ERROR : MAX_SYMBOL_RESIDUAL;
        this.hints = new int[rowCount];
        boolean canUseHints =
                rowCount >= MIN_ROWS_FOR_HINTS && candidates.getCount() > 0 && (kind != Kind.CATEGORY || hasSymbols);
        int hintCount = canUseHints ? codeHints(coder, plan, candidates) : 0;
        this.predictor = new PredictorState(table, plan.column(), plan.predictor(), rowCount);
        this.symbols = new SymbolTable(coder, hasSymbols ? rowCount : 0);
        this.valueCoder = new ValueCoder(coder, plan, hasSymbols, hintCount > 0, rowCount >= MIN_ROWS_FOR_HINTS);
        this.categories = new CategoryModel(
                coder,
                kind.isCategorical() ? column.maximum - minimum : 0,
                rowCount,
                kind.isCategorical() && plan.predictor().firstGroup() != Predictor.NONE);
        this.residualHints = new byte[rowCount];
    }

    /** Returns the hint that describes the residuals of the column at {@code columnIndex}. */
    static byte[] codeColumn(RangeCoder coder, CodingTable table, int columnIndex, ColumnPlan plan, Hints hints) {
        ColumnCoder columnCoder = new ColumnCoder(coder, table, codePlan(coder, table, columnIndex, plan), hints);
        columnCoder.codeRows();
        return columnCoder.residualHints;
    }

    /** Codes which of the candidates are the column's hints, packs them for each row, and returns their number. */
    private int codeHints(RangeCoder coder, ColumnPlan plan, Hints candidates) {
        int[] chosen = isDecoder ? new int[ValueCoder.MAX_HINTS] : HintSearch.chooseHints(table, plan, candidates);
        int count = coder.codeIndex(chosen.length, ValueCoder.MAX_HINTS + 1);
        for (int position = 0; position < count; position++) {
            byte[] hint = candidates.getHint(coder.codeIndex(chosen[position], candidates.getCount()));
            for (int row = 0; row < hints.length; row++) {
                hints[row] = Hints.packHint(hints[row], position, hint[row]);
            }
        }
        return count;
    }

    private void codeRows() {
        int outcome = ValueCoder.NO_HISTORY;
        for (int row = 0; row < values.length; row++) {
            outcome = codeRow(row, outcome);
        }
    }

    /** Returns the outcome that is a context of the next row. */
    private int codeRow(int row, int lastOutcome) {
        long prediction = predictor.predict(row);
        if (table.isKnown(row)) {
            residualHints[row] = Hints.REPEATED_KEY;
            predictor.update(values[row]);
            return ValueCoder.NO_HISTORY;
        }
        int outcome = predictor.isNewGroup() ? ValueCoder.NO_HISTORY : lastOutcome;
        int context = predictor.getContext();
        int symbolRow = hasSymbols ? symbols.findRow(getSymbolKey(row, context, outcome)) : -1;
        boolean isMature = symbols.isMature(symbolRow);
        int symbol = isMature
                ? symbols.codeSymbol(symbolRow, isDecoder ? 0 : findSymbol(row, prediction))
                : SymbolTable.ESCAPE;
        int residualHint = 0;
        if (symbol == SymbolTable.MATCH) {
            values[row] = prediction;
        } else if (symbol == ALTERNATIVE_SYMBOL) {
            values[row] = predictor.getAlternative();
            residualHint = Hints.ALTERNATIVE;
        } else if (symbol != SymbolTable.ESCAPE) {
            long residual = SymbolTable.toResidual(symbol);
            values[row] = prediction + residual * predictor.getSymbolUnit();
            residualHint = Hints.describeResidual(Math.abs(residual), residual < 0, false);
        } else {
            valueCoder.setContexts(values.length < MIN_ROWS_FOR_HINTS ? 0 : context, hints[row], outcome, isMature);
            residualHint = codeWithModels(row, prediction, symbolRow);
        }
        residualHints[row] = (byte) residualHint;
        predictor.update(values[row]);
        return Hints.getOutcome(residualHint);
    }

    private int getSymbolKey(int row, int context, int outcome) {
        int state =
                kind == Kind.CATEGORY ? (int) (predictor.getGroupHash() >>> GROUP_KEY_SHIFT) : context << 2 | outcome;
        return state << (ValueCoder.MAX_HINTS * Hints.VALUE_BITS) | (hints[row] & KEY_MASK);
    }

    private int findSymbol(int row, long prediction) {
        long residual = values[row] - prediction;
        if (residual == 0) {
            return SymbolTable.MATCH;
        }
        if (values[row] == predictor.getAlternative()) {
            return ALTERNATIVE_SYMBOL;
        }
        long unit = predictor.getSymbolUnit();
        long quotient = unit == 1 ? residual : residual / unit;
        return quotient * unit == residual && quotient >= -maxSymbolResidual && quotient <= maxSymbolResidual
                ? SymbolTable.toSymbol(quotient)
                : SymbolTable.ESCAPE;
    }

    /** Codes a row that the symbol table has not, and returns its residual hint. */
    private int codeWithModels(int row, long prediction, int symbolRow) {
        long value = values[row];
        long alternative = predictor.getAlternative();
        int residualHint;
        if (kind != Kind.CATEGORY && valueCoder.codeMatch(value == prediction)) {
            values[row] = prediction;
            residualHint = 0;
        } else if (alternative != prediction && valueCoder.codeAlternative(value == alternative)) {
            values[row] = alternative;
            residualHint = Hints.ALTERNATIVE;
        } else if (kind.isCategorical()) {
            values[row] = minimum + categories.codeValue(value - minimum, predictor.getGroupHash());
            residualHint = Hints.IRREGULAR;
        } else {
            long offset = predictor.getOffset();
            values[row] = offset
                    + valueCoder.codeMiss(
                            value - offset, prediction - offset, predictor.getUnit(row), predictor.getSizeLog());
            residualHint = valueCoder.getResidualHint();
        }
        if (symbolRow >= 0) {
            symbols.addSymbol(symbolRow, findSymbol(row, prediction));
        }
        return residualHint;
    }

    private static ColumnPlan codePlan(RangeCoder coder, CodingTable table, int columnIndex, ColumnPlan plan) {
        Column column = table.getColumn(columnIndex);
        Predictor predictor = codePredictor(coder, table.columns().size(), plan.predictor());
        if (PredictorState.hasOrigin(predictor, column)) {
            column.minimum = coder.codeNumber(column.minimum);
        }
        if (PredictorState.hasMaximum(predictor)) {
            column.maximum = column.minimum + coder.codeNumber(column.maximum - column.minimum);
        }
        if (predictor.kind().isCategorical()) {
            return new ColumnPlan(columnIndex, predictor, false, plan.hasSmallResiduals(), 0, 0);
        }
        boolean hasDigit = coder.codeBit(plan.hasDigit(), 1 << (RangeCoder.PROBABILITY_BITS - 3));
        int slopeQuarters = coder.codeIndex(plan.slopeQuarters(), ColumnPlan.MAX_SLOPE_QUARTERS + 1);
        int intercept = coder.codeIndex(
                plan.intercept() - ColumnPlan.MIN_INTERCEPT, ColumnPlan.MAX_INTERCEPT - ColumnPlan.MIN_INTERCEPT + 1);
        return new ColumnPlan(
                columnIndex,
                predictor,
                hasDigit,
                plan.hasSmallResiduals(),
                slopeQuarters,
                intercept + ColumnPlan.MIN_INTERCEPT);
    }

    private static Predictor codePredictor(RangeCoder coder, int columnCount, Predictor predictor) {
        Kind kind = KINDS.get(coder.codeIndex(KINDS.indexOf(predictor.kind()), KINDS.size()));
        int[] inputs = predictor.getInputs();
        for (int index = 0; index < inputs.length; index++) {
            boolean isUsed = coder.codeBit(
                    inputs[index] != Predictor.NONE, 1 << (RangeCoder.PROBABILITY_BITS - (index == 0 ? 1 : 3)));
            inputs[index] = isUsed ? coder.codeIndex(inputs[index], columnCount) : Predictor.NONE;
        }
        int offsetSign = inputs[1] == Predictor.NONE ? 0 : coder.codeFlag(predictor.offsetSign() < 0) ? -1 : 1;
        return new Predictor(kind, inputs[0], inputs[1], offsetSign, inputs[2], inputs[3], inputs[4]);
    }
}
