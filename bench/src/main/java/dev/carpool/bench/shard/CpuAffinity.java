package dev.carpool.bench.shard;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and sets the CPUs on which this process may run. */
public final class CpuAffinity {
    /** taskset fails if a thread exits while it goes through the threads. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private CpuAffinity() {}

    public static List<Integer> readAllowedCpus() throws IOException {
        return Pattern.compile(",")
                .splitAsStream(readStatusField(ProcessHandle.current().pid(), "Cpus_allowed_list"))
                .map(range -> range.split("-", 2))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .boxed())
                .toList();
    }

    public static void setAllowedCpus(List<Integer> cpus) throws IOException, InterruptedException {
        List<String> command = List.of(
                "taskset",
                "--all-tasks",
                "--cpu-list",
                "--pid",
                formatCpus(cpus),
                Long.toString(ProcessHandle.current().pid()));
        ProcessBuilder builder =
                new ProcessBuilder(command).inheritIO().redirectOutput(ProcessBuilder.Redirect.DISCARD);
        for (int attemptCount = 1; builder.start().waitFor() != 0; attemptCount++) {
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new IOException(String.join(" ", command) + " failed");
            }
        }
    }

    /** Returns ascending CPU numbers in the syntax of taskset. */
    public static String formatCpus(List<Integer> cpus) {
        return cpus.size() > 1 && cpus.getLast() - cpus.getFirst() == cpus.size() - 1
                ? cpus.getFirst() + "-" + cpus.getLast()
                : cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
    }

    /** Returns a value of /proc/PID/status, without its unit. */
    static String readStatusField(long pid, String name) throws IOException {
        Path file = Path.of("/proc/" + pid + "/status");
        return Pattern.compile("(?m)^" + name + ":\\s*(\\S+)")
                .matcher(Files.readString(file))
                .results()
                .findFirst()
                .orElseThrow(() -> new IOException(file + " has no " + name))
                .group(1);
    }
}
