package dev.carpool.planner.protocol;

import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests a hub's planning inputs. The tags are those of the previous reply, or 0. */
public record GetInventory(long statisticsTag, long retainedTag) {
    /**
     * The inputs. One whose tag equals the request's is null.
     *
     * @param confirmationAgesMs by site id, the time since the site last confirmed a version
     */
    public record Reply(
            long statisticsTag,
            @Nullable Map<Integer, Map<String, TableStatistics>> statistics,
            long retainedTag,
            @Nullable List<Slice> retained,
            Map<Integer, Long> confirmationAgesMs,
            LinkTraffic traffic) {}
}
