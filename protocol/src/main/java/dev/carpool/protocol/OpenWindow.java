package dev.carpool.protocol;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.cbor.CBORFactory;
import com.github.luben.zstd.Zstd;
import dev.carpool.core.IntRanges;
import dev.carpool.core.Json;
import dev.carpool.core.query.WindowPlan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * A window's plan. Every hub gets all of it, so the leader encodes it once, and any hub can take over another's sites.
 *
 * @param isBurst whether the work of other windows overtakes this one's
 * @param siteAssignment the sites that each hub reads
 * @param plan an encoded {@link Plan}
 */
@SuppressWarnings("ArrayRecordComponent") // Requests are never compared.
public record OpenWindow(
        long term, long windowId, long version, boolean isBurst, Map<String, IntRanges> siteAssignment, byte[] plan) {
    private static final ObjectMapper MAPPER = Json.configure(new ObjectMapper(new CBORFactory()));

    /**
     * The shared aggregates and the fragments of a {@link WindowPlan}.
     *
     * @param queryIdsByFragment by index, the queries of the fragments of each shared aggregate whose fragments differ
     *     in their sites
     */
    public record Plan(
            List<WindowPlan.SharedAggregate> sharedAggregates,
            List<WindowPlan.FragmentPlan> fragments,
            Map<Integer, List<Long>> queryIdsByFragment) {
        public Plan(List<WindowPlan.SharedAggregate> sharedAggregates, List<WindowPlan.FragmentPlan> fragments) {
            this(sharedAggregates, fragments, Map.of());
        }

        public byte[] encode() {
            try {
                return Zstd.compress(MAPPER.writeValueAsBytes(this), 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    public Plan decodePlan() {
        try {
            return MAPPER.readValue(Zstd.decompress(plan, Math.toIntExact(Zstd.getFrameContentSize(plan))), Plan.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
