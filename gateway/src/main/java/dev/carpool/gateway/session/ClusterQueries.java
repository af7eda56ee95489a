package dev.carpool.gateway.session;

import dev.carpool.coordinator.access.Namespaces;
import dev.carpool.coordinator.access.Requester;
import dev.carpool.coordinator.log.Outcome;
import dev.carpool.coordinator.log.QueryLabel;
import dev.carpool.coordinator.log.QueryRecord;
import dev.carpool.coordinator.query.PageCache;
import dev.carpool.coordinator.query.PageReservation;
import dev.carpool.coordinator.query.QueryRequest;
import dev.carpool.coordinator.query.QueryService;
import dev.carpool.coordinator.query.SessionRead;
import dev.carpool.coordinator.schedule.QueryScheduler.QueryOutcome;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Lists;
import dev.carpool.core.SqlText;
import dev.carpool.core.catalog.SqlType;
import dev.carpool.core.config.User;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.QueryContext;
import dev.carpool.core.query.ResultColumn;
import dev.carpool.core.query.SiteExclusion;
import dev.carpool.core.query.View;
import dev.carpool.core.syntax.Lexer;
import dev.carpool.gateway.types.Argument;
import dev.carpool.gateway.types.Field;
import dev.carpool.gateway.types.WireType;
import dev.carpool.protocol.PageValues;
import dev.carpool.protocol.ResultPage;
import dev.carpool.sql.QueryDescription;
import dev.carpool.sql.value.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one session's queries on the cluster, one at a time. */
final class ClusterQueries {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Pattern SCHEMA_WORD = Pattern.compile(
            "from|table|(to_)?reg.*|pg_(?!catalog$|backend_pid|is_in_recovery|typeof|client_encoding).*|has_.*|format_type");
    private static final int MAX_BATCH_BYTES = 32 << 10;
    private static final int MAX_DESCRIBED_STALL_COUNT = 5;
    private static final long FIRST_RUN = Long.MAX_VALUE;

    /** A query whose run gives no younger answer than this share of the last is always slow, so it is not repeated again. */
    private static final double MAX_REPEATED_AGE_RATIO = 0.75;

    private final QueryService service;
    private final User user;
    private final SessionSettings settings;
    private final SessionTransaction transaction;
    private final SnapshotPolicy snapshotPolicy;
    private final BooleanSupplier isClientGone;
    private final PageReservation reservation = new PageReservation();
    private @Nullable PreparedQuery runningStatement;
    private @Nullable View extraRelation;
    private @Nullable QueryLabel label;
    private @Nullable RowIterator batchOwner;
    private Iterator<List<@Nullable String>> batch = Collections.emptyIterator();
    private volatile boolean isCancelRequested;

    ClusterQueries(
            QueryService service,
            User user,
            SessionSettings settings,
            SessionTransaction transaction,
            BooleanSupplier isClientGone) {
        this.service = service;
        this.user = user;
        this.settings = settings;
        this.transaction = transaction;
        snapshotPolicy = new SnapshotPolicy(settings, transaction);
        transaction.setCancellationCheck(startNanos -> checkCancellation(startNanos, ""));
        this.isClientGone = isClientGone;
    }

    void setCancelRequested(boolean isRequested) {
        isCancelRequested = isRequested;
    }

    /** Labels the queries of the next statement. */
    void setLabel(@Nullable QueryLabel newLabel) {
        label = newLabel;
    }

    QueryDescription describeQuery(String sql, List<Argument> arguments) {
        synchronizeSchema(sql);
        return service.describeQuery(getRequester(), sql, createContext(arguments));
    }

    /** Waits for every acknowledged change of tables and views, unless the statement cannot refer to one. */
    void synchronizeSchema(String sql) {
        if (Lexer.tokenize(sql).stream()
                .anyMatch(token -> token.isIdentifier()
                        && SCHEMA_WORD.matcher(token.text()).matches())) {
            service.synchronizeWithLeader();
        }
    }

    /** Drops the rows that the current statement has read ahead. Only a running statement holds rows. */
    void releaseRows() {
        batchOwner = null;
        reservation.close();
        batch = Collections.emptyIterator();
    }

    Result executeQuery(String sql, List<Argument> arguments) {
        return runQuery(sql, arguments, false);
    }

    /** Runs a query whose rows a table receives. It leaves out no site. */
    Result executeSavedQuery(String sql, List<Argument> arguments) {
        return runQuery(sql, arguments, true);
    }

    /** Runs an action whose queries can also read a temporary relation that is not the session's. */
    <T> T callWithRelation(View relation, Supplier<T> action) {
        extraRelation = relation;
        try {
            return action.get();
        } finally {
            extraRelation = null;
        }
    }

    private Requester getRequester() {
        Requester requester = transaction.getRelations().getRequester();
        if (snapshotPolicy.getAsOfVersion() != 0) {
            requester = requester.withSnapshot(null);
        }
        return extraRelation == null ? requester : requester.withTemporaryRelation(extraRelation);
    }

    private Result runQuery(String sql, List<Argument> arguments, boolean isSaved) {
        Supplier<QueryDescription> description =
                () -> service.describeQuery(getRequester(), sql, createContext(arguments));
        Supplier<Result> query = () -> runQuery(
                sql,
                arguments,
                snapshotPolicy.chooseExclusion(isSaved, description),
                description,
                settings.getTimeoutMs(),
                FIRST_RUN);
        Result result = snapshotPolicy.getAsOfVersion() != 0
                ? query.get()
                : transaction.getRelations().callQuery(query);
        if (isSaved && result.rows() instanceof RowIterator rows) {
            snapshotPolicy.checkSavedAnswer(rows.success.answer(), description);
        }
        return result;
    }

    /**
     * An answer that has become stale on its way to the session is computed once more. So is one that the session would refuse
     * for the query's own delay, while each run reduces the age and timeoutMs remains.
     *
     * @param previousAgeMs the age of the previous run's answer, or FIRST_RUN
     */
    private Result runQuery(
            String sql,
            List<Argument> arguments,
            SiteExclusion exclusion,
            Supplier<QueryDescription> description,
            long timeoutMs,
            long previousAgeMs) {
        long startNanos = System.nanoTime();
        long asOfVersion = snapshotPolicy.getAsOfVersion();
        long pinnedVersion = asOfVersion == 0 ? transaction.getPinnedVersion() : asOfVersion;
        AtomicReference<Namespaces.Resolution> admittedResolution = new AtomicReference<>();
        List<Notice> warnings = new ArrayList<>();
        long queryId = service.submitQuery(
                getRequester(),
                new QueryRequest(
                        sql,
                        createContext(arguments),
                        null,
                        timeoutMs,
                        Long.parseLong(settings.getValue("carpool.min_version")),
                        pinnedVersion,
                        asOfVersion != 0,
                        exclusion,
                        label),
                new SessionRead(
                        pinnedVersion == 0 ? transaction.getRelations().getPreferredVersion() : 0,
                        (resolution, messages) -> {
                            admittedResolution.set(resolution);
                            messages.forEach(message -> warnings.add(new Notice(true, message)));
                        }));
        QueryRecord.Finished finished = awaitFinished(queryId);
        return switch (finished.outcome()) {
            case Outcome.Failed failure -> throw new CarpoolException(failure.code(), failure.message());
            case Outcome.Cancelled _ -> throw createCancellation();
            case Outcome.Succeeded success
            when snapshotPolicy.hidesExcludedSites(success.answer(), exclusion, description) ->
                runQuery(sql, arguments, snapshotPolicy.chooseNoExclusion(), description, timeoutMs, previousAgeMs);
            case Outcome.Succeeded success -> {
                long reportedMs = success.answer().stalenessMs();
                long ageMs = snapshotPolicy.chooseAge(
                        reportedMs,
                        AnswerAge.computeMillis(
                                success, System.nanoTime() - startNanos, transaction.findPinnedAgeMs()));
                if (pinnedVersion == 0 && previousAgeMs == FIRST_RUN && ageMs != reportedMs) {
                    yield runQuery(sql, arguments, exclusion, description, timeoutMs, ageMs);
                }
                long remainingMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                if (pinnedVersion == 0
                        && remainingMs > 0
                        && ageMs <= MAX_REPEATED_AGE_RATIO * previousAgeMs
                        && snapshotPolicy.refusesForDelay(success.answer(), ageMs, description)) {
                    yield runQuery(sql, arguments, exclusion, description, remainingMs, ageMs);
                }
                Result result = createResult(
                        finished,
                        success,
                        exclusion,
                        ageMs,
                        Objects.requireNonNull(admittedResolution.get()),
                        description);
                warnings.addAll(result.notices());
                yield new Result(result.fields(), result.rows(), result.tag(), warnings);
            }
        };
    }

    long getNowMicros() {
        return transaction.getNowMicros(service.getNowMicros());
    }

    QueryContext createContext(List<Argument> arguments) {
        String timeZone = settings.getValue("timezone");
        long nowMicros = snapshotPolicy.getAsOfVersion() == 0 ? getNowMicros() : snapshotPolicy.getAsOfVersion();
        return new QueryContext(
                nowMicros,
                timeZone,
                arguments.stream().map(this::toParameter).toList(),
                Namespace.TABLES,
                runningStatement == null || runningStatement.timeZone().equals(timeZone)
                        ? null
                        : runningStatement.timeZone(),
                runningStatement == null || runningStatement.nowMicros() == nowMicros
                        ? 0
                        : runningStatement.nowMicros(),
                settings.getValue("bytea_output").equals("escape"));
    }

    /** Runs a statement whose literals are read with the time zone and the time of prepared. */
    Result runWithLiteralContext(PreparedQuery prepared, Supplier<Result> statement) {
        PreparedQuery previousStatement = runningStatement;
        runningStatement = prepared;
        try {
            return statement.get();
        } finally {
            runningStatement = previousStatement;
        }
    }

    /** Returns the SQL name of a type, without modifiers. */
    String formatType(WireType type) {
        String name = type.isEnum()
                ? SqlText.quoteIdentifier(findEnum(type).getPostgresName())
                : type.scalar().getInternalName();
        return name + (type.isArray() ? "[]" : "");
    }

    private QueryContext.Parameter toParameter(Argument argument) {
        WireType type = argument.declaredType();
        if (type == null || !type.isEnum()) {
            return argument.toParameter();
        }
        SqlType element = findEnum(type);
        return new QueryContext.Parameter(argument.text(), type.isArray() ? element.toArrayType() : element);
    }

    /** Returns an enum, or the element of an array, with its current labels. */
    private SqlType findEnum(WireType type) {
        return service.getNamespaces().getCatalog().tables().stream()
                .flatMap(table -> table.columns().stream())
                .map(column -> column.type().isArray() ? column.type().toElementType() : column.type())
                .filter(element -> Types.isEnum(element)
                        && WireType.of(type.isArray() ? element.toArrayType() : element)
                                .equals(type))
                .findFirst()
                .orElseThrow(() -> new CarpoolException(
                        ErrorCode.UNDEFINED_OBJECT, "the type with OID %d does not exist".formatted(type.oid())));
    }

    private QueryRecord.Finished awaitFinished(long queryId) {
        long startNanos = System.nanoTime();
        try {
            for (boolean isCancelled = false; ; isCancelled = isCancelRequested || isClientGone.getAsBoolean()) {
                boolean cancelsQuery = isCancelled;
                QueryRecord query = callUntilAvailable(
                        startNanos,
                        () -> cancelsQuery
                                ? service.cancelQuery(user, queryId)
                                : service.awaitQuery(user, queryId, POLL_INTERVAL));
                if (query instanceof QueryRecord.Finished finished) {
                    return finished;
                }
            }
        } catch (CarpoolException e) {
            service.abandonQuery(queryId);
            throw e;
        }
    }

    /** Waits through an outage until the statement's timeout: the client has no query id, so it cannot ask again. */
    private <T> T callUntilAvailable(long startNanos, Supplier<T> call) {
        while (true) {
            try {
                return call.get();
            } catch (CarpoolException e) {
                if (e.getCode() != ErrorCode.CANNOT_CONNECT_NOW && e.getCode() != ErrorCode.CONNECTION_FAILURE) {
                    throw e;
                }
                checkInterruption(startNanos, ": " + e.getMessage());
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }

    /** Throws QUERY_CANCELED after a cancel request, the end of the connection, or the timeout from startNanos. */
    void checkInterruption(long startNanos, String timeoutDetail) {
        if (isClientGone.getAsBoolean()) {
            throw createCancellation();
        }
        checkCancellation(startNanos, timeoutDetail);
    }

    /** Like {@link #checkInterruption}, but does not read from the connection. */
    void checkCancellation(long startNanos, String timeoutDetail) {
        if (isCancelRequested) {
            throw createCancellation();
        }
        if (System.nanoTime() - startNanos > TimeUnit.MILLISECONDS.toNanos(settings.getTimeoutMs())) {
            throw new CarpoolException(
                    ErrorCode.QUERY_CANCELED, "canceling statement due to statement timeout" + timeoutDetail);
        }
    }

    private Result createResult(
            QueryRecord.Finished query,
            Outcome.Succeeded success,
            SiteExclusion exclusion,
            long ageMs,
            Namespaces.Resolution resolution,
            Supplier<QueryDescription> description) {
        long queryId = query.queryId();
        QueryOutcome answer = success.answer();
        String message = "snapshot version %d, query id %d".formatted(answer.snapshotVersion(), queryId);
        boolean isPast = snapshotPolicy.getAsOfVersion() != 0;
        boolean isOld = snapshotPolicy.isStale(ageMs);
        if (isOld) {
            message = "stale answer: %s, age %d ms, lagging sites %s"
                    .formatted(
                            message,
                            ageMs,
                            answer.laggingSites().stream().boxed().toList());
            message += describeStalls(answer.laggingSites());
            snapshotPolicy.checkStaleness(ageMs, message, description);
        }
        if (!answer.excludedSites().isEmpty()) {
            message = "%s%s, excluded sites %s"
                    .formatted(
                            isOld ? "" : "partial answer: ",
                            message,
                            answer.excludedSites().stream().boxed().toList());
        }
        if (!isPast) {
            transaction.recordSnapshot(
                    answer.snapshotVersion(),
                    answer.excludedSites(),
                    exclusion.isAutomatic(),
                    ageMs,
                    resolution.namespace());
            transaction.getRelations().recordReads(resolution, answer.snapshotVersion());
        }
        settings.setReadOnlyValue("carpool.snapshot_version", Long.toString(answer.snapshotVersion()));
        settings.setReadOnlyValue("carpool.query_id", Long.toString(queryId));
        // No setting hides the warning: a stale or partial answer must say so.
        boolean isWarning = isOld || !answer.excludedSites().isEmpty();
        boolean isHidden =
                !isWarning && settings.getValue("client_min_messages").matches("warning|error|fatal|panic");
        return Result.ofSelect(
                Field.fromColumns(success.columns()),
                new RowIterator(query, success),
                isHidden ? List.of() : List.of(new Notice(isWarning, message)));
    }

    private String describeStalls(IntRanges siteIds) {
        try {
            return service.getReports().getStallCauses().entrySet().stream()
                    .filter(cause -> siteIds.contains(cause.getKey()))
                    .limit(MAX_DESCRIBED_STALL_COUNT)
                    .map(cause -> " (site %d is stalled: %s)".formatted(cause.getKey(), cause.getValue()))
                    .collect(Collectors.joining());
        } catch (CarpoolException e) {
            // Without a leader the causes are unknown, and the message still names the sites.
            return "";
        }
    }

    private static CarpoolException createCancellation() {
        return new CarpoolException(ErrorCode.QUERY_CANCELED, Outcome.Cancelled.MESSAGE);
    }

    /** A position in a result. It holds no rows, so an open cursor takes no memory that the page cache does not bound. */
    private final class RowIterator implements PagedRows, PagePrefetcher.Source {
        private final QueryRecord.Finished query;
        private final Outcome.Succeeded success;
        private int pageIndex;
        private int rowIndex;
        private int pageRowCount = Integer.MAX_VALUE;

        RowIterator(QueryRecord.Finished query, Outcome.Succeeded success) {
            this.query = query;
            this.success = success;
        }

        @Override
        public boolean hasNext() {
            while (!equals(batchOwner) || !batch.hasNext()) {
                releaseRows();
                if (rowIndex == pageRowCount) {
                    pageIndex++;
                    rowIndex = 0;
                    pageRowCount = Integer.MAX_VALUE;
                }
                if (pageIndex >= success.answer().result().pageCount()) {
                    return false;
                }
                checkAccess();
                readBatch();
            }
            return true;
        }

        @Override
        public List<SqlType> getTypes() {
            return Lists.map(success.columns(), ResultColumn::type);
        }

        @Override
        public int getPageCount() {
            return success.answer().result().pageCount();
        }

        @Override
        public <T> Iterator<T> encodePages(Function<PageValues, T> encoder) {
            int startIndex = pageIndex;
            pageIndex = getPageCount();
            return new PagePrefetcher<>(this, startIndex, encoder);
        }

        @Override
        public void checkAccess() {
            if (isCancelRequested) {
                throw createCancellation();
            }
            service.getRoles().checkResult(user, query);
        }

        @Override
        public boolean hasLargePage() {
            return PageReservation.hasLargePage(success.answer().result());
        }

        @Override
        public List<List<@Nullable String>> tryReadPage(int index) {
            try (PageReservation fetchReservation = new PageReservation()) {
                return service.readPage(success, index, fetchReservation);
            }
        }

        @Override
        public List<List<@Nullable String>> readPage(int index) {
            List<List<@Nullable String>> page = fetchPage(index);
            reservation.releaseUnlessLarge(page);
            return page;
        }

        private List<List<@Nullable String>> fetchPage(int index) {
            return callUntilAvailable(System.nanoTime(), () -> service.readPage(success, index, reservation));
        }

        private void readBatch() {
            List<List<@Nullable String>> page = service.getPageCache()
                    .getPage(success.answer().result(), pageIndex, reservation, () -> fetchPage(pageIndex));
            reservation.releaseUnlessLarge(page);
            pageRowCount = page.size();
            int endIndex = rowIndex;
            for (long byteCount = 0; endIndex < page.size() && byteCount < MAX_BATCH_BYTES; endIndex++) {
                byteCount += PageCache.estimateBytes(page.get(endIndex));
            }
            batch = List.copyOf(page.subList(rowIndex, endIndex)).iterator();
            batchOwner = this;
        }

        @Override
        public List<@Nullable String> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (++rowIndex == pageRowCount) {
                service.getPageCache()
                        .releasePage(
                                new ResultPage.Key(success.answer().result().resultId(), pageIndex));
            }
            return batch.next();
        }
    }
}
