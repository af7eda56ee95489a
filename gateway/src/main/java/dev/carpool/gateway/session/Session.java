package dev.carpool.gateway.session;

import dev.carpool.coordinator.log.QueryLabel;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.Lists;
import dev.carpool.core.config.User;
import dev.carpool.gateway.catalog.CatalogDatabase;
import dev.carpool.gateway.catalog.CatalogQuery;
import dev.carpool.gateway.catalog.CatalogRoles;
import dev.carpool.gateway.catalog.ClusterActivity;
import dev.carpool.gateway.copy.CopyFormat;
import dev.carpool.gateway.session.SessionStatement.Assign;
import dev.carpool.gateway.session.SessionStatement.Begin;
import dev.carpool.gateway.session.SessionStatement.Close;
import dev.carpool.gateway.session.SessionStatement.CopyTo;
import dev.carpool.gateway.session.SessionStatement.Deallocate;
import dev.carpool.gateway.session.SessionStatement.Declare;
import dev.carpool.gateway.session.SessionStatement.DiscardAll;
import dev.carpool.gateway.session.SessionStatement.Empty;
import dev.carpool.gateway.session.SessionStatement.End;
import dev.carpool.gateway.session.SessionStatement.Execute;
import dev.carpool.gateway.session.SessionStatement.Fetch;
import dev.carpool.gateway.session.SessionStatement.NoOperation;
import dev.carpool.gateway.session.SessionStatement.Prepare;
import dev.carpool.gateway.session.SessionStatement.Query;
import dev.carpool.gateway.session.SessionStatement.Release;
import dev.carpool.gateway.session.SessionStatement.ResetAll;
import dev.carpool.gateway.session.SessionStatement.RollbackTo;
import dev.carpool.gateway.session.SessionStatement.Savepoint;
import dev.carpool.gateway.session.SessionStatement.SetConfig;
import dev.carpool.gateway.session.SessionStatement.Show;
import dev.carpool.gateway.session.SessionStatement.ShowAll;
import dev.carpool.gateway.session.SessionStatement.TableStatement;
import dev.carpool.gateway.session.SessionStatement.ViewStatement;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.value.LegacyZones;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SQL state of one PostgreSQL connection. Only {@link #requestCancel} and {@link #getActivity} may be called from another thread. */
public final class Session implements AutoCloseable {
    private final SessionMemory.Account memory;
    private final SessionMemory.Account spoolSpace;
    private final NamedObjects<PreparedQuery> statements;
    private final NamedObjects<Portal> portals;
    private final CatalogResults catalogResults;
    private final List<Portal> runningPortals = new ArrayList<>();
    private final QueryService service;
    private final CatalogDatabase catalog;
    private final Client client;
    private final SessionSettings settings;
    private final SessionTransaction transaction;
    private final SessionRelations relations;
    private final ClusterQueries clusterQueries;
    private final RelativeLiterals relativeLiterals;
    private final TableCommands tableCommands;
    private volatile SessionActivity activity;
    private boolean isImplicitBlock;

    /** The transaction status that ReadyForQuery reports. */
    public enum TransactionStatus {
        IDLE,
        IN_TRANSACTION,
        FAILED
    }

    /**
     * An authenticated client.
     *
     * @param startupSettings by lower-case name
     * @param isGone returns whether the client has closed its connection
     * @param activityByRole returns what the user sees of the cluster with a role
     */
    public record Client(
            User user,
            int processId,
            Map<String, String> startupSettings,
            BooleanSupplier isGone,
            CopyInput copyInput,
            StatementAudit audit,
            Function<String, ClusterActivity> activityByRole) {}

    /** The client's side of COPY FROM STDIN. */
    @FunctionalInterface
    public interface CopyInput {
        /** Asks the client for its data. The supplier returns each part of it, and then null. */
        Supplier<@Nullable ByteBuffer> receiveData(CopyFormat format, int columnCount);
    }

    public Session(QueryService service, CatalogDatabase catalog, Client client) {
        QueryService.checkQueryPrivilege(client.user());
        this.service = service;
        this.catalog = catalog;
        this.client = client;
        memory = SessionMemory.PROCESS.createAccount(client.user().name());
        spoolSpace = SessionMemory.SPOOLS.createAccount(client.user().name());
        statements = NamedObjects.forStatements(memory);
        portals = NamedObjects.forPortals(memory);
        catalogResults = new CatalogResults(memory, portals);
        settings = new SessionSettings(
                client.user().name(), convertStoredDefaults(client.user().settings()), client.startupSettings());
        relations = new SessionRelations(client.user(), service, settings, client.audit());
        transaction = new SessionTransaction(settings, relations, portals);
        clusterQueries = new ClusterQueries(service, client.user(), settings, transaction, client.isGone());
        relativeLiterals = new RelativeLiterals(clusterQueries, relations::getRelations);
        tableCommands = new TableCommands(service, relations, clusterQueries, client.copyInput());
        activity = SessionActivity.createIdle(settings);
    }

    /** Throws the error of SET unless a session accepts all of the values as a user's defaults. */
    public static void checkSettings(Map<String, String> values) {
        convertStoredDefaults(values).forEach(SessionSettings::normalizeValue);
    }

    /** Like {@link #checkSettings}, but refuses every invalid value that {@code storedValues} does not have. */
    public static void checkChangedSettings(Map<String, String> values, Map<String, String> storedValues) {
        Map<String, String> changedValues = new HashMap<>(values);
        storedValues.forEach(changedValues::remove);
        changedValues.forEach(SessionSettings::normalizeValue);
    }

    /** Returns the settings of a new session of the user, by display name. */
    public static Map<String, String> getDefaultSettings(User user) {
        return new SessionSettings(user.name(), convertStoredDefaults(user.settings()), Map.of()).getValues(false);
    }

    /** Returns a mutable copy in which the values that only earlier releases accepted have the effect that they had. */
    public static Map<String, String> convertStoredDefaults(Map<String, String> userDefaults) {
        Map<String, String> values = new HashMap<>(userDefaults);
        values.computeIfPresent("bytea_output", (_, value) -> value.matches("(?i)hex|escape") ? value : null);
        values.computeIfPresent("timezone", (_, value) -> LegacyZones.rewriteSessionZone(value));
        return values;
    }

    public NamedObjects<PreparedQuery> getStatements() {
        return statements;
    }

    public NamedObjects<Portal> getPortals() {
        return portals;
    }

    public TransactionStatus getStatus() {
        return transaction.getStatus();
    }

    /** Returns the settings that ParameterStatus messages report. */
    public Map<String, String> getReportedSettings() {
        return settings.getValues(true);
    }

    public SessionActivity getActivity() {
        return activity;
    }

    /** Names the statement that runs next, for pg_stat_activity and the history. */
    public void startStatement(StatementSource source) {
        activity = activity.startStatement(settings, source);
        clusterQueries.setLabel(
                QueryLabel.of(activity.applicationName(), source.leadingComments(), source.trailingComments()));
    }

    /** Call it when the session starts to wait for its client. */
    public void markIdle() {
        catalogResults.releaseUnusedRows();
        activity = activity.awaitClient(settings, getStatus());
    }

    /** Cancels the running statement. */
    public void requestCancel() {
        clusterQueries.setCancelRequested(true);
    }

    /** Forgets a cancel request that arrived while the session was idle. */
    public void clearCancelRequest() {
        clusterQueries.setCancelRequested(false);
    }

    /** As in PostgreSQL, the statements of a message that has several are a transaction block for DECLARE. */
    public void setImplicitBlock(boolean hasSeveralStatements) {
        isImplicitBlock = hasSeveralStatements;
    }

    /** Ends the implicit transaction, unless a transaction block is open. */
    public void commitImplicitTransaction() {
        if (getStatus() == TransactionStatus.IDLE) {
            transaction.endTransaction(true);
        }
    }

    public boolean hasTemporaryRelations() {
        return !relations.getRelations().getTemporaryRelations().isEmpty();
    }

    /** Releases the session's rows and files. */
    @Override
    public void close() {
        try (memory;
                spoolSpace) {
            finishStatement();
            relations.close();
        }
    }

    /** Call it once a statement's rows have been sent. */
    public void finishStatement() {
        runningPortals.clear();
        clusterQueries.releaseRows();
    }

    /** Records a portal that the current statement reads. */
    void addRunningPortal(Portal portal) {
        runningPortals.add(portal);
    }

    /** Aborts the current transaction after an error. */
    public void abortTransaction(CarpoolException error) {
        client.audit().recordError(error);
        runningPortals.forEach(Portal::markFailed);
        finishStatement();
        if (getStatus() == TransactionStatus.IDLE) {
            transaction.endTransaction(false);
        } else {
            transaction.markFailed();
        }
    }

    /** Counts memory that the connection holds. Throws OUT_OF_MEMORY if it does not fit; a negative number releases some. */
    public void addMemory(long byteCount) {
        memory.addBytes(byteCount);
    }

    /** Like {@link #addMemory}, for a message that waits in a file. */
    public void addSpooledBytes(long byteCount) {
        spoolSpace.addBytes(byteCount);
    }

    /** Throws QUERY_CANCELED after a cancel request, the end of the connection, or the timeout from startNanos. */
    public void checkInterruption(long startNanos, String timeoutDetail) {
        clusterQueries.checkInterruption(startNanos, timeoutDetail);
    }

    /** Returns the fields of a new portal. Those of FETCH and EXECUTE are the current ones of their target. */
    public @Nullable List<Field> getCurrentFields(PreparedQuery prepared) {
        return prepared.statement() instanceof Fetch || prepared.statement() instanceof Execute
                ? describeStatement(prepared.source(), List.of()).fields()
                : prepared.fields();
    }

    public PreparedQuery describeStatement(StatementSource source, List<@Nullable WireType> declaredTypes) {
        SessionStatement statement = source.statement();
        checkUsable(statement);
        List<Argument> placeholders =
                declaredTypes.stream().map(type -> new Argument(null, type)).toList();
        Signature signature = switch (statement) {
            case Query query -> describeQuery(query, placeholders);
            case Declare declare ->
                new Signature(describeQuery(declare.query(), placeholders).parameterTypes(), null);
            case CopyTo copy ->
                new Signature(describeQuery(copy.query(), placeholders).parameterTypes(), null);
            case TableStatement command ->
                new Signature(Lists.map(tableCommands.describeParameters(command, placeholders), WireType::of), null);
            case Execute execute ->
                new Signature(List.of(), statements.get(execute.name()).fields());
            case SetConfig calls ->
                new Signature(
                        catalog.describeQuery(createCatalogQuery(calls.arguments(), placeholders))
                                .parameterTypes(),
                        createTextFields(calls.columnNames()));
            case Show _, ShowAll _ ->
                new Signature(List.of(), executeStatement(statement, List.of()).fields());
            case Fetch fetch
            when !fetch.isMove() ->
                new Signature(List.of(), portals.get(fetch.name()).getFields());
            default -> new Signature(List.of(), null);
        };
        List<@Nullable WireType> allDeclaredTypes = new ArrayList<>(declaredTypes);
        List<WireType> parameterTypes = new ArrayList<>();
        for (int index = 0;
                index
                        < Math.max(
                                declaredTypes.size(), signature.parameterTypes().size());
                index++) {
            if (index >= declaredTypes.size()) {
                allDeclaredTypes.add(null);
            }
            WireType inferred = index < signature.parameterTypes().size()
                    ? signature.parameterTypes().get(index)
                    : WireType.TEXT;
            parameterTypes.add(Objects.requireNonNullElse(allDeclaredTypes.get(index), inferred));
        }
        PreparedQuery prepared = new PreparedQuery(
                source,
                allDeclaredTypes,
                parameterTypes,
                signature.fields(),
                getTimeZone(),
                clusterQueries.getNowMicros());
        relativeLiterals.addStatement(prepared);
        return prepared;
    }

    public Result executeStatement(SessionStatement statement, List<Argument> arguments) {
        checkUsable(statement);
        return switch (statement) {
            case Empty _ -> Result.ofCommand("");
            case NoOperation command -> Result.ofCommand(command.tag());
            case Query query -> executeQuery(query, arguments);
            case CopyTo copy -> executeQuery(copy.query(), arguments).withTag(rowCount -> "COPY " + rowCount);
            case TableStatement command -> tableCommands.executeStatement(command, arguments);
            case ViewStatement command -> runCommand(command.tag(), () -> changeViews(command));
            case SessionStatement.ChangeAccess command -> changeAccess(command);
            case Assign assign -> runCommand(assign.tag(), () -> assignSettings(assign.values(), assign.isLocal()));
            case ResetAll _ -> runCommand("RESET", settings::resetAll);
            case Show(String name) ->
                createShowResult(
                        List.of(SessionSettings.getDisplayName(name)), Stream.of(List.of(settings.getValue(name))));
            case ShowAll _ ->
                createShowResult(
                        List.of("name", "setting", "description"),
                        settings.getValues(false).entrySet().stream()
                                .map(entry -> List.of(entry.getKey(), entry.getValue(), "")));
            case Begin begin ->
                runCommand(begin.tag(), () -> {
                    transaction.beginBlock(service.getNowMicros());
                    assignSettings(begin.modes(), true);
                });
            case End end -> {
                boolean isCommit = end.isCommit() && getStatus() != TransactionStatus.FAILED;
                yield runCommand(isCommit ? "COMMIT" : "ROLLBACK", () -> endTransaction(isCommit, end.isChained()));
            }
            case Savepoint(String name) -> runCommand("SAVEPOINT", () -> transaction.addSavepoint(name));
            case Release(String name) -> runCommand("RELEASE", () -> transaction.releaseSavepoint(name));
            case RollbackTo(String name) -> runCommand("ROLLBACK", () -> transaction.rollBackToSavepoint(name));
            case DiscardAll _ -> runCommand("DISCARD ALL", this::discardAll);
            case Deallocate command ->
                runCommand(
                        command.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE",
                        () -> statements.removeOneOrAll(command.name()));
            case Prepare prepare -> runCommand("PREPARE", () -> addPreparedQuery(prepare));
            case Execute execute -> executePreparedQuery(execute);
            case SetConfig calls -> executeSetConfig(calls, arguments);
            case Declare declare -> declareCursor(declare, arguments);
            case Fetch fetch -> fetchRows(fetch);
            case Close command ->
                runCommand(
                        command.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR",
                        () -> portals.removeOneOrAll(command.name()));
        };
    }

    private void endTransaction(boolean isCommit, boolean isChained) {
        if (!isChained) {
            transaction.endTransaction(isCommit);
            return;
        }
        transaction.checkInBlock(isCommit ? "COMMIT AND CHAIN" : "ROLLBACK AND CHAIN");
        Map<String, Optional<String>> modes = transaction.getModes();
        transaction.endTransaction(isCommit);
        transaction.beginBlock(service.getNowMicros());
        assignSettings(modes, true);
    }

    OutputFormat getOutputFormat() {
        return OutputFormat.of(settings);
    }

    private String getTimeZone() {
        return settings.getValue("timezone");
    }

    Result executePrepared(PreparedQuery prepared, List<Argument> arguments) {
        return clusterQueries.runWithLiteralContext(
                relativeLiterals.renewLiterals(prepared, getTimeZone()),
                () -> executeStatement(prepared.statement(), arguments));
    }

    /** Throws if the transaction has failed and the statement does not end it. */
    void checkUsable(SessionStatement statement) {
        boolean isRecovery = statement instanceof End || statement instanceof RollbackTo || statement instanceof Empty;
        if (getStatus() == TransactionStatus.FAILED && !isRecovery) {
            throw new CarpoolException(
                    ErrorCode.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
    }

    private record Signature(
            List<WireType> parameterTypes, @Nullable List<Field> fields) {}

    private Signature describeQuery(Query query, List<Argument> placeholders) {
        if (catalog.isCatalogQuery(query.sql(), relations::getVisibleSchema)) {
            CatalogDatabase.Description description = catalog.describeQuery(createCatalogQuery(query, placeholders));
            return new Signature(description.parameterTypes(), description.fields());
        }
        QueryDescription description = clusterQueries.describeQuery(query.sql(), placeholders);
        return new Signature(
                description.parameterTypes().stream().map(WireType::of).toList(),
                Field.fromColumns(description.columns()));
    }

    private Result executeQuery(Query query, List<Argument> arguments) {
        if (!catalog.isCatalogQuery(query.sql(), relations::getVisibleSchema)) {
            return clusterQueries.executeQuery(query.sql(), arguments);
        }
        long startNanos = System.nanoTime();
        CatalogDatabase.Answer answer = catalog.executeQuery(
                createCatalogQuery(query, arguments), () -> clusterQueries.checkInterruption(startNanos, ""));
        return Result.ofSelect(answer.fields(), catalogResults.holdRows(answer.rows()), List.of());
    }

    private void changeViews(ViewStatement command) {
        ViewCommands.createChange(
                        service, relations.getRequester(), getTimeZone(), clusterQueries.getNowMicros(), command)
                .ifPresent(change -> relations.addChange(change, command.tag()));
    }

    private Result changeAccess(SessionStatement.ChangeAccess command) {
        service.synchronizeWithLeader();
        AccessStatements.Parsed parsed = AccessStatements.parse(command, relations.getRelations());
        return runCommand(parsed.tag(), () -> relations.addChange(parsed.change(), parsed.tag()));
    }

    private void addPreparedQuery(Prepare prepare) {
        List<@Nullable WireType> declaredTypes = ParameterLists.resolveTypes(clusterQueries, prepare);
        statements.add(
                prepare.name(),
                describeStatement(
                        new StatementSource(prepare.query(), prepare.query().sql()), declaredTypes));
    }

    private Result executePreparedQuery(Execute execute) {
        PreparedQuery prepared = statements.get(execute.name());
        if (!(prepared.statement() instanceof Query)) {
            throw new CarpoolException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "prepared statement \"%s\" is not a query".formatted(execute.name()));
        }
        return executePrepared(prepared, ParameterLists.evaluateArguments(clusterQueries, execute, prepared));
    }

    private Result executeSetConfig(SetConfig calls, List<Argument> arguments) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        for (List<@Nullable String> values : catalog.executeQuery(createCatalogQuery(calls.arguments(), arguments))
                .rows()) {
            List<@Nullable String> newValues = new ArrayList<>();
            for (int offset = 0; offset < values.size(); offset += 3) {
                String name = Objects.toString(values.get(offset), "").toLowerCase(Locale.ROOT);
                assignSettings(
                        Map.of(name, Optional.ofNullable(values.get(offset + 1))), "t".equals(values.get(offset + 2)));
                newValues.add(settings.getValue(name));
            }
            rows.add(newValues);
        }
        return Result.ofSelect(createTextFields(calls.columnNames()), rows.iterator(), List.of());
    }

    private CatalogQuery createCatalogQuery(Query query, List<Argument> arguments) {
        clusterQueries.synchronizeSchema(query.sql());
        return new CatalogQuery(
                query.sql(),
                arguments,
                settings.getRoleName(),
                client.processId(),
                settings.getValues(false),
                clusterQueries.createContext(List.of()),
                relations.getVisibleSchema(),
                CatalogRoles.createTables(query.sql(), relations::getRelations),
                client.activityByRole().apply(settings.getRoleName()));
    }

    private void assignSettings(Map<String, Optional<String>> values, boolean isLocal) {
        values.forEach((name, value) -> {
            if (name.equals("transaction_isolation")) {
                transaction.checkIsolationLevelChange(value.orElse(""));
            }
            if (name.equals(SessionSettings.ROLE)) {
                value.filter(roleName -> !roleName.equals(SessionSettings.NO_ROLE))
                        .ifPresent(relations::checkRole);
            }
            boolean wasReadOnly = settings.isReadOnly();
            settings.assignValue(name, value, isLocal || name.startsWith("transaction_"));
            if (name.equals("transaction_read_only") && wasReadOnly && !settings.isReadOnly()) {
                transaction.checkReadWriteChange();
            }
            // As in PostgreSQL, every form of resetting the session's user also ends SET ROLE.
            if (name.equals("session_authorization")) {
                settings.assignValue(SessionSettings.ROLE, Optional.empty(), isLocal);
            }
        });
    }

    private void discardAll() {
        if (getStatus() != TransactionStatus.IDLE) {
            throw new CarpoolException(
                    ErrorCode.ACTIVE_SQL_TRANSACTION, "DISCARD ALL cannot run inside a transaction block");
        }
        settings.assignValue(SessionSettings.ROLE, Optional.empty(), false);
        settings.resetAll();
        relations.dropTemporaryRelations();
        statements.removeOneOrAll(null);
        portals.removeOneOrAll(null);
    }

    private Result declareCursor(Declare declare, List<Argument> arguments) {
        if (!declare.isHoldable() && !isImplicitBlock) {
            transaction.checkInBlock("DECLARE CURSOR");
        }
        Result result = executeQuery(declare.query(), arguments);
        portals.add(declare.name(), Portal.ofCursor(declare, result, getOutputFormat()));
        return new Result(null, Collections.emptyIterator(), _ -> "DECLARE CURSOR", result.notices());
    }

    private Result fetchRows(Fetch fetch) {
        Portal portal = portals.get(fetch.name());
        if (!(portal.getStatement() instanceof Query)) {
            throw new CarpoolException(
                    ErrorCode.INVALID_CURSOR_NAME, "portal \"%s\" is not a query".formatted(fetch.name()));
        }
        if (fetch.rowCount() == 0 && !fetch.isMove() && portal.hasAdvanced()) {
            // Like a cursor that PostgreSQL declares NO SCROLL, it cannot return its current row again.
            throw new CarpoolException(ErrorCode.OBJECT_NOT_IN_PREREQUISITE_STATE, "cursor can only scan forward");
        }
        Result cursor = portal.getResult(this);
        if (fetch.rowCount() > 0) {
            portal.markAdvanced();
        }
        Stream<List<@Nullable String>> rows = LongStream.iterate(
                        0, index -> index < fetch.rowCount() && cursor.rows().hasNext(), index -> index + 1)
                .mapToObj(_ -> cursor.rows().next());
        return fetch.isMove()
                ? Result.ofCommand("MOVE " + rows.count())
                : new Result(cursor.fields(), rows.iterator(), rowCount -> "FETCH " + rowCount, cursor.notices());
    }

    private static Result createShowResult(List<String> columnNames, Stream<List<String>> rows) {
        return new Result(
                createTextFields(columnNames),
                rows.<List<@Nullable String>>map(ArrayList::new).iterator(),
                _ -> "SHOW",
                List.of());
    }

    private static List<Field> createTextFields(List<String> columnNames) {
        return columnNames.stream().map(name -> new Field(name, WireType.TEXT)).toList();
    }

    private static Result runCommand(String tag, Runnable command) {
        command.run();
        return Result.ofCommand(tag);
    }
}
