package dev.carpool.protocol;

import dev.carpool.core.aggregate.HeldColumns;
import dev.carpool.core.aggregate.Slice;
import dev.carpool.core.statistics.TableStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Requests the changes to a hub's planning inputs. {@code tag} is that of the previous reply, or 0. */
public record GetInventory(long tag) {
    /** The shortest time between two listings of a hub's retained slices. */
    public static final Duration RETAINED_INTERVAL = Duration.ofSeconds(2);

    /**
     * A hub's slices, each with all of the hub's sites that hold its definition and dates.
     *
     * @param isComplete false for only the changes since the request's tag. A slice without sites is then a removal.
     */
    public record Retained(boolean isComplete, List<Slice> slices) {}

    /**
     * The changes, or all inputs if the hub does not know the request's tag.
     *
     * @param statistics by site id and table name, those of the changed sites
     * @param heldColumns all of them; null if they have not changed
     */
    public record Reply(
            long tag,
            Map<Integer, Map<String, TableStatistics>> statistics,
            Retained retained,
            @Nullable List<HeldColumns> heldColumns) {}
}
