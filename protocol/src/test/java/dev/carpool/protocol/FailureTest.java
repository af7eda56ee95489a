package dev.carpool.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.carpool.core.ErrorCode;
import dev.carpool.core.IntRanges;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FailureTest {
    @ParameterizedTest
    @EnumSource(names = {"INTERNAL_ERROR", "CHECK_VIOLATION", "INVALID_TEXT_REPRESENTATION", "SYNTAX_ERROR"})
    void evaluationErrorOfSharedAggregateKeepsOnlyItsCode(ErrorCode code) {
        Failure failure = Failure.of(code, "card_number = '4111'").withFragmentIndex(3);

        assertThat(failure.code()).isEqualTo(code);
        assertThat(failure.message()).doesNotContain("4111");
    }

    @Test
    void unreachableSitesAreStillNamed() {
        Failure failure = Failure.ofUnavailableSites(IntRanges.range(7, 8), 0);

        assertThat(failure.withFragmentIndex(3).message()).isEqualTo(failure.message());
    }
}
