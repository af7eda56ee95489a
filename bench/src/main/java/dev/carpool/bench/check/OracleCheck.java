package dev.carpool.bench.check;

import dev.carpool.bench.Directories;
import dev.carpool.bench.data.BodegaSchema;
import dev.carpool.bench.data.ChainSpec;
import dev.carpool.bench.data.DataGenerator;
import dev.carpool.bench.history.HistoryEvent;
import dev.carpool.bench.history.HistoryEvent.Answer;
import dev.carpool.bench.history.HistoryEvent.Submission;
import dev.carpool.bench.oracle.Oracle;
import dev.carpool.bench.oracle.ReadSetAnalyzer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Samples a history's answers, generates the rows that they need, and compares them with the oracle. */
final class OracleCheck {
    private final Path historyFile;
    private final Path scratchDirectory;
    private final @Nullable ChainSpec chain;
    private final CommitHistory commits;
    private final HistoryChecker.Options options;
    private final AnswerSample sample;
    private final SubmissionTimes times;
    private final List<String> sampleDescription = new ArrayList<>();

    OracleCheck(
            Path historyFile,
            @Nullable ChainSpec chain,
            CommitHistory commits,
            SubmissionTimes times,
            HistoryChecker.Options options) {
        this.historyFile = historyFile;
        this.scratchDirectory = historyFile.toAbsolutePath().resolveSibling(".");
        this.chain = chain;
        this.commits = commits;
        this.times = times;
        this.options = options;
        sample = new AnswerSample(times);
    }

    /** Uses and completes dataDirectory if the whole chain is within the row budget. Otherwise does not touch it. */
    List<Violation> findWrongAnswers(List<Submission> answeredQueries, Path dataDirectory)
            throws IOException, InterruptedException, SQLException {
        if (options.sampleFraction() == 0 || answeredQueries.isEmpty()) {
            return List.of();
        }
        SplittableRandom random = new SplittableRandom(options.sampleSeed());
        List<Submission> shuffled = new ArrayList<>(answeredQueries);
        Collections.shuffle(shuffled, random);
        List<Submission> candidates = shuffled.subList(0, (int) Math.ceil(options.sampleFraction() * shuffled.size()));
        if (chain == null) {
            return compareAnswers(addMissingShapes(shuffled, candidates.size()), dataDirectory);
        }
        DataGenerator generator = new DataGenerator(chain, dataDirectory);
        if (generator.getExtents().estimateRowCount() <= options.maxRowCount()) {
            generator.generateMissingSites();
            return compareAnswers(addMissingShapes(shuffled, candidates.size()), dataDirectory);
        }
        Path subsetDirectory = Files.createTempDirectory(scratchDirectory, "subset");
        try {
            return compareAnswers(generateSubset(chain, shuffled, candidates, subsetDirectory), subsetDirectory);
        } finally {
            Directories.deleteRecursively(subsetDirectory);
        }
    }

    AnswerSample getSample() {
        return sample;
    }

    /** Returns lines that state the sample; none if the oracle held the whole chain. */
    List<String> getSampleDescription() {
        return sampleDescription;
    }

    /** Returns the first sampleSize queries, and the first query of each template and class that they lack. */
    private static List<Submission> addMissingShapes(List<Submission> shuffled, int sampleSize) {
        Set<String> shapes = new HashSet<>();
        List<Submission> selected = new ArrayList<>();
        for (Submission query : shuffled) {
            if (shapes.add(query.query().getShape()) || selected.size() < sampleSize) {
                selected.add(query);
            }
        }
        return selected;
    }

    /** Returns the queries whose rows it generated. */
    private List<Submission> generateSubset(
            ChainSpec chain, List<Submission> shuffled, List<Submission> candidates, Path directory)
            throws IOException, InterruptedException, SQLException {
        DataGenerator generator = new DataGenerator(chain, directory);
        generator.generateSites(Set.of(0), _ -> {});
        try (ReadSetAnalyzer analyzer =
                new ReadSetAnalyzer(chain, directory, commits.getChanges(Long.MIN_VALUE, Long.MAX_VALUE))) {
            BudgetedSample budgeted =
                    new BudgetedSample(generator.getExtents(), analyzer, times, options.maxRowCount());
            List<Submission> selected = budgeted.selectQueries(shuffled, candidates);
            long rowCount = generator.generateSubset(budgeted.getSubset());
            sampleDescription.add(
                    "The chain has about %,d rows. The oracle holds %,d, for %,d answers (--sample %s --sample-seed %d --max-rows %d):"
                            .formatted(
                                    generator.getExtents().estimateRowCount(),
                                    rowCount,
                                    selected.size(),
                                    options.sampleFraction(),
                                    options.sampleSeed(),
                                    options.maxRowCount()));
            sampleDescription.addAll(budgeted.describeSelection());
            return selected;
        }
    }

    private List<Violation> compareAnswers(List<Submission> queries, Path dataDirectory)
            throws IOException, InterruptedException, SQLException {
        Map<String, Submission> queriesByKey = new HashMap<>();
        queries.forEach(query -> queriesByKey.put(query.key(), query));
        HistoryEvent.FILE_FORMAT.read(historyFile, event -> {
            if (event instanceof Answer answer) {
                Submission query = queriesByKey.remove(answer.key());
                if (query != null) {
                    sample.addAnswer(query, answer);
                }
            }
        });
        String schemaSql = chain == null
                ? Files.readString(dataDirectory.resolve(DataGenerator.SCHEMA_FILE_NAME))
                : BodegaSchema.SQL;
        try (Oracle oracle = new Oracle(schemaSql, dataDirectory, scratchDirectory)) {
            return sample.compareAnswers(oracle, commits);
        }
    }
}
