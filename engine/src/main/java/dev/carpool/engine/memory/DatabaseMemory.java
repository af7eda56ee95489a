package dev.carpool.engine.memory;

import dev.carpool.core.config.HubComputeSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.Database;
import dev.carpool.storage.NativeMemoryGuard;

/** The memory limits of a hub's two databases. */
public record DatabaseMemory(long serialMib, long parallelMib) {
    public static DatabaseMemory from(Settings settings) {
        long memoryMib = settings.get(HubComputeSettings.HUB_MEMORY_MIB);
        return new DatabaseMemory(memoryMib, memoryMib / 2);
    }

    /** Setting a limit, even the same one, makes DuckDB's allocator release the freed memory of the whole process. */
    public NativeMemoryGuard createGuard(Database serial) {
        return NativeMemoryGuard.create(
                serialMib + parallelMib, () -> serial.execute("SET memory_limit = '%dMiB'".formatted(serialMib)));
    }
}
