package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuckDbErrorsTest {
    /** DuckDB 1.5.6 gave these messages when fsync returned EIO or ESTALE for its WAL or its database file. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "FATAL Error: fsync failed!",
                """
        Invalid Input Error: Attempting to execute an unsuccessful or closed pending query result
        Error: FATAL Error: Failed: database has been invalidated because of a previous fatal error.
        Original error: "Failed to create checkpoint because of error: fsync failed!\"""",
                "FATAL Error: Failed to create checkpoint because of error: Could not fsync file \"site.duckdb\": Stale file handle",
                "TransactionContext Error: Failed to commit: Could not fsync file \"site.duckdb.wal\": Stale file handle"
            })
    void failedFsyncIsAnIoError(String message) {
        CarpoolException error = DuckDbErrors.translate(new SQLException(message));

        assertThat(error.getCode()).isEqualTo(ErrorCode.IO_ERROR);
        assertThat(DuckDbErrors.isStorageFailure(error)).isTrue();
    }
}
