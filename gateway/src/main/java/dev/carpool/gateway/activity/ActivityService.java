package dev.carpool.gateway.activity;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.carpool.coordinator.CoordinatorNode;
import dev.carpool.coordinator.audit.AuditLog;
import dev.carpool.coordinator.audit.QueryHistory;
import dev.carpool.coordinator.audit.RecordFilter;
import dev.carpool.coordinator.log.QueryTable;
import dev.carpool.coordinator.query.SchedulerReports;
import dev.carpool.coordinator.roles.RoleDirectory;
import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import dev.carpool.core.config.Privileges;
import dev.carpool.core.config.User;
import dev.carpool.gateway.catalog.ClusterActivity;
import dev.carpool.gateway.catalog.ClusterActivity.Partition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the cluster's queries, sites and sessions with a user's privileges. */
public final class ActivityService {
    /** A record has the time of another coordinator's clock, which may be ahead. */
    public static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(10);

    private final CoordinatorNode.Services services;
    private final SessionRegistry sessions;

    public ActivityService(CoordinatorNode.Services services) {
        this.services = services;
        sessions = new SessionRegistry(services.peers());
    }

    public SessionRegistry getSessions() {
        return sessions;
    }

    /** Returns the activity that a client of the user sees with its current role. */
    public ClusterActivity getActivity(User user, String roleName, String address) {
        Viewer viewer = Viewer.of(user, roleName);
        return new ClusterActivity() {
            @Override
            public List<Partition> readTable(String tableName) {
                return switch (tableName) {
                    case "carpool.queries" ->
                        ActivityRows.mapQueries(scanHistory(user, viewer), record -> redactRecord(user, record));
                    case "carpool.sites" ->
                        ActivityRows.mapSites(getClusterStatus(user, roleName).path("sites"));
                    default -> ActivityRows.mapSessions(sessions.listSessions(viewer));
                };
            }

            @Override
            public boolean signalSession(int processId, boolean terminates) {
                boolean exists = sessions.signalSession(new SessionRegistry.Signal(viewer, processId, terminates));
                if (exists && terminates) {
                    services.audit()
                            .recordEvent(
                                    new AuditLog.Actor(user.name(), address), "session_terminated", "pid " + processId);
                }
                return exists;
            }
        };
    }

    /** Returns the first query id that is not of an earlier user or role of this name. */
    public long getFirstQueryId(User user) {
        QueryTable table = services.log().getTable();
        return table.getRoles().findLoginRole(user.name()).isPresent()
                ? table.getRoles().getFirstOwnQueryId(user.name())
                : table.getUsers().getFirstOwnQueryId(user.name());
    }

    /** Returns a record of the user's history without its error's text, which can quote a value, if a right was lost since. */
    public JsonNode redactRecord(User user, JsonNode record) {
        if (user.role() == User.UserRole.OPERATOR || !record.hasNonNull("error_message")) {
            return record;
        }
        QueryTable table = services.log().getTable();
        long firstQueryId = Math.max(
                table.getFirstQueryId(user),
                table.getRoles().getFirstRoleQueryId(record.path("role").asText(user.name())));
        return record.path("query_id").asLong() >= firstQueryId
                ? record
                : record.<ObjectNode>deepCopy().put("error_message", "<insufficient privilege>");
    }

    /** Returns the leader's status, with only the sites, tables and columns that a user may read with a role. */
    public ObjectNode getClusterStatus(User user, String roleName) {
        RoleDirectory directory = services.queries().getRoles().getDirectory();
        // A login role has its sites from its grants, and none from a definition.
        Privileges privileges = roleName.equals(user.name())
                        && directory.getState().findLoginRole(user.name()).isEmpty()
                ? user.privileges()
                : directory.getRights(user.name(), roleName).getPrivileges();
        ObjectNode status = (ObjectNode) services.queries().getReports().getReport(SchedulerReports.Topic.STATUS, 0);
        status.withArrayProperty("sites")
                .removeIf(site -> !privileges.allowsSite(site.path("site_id").asInt()));
        if (privileges.tables() != null) {
            HiddenNames hiddenNames = new HiddenNames(
                    services.queries().getNamespaces().getCatalog(),
                    directory.getRights(user.name(), roleName).getPrivileges());
            status.withArrayProperty("sites").forEach(site -> hiddenNames.redactSite((ObjectNode) site));
        }
        return status;
    }

    /** Returns the first query id that is not of an earlier role with the name of the viewer's SET ROLE. */
    private long getFirstRoleQueryId(Viewer viewer) {
        String roleName = viewer.roleName();
        QueryTable table = services.log().getTable();
        return roleName == null
                ? 0
                : services.queries().getRoles().getDirectory().isDefinedName(roleName)
                        ? table.getUsers().getFirstOwnQueryId(roleName)
                        : table.getRoles().getFirstCreatedQueryId(roleName);
    }

    private QueryHistory.Scan scanHistory(User user, Viewer viewer) {
        Map<String, String> fields = new HashMap<>();
        if (!viewer.seesAll()) {
            fields.put("user", user.name());
            Optional.ofNullable(viewer.roleName()).ifPresent(roleName -> fields.put("role", roleName));
        }
        long nowMs = System.currentTimeMillis();
        long toMs = nowMs + MAX_CLOCK_SKEW.toMillis();
        RecordFilter filter = new RecordFilter(
                toMs - RecordFilter.MAX_PERIOD.toMillis(),
                toMs,
                viewer.seesAll() ? 0 : Math.max(getFirstQueryId(user), getFirstRoleQueryId(viewer)),
                Long.MAX_VALUE,
                fields,
                RecordFilter.MAX_LIMIT);
        try {
            return services.history()
                    .scanQueries(filter, services.log().getTable().getActiveQueriesAfter(0), nowMs);
        } catch (IOException e) {
            throw new CarpoolException(ErrorCode.IO_ERROR, "Cannot read the history: " + e, e);
        }
    }
}
