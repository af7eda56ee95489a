package dev.carpool.transport.codec;

/**
 * How one column of a predictive chunk is coded.
 *
 * @param origin the value that is predicted when nothing else is known
 * @param unit a power of ten that divides many residuals, or 1
 * @param contextColumn the column whose value says most about the residual's distribution, or {@link Predictor#NONE}
 */
record ColumnPlan(int column, Predictor predictor, long origin, long unit, int contextColumn) {}
