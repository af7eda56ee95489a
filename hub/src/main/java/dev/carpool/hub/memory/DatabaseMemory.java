package dev.carpool.hub.memory;

import dev.carpool.core.config.ClusterSettings;
import dev.carpool.core.config.Settings;
import dev.carpool.storage.NativeMemoryGuard;

/** The memory limits of a hub's two databases. */
public record DatabaseMemory(long serialMib, long parallelMib) {
    public static DatabaseMemory from(Settings settings) {
        long memoryMib = settings.get(ClusterSettings.HUB_MEMORY_MIB);
        return new DatabaseMemory(memoryMib, memoryMib / 2);
    }

    public NativeMemoryGuard createGuard() {
        return NativeMemoryGuard.create(serialMib + parallelMib);
    }
}
