package dev.carpool.coordinator.log;

import dev.carpool.coordinator.log.QueryRecord.Active;
import dev.carpool.coordinator.log.QueryRecord.Finished;
import dev.carpool.coordinator.roles.AccessHistory;
import dev.carpool.coordinator.roles.Authorization;
import dev.carpool.coordinator.roles.OwnerChanges;
import dev.carpool.coordinator.roles.RoleState;
import dev.carpool.coordinator.schedule.ResultHandle;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.Membership;
import dev.carpool.core.config.SiteRestore;
import dev.carpool.core.config.User;
import dev.carpool.core.query.Namespace;
import dev.carpool.core.query.SavedTable;
import dev.carpool.protocol.CopyOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The deterministic state machine of the query log. It reads no clock and does no I/O. */
public final class QueryTable {
    private final NavigableMap<Long, Active> activeQueries = new TreeMap<>();
    /** In order of completion, which is the order of expiry. */
    private final Map<Long, Finished> finishedQueries = new LinkedHashMap<>();

    private final Map<UserKey, Long> queryIdsByKey = new HashMap<>();
    private final Map<String, Integer> activeSlotsByUser = new HashMap<>();
    private final Map<String, Long> excessLengthsByUser = new HashMap<>();
    private final Map<String, Integer> retainedCountsByUser = new HashMap<>();
    private final OutcomeMemory outcomeMemory = new OutcomeMemory();
    private int activeSlotCount;
    private long nextQueryId = 1;
    private volatile UserState users = UserState.INITIAL;
    private volatile RoleState roles = RoleState.INITIAL;
    private volatile AccessHistory accessHistory = AccessHistory.EMPTY;
    private volatile SessionState sessions = SessionState.INITIAL;
    private ViewState views = ViewState.INITIAL;

    /** For the sessions of this replica that hold the current views. It is no part of the replicated state. */
    private AtomicLong viewsMaxVersion = new AtomicLong();

    private volatile RestoreState restoreState = RestoreState.createInitial(0);
    private volatile CopyOrder copyOrder = CopyOrder.INITIAL;
    private volatile Redefinitions redefinitions = Redefinitions.INITIAL;
    private long expiredCount;
    private long latestAnsweredVersion;
    private long latestChangeVersion;

    /** The time of the entry that is being applied; 0 in entries before version 5 of the log. */
    private long entryMicros;

    private @Nullable Membership membership;
    private volatile @Nullable CatalogSnapshot catalog;

    record UserKey(String userName, String idempotencyKey) {}

    /** Identifies the runs of a recurring query. */
    public record UserRequest(String userName, @Nullable UUID requestDigest) {}

    /** The whole state. */
    record Snapshot(
            long nextQueryId,
            long expiredCount,
            List<Active> active,
            List<Finished> finished,
            long latestAnsweredVersion,
            long latestChangeVersion,
            @Nullable UserState users,
            @Nullable SessionState sessions,
            @Nullable ViewState views,
            @Nullable Redefinitions redefinitions,
            @Nullable RoleState roles,
            @Nullable AccessHistory accessHistory,
            @Nullable CopyOrder copyOrder,
            @Nullable RestoreState restoreState,
            @Nullable Membership membership,
            @Nullable CatalogSnapshot catalog) {}

    /** Applies a command that committed in the given term, and returns the record that it created, if any. */
    synchronized Optional<QueryRecord> apply(Command command, long term) {
        return switch (command) {
            case Command.SetTime time -> {
                entryMicros = time.epochMicros();
                yield Optional.empty();
            }
            case Command.Submit submit -> submitQuery(submit);
            case Command.Finish finish ->
                finish.leaderTerm() == term
                                && finish.membershipVersion() == getMembershipVersion()
                                && isCurrentRun(finish)
                        ? finishQuery(finish.queryId(), finish.outcome())
                        : Optional.empty();
            case Command.Cancel cancel ->
                finishQuery(
                        cancel.queryId(), new Outcome.Cancelled(cancel.cancelledAtMs(), cancel.cost(), cancel.waits()));
            case Command.ChangeUsers change -> {
                changeAccess(users.withConfiguredUsers(change), () -> changeUsers(change));
                yield Optional.empty();
            }
            case Command.StartSession start -> {
                sessions = sessions.addSession(start.session(), start.nowMs());
                yield Optional.empty();
            }
            case Command.EndSessions end -> {
                sessions = sessions.endSessions(end.userName(), end.generation());
                yield Optional.empty();
            }
            case Command.ChangeViews change -> {
                changeAccess(users, () -> changeViews(change));
                yield Optional.empty();
            }
            case Command.ChangeRoles change -> {
                changeAccess(users, () -> changeRoles(change));
                yield Optional.empty();
            }
            case Command.Expire expire -> {
                expireQueries(expire.expiredCount());
                yield Optional.empty();
            }
            case Command.ChangeMembership change -> {
                changeMembership(change);
                yield Optional.empty();
            }
            case Command.ChangeCatalog change -> {
                changeCatalog(change.catalog(), change.nonce());
                yield Optional.empty();
            }
            case Command.ReportRestore report -> {
                applyRestoreReport(restoreState.applyReport(report));
                yield Optional.empty();
            }
            case Command.ReportChange report -> {
                applyRestoreReport(restoreState.applyReport(report));
                yield Optional.empty();
            }
            case Command.ReportSites report -> {
                restoreState = restoreState.applyReport(report);
                yield Optional.empty();
            }
            case Command.ConfirmRestore confirmation -> {
                confirmRestore(confirmation, term);
                yield Optional.empty();
            }
            case Command.AddCopyBarrier barrier -> {
                copyOrder = copyOrder.addBarrier(barrier.copyIdsBySite(), barrier.version(), barrier.siteIds());
                yield Optional.empty();
            }
            case Command.AddLatestCommits replies -> {
                copyOrder = copyOrder.addLatestCommits(replies.commits());
                yield Optional.empty();
            }
            case Command.MergeCopyOrder merge -> {
                copyOrder = copyOrder.mergeOrder(merge.order());
                yield Optional.empty();
            }
            case Command.Barrier _ -> Optional.empty();
        };
    }

    /** Returns the results of the queries that have succeeded and have not expired. */
    public synchronized List<ResultHandle> getResults() {
        return finishedQueries.values().stream()
                .flatMap(query -> query.outcome() instanceof Outcome.Succeeded succeeded
                        ? Stream.of(succeeded.answer().result())
                        : Stream.empty())
                .toList();
    }

    /** Returns the highest version of the unexpired answers over all sites, for each user and request. It scans them all. */
    public synchronized Map<UserRequest, Long> indexAnswerVersions() {
        Map<UserRequest, Long> versions = new HashMap<>();
        for (Finished query : finishedQueries.values()) {
            if (query.outcome() instanceof Outcome.Succeeded succeeded
                    && succeeded.answer().excludedSites().isEmpty()) {
                versions.merge(
                        new UserRequest(query.userName(), query.requestDigest()),
                        succeeded.answer().snapshotVersion(),
                        Math::max);
            }
        }
        return versions;
    }

    /** Returns the membership, once the first leader has committed it. */
    public synchronized Optional<Membership> findMembership() {
        return Optional.ofNullable(membership);
    }

    public RestoreState getRestoreState() {
        return restoreState;
    }

    /** Returns the catalog, once a leader has committed it. */
    public Optional<CatalogSnapshot> findCatalog() {
        return Optional.ofNullable(catalog);
    }

    public synchronized Optional<QueryRecord> findQuery(long queryId) {
        QueryRecord active = activeQueries.get(queryId);
        return Optional.ofNullable(active != null ? active : finishedQueries.get(queryId));
    }

    /** Returns the query of a key, unless it belongs to a removed user of that name, or ran with other privileges. */
    public synchronized Optional<Long> findQueryId(String userName, String idempotencyKey) {
        return Optional.ofNullable(queryIdsByKey.get(new UserKey(userName, idempotencyKey)))
                .filter(queryId -> isOwner(userName, queryId));
    }

    /** Returns the active queries whose id exceeds queryId, in order of id. */
    public synchronized List<Active> getActiveQueriesAfter(long queryId) {
        return List.copyOf(activeQueries.tailMap(queryId, false).values());
    }

    /** Returns the total {@link Submission#getSlotCount} of each user that has an active query. */
    public synchronized Map<String, Integer> getActiveSlotsByUser() {
        return new HashMap<>(activeSlotsByUser);
    }

    /** Returns the total {@link Submission#getExcessLength} of each user whose active queries have any. */
    public synchronized Map<String, Long> getExcessLengthsByUser() {
        return new HashMap<>(excessLengthsByUser);
    }

    /** Returns the sum of {@link #getActiveSlotsByUser}. */
    public synchronized int getActiveSlotCount() {
        return activeSlotCount;
    }

    public UserState getUsers() {
        return users;
    }

    public RoleState getRoles() {
        return roles;
    }

    /** Returns a history that is no older than the users, roles and views that were read before the call. */
    public synchronized AccessHistory getAccessHistory() {
        return accessHistory;
    }

    /** Returns whether a query that was submitted under {@code userName} belongs to the current user or login role of that name. */
    public synchronized boolean isOwner(String userName, long queryId) {
        return roles.findLoginRole(userName).isPresent()
                ? queryId >= roles.getFirstOwnQueryId(userName)
                : users.isOwner(userName, queryId);
    }

    /** Like {@link UserState#getFirstQueryId}, but also for the user of a login role. */
    public synchronized long getFirstQueryId(User user) {
        return roles.findLoginRole(user.name()).isPresent()
                ? roles.getFirstOwnQueryId(user.name())
                : users.getFirstQueryId(user);
    }

    /** Returns whether a submission was compiled with its user's current rights. */
    public synchronized boolean isAuthorized(Submission submission) {
        Authorization authorization = submission.authorization();
        return authorization == null
                ? roles.version() == 0 && users.permits(submission)
                : authorization.rolesVersion() == roles.version() && authorization.usersVersion() == users.version();
    }

    /** Returns the console sessions without blocking, so an event loop may call it. */
    public SessionState getSessions() {
        return sessions;
    }

    public synchronized ViewState getViews() {
        return views;
    }

    /** Passes the views with the {@link ViewState#findMaxVersion} that they get at the next commit, which is 0 until then. */
    public synchronized <T> T mapViews(BiFunction<ViewState, LongSupplier, T> mapper) {
        return mapper.apply(views, viewsMaxVersion::get);
    }

    public Redefinitions getRedefinitions() {
        return redefinitions;
    }

    public synchronized long getLatestAnsweredVersion() {
        return latestAnsweredVersion;
    }

    public CopyOrder getCopyOrder() {
        return copyOrder;
    }

    public OutcomeMemory getOutcomeMemory() {
        return outcomeMemory;
    }

    public synchronized int getActiveCount() {
        return activeQueries.size();
    }

    /** Returns the number of finished queries that have not expired. */
    public synchronized int getRetainedCount() {
        return finishedQueries.size();
    }

    public synchronized int getRetainedCount(String userName) {
        return retainedCountsByUser.getOrDefault(userName, 0);
    }

    /** Returns the number of queries that have finished since the log began. */
    public synchronized long getFinishedCount() {
        return expiredCount + finishedQueries.size();
    }

    synchronized Snapshot createSnapshot() {
        return new Snapshot(
                nextQueryId,
                expiredCount,
                List.copyOf(activeQueries.values()),
                List.copyOf(finishedQueries.values()),
                latestAnsweredVersion,
                latestChangeVersion,
                users,
                sessions,
                views,
                redefinitions,
                roles,
                accessHistory,
                copyOrder,
                restoreState,
                membership,
                catalog);
    }

    synchronized void restoreSnapshot(Snapshot snapshot) {
        activeQueries.clear();
        finishedQueries.clear();
        queryIdsByKey.clear();
        activeSlotsByUser.clear();
        excessLengthsByUser.clear();
        retainedCountsByUser.clear();
        activeSlotCount = 0;
        outcomeMemory.clear();
        nextQueryId = snapshot.nextQueryId();
        users = Objects.requireNonNullElse(snapshot.users(), UserState.INITIAL);
        sessions = Objects.requireNonNullElse(snapshot.sessions(), SessionState.INITIAL);
        views = Objects.requireNonNullElse(snapshot.views(), ViewState.INITIAL);
        viewsMaxVersion = new AtomicLong();
        redefinitions = Objects.requireNonNullElse(snapshot.redefinitions(), Redefinitions.INITIAL);
        roles = Objects.requireNonNullElse(snapshot.roles(), RoleState.INITIAL);
        accessHistory = Objects.requireNonNullElse(snapshot.accessHistory(), AccessHistory.EMPTY);
        copyOrder = Objects.requireNonNullElse(snapshot.copyOrder(), CopyOrder.INITIAL);
        expiredCount = snapshot.expiredCount();
        latestAnsweredVersion = snapshot.latestAnsweredVersion();
        latestChangeVersion = snapshot.latestChangeVersion();
        membership = snapshot.membership();
        restoreState =
                Objects.requireNonNullElse(snapshot.restoreState(), RestoreState.createInitial(getMembershipVersion()));
        catalog = snapshot.catalog();
        snapshot.active().forEach(this::addActive);
        for (Finished query : snapshot.finished()) {
            finishedQueries.put(query.queryId(), query);
            outcomeMemory.addOutcome(query.outcome());
            retainedCountsByUser.merge(query.userName(), 1, Integer::sum);
            queryIdsByKey.merge(new UserKey(query.userName(), query.idempotencyKey()), query.queryId(), Math::max);
        }
    }

    /** Returns whether a finished query comes from a snapshot that predates request digests. */
    synchronized boolean lacksDigests() {
        return finishedQueries.values().stream().anyMatch(query -> query.requestDigest() == null);
    }

    /** Gives each such query the digest of its key's logged submissions, unless those differ. */
    synchronized void recoverDigests(Map<UserKey, Set<UUID>> digestsByKey) {
        finishedQueries.replaceAll((queryId, query) -> {
            Set<UUID> digests =
                    digestsByKey.getOrDefault(new UserKey(query.userName(), query.idempotencyKey()), Set.of());
            return query.requestDigest() == null && digests.size() == 1
                    ? new Finished(
                            queryId,
                            query.userName(),
                            query.idempotencyKey(),
                            digests.iterator().next(),
                            query.outcome(),
                            query.scope())
                    : query;
        });
    }

    private Optional<QueryRecord> submitQuery(Command.Submit submit) {
        Submission submission = submit.submission();
        boolean isKeyUsed = submit.minQueryId() == 0
                ? queryIdsByKey.containsKey(new UserKey(submission.userName(), submission.idempotencyKey()))
                : findQueryId(submission.userName(), submission.idempotencyKey())
                        .isPresent();
        if (isKeyUsed || !isAuthorized(submission) || !views.permits(submission, this::isSourceTableName)) {
            return Optional.empty();
        }
        nextQueryId = Math.max(nextQueryId, submit.minQueryId());
        return Optional.of(addActive(new Active(nextQueryId++, updateTables(submission))));
    }

    /** The submitting replica may have lacked the last commits. */
    private Submission updateTables(Submission submission) {
        RelationVersions versions = submission.relationVersions();
        if (versions.isFixed()) {
            return submission.needsMaxVersion()
                    ? submission.withMaxVersion(
                            views.findMaxVersion(versions.stateVersion()).orElse(0))
                    : submission;
        }
        Namespace namespace = submission.context().namespace();
        Namespace latest = views.findRevisions(
                        namespace, submission.pinnedVersion() == 0 ? Long.MAX_VALUE : submission.pinnedVersion())
                .orElse(namespace);
        return latest.equals(namespace)
                ? submission
                : submission.withTables(latest, submission.pinnedVersion(), versions);
    }

    private boolean isSourceTableName(String name) {
        CatalogSnapshot current = catalog;
        return current == null || current.findDeclaredTable(name).isPresent();
    }

    private boolean isCurrentRun(Command.Finish finish) {
        Active query = activeQueries.get(finish.queryId());
        return query != null && query.submission().relationVersions().rerunCount() == finish.rerunCount();
    }

    /** Applies a change, and dates what it does to the rights of roles. */
    private void changeAccess(UserState previousUsers, Runnable change) {
        AccessState previous = new AccessState(previousUsers, roles, views);
        long previousChangeVersion = latestChangeVersion;
        change.run();
        if (entryMicros != 0) {
            accessHistory = previous.addChange(
                    accessHistory,
                    new AccessState(users, roles, views),
                    () -> latestChangeVersion > previousChangeVersion ? latestChangeVersion : takeChangeVersion());
        }
    }

    private void changeUsers(Command.ChangeUsers change) {
        if (change.expectedVersion() != users.version()) {
            return;
        }
        if (change.configuredUsers() == null) {
            users = users.apply(change, nextQueryId);
            return;
        }
        UserState previous = users.withConfiguredUsers(change);
        users = previous.apply(change, nextQueryId);
        Set<String> remainingNames = previous.findRemainingNames(change);
        Set<String> replacedNames = new HashSet<>(previous.entriesByName().keySet());
        replacedNames.addAll(users.entriesByName().keySet());
        replacedNames.removeAll(remainingNames);
        roles = roles.followUsers(
                        replacedNames,
                        users.findChangedNames(previous),
                        change.definitionVersionsByName() != null,
                        nextQueryId)
                .applyRevocations(users.revocations(), nextQueryId);
        remainingNames.addAll(roles.rolesByName().keySet());
        ViewState previousViews = views;
        users.findFirstOperatorName()
                .ifPresent(name -> views = views.reassignViews(
                        remainingNames, id -> roles.isOwnershipRevoked(id, users.revocations()), name));
        followObjects(previousViews);
    }

    /**
     * Returns the first snapshot version that has the change which is being applied. It is the entry's time, unless an answer or an
     * earlier change has reached that.
     */
    private long takeChangeVersion() {
        if (entryMicros == 0) {
            return latestAnsweredVersion + 1;
        }
        latestChangeVersion = Math.max(entryMicros, Math.max(latestAnsweredVersion, latestChangeVersion) + 1);
        return latestChangeVersion;
    }

    private void changeViews(Command.ChangeViews change) {
        ViewState previous = views;
        roles = roles.withoutRestoredRights();
        long version = takeChangeVersion();
        views = views.apply(change, Math.max(version, SavedTable.BEFORE_CREATION_VERSION + 1))
                .limitHistories(entryMicros != 0);
        views.findMaxVersion(previous.version()).ifPresent(this::recordMaxVersion);
        if (views.definitionVersion() != previous.definitionVersion()) {
            redefinitions = redefinitions.addViewChanges(previous, views, version);
            followObjects(previous);
        }
    }

    /** Tells the readers of the previous views the last snapshot version that lacks a new commit. */
    private void recordMaxVersion(long maxVersion) {
        viewsMaxVersion.set(maxVersion);
        viewsMaxVersion = new AtomicLong();
        activeQueries.replaceAll((queryId, query) -> query.submission().needsMaxVersion()
                ? new Active(queryId, query.submission().withMaxVersion(maxVersion))
                : query);
    }

    /** Removes the grants of dropped objects, and those that a change of owner since {@code previous} ends. */
    private void followObjects(ViewState previous) {
        if (roles.version() > 0) {
            roles = roles.followObjects(
                    OwnerChanges.indexOwners(
                                    views.viewsByName().values(),
                                    views.schemasByName().values())
                            .keySet(),
                    OwnerChanges.findAffectedIds(previous.viewsByName(), views.viewsByName()),
                    nextQueryId);
        }
    }

    private void changeRoles(Command.ChangeRoles change) {
        Command.ChangeViews viewChange = change.views();
        if (change.expectedVersion() == roles.version()
                && change.expectedUsersVersion() == users.version()
                && (viewChange == null || viewChange.expectedVersion() == views.version())) {
            users = users.addRevocations(change.addedRevocations());
            if (viewChange != null) {
                changeViews(viewChange);
            }
            roles = roles.withoutRestoredRights().apply(change.change(), nextQueryId);
            if (viewChange != null) {
                followObjects(views);
            }
        }
    }

    private long getMembershipVersion() {
        return membership == null ? 0 : membership.version();
    }

    private void changeMembership(Command.ChangeMembership change) {
        if (change.expectedVersion() == getMembershipVersion()) {
            long version = Math.max(change.minVersion(), getMembershipVersion() + 1);
            IntRanges previousSites =
                    membership == null ? IntRanges.EMPTY : membership.topology().getSiteIds();
            membership = membership == null
                    ? Membership.createInitial(version, change.topology(), change.sites())
                    : membership.change(
                            version,
                            change.topology(),
                            change.leavingCoordinators(),
                            change.sites(),
                            takeChangeVersion() - 1);
            restoreState = restoreState.addChange(
                    new ChangeId(version, change.nonce()),
                    previousSites,
                    change.topology().getSiteIds());
        }
    }

    /** Ends the console sessions if next begins a suspension, since the log may have lost their sign-outs. */
    private void applyRestoreReport(RestoreState next) {
        if (restoreState.suspensionCause() == null && next.suspensionCause() != null) {
            sessions = sessions.removeAllSessions();
        }
        restoreState = next;
    }

    private void confirmRestore(Command.ConfirmRestore confirmation, long term) {
        Command.ChangeMembership change = confirmation.change();
        if (change.expectedVersion() == getMembershipVersion()) {
            changeMembership(change);
            if (membership != null && !confirmation.siteRestores().isEmpty()) {
                membership = membership.addRestoredSites(
                        IntRanges.from(confirmation.siteRestores().stream().mapToInt(SiteRestore::siteId)),
                        takeChangeVersion());
            }
            restoreState = restoreState.startEpoch(confirmation, term);
            redefinitions =
                    redefinitions.raiseMinVersion(Math.max(confirmation.confirmedAtMicros(), latestAnsweredVersion));
            sessions = sessions.removeAllSessions();
        }
    }

    private void changeCatalog(CatalogSnapshot next, long nonce) {
        if (catalog == null) {
            catalog = next;
        } else if (membership != null && next.version() > catalog.version() && next.descendsFrom(catalog.computeId())) {
            redefinitions = redefinitions.addCatalogChanges(catalog, next, takeChangeVersion());
            catalog = next;
            changeMembership(new Command.ChangeMembership(
                    membership.version(),
                    0,
                    membership.topology(),
                    membership.leavingCoordinators(),
                    membership.getSites(),
                    nonce));
        }
    }

    private Active addActive(Active query) {
        Submission submission = query.submission();
        activeQueries.put(query.queryId(), query);
        queryIdsByKey.put(new UserKey(submission.userName(), submission.idempotencyKey()), query.queryId());
        addSlots(submission, 1);
        return query;
    }

    private Optional<QueryRecord> finishQuery(long queryId, Outcome outcome) {
        Active query = activeQueries.remove(queryId);
        if (query == null) {
            return Optional.empty();
        }
        Submission submission = query.submission();
        addSlots(submission, -1);
        if (outcome instanceof Outcome.Succeeded succeeded) {
            latestAnsweredVersion =
                    Math.max(latestAnsweredVersion, succeeded.answer().snapshotVersion());
            long version = succeeded.answer().snapshotVersion();
            Namespace namespace = submission.context().namespace();
            switch (AnswerCheck.checkAnswer(submission, version, views, redefinitions)) {
                case AnswerCheck.Fail failure ->
                    outcome = new Outcome.Failed(succeeded.completedAtMs(), failure.code(), failure.message());
                case AnswerCheck.Rerun rerun -> {
                    addActive(new Active(queryId, rerun.submission()));
                    return Optional.empty();
                }
                case AnswerCheck.Accept _ -> {
                    // Entries before version 5 of the log could replace a relation below an answer that had read it.
                    if (submission.relationVersions().equals(RelationVersions.NONE)
                            && namespace.viewVersion() != 0
                            && namespace.viewVersion() != views.definitionVersion()) {
                        redefinitions = redefinitions.addAnswer(namespace, views, version);
                    }
                }
            }
        }
        Finished finished = new Finished(
                queryId,
                submission.userName(),
                submission.idempotencyKey(),
                query.requestDigest(),
                outcome,
                query.getScope());
        finishedQueries.put(queryId, finished);
        outcomeMemory.addOutcome(outcome);
        retainedCountsByUser.merge(submission.userName(), 1, Integer::sum);
        return Optional.of(finished);
    }

    private void addSlots(Submission submission, int sign) {
        String userName = submission.userName();
        if (excessLengthsByUser.merge(userName, sign * submission.getExcessLength(), Long::sum) == 0) {
            excessLengthsByUser.remove(userName);
        }
        int slotCount = sign * submission.getSlotCount();
        activeSlotCount += slotCount;
        if (activeSlotsByUser.merge(userName, slotCount, Integer::sum) == 0) {
            activeSlotsByUser.remove(userName);
        }
    }

    private void expireQueries(long targetExpiredCount) {
        Iterator<Finished> iterator = finishedQueries.values().iterator();
        for (; expiredCount < targetExpiredCount && iterator.hasNext(); expiredCount++) {
            Finished query = iterator.next();
            queryIdsByKey.remove(new UserKey(query.userName(), query.idempotencyKey()), query.queryId());
            iterator.remove();
            outcomeMemory.removeOutcome(query.outcome());
            retainedCountsByUser.computeIfPresent(query.userName(), (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
