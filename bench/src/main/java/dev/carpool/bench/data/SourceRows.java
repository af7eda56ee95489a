package dev.carpool.bench.data;

import dev.carpool.core.SqlText;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** The number of rows that all sites imported, to which byte counts are related. */
public record SourceRows(long count, boolean isEstimate) {
    /** Counts the rows of dataDirectory's files, or estimates them if the files of some site are on another machine. */
    public static SourceRows countRows(ChainSpec spec, Path dataDirectory) throws SQLException {
        DataGenerator generator = new DataGenerator(spec, dataDirectory);
        return generator.findMissingSiteIds().isEmpty()
                ? countFileRows(dataDirectory)
                : new SourceRows(generator.getExtents().estimateRowCount(), true);
    }

    /** Adds up the row counts in the footers of dataDirectory's Parquet files. */
    public static SourceRows countFileRows(Path dataDirectory) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery("SELECT sum(num_rows) FROM parquet_file_metadata(%s)"
                        .formatted(SqlText.quoteLiteral(dataDirectory + "/site_*/*.parquet")))) {
            result.next();
            return new SourceRows(result.getLong(1), false);
        }
    }
}
