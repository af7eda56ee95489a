package dev.carpool.gateway.session;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The prepared statements or the portals of a session, within a memory limit. The empty name may be redefined. */
public final class NamedObjects<T> {
    private static final long MAX_TOTAL_LENGTH = 16 << 20;

    private final Map<String, T> objectsByName = new HashMap<>();
    private final SessionMemory.Account memory;
    private final String noun;
    private final int maxCount;
    private final ToLongFunction<T> lengthFunction;
    private final ToLongFunction<T> bytesFunction;
    private final ErrorCode missingCode;
    private final ErrorCode duplicateCode;
    private long totalLength;

    private NamedObjects(
            SessionMemory.Account memory,
            String noun,
            int maxCount,
            ToLongFunction<T> lengthFunction,
            ToLongFunction<T> bytesFunction,
            ErrorCode missingCode,
            ErrorCode duplicateCode) {
        this.memory = memory;
        this.noun = noun;
        this.maxCount = maxCount;
        this.lengthFunction = lengthFunction;
        this.bytesFunction = bytesFunction;
        this.missingCode = missingCode;
        this.duplicateCode = duplicateCode;
    }

    static NamedObjects<PreparedQuery> forStatements(SessionMemory.Account memory) {
        return new NamedObjects<>(
                memory,
                "prepared statement",
                10_000,
                PreparedQuery::getSqlLength,
                PreparedQuery::estimateHeapBytes,
                ErrorCode.INVALID_SQL_STATEMENT_NAME,
                ErrorCode.DUPLICATE_PREPARED_STATEMENT);
    }

    static NamedObjects<Portal> forPortals(SessionMemory.Account memory) {
        return new NamedObjects<>(
                memory,
                "cursor",
                100,
                Portal::getTextLength,
                Portal::estimateHeapBytes,
                ErrorCode.INVALID_CURSOR_NAME,
                ErrorCode.DUPLICATE_CURSOR);
    }

    public T get(String name) {
        T object = objectsByName.get(name);
        if (object == null) {
            throw new CarpoolException(missingCode, "%s \"%s\" does not exist".formatted(noun, name));
        }
        return object;
    }

    public void add(String name, T object) {
        if (name.isEmpty()) {
            remove(name);
        }
        if (objectsByName.containsKey(name)) {
            throw new CarpoolException(duplicateCode, "%s \"%s\" already exists".formatted(noun, name));
        }
        long length = name.length() + lengthFunction.applyAsLong(object);
        if (objectsByName.size() >= maxCount || totalLength + length > MAX_TOTAL_LENGTH) {
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "a session can hold %d %ss with %d characters in all".formatted(maxCount, noun, MAX_TOTAL_LENGTH));
        }
        memory.addBytes(name.length() + bytesFunction.applyAsLong(object));
        objectsByName.put(name, object);
        totalLength += length;
    }

    /** Removes the object if it exists. */
    public void remove(String name) {
        T object = objectsByName.remove(name);
        if (object != null) {
            totalLength -= name.length() + lengthFunction.applyAsLong(object);
            memory.addBytes(-name.length() - bytesFunction.applyAsLong(object));
        }
    }

    /** Removes the named object, which must exist, or all objects if name is null. */
    void removeOneOrAll(@Nullable String name) {
        if (name == null) {
            removeIf(_ -> true);
        } else {
            get(name);
            remove(name);
        }
    }

    Stream<T> streamObjects() {
        return objectsByName.values().stream();
    }

    void removeIf(Predicate<T> condition) {
        List.copyOf(objectsByName.keySet()).stream()
                .filter(name -> condition.test(get(name)))
                .forEach(this::remove);
    }
}
