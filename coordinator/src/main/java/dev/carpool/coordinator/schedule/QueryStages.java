package dev.carpool.coordinator.schedule;

import dev.carpool.coordinator.schedule.QueryScheduler.ExplainMode;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.query.CompiledQuery;
import dev.carpool.core.query.KeySet;
import dev.carpool.core.query.TimestampBounds;
import dev.carpool.core.query.TimestampDays;
import dev.carpool.planner.ReductionAdvisor;
import dev.carpool.protocol.Failure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stages that a query has yet to run, the current one first. Each runs as an ordinary attempt, so it is shared and
 * retained like any other. Keys hold only at the version at which they were found, so the first key query fixes the
 * version of all later stages, until {@link #discardKeys} starts the query again.
 */
final class QueryStages {
    private static final String DATA_EXCEPTION_CLASS = "22";

    private final Deque<Stage> stages = new ArrayDeque<>();
    private final List<Attempt> keyAttempts = new ArrayList<>();
    private final List<String> notes = new ArrayList<>();
    private Stage initial;
    private @Nullable Stage original;
    private long keyVersion;
    private boolean hasKeys;
    private boolean usesDays = true;

    QueryStages(CompiledQuery query, ExplainMode mode) {
        initial = new Stage(mode == ExplainMode.NONE ? new Stage.Answer() : new Stage.Explain(mode), query, false);
        restartFrom(initial);
    }

    Stage getCurrent() {
        return stages.getFirst();
    }

    /** Returns the query that no keys restrict yet. */
    CompiledQuery getInitialQuery() {
        return initial.query();
    }

    /** Returns the version of the key queries, or 0. */
    long getKeyVersion() {
        return keyVersion;
    }

    /** Returns the attempts whose keys restrict the query. They can read sites that it does not. */
    List<Attempt> getKeyAttempts() {
        return keyAttempts;
    }

    /** Returns a line for each key query, for EXPLAIN. */
    List<String> getNotes() {
        return notes;
    }

    void finishCurrent() {
        stages.removeFirst();
    }

    /** EXPLAIN without ANALYZE only notes the choice. */
    void addKeyQuery(ReductionAdvisor.Choice choice, long version) {
        keyVersion = version;
        hasKeys = true;
        if (getCurrent().getExplainMode() == ExplainMode.PLAN) {
            notes.add(ExplainText.formatKeyQuery(choice));
            replaceQuery(removeReductions(getCurrent().query()));
        } else {
            stages.addFirst(new Stage(
                    new Stage.FindKeys(choice), choice.reduction().createKeyQuery(choice.rankedSites()), false));
            addDayQuery();
        }
    }

    /** Ends the current day query. Without {@code days}, its bounds remain ordinary predicates. */
    void applyDays(Attempt attempt, @Nullable TimestampDays days) {
        CompiledQuery dayQuery = stages.removeFirst().query();
        CompiledQuery query = getCurrent().query();
        if (days == null) {
            replaceQuery(
                    query.withoutTimestampBounds(bounds -> bounds.dayQuery().equals(dayQuery)));
        } else {
            replaceQuery(TimestampBounds.applyDays(query, dayQuery, days));
            keyVersion = attempt.key.version();
            keyAttempts.add(attempt);
        }
        addDayQuery();
    }

    /** Starts again, with or without day queries. */
    void setUsesDays(boolean isUsed) {
        if (usesDays != isUsed) {
            usesDays = isUsed;
            restartFrom(initial);
        }
    }

    /** Returns whether the next stage other than a day query gives the answer. */
    boolean isAnswerNext() {
        return stages.stream()
                        .map(Stage::purpose)
                        .dropWhile(Stage.FindDays.class::isInstance)
                        .findFirst()
                        .orElseThrow()
                instanceof Stage.Answer;
    }

    /** Leaves out the day queries, which an earlier leader has run at this version, until {@link #discardKeys}. */
    void skipDayQueries(long version) {
        if (stages.removeIf(stage -> stage.purpose() instanceof Stage.FindDays)) {
            keyVersion = version;
        }
    }

    void addSlotWait() {
        Stage current = stages.removeFirst();
        stages.addFirst(new Stage(current.purpose(), current.query(), true));
        stages.addFirst(new Stage(new Stage.AcquireSlot(), current.query(), true));
    }

    void addRowCount(CompiledQuery countQuery) {
        stages.addFirst(new Stage(new Stage.CountRows(), countQuery, true));
    }

    /** Ends the current key query, and returns whether its keys made the next stage's fragments smaller. */
    boolean applyKeys(ReductionAdvisor.Choice choice, Attempt attempt, KeySet keys) {
        finishCurrent();
        CompiledQuery original = getCurrent().query();
        CompiledQuery reduced = choice.restrictQuery(original, keys);
        boolean isRestricted = !reduced.fragments().equals(original.fragments());
        replaceQuery(reduced);
        keyAttempts.add(attempt);
        notes.add(ExplainText.formatKeyQuery(choice)
                + (isRestricted ? "; found key_count=" + keys.getValueCount() : "; restricted nothing"));
        return isRestricted;
    }

    /** Ends the stage of an EXPLAIN. {@code textQuery} returns the plan's text. */
    void finishExplain(CompiledQuery textQuery) {
        restartFrom(new Stage(new Stage.Answer(), textQuery, true));
    }

    /**
     * Returns whether the query might not have this failure without its reductions. A key query evaluates rows that the
     * query itself may not, and a restriction to dates can leave incomplete groups that match nothing.
     */
    boolean canKeysCause(Failure failure) {
        boolean isDataError = failure.code() == ErrorCode.CARDINALITY_VIOLATION
                || failure.code().getSqlState().startsWith(DATA_EXCEPTION_CLASS);
        return stages.stream().anyMatch(stage -> stage.purpose() instanceof Stage.FindKeys) || (hasKeys && isDataError);
    }

    /** Starts again if there was a key query, so that the next attempt may read another version. */
    void discardKeys() {
        if (keyVersion != 0) {
            restartFrom(initial);
        }
    }

    /** Returns whether the stages are those of {@link #tryStartAlternative}. */
    boolean isAlternative() {
        return original != null;
    }

    /** Starts again with another form of the query. Returns false if that has the same fragments, or other columns. */
    boolean tryStartAlternative(CompiledQuery query) {
        if (query.fragments().equals(initial.query().fragments())
                || !query.columns().equals(initial.query().columns())) {
            return false;
        }
        original = initial;
        restartFrom(new Stage(initial.purpose(), query, false));
        return true;
    }

    /** Starts again with the query from before {@link #tryStartAlternative}, if that has replaced it. */
    void discardAlternative() {
        if (original != null) {
            restartFrom(original);
            original = null;
        }
    }

    /** Starts again, and runs no key query any more. */
    void disableReductions() {
        restartFrom(new Stage(initial.purpose(), removeReductions(initial.query()), false));
    }

    private void restartFrom(Stage stage) {
        initial = stage;
        stages.clear();
        stages.add(stage);
        keyAttempts.clear();
        notes.clear();
        keyVersion = 0;
        hasKeys = false;
        addDayQuery();
    }

    /** Puts the next day query before the current stage. EXPLAIN without ANALYZE only notes it. */
    private void addDayQuery() {
        List<TimestampBounds> bounds = getCurrent().query().timestampBounds();
        if (!usesDays || bounds.isEmpty()) {
            return;
        }
        if (getCurrent().getExplainMode() != ExplainMode.NONE) {
            bounds.stream()
                    .map(ExplainText::formatDayQuery)
                    .filter(note -> !notes.contains(note))
                    .forEachOrdered(notes::add);
        }
        if (getCurrent().getExplainMode() != ExplainMode.PLAN) {
            stages.addFirst(new Stage(new Stage.FindDays(), bounds.getFirst().dayQuery(), true));
        }
    }

    private void replaceQuery(CompiledQuery query) {
        Stage current = stages.removeFirst();
        stages.addFirst(new Stage(current.purpose(), query, current.isSizeChecked()));
    }

    private static CompiledQuery removeReductions(CompiledQuery query) {
        return query.withFragments(query.fragments(), List.of());
    }
}
