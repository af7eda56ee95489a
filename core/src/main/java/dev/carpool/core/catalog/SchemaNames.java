package dev.carpool.core.catalog;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.syntax.Token;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Handles the names that PostgreSQL and queries truncate: it refuses new ones, and truncates the stored ones. */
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

    /**
     * Truncates the declared names of {@code items}, except one that would then equal another name of {@code items} or
     * {@code otherItems}.
     */
    static <T> List<T> truncateNames(
            List<T> items, List<T> otherItems, Function<T, String> getDeclaredName, BiFunction<T, String, T> rename) {
        return items.stream()
                .map(item -> {
                    String name = getDeclaredName.apply(item);
                    String truncatedName = Token.truncateIdentifier(name);
                    boolean keepsName = name.equals(truncatedName)
                            || Stream.concat(items.stream(), otherItems.stream())
                                    .map(getDeclaredName)
                                    .anyMatch(other -> !other.equals(name)
                                            && Token.truncateIdentifier(other).equals(truncatedName));
                    return keepsName ? item : rename.apply(item, truncatedName);
                })
                .toList();
    }

    /** Returns whether two stored names derive from one long name, which only one of their catalogs may have truncated. */
    static boolean isSameLongName(String left, String right) {
        String prefix = Token.truncateIdentifier(left);
        return prefix.length() < left.length()
                && removeSuffix(left).length() > prefix.length()
                && removeSuffix(left).equals(removeSuffix(right));
    }

    /** Removes what {@link SchemaChange} appends to make a stored name unique. */
    private static String removeSuffix(String storedName) {
        return storedName.replaceFirst("(#\\d+)+$", "");
    }

    /** Only a collision leaves a declared name untruncated. */
    private static void checkCollision(String prefix, String declaredName, List<String> problems) {
        if (!declaredName.equals(Token.truncateIdentifier(declaredName))) {
            problems.add(prefix + declaredName + " then collides with another name");
        }
    }

    private static List<String> describeLongNames(List<TableSchema> tables) {
        List<String> problems = new ArrayList<>();
        for (TableSchema table : tables) {
            checkName("schema ", table.namespace(), problems);
            checkName("table ", removeSuffix(table.name()), problems);
            checkCollision("table ", table.declaredName(), problems);
            for (ColumnSchema column : table.columns()) {
                String prefix = "column " + Token.truncateIdentifier(table.declaredName()) + ".";
                checkName(prefix, removeSuffix(column.name()), problems);
                checkCollision(prefix, column.declaredName(), problems);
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
