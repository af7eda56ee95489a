package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.ViewChange;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The savepoints of a transaction, within a limit on the memory of the states that they keep. */
final class Savepoints {
    private static final long MAX_BYTES = 16 << 20;
    private static final int SAVEPOINT_BYTES = 1024;
    private static final int REFERENCE_BYTES = 8;
    private static final int MAP_ENTRY_BYTES = 48;

    private final List<Savepoint> savepoints = new ArrayList<>();
    private final Map<String, Integer> countsByName = new HashMap<>();
    private final SessionRelations relations;
    private long byteCount;

    /** {@code portalSequence} is that of the last portal before the savepoint. */
    record Savepoint(
            String name, SessionSettings.State settings, SessionRelations.State relations, long portalSequence) {}

    Savepoints(SessionRelations relations) {
        this.relations = relations;
    }

    /** Drivers that set a savepoint before each statement never release it, so the oldest with a reused name gives way. */
    void add(Savepoint savepoint) {
        savepoints.add(savepoint);
        relations.retainState(savepoint.relations());
        countsByName.merge(savepoint.name(), 1, Integer::sum);
        byteCount += estimateBytes(savepoint);
        for (int index = 0; byteCount > MAX_BYTES && index < savepoints.size() - 1; ) {
            if (countsByName.getOrDefault(savepoints.get(index).name(), 0) > 1) {
                remove(index);
            } else {
                index++;
            }
        }
        if (byteCount > MAX_BYTES) {
            remove(savepoints.size() - 1);
            throw new CarpoolException(
                    ErrorCode.PROGRAM_LIMIT_EXCEEDED,
                    "the savepoints of a transaction keep at most %d MiB of state; release some"
                            .formatted(MAX_BYTES >> 20));
        }
    }

    void release(String name) {
        removeFrom(getIndex(name));
    }

    /** Returns the latest savepoint of that name, and removes those after it. */
    Savepoint rollBackTo(String name) {
        removeFrom(getIndex(name) + 1);
        return savepoints.getLast();
    }

    boolean isEmpty() {
        return savepoints.isEmpty();
    }

    void clear() {
        removeFrom(0);
    }

    private int getIndex(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new CarpoolException(
                ErrorCode.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
    }

    private void removeFrom(int firstIndex) {
        while (savepoints.size() > firstIndex) {
            remove(savepoints.size() - 1);
        }
    }

    private void remove(int index) {
        byteCount -= estimateBytes(savepoints.get(index));
        relations.releaseState(savepoints.get(index).relations());
        countsByName.compute(
                savepoints.remove(index).name(), (_, count) -> count == null || count == 1 ? null : count - 1);
    }

    /** Returns the size of a savepoint and of its lists, whose elements it shares with the others. */
    private static long estimateBytes(Savepoint savepoint) {
        List<ViewChange> changes = savepoint.relations().changes();
        long fileCount = ViewChange.streamRowChanges(changes)
                .mapToLong(
                        rows -> rows.addedFiles().size() + rows.removedFiles().size())
                .sum();
        return SAVEPOINT_BYTES
                + 2L * savepoint.name().length()
                + REFERENCE_BYTES * (changes.size() + fileCount)
                + (long) MAP_ENTRY_BYTES * savepoint.relations().conditions().getUseCount();
    }
}
