package dev.carpool.sql.value;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads a compiled time zone in the TZif format of RFC 8536, version 2 or later. */
final class ZoneFile {
    private static final int HEADER_BYTES = 44;
    private static final int COUNTS_OFFSET = 20;
    private static final int TYPE_BYTES = 6;

    private ZoneFile() {}

    /** The byte offsets of the parts of one data block. */
    private record Block(int transitionCount, int timesOffset, int indexesOffset, int typesOffset, int endOffset) {}

    static ZoneRules parseRules(byte[] content) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        // The first block has the same data with 32-bit times.
        Block block = readBlock(buffer, readBlock(buffer, 0, Integer.BYTES).endOffset, Long.BYTES);
        ZoneOffset initial = ZoneOffset.ofTotalSeconds(buffer.getInt(block.typesOffset));
        List<ZoneOffsetTransition> transitions = new ArrayList<>();
        ZoneOffset before = initial;
        for (int index = 0; index < block.transitionCount; index++) {
            int typeIndex = Byte.toUnsignedInt(buffer.get(block.indexesOffset + index));
            ZoneOffset after = ZoneOffset.ofTotalSeconds(buffer.getInt(block.typesOffset + typeIndex * TYPE_BYTES));
            if (!after.equals(before)) {
                long epochSecond = buffer.getLong(block.timesOffset + index * Long.BYTES);
                transitions.add(
                        ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(epochSecond, 0, before), before, after));
                before = after;
            }
        }
        // The footer is a POSIX zone, which applies after the last transition.
        String footer = new String(content, block.endOffset, content.length - block.endOffset, StandardCharsets.UTF_8);
        return ZoneRules.of(
                initial,
                initial,
                List.of(),
                transitions,
                PosixZones.parseRecurringRules(footer.strip().toLowerCase(Locale.ROOT)));
    }

    private static Block readBlock(ByteBuffer buffer, int headerOffset, int timeBytes) {
        buffer.position(headerOffset + COUNTS_OFFSET);
        int indicatorBytes = buffer.getInt() + buffer.getInt();
        int leapSecondBytes = buffer.getInt() * (timeBytes + Integer.BYTES);
        int transitionCount = buffer.getInt();
        int typeCount = buffer.getInt();
        int abbreviationBytes = buffer.getInt();
        int timesOffset = headerOffset + HEADER_BYTES;
        int indexesOffset = timesOffset + transitionCount * timeBytes;
        int typesOffset = indexesOffset + transitionCount;
        return new Block(
                transitionCount,
                timesOffset,
                indexesOffset,
                typesOffset,
                typesOffset + typeCount * TYPE_BYTES + abbreviationBytes + leapSecondBytes + indicatorBytes);
    }
}
