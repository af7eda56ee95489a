package dev.carpool.hub.aggregate;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.Interner;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.carpool.core.IntRanges;
import dev.carpool.core.aggregate.AggregateDefinition;
import dev.carpool.storage.segment.JsonSegments;
import dev.carpool.storage.segment.Segment;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregate rows of one definition that a site has sent, on some dates and at one version: the unit that a hub saves,
 * replicates and evicts. It is immutable, and may share segments with other revisions.
 *
 * <ul>
 *   <li>Its rows are exactly the definition's result at the version, within one incarnation of each source. An instance
 *       that is pinned for an older query is exact only on the dates of its pin.
 *   <li>Any subset of its dates can be read if the date is a key. Otherwise it is read whole.
 *   <li>It can be computed again from the site, so removing it never changes an answer.
 * </ul>
 */
public final class AggregateRevision {
    /** Interns the definitions, since each site's revision is decoded separately from the disk or another hub. */
    private static final Interner<AggregateDefinition> DEFINITIONS = Interner.newWeakInterner();

    public final Description description;
    public final Segment base;

    /** Signed aggregate rows to add to the base. Only an additive definition has them. */
    final @Nullable Segment changes;

    @GuardedBy("this")
    private @Nullable Segment storedDescription;

    /**
     * What the aggregate rows are.
     *
     * @param servedDates the dates of the reads that the aggregate rows were fetched for, of which columns supplied the others
     * @param pin null unless the revision is one of {@link PinnedRevisions}
     * @param lastHeadVersion if not 0, the rows are usable only until the site has advanced beyond this version
     */
    public record Description(
            AggregateDefinition definition,
            IntRanges dates,
            IntRanges servedDates,
            long version,
            ReferenceVersion references,
            @Nullable Pin pin,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long lastHeadVersion) {
        public Description {
            definition = internDefinition(definition);
        }
    }

    /** The dates on which pinned aggregate rows hold for their version, and the {@link ReadGroups} that need them. */
    record Pin(IntRanges dates, Set<Integer> groupIds) {}

    /** Site 0's incarnation, and the last version that changed a reference column of a definition. */
    public record ReferenceVersion(long incarnation, long lastChangeVersion) {
        public static final ReferenceVersion NONE = new ReferenceVersion(0, 0);
    }

    public AggregateRevision(Description description, Segment base, @Nullable Segment changes) {
        this.description = description;
        this.base = base;
        this.changes = changes;
    }

    public AggregateRevision(Segment storedDescription, Segment base, @Nullable Segment changes) {
        this(JsonSegments.decodeValue(storedDescription, Description.class), base, changes);
        this.storedDescription = storedDescription;
    }

    static AggregateDefinition internDefinition(AggregateDefinition definition) {
        return DEFINITIONS.intern(definition);
    }

    public AggregateDefinition getDefinition() {
        return description.definition();
    }

    public IntRanges getDates() {
        return description.dates();
    }

    public long getVersion() {
        return description.version();
    }

    public boolean isPinned() {
        return description.pin() != null;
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
                                pin,
                                description.lastHeadVersion()),
                        base,
                        changes);
    }

    /** Returns the same aggregate rows under another definition, for a site that has been offline since headVersion. */
    public AggregateRevision withOfflineDefinition(AggregateDefinition definition, long headVersion) {
        return new AggregateRevision(
                new Description(
                        definition,
                        getDates(),
                        description.servedDates(),
                        getVersion(),
                        description.references(),
                        description.pin(),
                        headVersion),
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

    /** Like {@link #streamSegments}, but omits a description that has not been encoded. No manifest names such a one. */
    public synchronized Stream<Segment> streamExistingSegments() {
        return Stream.of(storedDescription, base, changes).filter(Objects::nonNull);
    }

    /** Returns the description, the base, and any changes. */
    public Stream<Segment> streamSegments() {
        return Stream.concat(Stream.of(getStoredDescription(), base), Stream.ofNullable(changes));
    }
}
