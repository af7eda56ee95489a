package dev.carpool.protocol;

import dev.carpool.core.SourceHealth;
import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests a hub's planning inputs. The tags are those of the previous reply, or 0. */
public record GetInventory(long statisticsTag, long retainedTag) {
    /** The shortest time between two listings of a hub's retained slices. */
    public static final Duration RETAINED_INTERVAL = Duration.ofSeconds(2);

    /**
     * A hub's slices, each with all of the hub's sites that hold its definition and dates.
     *
     * @param isComplete false for only the changes since the request's tag. A slice without sites is then a removal.
     */
    public record Retained(boolean isComplete, List<Slice> slices) {}

    /**
     * The inputs. One whose tag equals the request's is null.
     *
     * @param confirmationAgesMs by site id, the time since the site last confirmed a version
     * @param sourceHealth by site id, the sources that are stalled or lack a table
     * @param previousExit why the hub's previous process ended
     */
    public record Reply(
            long statisticsTag,
            @Nullable Map<Integer, Map<String, TableStatistics>> statistics,
            long retainedTag,
            @Nullable Retained retained,
            List<HeldColumns> heldColumns,
            Map<Integer, Long> confirmationAgesMs,
            Map<Integer, SourceHealth> sourceHealth,
            LinkTraffic traffic,
            ExitCause previousExit) {}
}
