package dev.carpool.hub.execute;

import dev.carpool.hub.link.Freshness;
import dev.carpool.protocol.RunQuery;
import dev.carpool.transport.codec.ChunkCodec;
import dev.carpool.transport.codec.ChunkPartitioner;
import java.util.List;

/** A fragment's cells from one or more hubs and covers. Cells of different parts may have the same keys. */
record FragmentInput(List<byte[]> chunks, Freshness freshness, RunQuery.InputProfile profile) {
    static FragmentInput concatenate(List<FragmentInput> parts) {
        return new FragmentInput(
                parts.stream().flatMap(part -> part.chunks.stream()).toList(),
                parts.stream()
                        .map(FragmentInput::freshness)
                        .reduce(Freshness::merge)
                        .orElseThrow(),
                new RunQuery.InputProfile(
                        parts.stream()
                                .mapToLong(part -> part.profile.cellCount())
                                .sum(),
                        parts.stream()
                                .mapToLong(part -> part.profile.backboneBytes())
                                .sum(),
                        parts.stream()
                                .mapToLong(part -> part.profile.siteLinkBytes())
                                .sum()));
    }

    List<FragmentInput> partitionCells(List<Integer> keyIndexes, int partitionCount) {
        return ChunkPartitioner.partitionChunks(chunks, keyIndexes, partitionCount).stream()
                .map(part -> new FragmentInput(
                        part, freshness, new RunQuery.InputProfile(ChunkCodec.getRowCount(part), 0, 0)))
                .toList();
    }

    /** Returns these cells with a digest in place of their chunks. */
    FragmentInput toDigest() {
        return new FragmentInput(List.of(ResidualCache.computeDigest(List.of(chunks))), freshness, profile);
    }

    FragmentInput withoutChunks() {
        return new FragmentInput(List.of(), freshness, profile);
    }
}
