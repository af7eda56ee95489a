package dev.carpool.hub.store;

import dev.carpool.hub.link.ReferenceStore.ReferenceSnapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The version at which one lease reads, and the account for the transfers that it starts. */
final class ReadContext {
    final long version;
    final List<Long> queryIds;

    /** Null if the definition reads no reference table. */
    final @Nullable ReferenceSnapshot references;

    /** The last version that changed a reference column of the definition. */
    final long referenceVersion;

    final AtomicLong transferredBytes = new AtomicLong();

    ReadContext(long version, List<Long> queryIds, DefinitionInputs inputs, @Nullable ReferenceSnapshot references) {
        this.version = version;
        this.queryIds = queryIds;
        this.references = references;
        this.referenceVersion = DefinitionInputs.getLastChangeVersion(inputs.referenceColumns(), references);
    }
}
