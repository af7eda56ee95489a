package dev.carpool.gateway.session;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A parsed statement of a PostgreSQL session. */
public sealed interface SessionStatement {
    /** Nothing but white space and comments. */
    record Empty() implements SessionStatement {}

    /** Anything that is not a session command. The compiler or the catalog decides whether it is valid. */
    record Query(String sql) implements SessionStatement {}

    /** SET or RESET of the named settings. An empty value stands for the default. */
    record Assign(Map<String, Optional<String>> values, boolean isLocal, String tag) implements SessionStatement {}

    record ResetAll() implements SessionStatement {}

    record Show(String name) implements SessionStatement {}

    record ShowAll() implements SessionStatement {}

    /** BEGIN or START TRANSACTION, with its modes as local settings. */
    record Begin(Map<String, Optional<String>> modes, String tag) implements SessionStatement {}

    /** COMMIT or ROLLBACK. */
    record End(boolean isCommit) implements SessionStatement {}

    record Savepoint(String name) implements SessionStatement {}

    record Release(String name) implements SessionStatement {}

    record RollbackTo(String name) implements SessionStatement {}

    record DiscardAll() implements SessionStatement {}

    /** PREPARE, with the source text of each declared type. */
    record Prepare(String name, List<String> parameterTypes, Query query) implements SessionStatement {}

    /** EXECUTE, with the source text of each argument. */
    record Execute(String name, List<String> arguments) implements SessionStatement {}

    /**
     * A SELECT of nothing but calls of {@code set_config}.
     *
     * @param arguments returns one row with each call's setting name, value and is_local
     */
    record SetConfig(List<String> columnNames, Query arguments) implements SessionStatement {}

    /** Removes one prepared statement, or all if name is null. */
    record Deallocate(@Nullable String name) implements SessionStatement {}

    record Declare(String name, boolean isHoldable, Query query) implements SessionStatement {}

    /** FETCH, or MOVE, which skips the rows. */
    record Fetch(String name, long rowCount, boolean isMove) implements SessionStatement {}

    /** Closes one cursor, or all if name is null. */
    record Close(@Nullable String name) implements SessionStatement {}

    /** A command that concerns only features which Carpool lacks, such as UNLISTEN. */
    record NoOperation(String tag) implements SessionStatement {}
}
