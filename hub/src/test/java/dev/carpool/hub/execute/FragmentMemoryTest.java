package dev.carpool.hub.execute;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import java.util.List;
import org.junit.jupiter.api.Test;

class FragmentMemoryTest {
    private static final List<byte[]> MEBIBYTE = List.of(new byte[1 << 20]);

    private final FragmentMemory memory = new FragmentMemory(2 << 20, 3 << 20);

    @Test
    void refusesLargeFragmentsButNotSmallOnesUntilMemoryIsReleased() {
        FragmentMemory.Reservation first = memory.createReservation();
        FragmentMemory.Reservation second = memory.createReservation();
        first.addChunks(MEBIBYTE);
        first.addChunks(MEBIBYTE);
        assertRefused(first, ErrorCode.PROGRAM_LIMIT_EXCEEDED);
        second.addChunks(MEBIBYTE);
        assertRefused(second, ErrorCode.OUT_OF_MEMORY);
        memory.createReservation().addChunks(List.of(new byte[1000]));

        first.close();
        second.addChunks(MEBIBYTE);
    }

    private static void assertRefused(FragmentMemory.Reservation reservation, ErrorCode expectedCode) {
        assertThatThrownBy(() -> reservation.addChunks(MEBIBYTE))
                .extracting(error -> CarpoolException.from(error).getCode())
                .isEqualTo(expectedCode);
    }
}
