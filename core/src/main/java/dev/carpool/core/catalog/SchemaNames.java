package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.Token;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses the names that PostgreSQL and queries truncate, which match neither a store's name nor a query's. */
public final class SchemaNames {
    private SchemaNames() {}

    /** Throws FEATURE_NOT_SUPPORTED, except for the names in {@code storedTables}, which an earlier release accepted. */
    public static void checkNewNames(List<TableSchema> storedTables, List<TableSchema> declaredTables) {
        Set<String> problems = new LinkedHashSet<>(describeLongNames(declaredTables));
        describeLongNames(storedTables).forEach(problems::remove);
        if (!problems.isEmpty()) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "The schema has names of over %d bytes, which PostgreSQL truncates:\n%s"
                            .formatted(Token.MAX_IDENTIFIER_BYTES, String.join("\n", problems)));
        }
    }

    private static List<String> describeLongNames(List<TableSchema> tables) {
        List<String> problems = new ArrayList<>();
        for (TableSchema table : tables) {
            checkName("schema ", table.namespace(), problems);
            checkName("table ", table.declaredName(), problems);
            for (ColumnSchema column : table.columns()) {
                checkName("column " + table.declaredName() + ".", column.declaredName(), problems);
            }
        }
        return problems;
    }

    private static void checkName(String prefix, @Nullable String name, List<String> problems) {
        if (name != null && !name.equals(Token.truncateIdentifier(name))) {
            problems.add("for %s%s, write \"%s\"".formatted(prefix, name, Token.truncateIdentifier(name)));
        }
    }
}
