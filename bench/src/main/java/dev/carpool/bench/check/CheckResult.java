package dev.carpool.bench.check;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The outcome of checking a history.
 *
 * @param comparedCount the answers that were compared with the oracle; the other checks cover all answers
 * @param sampleDescription lines that state the sample, if the oracle held only a part of the chain
 */
public record CheckResult(
        int answerCount,
        int comparedCount,
        int versionCount,
        int commitCount,
        List<Violation> violations,
        List<String> sampleDescription) {
    private static final int MAX_PRINTED_PER_KIND = 10;

    public String toText() {
        StringBuilder text = new StringBuilder();
        violations.stream()
                .collect(Collectors.groupingBy(Violation::kind, TreeMap::new, Collectors.toList()))
                .forEach((kind, group) -> {
                    text.append("%s: %,d%n".formatted(kind, group.size()));
                    group.stream()
                            .limit(MAX_PRINTED_PER_KIND)
                            .forEach(violation -> text.append("  ")
                                    .append(violation.description())
                                    .append('\n'));
                });
        sampleDescription.forEach(line -> text.append(line).append('\n'));
        return text
                + "Compared %,d of %,d answers with the oracle, at %,d versions over %,d commits: %s."
                        .formatted(
                                comparedCount,
                                answerCount,
                                versionCount,
                                commitCount,
                                violations.isEmpty() ? "no violations" : "%,d VIOLATIONS".formatted(violations.size()));
    }
}
