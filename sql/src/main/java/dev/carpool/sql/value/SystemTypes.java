package dev.carpool.sql.value;

import static dev.carpool.sql.value.SqlErrors.fail;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.catalog.SqlType;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The types that occur only in the system catalog. */
public final class SystemTypes {
    /** Arrays whose subscripts start at 0, and whose text separates the elements with spaces. Their scale marks them. */
    private static final Map<String, SqlType> VECTORS = Map.of(
            "int2vector", new SqlType(SqlType.Kind.SMALLINT, 0, 1).toArrayType(),
            "oidvector", new SqlType(SqlType.Kind.INTEGER, 0, 1).toArrayType());

    private static final Map<String, SqlType> OBJECT_ID_TYPES = Stream.of(
                    "regclass", "regtype", "regproc", "regnamespace", "regrole")
            .collect(Collectors.toMap(name -> name, name -> SqlType.ofEncoded(name, null)));
    private static final Pattern STORED_OBJECT_ID = Pattern.compile("(\\d{1,10})(?::(.*))?", Pattern.DOTALL);

    /** A value of regclass or its kin, which converts to its id and prints as its name. */
    public record ObjectId(long id, String name) {
        /** Returns the stored text, which sorts like the id. */
        @Override
        public String toString() {
            return "%010d:%s".formatted(id, name);
        }
    }

    private SystemTypes() {}

    public static Optional<SqlType> findByName(String name) {
        return Optional.ofNullable(VECTORS.getOrDefault(name, OBJECT_ID_TYPES.get(name)));
    }

    public static boolean isVector(SqlType type) {
        return type.isArray() && VECTORS.containsValue(type);
    }

    public static boolean isObjectId(SqlType type) {
        return type.encodedType() != null && OBJECT_ID_TYPES.containsValue(type);
    }

    /** A name without an id is one that the catalog has not resolved. */
    static ObjectId parseObjectId(String text, SqlType type) {
        Matcher parts = STORED_OBJECT_ID.matcher(text);
        if (!parts.matches()) {
            throw type.getPostgresName().equals("regclass")
                    ? fail(ErrorCode.UNDEFINED_TABLE, "relation \"%s\" does not exist", text)
                    : fail(
                            ErrorCode.UNDEFINED_OBJECT,
                            "%s \"%s\" does not exist",
                            type.getPostgresName().substring("reg".length()),
                            text);
        }
        long id = Long.parseLong(parts.group(1));
        return new ObjectId(id, Objects.requireNonNullElse(parts.group(2), id == 0 ? "-" : text));
    }
}
