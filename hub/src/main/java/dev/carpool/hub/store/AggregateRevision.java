package dev.carpool.hub.store;

import com.github.benmanes.caffeine.cache.Interner;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.hub.store.disk.JsonSegments;
import dev.carpool.storage.segment.Segment;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The aggregate rows of one definition at one site, on some dates and at one version. It is immutable. */
final class AggregateRevision {
    /** Each site's revision is decoded by itself from the disk or from another hub, and they share one definition. */
    private static final Interner<AggregateDefinition> DEFINITIONS = Interner.newWeakInterner();

    final Description description;
    final Segment base;

    /** Signed aggregate rows to add to the base. Only an additive definition has them. */
    final @Nullable Segment changes;

    @GuardedBy("this")
    private @Nullable Segment storedDescription;

    /**
     * What the aggregate rows are.
     *
     * @param servedDates the dates of the reads that the aggregate rows were fetched for, of which columns supplied the others
     * @param pin null unless the revision is one of {@link PinnedRevisions}
     */
    record Description(
            AggregateDefinition definition,
            IntRanges dates,
            IntRanges servedDates,
            long version,
            ReferenceVersion references,
            @Nullable Pin pin) {
        Description {
            definition = internDefinition(definition);
        }
    }

    /** The dates on which pinned aggregate rows hold for their version, and the {@link ReadGroups} that need them. */
    record Pin(IntRanges dates, Set<Integer> groupIds) {}

    /** Site 0's incarnation, and the last version that changed a reference column of a definition. */
    record ReferenceVersion(long incarnation, long lastChangeVersion) {
        static final ReferenceVersion NONE = new ReferenceVersion(0, 0);
    }

    AggregateRevision(Description description, Segment base, @Nullable Segment changes) {
        this.description = description;
        this.base = base;
        this.changes = changes;
    }

    AggregateRevision(Segment storedDescription, Segment base, @Nullable Segment changes) {
        this(JsonSegments.decodeValue(storedDescription, Description.class), base, changes);
        this.storedDescription = storedDescription;
    }

    static AggregateDefinition internDefinition(AggregateDefinition definition) {
        return DEFINITIONS.intern(definition);
    }

    long getVersion() {
        return description.version();
    }

    /** Returns the same aggregate rows, pinned at a version for which they hold on the pin's dates. */
    AggregateRevision withPin(long version, Pin pin) {
        return version == getVersion() && pin.equals(description.pin())
                ? this
                : new AggregateRevision(
                        new Description(
                                description.definition(),
                                description.dates(),
                                description.servedDates(),
                                version,
                                description.references(),
                                pin),
                        base,
                        changes);
    }

    boolean hasSameAggregateRows(AggregateRevision other) {
        return base.equals(other.base) && Objects.equals(changes, other.changes);
    }

    synchronized Segment getStoredDescription() {
        if (storedDescription == null) {
            storedDescription = JsonSegments.encodeValue(description);
        }
        return storedDescription;
    }

    /** Returns the description, the base, and any changes. */
    Stream<Segment> streamSegments() {
        return Stream.concat(Stream.of(getStoredDescription(), base), Stream.ofNullable(changes));
    }
}
