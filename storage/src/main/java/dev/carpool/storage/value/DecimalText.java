package dev.carpool.storage.value;

/** The text of decimals in DuckDB. */
public final class DecimalText {
    private DecimalText() {}

    /** Returns SQL for a decimal in PostgreSQL's text format. DuckDB omits the leading zero if the type has no integer digits. */
    public static String getFormatSql(String decimalSql) {
        return "regexp_replace(CAST(%s AS VARCHAR), '^(-?)\\.', '\\10.')".formatted(decimalSql);
    }
}
