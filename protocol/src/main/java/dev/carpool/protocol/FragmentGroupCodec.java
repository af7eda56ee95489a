package dev.carpool.protocol;

import dev.carpool.transport.codec.ZstdFrames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Encodes fragment groups as compressed CBOR. It is thread-safe. */
public final class FragmentGroupCodec {
    private static final int COMPRESSION_LEVEL = 1;

    private FragmentGroupCodec() {}

    public static byte[] encode(List<FragmentGroup> groups) {
        try {
            return ZstdFrames.compress(
                    DefinitionJson.MAPPER.writeValueAsBytes(groups.toArray(FragmentGroup[]::new)), COMPRESSION_LEVEL);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the groups of all {@code encoded} lists. */
    public static List<FragmentGroup> decode(List<byte[]> encoded) {
        List<FragmentGroup> groups = new ArrayList<>();
        try {
            for (byte[] bytes : encoded) {
                byte[] cbor = ZstdFrames.decompress(bytes);
                Collections.addAll(groups, DefinitionJson.MAPPER.readValue(cbor, FragmentGroup[].class));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return groups;
    }
}
