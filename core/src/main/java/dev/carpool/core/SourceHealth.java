package dev.carpool.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a site reports about its source. Every user may see it, so it never contains a value of a row.
 *
 * @param stallCause why the site cannot serve current data, or null if it can
 * @param isPartialStall whether that concerns only some of its tables
 * @param absentTables the declared tables that the source does not have
 * @param warnings the settings of the source that an operator should change
 * @param undeclaredAbsences the tables and columns whose queries fail until they exist or absent_tables names them
 */
public record SourceHealth(
        @Nullable String stallCause,
        boolean isPartialStall,
        List<String> absentTables,
        List<String> warnings,
        List<String> undeclaredAbsences) {
    public static final SourceHealth NORMAL = new SourceHealth(null, List.of(), List.of(), List.of());

    public SourceHealth {
        absentTables = List.copyOf(absentTables);
        warnings = List.copyOf(warnings);
        undeclaredAbsences = List.copyOf(undeclaredAbsences);
    }

    public SourceHealth(
            @Nullable String stallCause,
            List<String> absentTables,
            List<String> warnings,
            List<String> undeclaredAbsences) {
        this(stallCause, false, absentTables, warnings, undeclaredAbsences);
    }

    /** Returns whether some read of current data fails. */
    public boolean blocksReads() {
        return stallCause != null || !undeclaredAbsences.isEmpty();
    }

    /** A stall of the whole site takes precedence. */
    public SourceHealth withPartialStall(@Nullable String cause) {
        return stallCause != null || cause == null
                ? this
                : new SourceHealth(cause, true, absentTables, warnings, undeclaredAbsences);
    }

    public SourceHealth withStallCause(String cause) {
        return new SourceHealth(cause, absentTables, warnings, undeclaredAbsences);
    }
}
