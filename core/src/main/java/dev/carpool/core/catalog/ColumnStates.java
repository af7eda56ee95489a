package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The columns whose values a site did not get together with their rows. Every other column is readable at every version. */
public record ColumnStates(List<State> states) {
    public static final ColumnStates EMPTY = new ColumnStates(List.of());

    /** The name under which the rows of a table have a state, from its addition until they are copied. */
    public static final String ROWS = "$rows";

    /** The first version of a column of which no hub can hold values. */
    public static final long NO_VERSION = Long.MAX_VALUE;

    /** Where a column's values come from. */
    public enum Status {
        /** The site is reading them from its source, or comparing them with it. */
        PENDING,
        /** The source lacks the column. */
        MISSING,
        /** The source lacks the column, and every row has the declared default. */
        DEFAULTED,
        FILLED,
        /** Its conversion needs the time zone of the source, which the site cannot read. */
        UNKNOWN_ZONE;

        /** Returns whether queries of the column fail, instead of waiting. */
        public boolean isRefused() {
            return this == MISSING || this == UNKNOWN_ZONE;
        }
    }

    /** A column's status, and the first version at which its values are complete. */
    public record State(String table, String column, Status status, long firstVersion) {
        /** Returns the declared name, such as {@code sales.channel}. */
        public String describe(Catalog catalog) {
            Optional<TableSchema> schema = catalog.findTable(table);
            String columnName = schema.flatMap(found -> found.findColumn(column))
                    .map(ColumnSchema::declaredName)
                    .orElse(column);
            return schema.map(TableSchema::declaredName).orElse(table) + (column.equals(ROWS) ? "" : "." + columnName);
        }

        /** Throws unless the column can be read at a version. */
        public void checkReadable(Catalog catalog, int siteId, long version) {
            if (status == Status.MISSING && column.equals(ROWS)) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        ("site %d cannot read table %s from its database; carpool status shows the cause."
                                        + " If a PostgreSQL site has no such table, declare that in absent_tables.%1$d with carpool cluster declare-absent")
                                .formatted(siteId, describe(catalog)));
            }
            if (status == Status.MISSING) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        ("column %s does not exist at site %d; add it to that site's database, or leave the site out of the query."
                                        + " If it is nullable or has a constant default, absent_tables.%2$d can declare it absent")
                                .formatted(describe(catalog), siteId));
            }
            if (status == Status.UNKNOWN_ZONE) {
                throw new CarpoolException(
                        ErrorCode.UNDEFINED_COLUMN,
                        ("site %d cannot convert the times of %s, since it cannot read the TimeZone of its database."
                                        + " If that is UTC, run ALTER DATABASE ... SET TimeZone = 'UTC' there; otherwise give the column the same type on both sides")
                                .formatted(siteId, describe(catalog)));
            }
            if (status == Status.PENDING) {
                throw new CarpoolException(
                        ErrorCode.CANNOT_CONNECT_NOW,
                        "Site %d is reading %s from its database".formatted(siteId, describe(catalog)));
            }
            if (version < firstVersion) {
                throw new CarpoolException(
                        ErrorCode.SNAPSHOT_TOO_OLD,
                        "Site %d has %s from version=%d, not at version=%d"
                                .formatted(siteId, describe(catalog), firstVersion, version));
            }
        }
    }

    public State getState(String table, String column) {
        return states.stream()
                .filter(state -> state.table.equals(table) && state.column.equals(column))
                .findFirst()
                .orElseGet(() -> new State(table, column, Status.FILLED, 0));
    }

    public List<State> getStates(Status status) {
        return states.stream().filter(state -> state.status == status).toList();
    }

    /**
     * Returns the tables with a column that a hub may hold, but whose values at a version are not verified. The hub must
     * not take its aggregate rows of them for unchanged.
     */
    public List<String> findUnverifiedTables(long version) {
        return states.stream()
                .filter(state -> state.firstVersion != NO_VERSION
                        && (state.status == Status.PENDING || version < state.firstVersion))
                .map(State::table)
                .distinct()
                .toList();
    }

    /** Throws unless some columns, given by table name, can be read at a version. */
    public void checkReadable(
            Catalog catalog, int siteId, Map<String, ? extends Collection<String>> columnsByTable, long version) {
        for (State state : states) {
            Collection<String> columns = columnsByTable.get(state.table);
            // Every read selects its rows by the hidden date, and so depends on its timestamp.
            if (columns != null
                    && (state.column.equals(ROWS)
                            || columns.contains(state.column)
                            || catalog.findTable(state.table)
                                    .flatMap(TableSchema::findDateTimestamp)
                                    .filter(timestamp -> timestamp.name().equals(state.column))
                                    .isPresent())) {
                state.checkReadable(catalog, siteId, version);
            }
        }
    }

    public ColumnStates withState(State newState) {
        State old = getState(newState.table, newState.column);
        return new ColumnStates(Stream.concat(states.stream().filter(state -> !state.equals(old)), Stream.of(newState))
                .toList());
    }
}
