package dev.carpool.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.carpool.core.CarpoolException;
import dev.carpool.core.ErrorCode;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on {@link CarpoolException}. */
public final class TestingErrors {
    private TestingErrors() {}

    public static void assertFails(ErrorCode expectedCode, String expectedMessagePart, ThrowingCallable action) {
        assertThatThrownBy(action)
                .hasMessageContaining(expectedMessagePart)
                .isInstanceOfSatisfying(
                        CarpoolException.class,
                        error -> assertThat(error.getCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
    }
}
