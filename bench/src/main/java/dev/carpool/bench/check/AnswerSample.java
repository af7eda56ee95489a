package dev.carpool.bench.check;

import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.oracle.Oracle;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The answers to compare with the oracle. Equal answers to one text at one version are kept once. */
final class AnswerSample {
    private record Key(List<String> possibleTexts, List<Integer> excludedSites) {}

    /** The first submission of a text at one version, and the different rows that all its submissions got. */
    private record Entry(Submission submission, Set<List<List<@Nullable String>>> answers) {}

    private final SortedMap<Long, Map<Key, Entry>> entriesByVersion = new TreeMap<>();
    private final SubmissionTimes times;
    private int answerCount;

    AnswerSample(SubmissionTimes times) {
        this.times = times;
    }

    void addAnswer(Submission submission, Answer answer) {
        answerCount++;
        Key key = new Key(
                times.getPossibleTexts(submission),
                submission.query().excludesSites() ? answer.excludedSites() : List.of());
        entriesByVersion
                .computeIfAbsent(answer.snapshotVersion(), _ -> new LinkedHashMap<>())
                .computeIfAbsent(key, _ -> new Entry(submission, new HashSet<>()))
                .answers()
                .add(answer.rows());
    }

    int getAnswerCount() {
        return answerCount;
    }

    int getVersionCount() {
        return entriesByVersion.size();
    }

    /** Moves the oracle through the versions, and runs each version's queries once. */
    List<Violation> compareAnswers(Oracle oracle, CommitHistory commits) throws SQLException, InterruptedException {
        List<Violation> violations = new ArrayList<>();
        long appliedVersion = Long.MIN_VALUE;
        for (var versionEntries : entriesByVersion.entrySet()) {
            long version = versionEntries.getKey();
            oracle.applyChanges(commits.getChanges(appliedVersion, version));
            appliedVersion = version;
            List<Entry> entries = List.copyOf(versionEntries.getValue().values());
            List<Optional<String>> differences = oracle.findDifferences(versionEntries.getValue().entrySet().stream()
                    .map(entry -> new Oracle.Check(
                            entry.getKey().possibleTexts(),
                            entry.getKey().excludedSites(),
                            List.copyOf(entry.getValue().answers())))
                    .toList());
            for (int index = 0; index < entries.size(); index++) {
                Submission submission = entries.get(index).submission();
                differences
                        .get(index)
                        .ifPresent(difference -> violations.add(new Violation(
                                Violation.Kind.WRONG_ANSWER,
                                "query %s (%s) at version %d: %s; %s"
                                        .formatted(
                                                submission.key(),
                                                submission.query().template(),
                                                version,
                                                difference,
                                                submission.query().sql()))));
            }
        }
        return violations;
    }
}
