package dev.carpool.gateway;

import static dev.carpool.gateway.SavedTableGenerator.GRANTEE_NAME;
import static dev.carpool.gateway.TestingSessions.execute;

import dev.carpool.gateway.SavedTableModel.Expectation;
import dev.carpool.gateway.SavedTableModel.IsolationLevel;
import dev.carpool.gateway.SavedTableState.ExpectedFailure;
import dev.carpool.gateway.SavedTableState.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one random history in its own schema, a statement at a time, and compares each outcome with {@link SavedTableModel}. */
final class SavedTableInterleaving implements AutoCloseable {
    static final int COORDINATOR_COUNT = 3;

    private static final int OWNER_SESSION_COUNT = 4;
    private static final int STEP_COUNT = 120;

    private final TestingCoordinators cluster;
    private final long seed;
    private final String schemaName;
    private final Random random;
    private final SavedTableGenerator generator;
    private final SavedTableModel model = new SavedTableModel();
    private final List<Session> sessions = new ArrayList<>();
    private final List<PastVersion> pastVersions = new ArrayList<>();
    private final List<String> history = new ArrayList<>();

    /** {@code error} is null after a success. */
    private record Outcome(List<String> result, @Nullable SQLException error) {
        boolean matches(Expectation expectation) {
            return error != null
                    ? expectation.sqlStates().contains(error.getSQLState())
                    : expectation
                            .effect()
                            .filter(effect -> effect.result().equals(result))
                            .isPresent();
        }

        @Override
        public String toString() {
            return error == null ? result.toString() : error.getSQLState() + " " + error.getMessage();
        }
    }

    private record PastVersion(long version, int commitIndex) {}

    private static final class Session {
        final String name;
        final Connection connection;
        final boolean isGrantee;
        final Deque<SavedTableStatement> plannedStatements = new ArrayDeque<>();

        /** The transaction's change count at each savepoint, whose name has its index. */
        final List<Integer> savepointChangeCounts = new ArrayList<>();

        SavedTableModel.@Nullable Transaction transaction;

        Session(String name, Connection connection, boolean isGrantee) {
            this.name = name;
            this.connection = connection;
            this.isGrantee = isGrantee;
        }
    }

    SavedTableInterleaving(TestingCoordinators cluster, long seed) {
        this.cluster = cluster;
        this.seed = seed;
        schemaName = "seed_" + Long.toUnsignedString(seed);
        // The first values of Random are correlated for consecutive seeds.
        random = new Random(new Random(seed).nextLong());
        generator = new SavedTableGenerator(random);
    }

    /** Throws an AssertionError with the history at the first outcome that the model does not permit. */
    void runHistory() throws SQLException {
        for (int index = 0; index <= OWNER_SESSION_COUNT; index++) {
            openSession(index, index == OWNER_SESSION_COUNT);
        }
        Session first = sessions.getFirst();
        execute(
                first.connection,
                "CREATE SCHEMA %1$s; GRANT USAGE ON SCHEMA %1$s TO %2$s".formatted(schemaName, GRANTEE_NAME));
        runImplicitTransaction(first, generator.generateInitialTables());
        recordPastVersion(first);
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep(chooseElement(sessions));
        }
        for (Session session : sessions) {
            if (session.transaction != null) {
                checkCommit(session, executeSql(session, "COMMIT"));
            }
        }
        for (Table table : model.getLatestState().tablesById().values()) {
            runImplicitTransaction(first, List.of(SavedTableStatement.selectRows(List.of(table.name()))));
        }
    }

    @Override
    public void close() throws SQLException {
        for (Session session : sessions) {
            session.connection.close();
        }
        try (Connection connection = cluster.connect(0, "")) {
            execute(connection, "DROP SCHEMA IF EXISTS %s CASCADE".formatted(schemaName));
        }
    }

    private void openSession(int index, boolean isGrantee) throws SQLException {
        String userName = isGrantee ? GRANTEE_NAME : "ann";
        // pgjdbc must not repeat a statement, or send one of its own.
        String options = "prepareThreshold=0&currentSchema=%s&preferQueryMode=%s"
                .formatted(schemaName, random.nextBoolean() ? "simple" : "extended");
        sessions.add(new Session(
                userName + index,
                TestingSessions.connect(cluster, index % COORDINATOR_COUNT, userName, userName, options),
                isGrantee));
    }

    private void runStep(Session session) throws SQLException {
        SavedTableModel.Transaction transaction = session.transaction;
        if (transaction != null) {
            continueTransaction(session, transaction);
            return;
        }
        SavedTableState latest = model.getLatestState();
        switch (random.nextInt(10)) {
            case 0 -> recordPastVersion(session);
            case 1, 2 -> readPastVersion(session);
            case 3, 4, 5 ->
                runImplicitTransaction(
                        session,
                        session.isGrantee
                                ? List.of(generator.generateQuery(latest))
                                : generator.generateChanges(latest));
            default -> {
                IsolationLevel level = chooseElement(List.of(IsolationLevel.values()));
                executeControl(session, "BEGIN ISOLATION LEVEL " + level.name().replace('_', ' '));
                session.transaction = model.new Transaction(level, session.isGrantee);
            }
        }
    }

    private void continueTransaction(Session session, SavedTableModel.Transaction transaction) throws SQLException {
        if (!session.plannedStatements.isEmpty()) {
            runStatement(session, transaction, session.plannedStatements.removeFirst());
            return;
        }
        SavedTableState visible = predictState(() -> transaction.getVisibleState(model.getLatestIndex()));
        int choice = random.nextInt(transaction.hasStarted() ? 20 : 12);
        if (choice < 6 || (choice < 12 && session.isGrantee)) {
            runQuery(session, transaction, generator.generateQuery(visible));
        } else if (choice < 12) {
            session.plannedStatements.addAll(generator.generateChanges(visible));
            continueTransaction(session, transaction);
        } else if (choice < 14) {
            executeControl(session, "SAVEPOINT s" + session.savepointChangeCounts.size());
            session.savepointChangeCounts.add(transaction.getChangeCount());
            continueTransaction(session, transaction);
        } else if (choice < 15) {
            rollBack(session, transaction);
        } else {
            checkCommit(session, executeSql(session, "COMMIT"));
        }
    }

    /** Rolls back to a random savepoint, or else the whole transaction. */
    private void rollBack(Session session, SavedTableModel.Transaction transaction) throws SQLException {
        List<Integer> changeCounts = session.savepointChangeCounts;
        if (changeCounts.isEmpty() || random.nextInt(5) == 0) {
            executeControl(session, "ROLLBACK");
            endTransaction(session);
            return;
        }
        int index = random.nextInt(changeCounts.size());
        executeControl(session, "ROLLBACK TO s" + index);
        transaction.rollBackTo(changeCounts.get(index));
        changeCounts.subList(index + 1, changeCounts.size()).clear();
        session.plannedStatements.clear();
    }

    private void runStatement(Session session, SavedTableModel.Transaction transaction, SavedTableStatement statement)
            throws SQLException {
        checkStatement(session, transaction, statement, executeSql(session, statement.sql()), model.getLatestIndex());
    }

    /** Can commit another transaction after the query's admission, and before it takes its version. */
    private void runQuery(Session session, SavedTableModel.Transaction transaction, SavedTableStatement query)
            throws SQLException {
        Optional<Session> writer = session.isGrantee ? Optional.empty() : findVisibleWriter(session, query);
        if (writer.isEmpty() || random.nextInt(3) == 0) {
            runStatement(session, transaction, query);
            return;
        }
        int startIndex = model.getLatestIndex();
        AtomicReference<Outcome> commitOutcome = new AtomicReference<>();
        history.add(session.name + ": (starts its next query)");
        cluster.scheduler.executionHooks.add(() -> commitOutcome.getAndSet(executeSql(writer.get(), "COMMIT")));
        Outcome outcome = executeSql(session, query.sql());
        cluster.scheduler.executionHooks.clear();
        if (commitOutcome.get() != null) {
            checkCommit(writer.get(), commitOutcome.get());
        }
        boolean precedesCommit = outcome.matches(transaction.expectStatement(query, startIndex));
        checkStatement(session, transaction, query, outcome, precedesCommit ? startIndex : model.getLatestIndex());
    }

    /** Returns a session whose commit changes the query's result, which therefore identifies the state that it has read. */
    private Optional<Session> findVisibleWriter(Session reader, SavedTableStatement query) {
        for (Session session : sessions) {
            SavedTableModel.Transaction transaction = session.transaction;
            if (session != reader && transaction != null) {
                SavedTableState next = predictState(transaction::computeCommittedState);
                if (!Expectation.evaluate(() -> query.evaluator().apply(next))
                        .equals(Expectation.evaluate(() -> query.evaluator().apply(model.getLatestState())))) {
                    return Optional.of(session);
                }
            }
        }
        return Optional.empty();
    }

    private void checkStatement(
            Session session,
            SavedTableModel.Transaction transaction,
            SavedTableStatement statement,
            Outcome outcome,
            int latestIndex)
            throws SQLException {
        checkOutcome(outcome, transaction.expectStatement(statement, latestIndex));
        if (outcome.error() == null) {
            transaction.recordStatement(statement, latestIndex);
        } else {
            transaction.recordFailure(statement);
            rollBack(session, transaction);
        }
    }

    private void checkCommit(Session session, Outcome outcome) {
        SavedTableModel.Transaction transaction = Objects.requireNonNull(session.transaction);
        checkOutcome(outcome, transaction.expectCommit());
        if (outcome.error() == null) {
            transaction.recordCommit();
            synchronizeReplicas();
        }
        endTransaction(session);
    }

    /** Sends statements as one string, which returns the result of the last. */
    private void runImplicitTransaction(Session session, List<SavedTableStatement> statements) {
        SavedTableModel.Transaction transaction =
                model.new Transaction(IsolationLevel.READ_COMMITTED, session.isGrantee);
        Expectation expectation = new Expectation(Optional.empty(), Set.of());
        for (SavedTableStatement statement : statements) {
            expectation = transaction.expectStatement(statement, model.getLatestIndex());
            if (expectation.effect().isEmpty()) {
                break;
            }
            transaction.recordStatement(statement, model.getLatestIndex());
        }
        Outcome outcome = executeSql(
                session, statements.stream().map(SavedTableStatement::sql).collect(Collectors.joining("; ")));
        checkOutcome(outcome, expectation);
        if (outcome.error() == null) {
            transaction.recordCommit();
            synchronizeReplicas();
        }
    }

    /** Records an instant after an answer, so that it is neither below an earlier commit nor the version of that answer. */
    private void recordPastVersion(Session session) throws SQLException {
        cluster.scheduler.executionHooks.add(() -> null);
        long answerVersion = Long.parseLong(
                TestingCoordinators.queryRows(session.connection, "SELECT max(snapshot_version()) FROM items")
                        .getFirst());
        long version = Math.max(answerVersion, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        pastVersions.add(new PastVersion(version, model.getLatestIndex()));
        history.add(session.name + ": (records the version " + version + ")");
    }

    private void readPastVersion(Session session) throws SQLException {
        PastVersion past = random.nextBoolean() ? pastVersions.getLast() : chooseElement(pastVersions);
        String name = generator.chooseName(model.getLatestState(), true);
        executeControl(session, "SET carpool.as_of_version = " + past.version());
        checkOutcome(
                executeSql(
                        session, SavedTableStatement.selectRows(List.of(name)).sql()),
                model.expectPastRead(name, past.commitIndex(), session.isGrantee));
        executeControl(session, "RESET carpool.as_of_version");
    }

    /** Removes the lag of the followers, which no seed determines. {@link FollowerReadTest} covers it. */
    private void synchronizeReplicas() {
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
            cluster.getServices(index).queries().synchronizeWithLeader();
        }
    }

    private void checkOutcome(Outcome outcome, Expectation expectation) {
        if (!outcome.matches(expectation)) {
            throw new AssertionError("carpool.seed=%d: got %s, expected %s or a SQLSTATE of %s. The history is:%n%s"
                    .formatted(
                            seed,
                            outcome,
                            expectation
                                    .effect()
                                    .map(effect -> effect.result().toString())
                                    .orElse("no result"),
                            expectation.sqlStates(),
                            String.join("\n", history)));
        }
    }

    private void executeControl(Session session, String sql) throws SQLException {
        history.add(session.name + ": " + sql);
        execute(session.connection, sql);
    }

    private Outcome executeSql(Session session, String sql) {
        Outcome outcome;
        try (Statement statement = session.connection.createStatement()) {
            List<String> result = List.of();
            for (boolean hasRows = statement.execute(sql);
                    hasRows || statement.getUpdateCount() >= 0;
                    hasRows = statement.getMoreResults()) {
                result = hasRows
                        ? TestingCoordinators.readRows(statement.getResultSet()).stream()
                                .sorted()
                                .toList()
                        : List.of(Integer.toString(statement.getUpdateCount()));
            }
            outcome = new Outcome(result, null);
        } catch (SQLException e) {
            outcome = new Outcome(List.of(), e);
        }
        history.add(session.name + ": " + sql + " -> " + outcome);
        return outcome;
    }

    /** Returns the latest state if the changes of a transaction no longer apply. */
    private SavedTableState predictState(Supplier<SavedTableState> applyChanges) {
        try {
            return applyChanges.get();
        } catch (ExpectedFailure _) {
            return model.getLatestState();
        }
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static void endTransaction(Session session) {
        session.transaction = null;
        session.plannedStatements.clear();
        session.savepointChangeCounts.clear();
    }
}
