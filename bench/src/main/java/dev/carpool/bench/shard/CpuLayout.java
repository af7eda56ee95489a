package dev.carpool.bench.shard;

import dev.carpool.bench.Arguments;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The CPU numbers of each hub, of all coordinators, of all sites, and of the client. */
public record CpuLayout(
        List<List<Integer>> hubs, List<Integer> coordinators, List<Integer> sites, List<Integer> client) {
    private static final int HUB_CORE_COUNT = 8;
    private static final int COORDINATOR_CORE_COUNT = 4;
    private static final int CLIENT_CORE_COUNT = 4;
    /** The coordinators, and the client, get at most one in this many of the cores that the hubs leave. */
    private static final int SHARE_DIVISOR = 4;

    /** By default, the hubs get at most half of cpus. If they leave fewer than four, the other roles share those. */
    public static CpuLayout divideCpus(
            List<Integer> cpus, int hubCount, @Nullable Integer coresPerHub, int coordinatorCount) {
        Arguments.checkRange("--hubs", hubCount, 1, cpus.size());
        Arguments.checkRange("--coordinators", coordinatorCount, 1, 7);
        int hubSize = coresPerHub == null ? Math.clamp(cpus.size() / 2 / hubCount, 1, HUB_CORE_COUNT) : coresPerHub;
        Arguments.checkRange("--hub-cores", hubSize, 1, Math.floorDiv(cpus.size(), hubCount));
        List<List<Integer>> hubs = IntStream.range(0, hubCount)
                .mapToObj(index -> cpus.subList(index * hubSize, (index + 1) * hubSize))
                .toList();
        List<Integer> remaining = cpus.subList(hubCount * hubSize, cpus.size());
        int maxShare = remaining.size() / SHARE_DIVISOR;
        if (maxShare == 0) {
            List<Integer> shared = remaining.isEmpty() ? cpus : remaining;
            return new CpuLayout(hubs, shared, shared, shared);
        }
        int sitesStart = Math.min(maxShare, COORDINATOR_CORE_COUNT * coordinatorCount);
        int sitesEnd = remaining.size() - Math.min(maxShare, CLIENT_CORE_COUNT);
        return new CpuLayout(
                hubs,
                remaining.subList(0, sitesStart),
                remaining.subList(sitesStart, sitesEnd),
                remaining.subList(sitesEnd, remaining.size()));
    }

    public List<Integer> getAllHubCpus() {
        return hubs.stream().flatMap(List::stream).toList();
    }

    public String toText() {
        return "CPUs: hubs %s; coordinators %s; sites %s; client %s"
                .formatted(
                        hubs.stream().map(CpuAffinity::formatCpus).collect(Collectors.joining(" and ")),
                        CpuAffinity.formatCpus(coordinators),
                        CpuAffinity.formatCpus(sites),
                        CpuAffinity.formatCpus(client));
    }
}
