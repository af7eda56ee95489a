package dev.carpool.coordinator.log;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import dev.carpool.coordinator.roles.RoleState;
import dev.carpool.coordinator.schedule.Waits;
import dev.carpool.core.IntRanges;
import dev.carpool.core.catalog.CatalogSnapshot;
import dev.carpool.core.config.ChangeId;
import dev.carpool.core.config.NodeAddress;
import dev.carpool.core.config.Revocations;
import dev.carpool.core.config.SiteRestore;
import dev.carpool.core.config.Topology;
import dev.carpool.core.config.User;
import dev.carpool.core.config.UserList;
import dev.carpool.core.fairness.Cost;
import dev.carpool.core.query.Schema;
import dev.carpool.core.query.View;
import dev.carpool.protocol.CopyOrder;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A change to the {@link QueryTable}. Every command is idempotent, so an unknown outcome is retried. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(Command.SetTime.class),
    @JsonSubTypes.Type(Command.Submit.class),
    @JsonSubTypes.Type(Command.Finish.class),
    @JsonSubTypes.Type(Command.Cancel.class),
    @JsonSubTypes.Type(Command.ChangeUsers.class),
    @JsonSubTypes.Type(Command.StartSession.class),
    @JsonSubTypes.Type(Command.EndSessions.class),
    @JsonSubTypes.Type(Command.ChangeViews.class),
    @JsonSubTypes.Type(Command.ChangeRoles.class),
    @JsonSubTypes.Type(Command.Expire.class),
    @JsonSubTypes.Type(Command.ChangeMembership.class),
    @JsonSubTypes.Type(Command.ChangeCatalog.class),
    @JsonSubTypes.Type(Command.ReportRestore.class),
    @JsonSubTypes.Type(Command.ReportChange.class),
    @JsonSubTypes.Type(Command.ConfirmRestore.class),
    @JsonSubTypes.Type(Command.ReportSites.class),
    @JsonSubTypes.Type(Command.AddCopyBarrier.class),
    @JsonSubTypes.Type(Command.AddLatestCommits.class),
    @JsonSubTypes.Type(Command.MergeCopyOrder.class),
    @JsonSubTypes.Type(Command.Barrier.class)
})
public sealed interface Command {
    /** Dates the other commands of its entry by the {@link LogClock}. The leader adds it to every entry. */
    record SetTime(long epochMicros) implements Command {}

    /**
     * Assigns the next query id, unless the user has already used the idempotency key.
     *
     * @param minQueryId a lower bound of the id. It is 0 in entries that predate it, for which the key of any
     *     user of that name counts as used: a replay must assign the same ids.
     */
    record Submit(Submission submission, long minQueryId) implements Command {}

    /**
     * Sets a query's outcome. It has no effect unless it commits in leaderTerm and under membershipVersion. That fences a
     * deposed leader, and an answer that may cover the wrong sites.
     *
     * @param rerunCount the {@link RelationVersions#rerunCount} of the run, which fences a repetition of a rejected outcome
     */
    record Finish(
            long queryId,
            long leaderTerm,
            long membershipVersion,
            Outcome outcome,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int rerunCount)
            implements Command {
        public Finish(long queryId, long leaderTerm, long membershipVersion, Outcome outcome) {
            this(queryId, leaderTerm, membershipVersion, outcome, 0);
        }
    }

    /**
     * Replaces the membership if it is at expectedVersion, which is 0 before the first. The new version is at least
     * minVersion, and its sites apply from the time of the entry on.
     *
     * @param nonce the {@link ChangeId#nonce}; 0 in entries that predate it
     */
    record ChangeMembership(
            long expectedVersion,
            long minVersion,
            Topology topology,
            List<NodeAddress> leavingCoordinators,
            IntRanges sites,
            long nonce)
            implements Command {
        public ChangeMembership(
                long expectedVersion,
                long minVersion,
                Topology topology,
                List<NodeAddress> leavingCoordinators,
                IntRanges sites) {
            this(expectedVersion, minVersion, topology, leavingCoordinators, sites, ChangeId.createNonce());
        }
    }

    /**
     * Sets the first catalog, or a descendant of the current one. A descendant also advances the membership's
     * version, which fences the attempts that were compiled with the old catalog.
     */
    record ChangeCatalog(CatalogSnapshot catalog, long nonce) implements Command {
        public ChangeCatalog(CatalogSnapshot catalog) {
            this(catalog, ChangeId.createNonce());
        }
    }

    /** Suspends the cluster, whose logs were restored to storedTerm or lost, unless an operator has confirmed that in a later term. */
    record ReportRestore(long storedTerm) implements Command {}

    /** Suspends the cluster unless the log covers a change that nodeName has stored. */
    record ReportChange(String nodeName, ChangeId change) implements Command {}

    /**
     * Ends a suspension and starts an epoch, if the change of the membership applies. See {@link RestoreState}.
     *
     * @param removedSites the sites that the preview has named, and that the new topology omits
     * @param confirmedAtMicros the lost answers and commits have earlier versions; 0 in entries that predate it
     * @param siteRestores those that the sites had reported by then. No other restore of a site is confirmed.
     * @param catalogVersion the newest that a coordinator or hub had reported, whose drops the preview has named
     */
    record ConfirmRestore(
            ChangeMembership change,
            boolean confirmsSites,
            IntRanges removedSites,
            long confirmedAtMicros,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Set<SiteRestore> siteRestores,
            long catalogVersion)
            implements Command {}

    /** Records that sites have connected in the epoch of epochVersion, and have no later catalog than the log. */
    record ReportSites(long epochVersion, IntRanges sites) implements Command {}

    /**
     * Cancels a query that has no outcome yet.
     *
     * @param cost null in entries that predate it
     */
    record Cancel(
            long queryId,
            long cancelledAtMs,
            @Nullable Cost cost,
            @Nullable Waits waits) implements Command {
        public Cancel(long queryId, long cancelledAtMs) {
            this(queryId, cancelledAtMs, null, null);
        }
    }

    /**
     * Replaces the users if they are at expectedVersion, and gives the views of removed users to the first operator. The
     * new version is at least minVersion.
     *
     * @param configuredUsers the users of node.json if expectedVersion is 0, and otherwise empty. It is null in entries
     *     that predate it, which leave the views unchanged.
     * @param idsByName as in {@link UserList}; null in entries that predate it
     * @param definitionVersionsByName likewise. Without it, idsByName also changes with a definition, and names identify users.
     * @param suspendedNames likewise
     * @param addedRevocations null in entries that predate it
     */
    record ChangeUsers(
            long expectedVersion,
            long minVersion,
            List<User> users,
            @Nullable List<User> configuredUsers,
            @JsonAlias("grant_versions_by_name") @Nullable Map<String, Long> idsByName,
            @Nullable Map<String, Long> definitionVersionsByName,
            @Nullable Set<String> suspendedNames,
            @Nullable Revocations addedRevocations)
            implements Command {}

    /** Adds a console session, and drops those that have expired at nowMs. */
    record StartSession(SessionState.Session session, long nowMs) implements Command {}

    /** Ends the console sessions of a user whose generation is at most the given one. */
    record EndSessions(String userName, long generation) implements Command {}

    /**
     * Drops and stores views and saved tables if they are at expectedVersion. A majority of the coordinators must hold the
     * tables' files.
     *
     * @param schemas all schemas; null if they stay as they are
     * @param nonce identifies the change in {@link ViewState#findOutcome}; 0 in entries that predate it
     */
    record ChangeViews(
            long expectedVersion,
            List<String> droppedNames,
            List<View> storedViews,
            @Nullable Map<String, Schema> schemas,
            long nonce)
            implements Command {}

    /**
     * Changes roles and grants, and the views of the same transaction, if all of them and the users are at the expected
     * versions.
     */
    record ChangeRoles(
            long expectedVersion,
            long expectedUsersVersion,
            RoleState.Change change,
            Revocations addedRevocations,
            @Nullable ChangeViews views)
            implements Command {}

    /** Removes the oldest finished queries, until expiredCount have been removed since the log began. */
    record Expire(long expiredCount) implements Command {}

    /** See {@link CopyOrder#addBarrier}. */
    record AddCopyBarrier(Map<Integer, Long> copyIdsBySite, long version, IntRanges siteIds) implements Command {}

    /** See {@link CopyOrder#addLatestCommits}. */
    record AddLatestCommits(List<CopyOrder.LatestCommit> commits) implements Command {}

    /** See {@link CopyOrder#mergeOrder}. */
    record MergeCopyOrder(CopyOrder order) implements Command {}

    /** Changes nothing. A node that has applied it has applied everything that was acknowledged before it. */
    record Barrier() implements Command {}
}
