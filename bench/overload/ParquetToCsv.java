import dev.carpool.core.SqlText;
import dev.carpool.storage.Database;

/** Writes the rows of the Parquet file arguments[0] to standard output, as CSV without a header. */
void main(String[] arguments) {
    try (Database database = Database.openInMemory()) {
        database.execute("SET threads = 1");
        database.execute("COPY (FROM read_parquet(%s)) TO '/dev/stdout' (FORMAT csv, HEADER false, USE_TMP_FILE false)"
                .formatted(SqlText.quoteLiteral(arguments[0])));
    }
}
