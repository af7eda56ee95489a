package dev.carpool.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.carpool.core.config.Role;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * Divides one machine's memory among the nodes of a local cluster. Each JVM would otherwise take a quarter of it. Hubs
 * and sites derive their default DuckDB limits from their heaps, so their heaps are 60% and a third of their shares.
 */
final class HeapLimits {
    private HeapLimits() {}

    static long computeHeapMib(ClusterFile cluster, ClusterFile.Node node) {
        Role role = Role.valueOf(node.role().toUpperCase(Locale.ROOT));
        long machineMib =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return computeHeapMib(machineMib, role, cluster.getNodes(role).size());
    }

    static long computeHeapMib(long machineMib, Role role, int nodeCount) {
        return switch (role) {
            case COORDINATOR -> Math.max(512, machineMib * 12 / 100 / nodeCount);
            case HUB -> Math.max(512, machineMib * 42 / 100 / nodeCount * 60 / 100);
            case SITE -> Math.clamp(machineMib * 36 / 100 / nodeCount / 3, 256, 1024);
        };
    }
}
