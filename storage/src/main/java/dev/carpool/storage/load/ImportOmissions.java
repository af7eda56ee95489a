package dev.carpool.storage.load;

import dev.carpool.core.catalog.ColumnSchema;
import dev.carpool.core.config.Settings;
import dev.carpool.core.config.SourceSettings;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an operator has allowed an import to leave out.
 *
 * @param isRecovery whether the import replaces earlier rows, and so may leave out nothing else
 * @param emptyTables the tables that have no file
 * @param ignoredFields the fields that belong to no column, as {@code table.field}
 * @param laterColumns the columns that the table has gained since the imported schema, which the file must not have
 */
public record ImportOmissions(
        boolean isRecovery, List<String> emptyTables, List<String> ignoredFields, List<ColumnSchema> laterColumns) {
    public static final ImportOmissions DEFAULT = of(Settings.EMPTY);

    /** Returns the omissions of a table's first import. */
    public static ImportOmissions of(Settings settings) {
        return new ImportOmissions(false, List.of(), settings.get(SourceSettings.IMPORT_IGNORED_FIELDS), List.of());
    }

    /** Adds what a recovery request has declared. */
    public ImportOmissions withRecovery(List<String> declaredTables, List<String> declaredFields) {
        return new ImportOmissions(
                true,
                declaredTables,
                Stream.concat(ignoredFields.stream(), declaredFields.stream()).toList(),
                laterColumns);
    }

    ImportOmissions withLaterColumns(List<ColumnSchema> columns) {
        return new ImportOmissions(isRecovery, emptyTables, ignoredFields, columns);
    }
}
