package dev.carpool.sql.parser;

import dev.carpool.core.SqlText;
import java.util.Set;

/** The classes of PostgreSQL's keywords that restrict the use of a word as a name. */
public final class Keywords {
    private static final Set<String> RESERVED = toSet("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect
            into lateral leading limit localtime localtimestamp not null offset on only or order placing primary
            references returning select session_user some symmetric table then to trailing true union unique user
            using variadic when where window with""");
    private static final Set<String> FUNCTION_ONLY = toSet("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join
            left like natural notnull outer overlaps right similar tablesample verbose""");
    private static final Set<String> COLUMN_ONLY = toSet("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping
            inout int integer interval least national nchar none normalize nullif numeric out overlay position
            precision real row setof smallint substring time timestamp treat trim values varchar xmlattributes
            xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable""");
    private static final Set<String> LABELS_THAT_NEED_AS = toSet("""
            array as char character create day except fetch filter for from grant group having hour intersect into
            isnull limit minute month notnull offset on order over overlaps precision returning second to union
            varying where window with within without year""");

    private Keywords() {}

    private static Set<String> toSet(String words) {
        return Set.of(words.split("\\s+", -1));
    }

    static boolean isColumnName(String word) {
        return isFunctionName(word) && !FUNCTION_ONLY.contains(word);
    }

    static boolean isFunctionName(String word) {
        return !RESERVED.contains(word);
    }

    static boolean isBareLabel(String word) {
        return !LABELS_THAT_NEED_AS.contains(word);
    }

    /** Returns the name as {@code quote_ident} does. */
    public static String quoteIfNeeded(String name) {
        return name.matches("[a-z_][a-z0-9_]*") && isColumnName(name) && !COLUMN_ONLY.contains(name)
                ? name
                : SqlText.quoteIdentifier(name);
    }
}
